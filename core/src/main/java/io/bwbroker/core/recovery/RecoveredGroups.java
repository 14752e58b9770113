package io.bwbroker.core.recovery;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.rebuild.ReservationRebuilder;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.GroupReceipt;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finishes the groups whose decision this origin has lost. The receipt of any committed member names the decided attempts of all.
 * The others are still held, so the origin collects their votes again and sends the {@code COMMIT} that did not arrive. The scan
 * then returns them like any other commit.
 */
final class RecoveredGroups {
    private final LeaderLog log;
    private final BrokerEnvironment environment;
    private final BorderRecords records;
    private final ReservationRebuilder reservations;
    /** The receipts of the decided members that await their votes, by attempt. */
    private final Map<ByteString, CommitReceipt> receiptsByAttempt = new HashMap<>();

    /** The keys of the replacements that wait in {@link #awaitSiblings}. */
    private final Set<ByteString> waitingKeys = new HashSet<>();

    RecoveredGroups(
            LeaderLog log, BrokerEnvironment environment, BorderRecords records, ReservationRebuilder reservations) {
        this.log = log;
        this.environment = environment;
        this.records = records;
        this.reservations = reservations;
    }

    /** Adds the member in {@code record}, and the decision that it names, to the stored group. */
    void recordMember(VerifiedRecord record) {
        GroupReceipt receipt = record.receipt().getGroup();
        Attempt attempt = record.local().attempt();
        Group stored = findGroup(attempt, record.receipt());
        Group.Builder group = stored != null
                ? stored.toBuilder()
                : Group.newBuilder()
                        .setCustomer(attempt.getCustomer())
                        .setGroupId(record.receipt().getReservation().getGroupId())
                        .setDigest(receipt.getDigest())
                        .addAllRequestIds(Collections.nCopies(receipt.getMemberCount(), ""));
        if (!group.getRequestIdsList().contains(attempt.getRequestId())) {
            if (group.getRequestIdsCount() != receipt.getMemberCount()
                    || !group.getRequestIds(receipt.getMemberIndex()).isEmpty()) {
                // The group ID was used again before this record returned.
                return;
            }
            group.setRequestIds(receipt.getMemberIndex(), attempt.getRequestId());
        }
        receipt.getReleasedRequestIdsList().stream()
                .filter(requestId -> !group.getReleasedRequestIdsList().contains(requestId))
                .forEach(group::addReleasedRequestIds);
        Set<Long> sequences = new LinkedHashSet<>(group.getDecidedSequencesList());
        receipt.getSequenceOffsetsList().forEach(offset -> sequences.add(attempt.getSequence() + offset));
        Group updated =
                group.clearDecidedSequences().addAllDecidedSequences(sequences).build();
        if (!updated.equals(stored)) {
            log.append(LogRecord.newBuilder().setGroup(updated));
        }
    }

    /** Returns the write-off that has ended a sibling of {@code record}, if that is a replacement, or else null. Other members end when they resume. */
    @Nullable
    Disruption findWriteOff(VerifiedRecord record) {
        return Reservations.findWriteOff(listSiblingKeys(record).stream()
                .flatMap(key -> Stream.ofNullable(log.findReservation(key)))
                .toList());
    }

    /** Returns true if {@code record} must not release what it replaces yet, because a scan may still return a written-off sibling. */
    boolean awaitSiblings(VerifiedRecord record, Set<String> unscannedNeighbours) {
        Attempt attempt = record.local().attempt();
        ByteString ownKey = StoreKeys.createReservationKey(attempt.getCustomer(), attempt.getRequestId());
        waitingKeys.add(ownKey);
        // A revision that is imported after a later change of its feed would set the wrong intent.
        boolean waits = !record.isReleased()
                && !record.receipt().getReservation().hasIntent()
                && !unscannedNeighbours.isEmpty()
                && listSiblingKeys(record).stream().anyMatch(key -> {
                    Reservation sibling = log.findReservation(key);
                    return !waitingKeys.contains(key)
                            && (sibling == null || sibling.getPhase() == Reservation.Phase.UNDECIDED);
                });
        if (!waits) {
            waitingKeys.remove(ownKey);
        }
        return waits;
    }

    /** Returns the keys of all members of the group of {@code record}, or none unless it is a replacement. */
    private List<ByteString> listSiblingKeys(VerifiedRecord record) {
        Group group = record.getAttemptContext().getReplacedAttempt().isEmpty()
                ? null
                : findGroup(record.local().attempt(), record.receipt());
        return group == null
                        || !group.getRequestIdsList()
                                .contains(record.local().attempt().getRequestId())
                ? List.of()
                : Lists.transform(
                        group.getRequestIdsList(), id -> StoreKeys.createReservationKey(group.getCustomer(), id));
    }

    /** Asks for the votes on the held member {@code local}. Returns false if no recovered sibling shows that it was decided. */
    boolean requestVotes(LocalAttempt local, CommitReceipt receipt) {
        Group group = findGroup(local.attempt(), receipt);
        if (group == null
                || !group.getDecidedSequencesList().contains(local.attempt().getSequence())
                || !reservations.isUndecided(local)) {
            return false;
        }
        receiptsByAttempt.put(local.key(), receipt);
        environment.sendSignal(
                local.getDownstreamDomain(),
                createSignal(Signal.Type.RECOVER, local).build());
        return true;
    }

    boolean awaitsVotes(LocalAttempt local) {
        return receiptsByAttempt.containsKey(local.key());
    }

    /** Sends {@code COMMIT} if {@code answer} to {@link #requestVotes} permits it, and returns whether it does. */
    boolean commitMember(LocalAttempt local, Signal answer) {
        CommitReceipt receipt = receiptsByAttempt.remove(local.key());
        if (receipt == null
                || answer.getType() != Signal.Type.HELD
                || !reservations.isUndecided(local)
                || !ReservationRebuilder.isWithinPriceLimit(receipt, answer.getOffersList())) {
            return false;
        }
        environment.sendSignal(
                local.getDownstreamDomain(),
                createSignal(Signal.Type.COMMIT, local)
                        .addAllOffers(answer.getOffersList())
                        .addReceipts(records.sealCommit(local, receipt, answer.getOffersList()))
                        .build());
        return true;
    }

    private @Nullable Group findGroup(Attempt attempt, CommitReceipt receipt) {
        return log.findGroup(StoreKeys.createGroupKey(
                attempt.getCustomer(), receipt.getReservation().getGroupId()));
    }

    private static Signal.Builder createSignal(Signal.Type type, LocalAttempt local) {
        return Signal.newBuilder().setType(type).setAttempt(local.key());
    }
}
