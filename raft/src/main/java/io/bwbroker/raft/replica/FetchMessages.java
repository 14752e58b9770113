package io.bwbroker.raft.replica;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Builds, inspects and encodes the library's fetch messages, which are nearly all of a group's traffic. The encoding has
 * only the fields that vary, and costs a fraction of the generated one.
 */
final class FetchMessages {
    static final int MAX_FETCH_BYTES = 1 << 20;

    private FetchMessages() {}

    static FetchRequestData.FetchPartition getPartition(FetchRequestData request) {
        return request.topics().get(0).partitions().get(0);
    }

    static FetchResponseData.PartitionData getPartition(FetchResponseData response) {
        return response.responses().get(0).partitions().get(0);
    }

    /** Stores the checksum of the follower's last batch in {@code logStartOffset}, which the library does not use. */
    static void setLastChecksum(FetchRequestData.FetchPartition partition, long checksum) {
        partition.setLogStartOffset(checksum);
    }

    static long getLastChecksum(FetchRequestData.FetchPartition partition) {
        return partition.logStartOffset();
    }

    /** Returns whether {@code response} makes the follower truncate its log or replace it with a snapshot. */
    static boolean causesTruncation(FetchResponseData response) {
        if (response.responses().isEmpty()) {
            return false;
        }
        FetchResponseData.PartitionData partition = getPartition(response);
        return partition.divergingEpoch().epoch() >= 0 || partition.snapshotId().epoch() >= 0;
    }

    static boolean namesSnapshot(FetchResponseData response) {
        return !response.responses().isEmpty()
                && getPartition(response).snapshotId().epoch() >= 0;
    }

    /** Returns whether {@code data} is a successful fetch response that continues the follower's log. */
    static boolean isRecordsResponse(ApiMessage data) {
        return data instanceof FetchResponseData response
                && response.errorCode() == Errors.NONE.code()
                && getPartition(response).errorCode() == Errors.NONE.code()
                && !causesTruncation(response);
    }

    /** Returns whether {@code data} is a successful fetch response with records from the leader of {@code term}. */
    static boolean hasRecordsOfLeader(ApiMessage data, int term) {
        return isRecordsResponse(data)
                && getPartition((FetchResponseData) data).currentLeader().leaderEpoch() == term
                && getRecords(data).sizeInBytes() > 0;
    }

    /** Requires {@link #isRecordsResponse}. */
    static MemoryRecords getRecords(ApiMessage response) {
        return (MemoryRecords) getPartition((FetchResponseData) response).records();
    }

    /** Returns the offset after the records of a response to a fetch of {@code fetchOffset}. */
    static long findEndOffset(FetchResponseData response, long fetchOffset) {
        long endOffset = fetchOffset;
        for (RecordBatch batch : getRecords(response).batches()) {
            endOffset = batch.nextOffset();
        }
        return endOffset;
    }

    static FetchResponseData createRecordsResponse(int term, int leaderIndex, long highWatermark, BaseRecords records) {
        var partition = new FetchResponseData.PartitionData()
                .setHighWatermark(highWatermark)
                .setRecords(records);
        partition.currentLeader().setLeaderEpoch(term).setLeaderId(leaderIndex);
        var topic = new FetchResponseData.FetchableTopicResponse()
                .setTopicId(Uuid.METADATA_TOPIC_ID)
                .setPartitions(List.of(partition));
        return new FetchResponseData().setResponses(List.of(topic));
    }

    static ByteBuffer writeRequest(FetchRequestData request, ByteBuffer output) {
        FetchRequestData.FetchPartition partition = getPartition(request);
        return output.putInt(partition.currentLeaderEpoch())
                .putInt(partition.lastFetchedEpoch())
                .putLong(partition.fetchOffset())
                .putLong(partition.highWatermark())
                .putLong(getLastChecksum(partition));
    }

    /** The result has no replica ID: the receiver derives it from the connection. */
    static FetchRequestData readRequest(ByteBuffer input) {
        var partition = new FetchRequestData.FetchPartition()
                .setCurrentLeaderEpoch(input.getInt())
                .setLastFetchedEpoch(input.getInt())
                .setFetchOffset(input.getLong())
                .setHighWatermark(input.getLong());
        setLastChecksum(partition, input.getLong());
        var topic = new FetchRequestData.FetchTopic()
                .setTopicId(Uuid.METADATA_TOPIC_ID)
                .setPartitions(List.of(partition));
        return new FetchRequestData().setMaxBytes(MAX_FETCH_BYTES).setTopics(List.of(topic));
    }

    /** Requires {@link #isRecordsResponse}. The records extend to the end of the message. */
    static ByteBuffer writeRecordsResponse(ApiMessage response, ByteBuffer output) {
        FetchResponseData.PartitionData partition = getPartition((FetchResponseData) response);
        return output.putInt(partition.currentLeader().leaderEpoch())
                .putInt(partition.currentLeader().leaderId())
                .putLong(partition.highWatermark())
                .put(getRecords(response).buffer());
    }

    static FetchResponseData readRecordsResponse(ByteBuffer input) {
        return createRecordsResponse(
                input.getInt(), input.getInt(), input.getLong(), MemoryRecords.readableRecords(input.slice()));
    }
}
