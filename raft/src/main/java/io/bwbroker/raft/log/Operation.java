package io.bwbroker.raft.log;

import io.bwbroker.raft.storage.CorruptDataException;
import java.nio.ByteBuffer;

/** A change of the log. A frame's payload is a sequence of operations, each a code, a body length and a body. */
enum Operation {
    /** The body is one record batch. */
    APPEND(1),
    /** The body is an offset. The batches that end after it are removed. */
    TRUNCATE(2),
    /** The body is a {@link Checkpoint}. */
    CHECKPOINT(3);

    private final byte code;

    Operation(int code) {
        this.code = (byte) code;
    }

    byte[] encodeHeader(int bodyLength) {
        return ByteBuffer.allocate(5).put(code).putInt(bodyLength).array();
    }

    static Operation decode(byte code) {
        for (Operation operation : values()) {
            if (operation.code == code) {
                return operation;
            }
        }
        throw new CorruptDataException("log has an unknown operation: code=" + code);
    }
}
