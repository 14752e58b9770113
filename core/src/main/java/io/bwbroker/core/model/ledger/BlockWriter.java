package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.LedgerBlock;

/** Appends frames to the ledger. The position of a frame is {@code BLOCK_BYTES} times the number of its block, plus its offset. */
final class BlockWriter {
    /** A block ends with the frame that reaches this size. A lookup reads whole blocks. */
    static final int BLOCK_BYTES = 16 << 10;

    /** Has capacity for a last frame of the usual size. */
    private static final int BUFFER_BYTES = BLOCK_BYTES + (1 << 10);

    private final KeyValueStore store;
    private AppendBuffer frames = new AppendBuffer(0);
    private long number;

    BlockWriter(KeyValueStore store) {
        this.store = store;
        LedgerBlock open = store.get(Table.OPEN_BLOCK.getFirstKey(), LedgerBlock.parser());
        if (open != null) {
            number = open.getNumber();
            frames.appendBytes(open.getFrames());
        }
    }

    /** Returns the position of the new frame. */
    long appendFrame(ByteString content) {
        long position = number * BLOCK_BYTES + frames.getSize();
        frames.appendInt(content.size());
        frames.appendBytes(content);
        if (frames.getSize() >= BLOCK_BYTES) {
            store.insert(Table.BLOCK.createKey(number), getOpenBlock());
            frames = new AppendBuffer(BUFFER_BYTES);
            number++;
        }
        return position;
    }

    LedgerBlock getOpenBlock() {
        return LedgerBlock.newBuilder()
                .setNumber(number)
                .setFrames(frames.getContent())
                .build();
    }
}
