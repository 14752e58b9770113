package io.bwbroker.raft.replica;

/** What a member knows about its own disk. The ordinal is the stored and transmitted code. */
enum DiskState {
    /** The disk holds everything that the member ever made durable. */
    COMPLETE,
    /** The disk was empty or damaged. The member does not vote. */
    LOST,
    /** The disk is, or may be, an older copy. The member counts only in a {@link UnanimousElection}. */
    UNVERIFIED;

    private static final DiskState[] VALUES = values();

    static DiskState fromCode(byte code) {
        return VALUES[code];
    }

    @SuppressWarnings("EnumOrdinal")
    byte getCode() {
        return (byte) ordinal();
    }
}
