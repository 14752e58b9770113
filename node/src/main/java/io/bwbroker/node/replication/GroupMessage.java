package io.bwbroker.node.replication;

import com.google.protobuf.ByteString;
import io.bwbroker.node.storage.LogPosition;
import org.apache.kafka.common.protocol.ApiMessage;

/** The body of a message between members. {@link MessageCodec} encodes it. */
sealed interface GroupMessage {
    /** Carries only the header. */
    record Heartbeat() implements GroupMessage {}

    /** A request of the Raft library. */
    record Request(int correlationId, ApiMessage data) implements GroupMessage {}

    record Response(int correlationId, ApiMessage data) implements GroupMessage {}

    /** Asks for the next chunk. A new {@code transferId} starts a copy of a store at {@code minOffset} or later. */
    record ChunkRequest(long transferId, int chunkIndex, long minOffset) implements GroupMessage {}

    record ChunkResponse(long transferId, LogPosition position, boolean last, ByteString data)
            implements GroupMessage {}

    /** The sender cannot start or continue the transfer. */
    record ChunkRefusal(long transferId) implements GroupMessage {}
}
