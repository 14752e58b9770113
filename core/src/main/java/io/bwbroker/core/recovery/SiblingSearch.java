package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.SiblingAnswer;
import io.bwbroker.proto.SiblingQuery;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks a lost group's committed members up in a neighbour's index, so that the holds of the others need not wait for a scan of
 * any length.
 */
final class SiblingSearch {
    private static final int MAX_PENDING_READ_COUNT = 256;

    private record Key(String neighbourId, int term, long firstSequence) {}

    /** {@code query} is null once the neighbour has returned a member, or has none. */
    private record Search(ByteString groupKey, @Nullable SiblingQuery query) {}

    private final StoreReader reader;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final RecoveredGroups groups;
    private final Map<Key, Search> searches = new HashMap<>();
    private int pendingReadCount;

    SiblingSearch(StoreReader reader, BorderChannel channel, BorderRecords records, RecoveredGroups groups) {
        this.reader = reader;
        this.channel = channel;
        this.records = records;
        this.groups = groups;
    }

    /** Returns whether {@code neighbourId} may yet return the decision of the group of {@code held}. If so, it repeats the query. */
    boolean mayHaveSibling(String neighbourId, LocalAttempt held, CommitReceipt receipt) {
        Key key = new Key(
                neighbourId, held.attempt().getTerm(), receipt.getGroup().getFirstSequence());
        return key.firstSequence == 0
                || sendQuery(
                        neighbourId,
                        searches.computeIfAbsent(
                                key,
                                _ -> new Search(
                                        createGroupKey(held, receipt),
                                        SiblingQuery.newBuilder()
                                                .setTerm(key.term)
                                                .setFirstSequence(key.firstSequence)
                                                .setMinSequence(key.firstSequence)
                                                .setArrivalMs(held.attempt().getArrivalMs())
                                                .build())));
    }

    void onQuery(String originId, SiblingQuery query) {
        if (pendingReadCount == MAX_PENDING_READ_COUNT || query.getMinSequence() < 0) {
            return;
        }
        pendingReadCount++;
        reader.readHistory(
                history -> history.findCommitByArrival(
                        originId, query.getTerm(), query.getMinSequence(), query.getArrivalMs()),
                result -> {
                    pendingReadCount--;
                    SiblingAnswer.Builder answer =
                            SiblingAnswer.newBuilder().setQuery(query).setNextSequence(result.nextSequence());
                    if (result.commit() != null) {
                        answer.setRecord(records.createRecord(result.commit(), originId));
                    }
                    channel.sendMessage(originId, BorderMessage.newBuilder().setSiblingAnswer(answer));
                });
    }

    /** The receipt of any one member has the whole decision. */
    void onAnswer(String neighbourId, SiblingAnswer answer) {
        SiblingQuery query = answer.getQuery();
        Key key = new Key(neighbourId, query.getTerm(), query.getFirstSequence());
        Search search = searches.get(key);
        if (search == null || !query.equals(search.query)) {
            return;
        }
        VerifiedRecord record = records.verifyRecord(answer.getRecord(), neighbourId);
        SiblingQuery nextQuery = null;
        if (record != null && createGroupKey(record.local(), record.receipt()).equals(search.groupKey)) {
            if (reader.log().findAttemptRecord(record.local().key()) == null) {
                groups.recordMember(record);
            }
        } else if (answer.getNextSequence() > query.getMinSequence()) {
            nextQuery =
                    query.toBuilder().setMinSequence(answer.getNextSequence()).build();
        }
        Search continued = new Search(search.groupKey, nextQuery);
        searches.put(key, continued);
        sendQuery(neighbourId, continued);
    }

    /** Returns false if {@code search} has ended. */
    private boolean sendQuery(String neighbourId, Search search) {
        if (search.query != null) {
            channel.sendMessage(neighbourId, BorderMessage.newBuilder().setSiblingQuery(search.query));
        }
        return search.query != null;
    }

    private static ByteString createGroupKey(LocalAttempt local, CommitReceipt receipt) {
        return StoreKeys.createGroupKey(
                local.attempt().getCustomer(), receipt.getReservation().getGroupId());
    }
}
