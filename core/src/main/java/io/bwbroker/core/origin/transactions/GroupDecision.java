package io.bwbroker.core.origin.transactions;

import com.google.common.collect.Lists;
import io.bwbroker.core.origin.attempts.HeldAttempt;
import io.bwbroker.core.state.Draft;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** Prepares the receipts and commit records of a group whose members are all held, in pages, and appends them in one entry. */
final class GroupDecision {
    private final Transactions transactions;
    private final Transaction transaction;
    private final Group decided;
    private final Draft draft;
    private final List<LongConsumer> commitAppenders = new ArrayList<>();

    /** A bound for the entry of the decision. */
    private long byteCount;

    /** {@code isHeld} returns whether the members still have the votes that they have now. */
    GroupDecision(
            Transactions transactions,
            Transaction transaction,
            Group group,
            BooleanSupplier isHeld,
            int conflictCount) {
        this.transactions = transactions;
        this.transaction = transaction;
        this.decided = group.toBuilder()
                .addAllDecidedSequences(Lists.transform(
                        transaction.getMembers(),
                        member -> member.getVote().local().attempt().getSequence()))
                .build();
        this.draft = new Draft(
                transactions.log,
                transactions.scheduler,
                isHeld,
                conflictCount,
                count -> new GroupDecision(transactions, transaction, group, isHeld, count).start());
    }

    void start() {
        List<Transaction.Member> members = transaction.getMembers();
        AmountRange range = new AmountRange(transactions.log, transactions.feeds);
        byteCount = estimateGroupBytes(members.size());
        draft.startStaging();
        draft.addSteps(decided.getReleasedRequestIdsList(), (String id) -> range.addRelease(decided.getCustomer(), id));
        draft.addSteps(members, (Transaction.Member member) -> {
            range.addVote(member.getVote());
            byteCount += estimateMemberBytes(member.getVote());
        });
        draft.addStep(() -> {
            if (range.isInRange() && byteCount <= LeaderLog.MAX_ATOMIC_BYTES) {
                transactions.log.append(LogRecord.newBuilder().setGroup(decided));
                draft.addSteps(
                        members,
                        (Transaction.Member member) -> commitAppenders.add(transaction.prepareDecision(member)));
            }
        });
        draft.start(() -> {
            if (!range.isInRange()) {
                transaction.refuseByOrigin(members.getFirst(), Refusal.Reason.PRICE, "", AmountRange.DETAIL);
            } else if (byteCount > LeaderLog.MAX_ATOMIC_BYTES) {
                transaction.refuseByOrigin(
                        members.getFirst(),
                        Refusal.Reason.POLICY,
                        "",
                        "the group needs " + byteCount + " bytes in one log entry; split it");
            } else {
                transactions.log.appendAtomically(() -> {
                    draft.publish();
                    long timeMs = transactions.environment.getDomainTimeMs();
                    commitAppenders.forEach(appender -> appender.accept(timeMs));
                });
                transaction.releasePermitWhenDurable();
            }
        });
    }

    private long estimateGroupBytes(int memberCount) {
        // Each receipt lists the sequences, as offsets of at most 4 bytes.
        long groupBytes = decided.getSerializedSize() + 4L * decided.getDecidedSequencesCount() * memberCount;
        // The receipts also repeat the released request IDs, and each has the digest.
        return groupBytes
                + decided.getReleasedRequestIdsList().stream()
                        .mapToLong(id -> id.length() + 3L)
                        .sum()
                + 2L * decided.getDigest().size() * memberCount;
    }

    /** The commit record repeats the offers, and its receipt the request. */
    private static long estimateMemberBytes(HeldAttempt vote) {
        return 2L * vote.accepted().build().getSerializedSize()
                + 2L * vote.local().key().size()
                + vote.offers().stream().mapToInt(Offer::getSerializedSize).sum();
    }
}
