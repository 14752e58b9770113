package io.bwbroker.core.disruption;

import com.google.common.collect.EvictingQueue;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Outage;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Declares and withdraws the outages of this domain's links, and has the origins of the affected reservations told. */
public final class OutageHandler {

    /** The actor of the change that removes a withdrawn outage. */
    private static final String SYSTEM_ACTOR = "bwbroker";

    /** A restored origin is told of at most this many withdrawn outages, the latest ones. */
    private static final int MAX_REPEATED_COUNT = 1024;

    private final DomainState state;
    private final StoreReader reader;
    private final BrokerEnvironment environment;
    private final ClockGuard clockGuard;
    private final ConfigChanges configChanges;
    private final OutageAnnouncer announcer;
    private final Set<String> repeatingOriginIds = new HashSet<>();

    public OutageHandler(
            DomainState state,
            StoreReader reader,
            BrokerEnvironment environment,
            ClockGuard clockGuard,
            ConfigChanges configChanges,
            NoticeSender notices) {
        this.state = state;
        this.reader = reader;
        this.environment = environment;
        this.clockGuard = clockGuard;
        this.configChanges = configChanges;
        this.announcer =
                new OutageAnnouncer(state, reader, notices, environment::getDomainTimeMs, this::removeIfWithdrawn);
    }

    /**
     * Announces the outages again, because an earlier leader may not have finished, and a recovery may have returned allocations. No origin
     * credits one that has ended over a day ago. A withdrawn one leaves the configuration only after its announcement.
     */
    public void resumeAnnouncements() {
        // No later pass would announce an outage that clocks which are ahead have skipped.
        long minEndS = Math.min(environment.getDomainTimeMs(), clockGuard.getVerifiedMs()) / 1000
                - Disruptions.MAX_BACKDATING_S;
        announcer.announce(
                state.getConfig().getMessage().getOutagesList().stream()
                        .filter(outage -> outage.hasWithdrawnAtS() || outage.getEndS() > minEndS)
                        .toList(),
                "");
    }

    /** A replacement that adds no load is admitted during an outage, whose sweep may have ended before {@code hold} was placed. */
    public void announceToReplacement(Hold hold) {
        announcer.announceToHold(hold);
    }

    /** Tells an origin that has lost data about every outage again. The ended and withdrawn ones still determine its credits. */
    public void repeatNotices(String originId) {
        if (repeatingOriginIds.add(originId)) {
            reader.readHistory(OutageHandler::listWithdrawnOutages, withdrawn -> {
                repeatingOriginIds.remove(originId);
                announcer.announce(state.getConfig().getMessage().getOutagesList(), originId);
                announcer.announce(withdrawn, originId);
            });
        }
    }

    /** Returns the latest ones, also those that the configuration no longer has. */
    public static List<Outage> listWithdrawnOutages(History history) {
        Queue<Outage> outages = EvictingQueue.create(MAX_REPEATED_COUNT);
        history.scanConfigChanges(
                0,
                entry -> !entry.getChange().getPutOutage().hasWithdrawnAtS()
                        || outages.add(entry.getChange().getPutOutage()));
        return List.copyOf(outages);
    }

    /** An outage with the same ID and other values is withdrawn. */
    public void putOutage(String actor, Outage request, PendingCall<Outage> call) {
        Outage existing = findOutage(request.getId());
        if (existing != null
                && existing.toBuilder().clearSerial().clearDeclaredAtS().build().equals(request)) {
            getOutage(request.getId(), call);
            return;
        }
        Outage outage = request.toBuilder()
                .setSerial(configChanges.createOutageSerial())
                .setDeclaredAtS(environment.getDomainTimeMs() / 1000)
                .build();
        reader.log().appendAtomically(() -> {
            configChanges.append(
                    actor, ConfigChange.newBuilder().setPutOutage(outage).build());
            if (existing != null) {
                appendWithdrawal(actor, existing);
            }
        });
        announcer.announce(List.of(outage), "");
        getOutage(request.getId(), call);
    }

    public void getOutage(String id, PendingCall<Outage> call) {
        call.completeAfterBarrier(new Reply.Success<>(getExisting(id)));
    }

    public void withdrawOutage(String actor, String id, PendingCall<Boolean> call) {
        appendWithdrawal(actor, getExisting(id));
        call.completeAfterBarrier(new Reply.Success<>(true));
    }

    private void appendWithdrawal(String actor, Outage outage) {
        Outage withdrawn = outage.toBuilder()
                .setWithdrawnAtS(environment.getDomainTimeMs() / 1000)
                .build();
        configChanges.append(
                actor, ConfigChange.newBuilder().setPutOutage(withdrawn).build());
        announcer.announce(List.of(withdrawn), "");
    }

    private void removeIfWithdrawn(Outage outage) {
        if (outage.hasWithdrawnAtS()
                && state.getConfig().getMessage().getOutagesList().contains(outage)) {
            configChanges.append(
                    SYSTEM_ACTOR,
                    ConfigChange.newBuilder()
                            .setRemoveOutage(outage.getSerial())
                            .build());
        }
    }

    private @Nullable Outage findOutage(String id) {
        return state.getConfig().getMessage().getOutagesList().stream()
                .filter(outage -> outage.getId().equals(id) && !outage.hasWithdrawnAtS())
                .findFirst()
                .orElse(null);
    }

    private Outage getExisting(String id) {
        Outage outage = findOutage(id);
        if (outage == null) {
            throw new InvalidInputException(Reply.Kind.NOT_FOUND, "id", "this domain has no outage " + id);
        }
        return outage;
    }
}
