package io.bwbroker.node.backup;

import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.RocksStore;
import java.io.IOException;

/** A store in a temporary directory , which closing deletes. */
final class ScratchStore implements AutoCloseable {
    private final TemporaryDirectory directory;
    private final ReplicaStore store;

    ScratchStore() throws IOException {
        directory = new TemporaryDirectory();
        store = RocksStore.open(directory.getPath(), Runnable::run);
    }

    ReplicaStore getStore() {
        return store;
    }

    @Override
    public void close() throws IOException {
        try (directory) {
            store.close();
        }
    }
}
