package io.bwbroker.raft.storage;

/** A key and its serialized value. */
record Row(byte[] key, byte[] value) {
    int getSize() {
        return key.length + value.length;
    }
}
