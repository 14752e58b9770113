package io.bwbroker.core.disruption;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.OutageStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Declares and withdraws the outages of this domain's links, and has the origins of the affected reservations told. */
public final class OutageHandler {
    /** The notices are repeated for an origin that has lost them in a restore. */
    private static final long REPETITION_INTERVAL_MS = 60_000;

    /** The actor of the change that removes a withdrawn outage. */
    private static final String SYSTEM_ACTOR = "bwbroker";

    private static final int FIRST_BATCH_SIZE = 256;
    private static final int MAX_BATCH_SIZE = 4096;

    /** Reads the affected attempts in batches of doubling size, so that the earliest are rerouted while the rest is read. */
    private final class Announcement {
        private final Outage outage;
        private final Disruption disruption;
        private final Set<ByteString> unansweredAttempts = new HashSet<>();
        private boolean fullyRead;

        Announcement(Outage outage) {
            this.outage = outage;
            this.disruption = Disruption.newBuilder()
                    .setDomain(state.getDomainId())
                    .setLink(outage.getLink())
                    .setSerial(outage.getSerial())
                    .setStartS(outage.getStartS())
                    .setEndS(Disruptions.getEndS(outage))
                    .build();
        }

        void sendNotices(List<ByteString> attempts, List<Allocation> unread, int batchSize) {
            if (!isCurrent(outage)) {
                return;
            }
            attempts.forEach(this::sendNotice);
            fullyRead = unread.isEmpty();
            if (fullyRead) {
                checkCompletion();
                return;
            }
            int batchEnd = Math.min(batchSize, unread.size());
            reader.readHistory(
                    history -> history.listAttempts(
                            unread.subList(0, batchEnd), hold -> isAffected(hold.getAllocation(), outage)),
                    batch -> sendNotices(
                            batch, unread.subList(batchEnd, unread.size()), Math.min(2 * batchSize, MAX_BATCH_SIZE)));
        }

        private void sendNotice(ByteString attempt) {
            if (unansweredAttempts.add(attempt)) {
                notices.addNotice(LocalAttempt.parseStored(attempt, state.getDomainId()), disruption, () -> {
                    unansweredAttempts.remove(attempt);
                    checkCompletion();
                });
            }
        }

        private void checkCompletion() {
            if (fullyRead && unansweredAttempts.isEmpty()) {
                onAllNoted(outage);
            }
        }
    }

    private final DomainState state;
    private final StoreReader reader;
    private final Scheduler scheduler;
    private final ClockGuard clockGuard;
    private final BrokerEnvironment environment;
    private final ConfigChanges configChanges;
    private final NoticeSender notices;

    public OutageHandler(
            DomainState state,
            StoreReader reader,
            Scheduler scheduler,
            ClockGuard clockGuard,
            BrokerEnvironment environment,
            ConfigChanges configChanges,
            NoticeSender notices) {
        this.state = state;
        this.reader = reader;
        this.scheduler = scheduler;
        this.clockGuard = clockGuard;
        this.environment = environment;
        this.configChanges = configChanges;
        this.notices = notices;
        state.getConfig().getMessage().getOutagesList().forEach(outage -> announceOutage(outage, _ -> {}));
    }

    /** An outage with the same ID and other values is withdrawn. */
    public void putOutage(String actor, Outage request, PendingCall<OutageStatus> call) {
        Outage existing = findOutage(request.getId());
        if (existing != null && existing.toBuilder().clearSerial().build().equals(request)) {
            getOutage(request.getId(), call);
            return;
        }
        Outage outage = request.toBuilder()
                .setSerial(state.getHeader().getConfigChangeCount() + 1)
                .build();
        configChanges.append(
                actor, ConfigChange.newBuilder().setPutOutage(outage).build());
        if (existing != null) {
            appendWithdrawal(actor, existing);
        }
        announceOutage(outage, allocations -> call.succeed(createStatus(outage, allocations)));
    }

    public void getOutage(String id, PendingCall<OutageStatus> call) {
        Outage outage = getExisting(id);
        listAffected(outage, allocations -> call.succeed(createStatus(outage, allocations)));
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
        announceOutage(withdrawn, _ -> {});
    }

    /** A hold that is there now may commit later, and no other can be placed. */
    private void announceOutage(Outage outage, Consumer<List<Allocation>> onListed) {
        List<ByteString> heldAttempts = state.getHolds().getHolds().stream()
                .filter(hold -> isAffected(hold.getAllocation(), outage))
                .map(Hold::getAttempt)
                .toList();
        listAffected(outage, allocations -> {
            onListed.accept(allocations);
            new Announcement(outage).sendNotices(heldAttempts, allocations, FIRST_BATCH_SIZE);
        });
    }

    private void onAllNoted(Outage outage) {
        if (!isCurrent(outage)) {
            return;
        }
        if (outage.hasWithdrawnAtS()) {
            configChanges.append(
                    SYSTEM_ACTOR,
                    ConfigChange.newBuilder()
                            .setRemoveOutage(outage.getSerial())
                            .build());
        } else if (outage.getEndS() > clockGuard.getPastEndS()) {
            scheduler.schedule(REPETITION_INTERVAL_MS, () -> announceOutage(outage, _ -> {}));
        }
    }

    private void listAffected(Outage outage, Consumer<List<Allocation>> onResult) {
        reader.readHistory(
                history -> history.listAllocations(outage.getStartS(), allocation -> isAffected(allocation, outage)),
                onResult);
    }

    private boolean isCurrent(Outage outage) {
        return state.getConfig().getMessage().getOutagesList().contains(outage);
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

    /** It goes by the declared end, because a withdrawal concerns everyone who was told. */
    private static boolean isAffected(Allocation allocation, Outage outage) {
        return allocation.getStartS() < outage.getEndS()
                && allocation.getEndS() > outage.getStartS()
                && allocation.getLinksList().contains(outage.getLink());
    }

    private static OutageStatus createStatus(Outage outage, List<Allocation> allocations) {
        return OutageStatus.newBuilder()
                .setOutage(outage)
                .addAllAffected(allocations)
                .build();
    }
}
