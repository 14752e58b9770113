package io.bwbroker.raft.storage;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Reservation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Applies the setups of a transit domain and measures the store, on Linux (docs/internals/testing.md). The arguments are the setup count and, optionally, the seconds over which their starts spread. */
public final class StoreBenchmark {
    private static final int REQUESTS_PER_ENTRY = 50;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final TestStateThread stateThread = new TestStateThread();
    private final TransitLog log;
    private final Random random = new Random(1);
    private long phaseStartNanos = System.nanoTime();

    private StoreBenchmark(int spreadS) {
        log = new TransitLog(spreadS);
    }

    public static void main(String[] arguments) throws IOException {
        try (TestDirectory directory = TestDirectory.create()) {
            new StoreBenchmark(arguments.length > 1 ? Integer.parseInt(arguments[1]) : 0)
                    .run(directory.path(), Integer.parseInt(arguments[0]));
        }
    }

    private void run(Path directory, int requestCount) throws IOException {
        reportPhase("start");
        try (RocksStore store = RocksStore.open(directory, stateThread)) {
            reportPhase("create");
            DomainState state = new DomainState(TransitLog.DOMAIN_ID, store, _ -> {});
            state.applyDurableEntry(TransitLog.createBootstrapEntry());
            for (int phase = 1; phase <= 4; phase++) {
                applySetups(state, store, requestCount / 4);
                reportPhase("apply up to setup " + phase * (requestCount / 4));
            }
            lookUpNewKeys(store);
        }
        reportPhase("close, " + countFileBytes(directory) / requestCount + " bytes a setup");
        try (RocksStore store = RocksStore.open(directory, stateThread)) {
            reportPhase("open");
            int liveCount = new DomainState(TransitLog.DOMAIN_ID, store, _ -> {})
                    .getLiveCounts()
                    .getTotalCount();
            Preconditions.checkState(liveCount == requestCount, "liveCount=%s", liveCount);
            reportPhase("load the state");
            for (int round = 0; round < 2; round++) {
                readHistory(store);
            }
            lookUpNewKeys(store);
            copyStore(store);
        }
    }

    private static long countFileBytes(Path directory) throws IOException {
        return TestDirectory.listFiles(directory, ".sst").stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private void readHistory(RocksStore store) throws IOException {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            History history = new History(snapshot);
            List<String> sampledIds = new ArrayList<>();
            history.scanCharges(0, charge -> charge.getSeq() % 8000 != 0 || sampledIds.add(charge.getReservationId()));
            reportPhase("scan the charges");
            history.scanDecisions(0, _ -> true);
            reportPhase("scan the decisions");
            history.scanAllocations(0, _ -> true);
            reportPhase("scan the allocations");
            sampledIds.forEach(
                    id -> Preconditions.checkState(history.findLiveHolds(id, 0).size() == 1));
            reportPhase("find " + sampledIds.size() + " reservations by ID");
        }
    }

    /** Looks each new attempt up as a leader does, and applies each entry as a follower does. */
    private void applySetups(DomainState state, RocksStore store, int setupCount) {
        long lookupNanos = 0;
        long applyNanos = 0;
        long allocatedBytes = 0;
        long backgroundNanos = -readBackgroundNanos();
        for (int count = 0; count < setupCount; count += REQUESTS_PER_ENTRY) {
            List<DecodedAttempt> attempts = new ArrayList<>();
            byte[] entry = log.createEntry(REQUESTS_PER_ENTRY, attempts);
            lookupNanos -= THREADS.getCurrentThreadCpuTime();
            for (DecodedAttempt attempt : attempts) {
                store.isResident(Table.ATTEMPT_RECORD.createKey(attempt.key()));
                Preconditions.checkState(
                        store.get(Table.ATTEMPT_RECORD.createKey(attempt.key()), AttemptRecord.parser()) == null);
            }
            long startNanos = THREADS.getCurrentThreadCpuTime();
            allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
            state.applyDurableEntry(entry);
            store.markApplied(new LogPosition(store.getAppliedPosition().offset() + 1, 1));
            allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
            lookupNanos += startNanos;
            applyNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        }
        backgroundNanos += readBackgroundNanos();
        System.out.printf(
                "per setup: lookup_us=%.1f apply_us=%.1f other_threads_us=%.1f allocated_bytes=%d%n",
                lookupNanos / 1e3 / setupCount,
                applyNanos / 1e3 / setupCount,
                backgroundNanos / 1e3 / setupCount,
                allocatedBytes / setupCount);
    }

    private static long readBackgroundNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
                - THREADS.getCurrentThreadCpuTime();
    }

    private void lookUpNewKeys(RocksStore store) throws IOException {
        int diskReadCount = 0;
        for (int i = 0; i < 1_000_000; i++) {
            ByteString key = StoreKeys.createReservationKey("jelvane", Long.toHexString(random.nextLong()));
            if (store.isResident(key)) {
                Preconditions.checkState(store.get(key, Reservation.parser()) == null, "found key=%s", key);
            } else {
                diskReadCount++;
            }
        }
        reportPhase("look up 1,000,000 new keys, " + diskReadCount + " not resident");
    }

    private void copyStore(RocksStore store) throws IOException {
        ReplicaStore.Import copy = store.beginImport();
        long byteCount = 0;
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            for (ByteString key = ByteString.EMPTY; key != null; ) {
                StoreSnapshot.Chunk chunk = snapshot.readChunk(key, 512 << 10);
                stateThread.awaitResult(copy.addChunk(chunk.data()));
                byteCount += chunk.data().size();
                key = chunk.nextKey();
            }
            stateThread.awaitResult(copy.install(snapshot.getPosition()));
        }
        reportPhase("export and import " + (byteCount >> 20) + " MiB");
    }

    private void reportPhase(String name) throws IOException {
        long elapsedMs = (System.nanoTime() - phaseStartNanos) / 1_000_000;
        System.out.printf(
                "%-50s %6d ms  anonymous_mib=%d heap_mib=%d written_mib=%d%n",
                name,
                elapsedMs,
                readProcessCounter("status", "RssAnon") >> 10,
                Runtime.getRuntime().totalMemory() >> 20,
                readProcessCounter("io", "wchar") >> 20);
        phaseStartNanos = System.nanoTime();
    }

    private static long readProcessCounter(String fileName, String counterName) throws IOException {
        return Files.readAllLines(Path.of("/proc/self", fileName)).stream()
                .filter(line -> line.startsWith(counterName))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
