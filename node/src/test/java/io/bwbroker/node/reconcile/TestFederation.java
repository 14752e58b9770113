package io.bwbroker.node.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.node.peer.Neighbours;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.IndexBucket;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.reconcile.Proposal;
import io.bwbroker.proto.reconcile.ReconcileMessage;
import io.bwbroker.proto.reconcile.SignedStatement;
import io.bwbroker.proto.reconcile.Statement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The chain of domains a, b and c in one process, on one state thread. Signals take 2 ms. */
final class TestFederation implements Executor, AutoCloseable {
    static final long START_S = 1_800_000_000;

    volatile long clockOffsetMs;
    /** Receives the ID of the receiver. */
    volatile BiPredicate<String, Signal> signalLoss = (_, _) -> false;
    /** Applies to every request of an initiator. */
    volatile UnaryOperator<ReconcileMessage> requestFilter = UnaryOperator.identity();

    private final ScheduledExecutorService stateThread = Executors.newSingleThreadScheduledExecutor();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final Map<String, TestDomain> domains;

    TestFederation(Path path) throws IOException {
        domains = Map.of(
                "a", new TestDomain(this, path, "a", "b"),
                "b", new TestDomain(this, path, "b", "c"),
                "c", new TestDomain(this, path, "c"));
        Directory.Builder directory = Directory.newBuilder();
        domains.values().forEach(domain -> directory.addDomains(domain.descriptor));
        runAndWait(() -> domains.values().forEach(domain -> domain.start(directory.build())));
        stateThread.scheduleWithFixedDelay(() -> runTask(() -> {}), 5, 5, MILLISECONDS);
    }

    static <T> T awaitResult(CompletableFuture<T> future) {
        return future.orTimeout(2, MINUTES).join();
    }

    TestDomain getDomain(String domainId) {
        return domains.get(domainId);
    }

    @Override
    public void execute(Runnable task) {
        stateThread.execute(() -> runTask(task));
    }

    private void runTask(Runnable task) {
        try {
            task.run();
            domains.values().forEach(TestDomain::commitEntries);
        } catch (RuntimeException | Error failure) {
            recordFailure(failure);
        }
    }

    void recordFailure(Throwable failure) {
        failures.add(failure);
    }

    void runAndWait(Runnable task) {
        awaitResult(CompletableFuture.runAsync(task, this));
    }

    <T> T query(Supplier<T> query) {
        return awaitResult(CompletableFuture.supplyAsync(query, this));
    }

    void deliverSignal(String senderId, String receiverId, Signal signal) {
        if (!signalLoss.test(receiverId, signal) && !stateThread.isShutdown()) {
            stateThread.schedule(
                    () -> runTask(() -> getDomain(receiverId).broker.onSignal(senderId, signal)), 2, MILLISECONDS);
        }
    }

    CompletableFuture<ByteString> deliverRequest(String senderId, String receiverId, ByteString request) {
        assertThat(request.size()).isLessThanOrEqualTo(Neighbours.MAX_REQUEST_BYTES);
        ByteString filtered =
                requestFilter.apply(Messages.decodeMessage(request)).toByteString();
        return getDomain(receiverId).reconciler.handleRequest(senderId, filtered);
    }

    CompletableFuture<Reply<Reservation>> reserve(String customer, String requestId, String from, String to) {
        ReservationRequest request = ReservationRequest.newBuilder()
                .setSource("site-" + from)
                .setDestination("site-" + to)
                .setMbps(1000)
                .setDurationS(3600)
                .build();
        CompletableFuture<Reply<Reservation>> reply = new CompletableFuture<>();
        execute(() -> getDomain(from).broker.reserve(customer, requestId, request, reply::complete));
        return reply;
    }

    CompletableFuture<Reply<Reservation>> release(String customer, String requestId, String origin) {
        CompletableFuture<Reply<Reservation>> reply = new CompletableFuture<>();
        execute(() -> getDomain(origin).broker.release(customer, requestId, reply::complete));
        return reply;
    }

    /** Replaces the entry {@code seq} of a ledger with the result of {@code change}, which may be null. */
    void changeEntry(String domainId, Table ledger, long seq, UnaryOperator<LedgerEntry> change) {
        runAndWait(() -> {
            TestDomain domain = getDomain(domainId);
            if (ledger == Table.CHARGE) {
                convertChargesToRows(domain.store);
            }
            LedgerEntry entry = change.apply(domain.store.get(ledger.createKey(seq), LedgerEntry.parser()));
            if (entry == null) {
                domain.store.delete(ledger.createKey(seq));
            } else {
                domain.store.put(ledger.createKey(entry.getSeq()), entry);
            }
            domain.markApplied();
        });
    }

    /** A derived charge cannot be changed, so this stores the charges as format version 2 did. They must fit the first bucket of the index. */
    private static void convertChargesToRows(KeyValueStore store) {
        if (!new History(store)
                .listRows(Table.CHARGE_INDEX, IndexBucket.parser())
                .isEmpty()) {
            new History(store).scanCharges(0, charge -> {
                store.put(Table.CHARGE.createKey(charge.getSeq()), charge);
                return true;
            });
            store.delete(Table.CHARGE_INDEX.createKey(ByteString.copyFrom(new byte[1 + Integer.BYTES + Long.BYTES])));
            store.delete(Table.CHARGE_SUMMARY.createKey(0));
        }
    }

    /** Writes the charges of reservations from a to b straight into the store of a or b. */
    void writeCharges(String domainId, int chargeCount) {
        runAndWait(() -> {
            TestDomain domain = getDomain(domainId);
            boolean upstream = domainId.equals("a");
            for (int seq = 1; seq <= chargeCount; seq++) {
                int requestIndex = upstream ? seq : chargeCount + 1 - seq;
                LedgerEntry charge = LedgerEntry.newBuilder()
                        .setSeq(seq)
                        .setReservationId("a/jelvane/match-4411-camera-" + requestIndex)
                        .setPayer(upstream ? "jelvane" : "a")
                        .setDownstreamDomain(upstream ? "b" : "")
                        .setAmountMicros(upstream ? 5_000_000 : 20_000_000 + requestIndex)
                        .setDownstreamMicros(upstream ? 20_000_000 + requestIndex : 0)
                        .setTimeMs(START_S * 1000 + seq)
                        .setBillingTimeS(START_S + requestIndex / 3000)
                        .build();
                domain.store.insert(Table.CHARGE.createKey(seq), charge);
                domain.markApplied();
            }
        });
    }

    static Proposal.Builder createProposal(String initiator, String responder) {
        return Proposal.newBuilder()
                .setId(UUID.randomUUID().toString())
                .setInitiator(initiator)
                .setResponder(responder);
    }

    SignedStatement reconcileSigned(Proposal.Builder proposal) {
        return awaitResult(getDomain(proposal.getInitiator()).reconciler.reconcile(proposal.build()));
    }

    Statement reconcile(String initiator, String responder) throws InvalidProtocolBufferException {
        return Statement.parseFrom(
                reconcileSigned(createProposal(initiator, responder)).getStatement());
    }

    @Override
    public void close() {
        signalLoss = (_, _) -> true;
        stateThread.close();
        domains.values().forEach(domain -> domain.store.close());
        assertThat(failures).isEmpty();
    }
}
