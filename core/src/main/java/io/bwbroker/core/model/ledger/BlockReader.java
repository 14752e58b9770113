package io.bwbroker.core.model.ledger;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.LedgerBlock;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Reads frames of the ledger. It keeps the latest blocks, because a commit follows its hold closely, and bulk work reads adjacent attempts. */
final class BlockReader {
    private static final int CACHED_BLOCK_COUNT = 64;

    private final KeyValueView view;

    /** The least recently used is first. */
    private final SequencedMap<Long, LedgerBlock> blocksByNumber = new LinkedHashMap<>(16, 0.75f, true);

    BlockReader(KeyValueView view) {
        this.view = view;
    }

    static long getBlockNumber(long position) {
        return position / BlockWriter.BLOCK_BYTES;
    }

    /** The result shares the memory of {@code block}, which is the result of a lookup of the block of {@code position}. */
    static ByteString getFrame(@Nullable LedgerBlock block, long position) {
        if (block == null || block.getNumber() != getBlockNumber(position)) {
            throw new IllegalStateException("the ledger has no block with number=" + getBlockNumber(position));
        }
        ByteString frames = block.getFrames();
        int offset = (int) (position % BlockWriter.BLOCK_BYTES);
        int length = Ints.fromBytes(
                frames.byteAt(offset), frames.byteAt(offset + 1), frames.byteAt(offset + 2), frames.byteAt(offset + 3));
        return frames.substring(offset + Integer.BYTES, offset + Integer.BYTES + length);
    }

    boolean isCached(long position) {
        return blocksByNumber.containsKey(getBlockNumber(position));
    }

    /** {@code position} may be in the open block only if the view never changes. */
    ByteString readFrame(long position) {
        long number = getBlockNumber(position);
        LedgerBlock block = blocksByNumber.get(number);
        if (block == null) {
            block = view.get(Table.BLOCK.createKey(number), LedgerBlock.parser());
            if (block == null) {
                block = view.get(Table.OPEN_BLOCK.getFirstKey(), LedgerBlock.parser());
            }
            blocksByNumber.put(number, block);
            if (blocksByNumber.size() > CACHED_BLOCK_COUNT) {
                blocksByNumber.pollFirstEntry();
            }
        }
        return getFrame(block, position);
    }
}
