package io.bwbroker.raft.storage;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Fills a store with five rows per request and measures it, on Linux (docs/storage.md). The argument is the request count. */
public final class StoreBenchmark {
    private static final int REQUESTS_PER_ENTRY = 20;

    private final TestStateThread stateThread = new TestStateThread();
    private final Random random = new Random(1);
    private long phaseStartNanos = System.nanoTime();

    public static void main(String[] arguments) throws IOException {
        try (TestDirectory directory = TestDirectory.create()) {
            new StoreBenchmark().run(directory.path(), Integer.parseInt(arguments[0]));
        }
    }

    private void run(Path directory, int requestCount) throws IOException {
        reportPhase("start");
        try (RocksStore store = RocksStore.open(directory, stateThread)) {
            reportPhase("create");
            for (int seq = 1; seq <= requestCount; seq++) {
                writeRequest(store, seq);
                if (seq % REQUESTS_PER_ENTRY == 0) {
                    store.markApplied(new LogPosition(seq, 1));
                }
                if (seq % (requestCount / 4) == 0) {
                    reportPhase("write up to request " + seq);
                }
            }
            lookUpNewKeys(store);
        }
        reportPhase("close");
        try (RocksStore store = RocksStore.open(directory, stateThread)) {
            reportPhase("open");
            AtomicInteger rowCount = new AtomicInteger();
            new History(store).scanAllocations(0, _ -> rowCount.incrementAndGet() > 0);
            Preconditions.checkState(rowCount.get() == requestCount, "rowCount=%s", rowCount);
            reportPhase("scan all allocations");
            lookUpNewKeys(store);
            copyStore(store);
        }
    }

    private void writeRequest(RocksStore store, int seq) {
        String requestId = Long.toHexString(random.nextLong());
        String reservationId = "d01/jelvane/" + requestId;
        ByteString attempt =
                ByteString.copyFromUtf8(seq + "/d01/d17/d23/d42/l001/l117/l342/stadium-001/studio-07/" + requestId);
        Allocation allocation = Allocation.newBuilder()
                .setReservationId(reservationId)
                .addLinks("l" + random.nextInt(400))
                .setMbps(2000 + random.nextInt(6000))
                .setEndS(1_800_000_000 + seq / 3000 + random.nextInt(7200))
                .build();
        Decision decision = Decision.newBuilder()
                .setSeq(seq)
                .setReservationId(reservationId)
                .setAttempt("d01/1/" + seq)
                .build();
        Hold hold = Hold.newBuilder()
                .setAttempt(attempt)
                .setDecision(decision)
                .setAllocation(allocation)
                .build();
        LedgerEntry charge = LedgerEntry.newBuilder()
                .setSeq(seq)
                .setReservationId(reservationId)
                .setAmountMicros(random.nextInt(100_000_000))
                .build();
        store.insert(Table.HOLD.createKey(seq), hold);
        store.delete(Table.HOLD.createKey(Math.max(0, seq - 100)));
        store.insert(Table.DECISION.createKey(seq), decision);
        store.insert(Table.CHARGE.createKey(seq), charge);
        store.insert(StoreKeys.createAllocationKey(allocation.getEndS(), seq), allocation);
        store.put(
                Table.SEGMENT.createKey(attempt),
                Segment.newBuilder().setHold(hold).build());
        store.put(
                StoreKeys.createReservationKey("jelvane", requestId),
                Reservation.newBuilder()
                        .setRequestId(requestId)
                        .setAttempt(attempt)
                        .build());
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
