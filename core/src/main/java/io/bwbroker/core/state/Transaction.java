package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.model.ledger.Ledger;
import io.bwbroker.core.model.ledger.LedgerChange;
import io.bwbroker.core.model.store.KeyValueStore;

/** Receives the effects of applied records. */
interface Transaction {
    /** Returns {@code LogEntry.time_ms}. */
    long getTimeMs();

    void addLedgerChange(LedgerChange change);

    void insert(ByteString key, MessageLite value);

    void put(ByteString key, MessageLite value);

    void putFinal(ByteString key, MessageLite value);

    void delete(ByteString key);

    /** {@code action} reverts an in-memory change. Actions run in reverse order if the records never become durable. */
    void onRollback(Runnable action);

    /** {@code action} runs once the records are durable. */
    void onDurable(Runnable action);

    /** For records that are already durable. */
    record Direct(KeyValueStore store, Ledger ledger, long timeMs) implements Transaction {
        @Override
        public long getTimeMs() {
            return timeMs;
        }

        @Override
        public void addLedgerChange(LedgerChange change) {
            ledger.applyChange(change);
        }

        @Override
        public void insert(ByteString key, MessageLite value) {
            store.insert(key, value);
        }

        @Override
        public void put(ByteString key, MessageLite value) {
            store.put(key, value);
        }

        @Override
        public void putFinal(ByteString key, MessageLite value) {
            store.putFinal(key, value);
        }

        @Override
        public void delete(ByteString key) {
            store.delete(key);
        }

        @Override
        public void onRollback(Runnable action) {}

        @Override
        public void onDurable(Runnable action) {
            action.run();
        }
    }
}
