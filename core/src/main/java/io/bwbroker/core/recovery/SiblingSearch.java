package io.bwbroker.core.recovery;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.GroupReceipt;
import io.bwbroker.proto.SiblingAnswer;
import io.bwbroker.proto.SiblingQuery;
import java.util.HashMap;
import java.util.Map;

/**
 * Looks a lost group's committed members up in a neighbour's index, so that the holds of the others need not wait for a scan of
 * any length. Without an answer the scan decides.
 */
final class SiblingSearch {
    private static final int MAX_PENDING_READ_COUNT = 256;

    private record Question(String neighbourId, SiblingQuery query) {}

    private final StoreReader reader;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final RecoveredGroups groups;
    /** False once the neighbour has denied it. */
    private final Map<Question, Boolean> possibleByQuestion = new HashMap<>();

    private int pendingReadCount;

    SiblingSearch(StoreReader reader, BorderChannel channel, BorderRecords records, RecoveredGroups groups) {
        this.reader = reader;
        this.channel = channel;
        this.records = records;
        this.groups = groups;
    }

    /** Returns false if {@code neighbourId} has committed no sibling of {@code held}. Until that is known, each call asks. */
    boolean mayHaveSibling(String neighbourId, LocalAttempt held, GroupReceipt receipt) {
        if (receipt.getFirstSequence() == 0) {
            return true;
        }
        SiblingQuery query = SiblingQuery.newBuilder()
                .setTerm(held.attempt().getTerm())
                .setFirstSequence(receipt.getFirstSequence())
                .setArrivalMs(held.attempt().getArrivalMs())
                .build();
        boolean possible = possibleByQuestion.computeIfAbsent(new Question(neighbourId, query), _ -> true);
        if (possible) {
            channel.sendMessage(neighbourId, BorderMessage.newBuilder().setSiblingQuery(query));
        }
        return possible;
    }

    void onQuery(String originId, SiblingQuery query) {
        if (pendingReadCount == MAX_PENDING_READ_COUNT || query.getFirstSequence() < 0) {
            return;
        }
        pendingReadCount++;
        reader.readHistory(
                history -> history.findCommitByArrival(
                        originId, query.getTerm(), query.getFirstSequence(), query.getArrivalMs()),
                attemptRecord -> {
                    pendingReadCount--;
                    attemptRecord.ifPresent(found -> {
                        SiblingAnswer.Builder answer =
                                SiblingAnswer.newBuilder().setQuery(query);
                        if (found.hasHold()) {
                            answer.setRecord(records.createRecord(found, originId));
                        }
                        channel.sendMessage(originId, BorderMessage.newBuilder().setSiblingAnswer(answer));
                    });
                });
    }

    void onAnswer(String neighbourId, SiblingAnswer answer) {
        VerifiedRecord record = records.verifyRecord(answer.getRecord(), neighbourId);
        if (!answer.hasRecord()) {
            possibleByQuestion.replace(new Question(neighbourId, answer.getQuery()), false);
        } else if (record != null
                && record.receipt().hasGroup()
                && reader.log().findAttemptRecord(record.local().key()) == null) {
            groups.recordMember(record);
        }
    }
}
