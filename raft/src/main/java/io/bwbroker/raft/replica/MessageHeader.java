package io.bwbroker.raft.replica;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The sender's state, which precedes every message within a group.
 *
 * @param leaderIndex the leader of {@code term} as the sender knows it, or -1
 * @param leading whether the sender is that leader and has not resigned
 * @param diskState the state of the sender's disk
 * @param electable whether the sender may become leader
 * @param highWatermark the end of the committed log, or -1 if the sender does not know it
 * @param resyncOffset the offset at which the receiver has resynced after a lost disk, or 0
 * @param lagMs the sender's {@link ReplicaClock#getLocalLagMs}
 * @param records the latest known progress of each member
 */
record MessageHeader(
        int term,
        int leaderIndex,
        boolean leading,
        DiskState diskState,
        boolean electable,
        long wallClockMs,
        long highWatermark,
        long resyncOffset,
        int lagMs,
        List<Progress> records) {
    private static final byte FORMAT_VERSION = 2;
    private static final int FIXED_BYTES = 6 + 2 * Integer.BYTES + 3 * Long.BYTES;

    static MessageHeader readFrom(ByteBuffer input, int memberCount) {
        byte version = input.get();
        byte senderMemberCount = input.get();
        if (version != FORMAT_VERSION || senderMemberCount != memberCount) {
            throw new IllegalArgumentException("message has version=" + version + " and memberCount="
                    + senderMemberCount + ", expected " + FORMAT_VERSION + " and " + memberCount);
        }
        Progress[] records = new Progress[memberCount];
        for (int index = 0; index < memberCount; index++) {
            records[index] = Progress.readFrom(input);
        }
        return new MessageHeader(
                input.getInt(),
                input.get(),
                input.get() != 0,
                DiskState.fromCode(input.get()),
                input.get() != 0,
                input.getLong(),
                input.getLong(),
                input.getLong(),
                input.getInt(),
                Arrays.asList(records));
    }

    /** Returns whether the sender can win an election without the votes of all members. */
    boolean canSucceedLeader() {
        return electable && diskState == DiskState.COMPLETE;
    }

    MessageHeader withWallClockMs(long newWallClockMs) {
        return new MessageHeader(
                term,
                leaderIndex,
                leading,
                diskState,
                electable,
                newWallClockMs,
                highWatermark,
                resyncOffset,
                lagMs,
                records);
    }

    /** Returns a buffer that holds this header and has space for {@code bodyBytes} more. */
    ByteBuffer encode(int bodyBytes) {
        ByteBuffer output = ByteBuffer.allocate(FIXED_BYTES + records.size() * Progress.BYTES + bodyBytes);
        output.put(FORMAT_VERSION).put((byte) records.size());
        for (int index = 0; index < records.size(); index++) {
            records.get(index).writeTo(output);
        }
        return output.putInt(term)
                .put((byte) leaderIndex)
                .put((byte) (leading ? 1 : 0))
                .put(diskState.getCode())
                .put((byte) (electable ? 1 : 0))
                .putLong(wallClockMs)
                .putLong(highWatermark)
                .putLong(resyncOffset)
                .putInt(lagMs);
    }
}
