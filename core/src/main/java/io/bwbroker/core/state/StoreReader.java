package io.bwbroker.core.state;

import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.KeyValueStore;
import java.util.function.Consumer;

/** Reads the store without blocking the state thread. No callback runs once leadership is lost. */
public record StoreReader(KeyValueStore store, LeaderLog log, Scheduler scheduler) {
    /** Runs on another thread, so the build checks that it captures only immutable values. */
    @Immutable
    public interface Query<T> {
        T read(History history);
    }

    public boolean isResident(ByteString key) {
        return log.isResident(key);
    }

    public boolean isAttemptRecordResident(LocalAttempt local) {
        return log.isAttemptRecordResident(local);
    }

    /** Runs {@code task} once {@code key} is cached. */
    public void prefetch(ByteString key, Runnable task) {
        log.prefetch(key, () -> scheduler.schedule(0, task));
    }

    /** As {@link #prefetch}, but runs {@code task} at once if {@code key} is cached. */
    public void runWhenResident(ByteString key, Runnable task) {
        if (log.isResident(key)) {
            task.run();
        } else {
            prefetch(key, task);
        }
    }

    /** Runs {@code query} off the state thread, on a store that has every record appended so far. It is a linearizable read. */
    public <T> void readHistory(Query<T> query, Consumer<T> onResult) {
        log.getOpenEntry()
                .runWhenDurable(() -> store.readInBackground(
                        view -> query.read(new History(view)),
                        result -> scheduler.schedule(0, () -> onResult.accept(result))));
    }
}
