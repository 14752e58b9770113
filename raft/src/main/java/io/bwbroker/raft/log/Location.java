package io.bwbroker.raft.log;

import io.bwbroker.raft.storage.Sectors;

/** A byte of the payload of the frame that starts at {@code framePosition}. */
record Location(long framePosition, int payloadOffset) {
    long getSectorPosition() {
        return framePosition + (long) (payloadOffset / Sectors.PAYLOAD_BYTES) * Sectors.SECTOR_BYTES;
    }
}
