package io.bwbroker.core.disruption;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Lists;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Outage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** Declares and withdraws the outages of this domain's links, and has the origins of the affected reservations told. */
public final class OutageHandler {

    /** The actor of the change that removes a withdrawn or expired outage. */
    private static final String SYSTEM_ACTOR = "bwbroker";

    /** A restored origin is told of at most this many withdrawn outages, the latest ones. */
    private static final int MAX_REPEATED_COUNT = 1024;

    private final DomainState state;
    private final StoreReader reader;
    private final BrokerEnvironment environment;
    private final ClockGuard clockGuard;
    private final ConfigChanges configChanges;
    private final OutageAnnouncer announcer;
    private final OutageExpiry expiry;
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
        this.expiry = new OutageExpiry(state, reader, this::getPastEndS, this::removeOutage);
    }

    /**
     * Announces the outages again, because an earlier leader may not have finished, and a recovery may have returned allocations. No origin
     * credits one that has ended over a day ago. A withdrawn one leaves the configuration only after its announcement.
     */
    public void resumeAnnouncements() {
        long minEndS = getPastEndS() - Disruptions.MAX_BACKDATING_S;
        announcer.announce(
                state.getConfig().getMessage().getOutagesList().stream()
                        .filter(outage -> outage.hasWithdrawnAtS() || outage.getEndS() > minEndS)
                        .toList(),
                "");
        expiry.checkOutages();
    }

    /** No later pass would announce an outage that clocks which are ahead have skipped or removed. */
    private long getPastEndS() {
        return Math.min(environment.getDomainTimeMs(), clockGuard.getVerifiedMs()) / 1000;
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

    /** {@code request} has a link or a risk group. A declaration with the same ID and other values or links is withdrawn. */
    public void putOutage(String actor, Outage request, PendingCall<Outage> call) {
        List<Outage> requested = listLinks(request).stream()
                .map(linkId -> request.toBuilder().setLink(linkId).build())
                .toList();
        List<Outage> existing = listDeclared(request.getId());
        if (!Set.copyOf(Lists.transform(existing, OutageHandler::getRequest)).equals(Set.copyOf(requested))) {
            long firstSerial = configChanges.createOutageSerial();
            long nowS = environment.getDomainTimeMs() / 1000;
            List<Outage> changes = new ArrayList<>();
            for (Outage outage : requested) {
                changes.add(outage.toBuilder()
                        .setSerial(firstSerial + changes.size())
                        .setFirstSerial(request.getRiskGroup().isEmpty() ? 0 : firstSerial)
                        .setDeclaredAtS(nowS)
                        .build());
            }
            changes.addAll(listWithdrawals(existing));
            appendOutages(actor, changes);
            expiry.checkOutages();
        }
        getOutage(request.getId(), call);
    }

    /** The outage of a risk group has {@code links} in place of {@code link}. */
    public void getOutage(String id, PendingCall<Outage> call) {
        List<Outage> outages = getExisting(id);
        Outage.Builder answer = outages.getFirst().toBuilder();
        if (!answer.getRiskGroup().isEmpty()) {
            answer.clearLink().addAllLinks(Lists.transform(outages, Outage::getLink));
        }
        call.completeAfterBarrier(new Reply.Success<>(answer.build()));
    }

    public void withdrawOutage(String actor, String id, PendingCall<Boolean> call) {
        appendOutages(actor, listWithdrawals(getExisting(id)));
        call.completeAfterBarrier(new Reply.Success<>(true));
    }

    private List<String> listLinks(Outage request) {
        if (request.getRiskGroup().isEmpty()) {
            return List.of(request.getLink());
        }
        Topology topology = state.getConfig().getTopology();
        List<String> linkIds = topology.listOwnedLinks(state.getDomainId()).stream()
                .filter(linkId -> topology.listRiskGroups(linkId).contains(request.getRiskGroup()))
                .toList();
        if (linkIds.isEmpty()) {
            throw new InvalidInputException(
                    "risk_group", "this domain owns no link in the risk group " + request.getRiskGroup());
        }
        return linkIds;
    }

    private static Outage getRequest(Outage declared) {
        return declared.toBuilder()
                .clearSerial()
                .clearFirstSerial()
                .clearDeclaredAtS()
                .build();
    }

    private List<Outage> listWithdrawals(List<Outage> outages) {
        long nowS = environment.getDomainTimeMs() / 1000;
        return outages.stream()
                .map(outage -> outage.toBuilder().setWithdrawnAtS(nowS).build())
                .toList();
    }

    /** Appends all of {@code outages} in one log entry, or none. */
    private void appendOutages(String actor, List<Outage> outages) {
        List<ConfigChange> changes = outages.stream()
                .map(outage -> ConfigChange.newBuilder().setPutOutage(outage).build())
                .toList();
        // An appended change stays if a later one is invalid.
        DomainConfig config = state.getConfig().getMessage();
        for (ConfigChange change : changes) {
            config = ConfigValidator.validateChange(state.getDomainId(), config, change);
        }
        reader.log().appendAtomically(() -> changes.forEach(change -> configChanges.append(actor, change)));
        announcer.announce(outages, "");
    }

    private void removeIfWithdrawn(Outage outage) {
        if (outage.hasWithdrawnAtS()) {
            removeOutage(outage);
        }
    }

    private void removeOutage(Outage outage) {
        if (state.getConfig().getMessage().getOutagesList().contains(outage)) {
            configChanges.append(
                    SYSTEM_ACTOR,
                    ConfigChange.newBuilder()
                            .setRemoveOutage(outage.getSerial())
                            .build());
        }
    }

    private List<Outage> listDeclared(String id) {
        return state.getConfig().getMessage().getOutagesList().stream()
                .filter(outage -> outage.getId().equals(id) && !outage.hasWithdrawnAtS())
                .toList();
    }

    private List<Outage> getExisting(String id) {
        List<Outage> outages = listDeclared(id);
        if (outages.isEmpty()) {
            throw new InvalidInputException(Reply.Kind.NOT_FOUND, "id", "this domain has no outage " + id);
        }
        return outages;
    }
}
