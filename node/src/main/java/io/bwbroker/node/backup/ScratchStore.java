package io.bwbroker.node.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A store in a temporary directory of mode 0700, which closing deletes. */
final class ScratchStore implements AutoCloseable {
    private final Path directory;
    private final ReplicaStore store;

    ScratchStore() throws IOException {
        directory = Files.createTempDirectory("bwbroker-backup-");
        store = RocksStore.open(directory, Runnable::run);
    }

    ReplicaStore getStore() {
        return store;
    }

    @Override
    public void close() throws IOException {
        try {
            store.close();
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
