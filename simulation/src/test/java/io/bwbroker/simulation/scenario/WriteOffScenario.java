package io.bwbroker.simulation.scenario;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The chain d0 to d3 with the links l0 to l2, and the bypass d0, t, d3 with the links in and out. No carrier refunds a plain release. */
final class WriteOffScenario {
    static final List<String> CHAIN = List.of("d0", "d1", "d2", "d3");
    static final Path CHAIN_PATH =
            Path.newBuilder().addAllLinks(List.of("l0", "l1", "l2")).build();
    static final Path BYPASS_PATH =
            Path.newBuilder().addAllLinks(List.of("in", "out")).build();

    final RollbackScenario base;

    WriteOffScenario() {
        this(createSpec());
    }

    WriteOffScenario(FederationSpec spec) {
        base = new RollbackScenario(spec);
    }

    static FederationSpec createSpec() {
        FederationSpec spec = FederationSpec.createChain(4, 3, RollbackScenario.CAPACITY_MBPS)
                .addDomain("t", 3)
                .addLink("in", "t", "d0", RollbackScenario.CAPACITY_MBPS)
                .addLink("out", "d3", "t", RollbackScenario.CAPACITY_MBPS);
        spec.listDomainIds().forEach(id -> spec.editTerms(id).addRefundTiers(RefundTier.getDefaultInstance()));
        return spec;
    }

    long getNowS() {
        return (Scheduler.EPOCH_MS + base.federation.getScheduler().getTimeMs()) / 1000;
    }

    /** Returns a request along the chain for an hour from {@code startOffsetS} after now. */
    ReservationRequest.Builder createRequest(long startOffsetS) {
        return Scenario.createRequest("d0", "d3", 3_600).toBuilder()
                .setStartS(getNowS() + startOffsetS)
                .setPath(CHAIN_PATH);
    }

    static ReservationRequest.Builder createReplacement(String oldId) {
        return ReservationRequest.newBuilder().setReplaces(oldId);
    }

    Reservation reserve(String requestId, ReservationRequest.Builder request) {
        return base.await(startRequest(requestId, request)).getValue();
    }

    ClientCall<Reservation> startRequest(String requestId, ReservationRequest.Builder request) {
        return startCall(
                "d0",
                (broker, callback) -> broker.reserve(CheckedClient.CUSTOMER, requestId, request.build(), callback));
    }

    ClientCall<Reservation> startRelease(String requestId) {
        return startCall("d0", (broker, callback) -> broker.release(CheckedClient.CUSTOMER, requestId, callback));
    }

    ClientCall<Termination> startTermination(String domainId, String requestId) {
        return startCall(
                domainId,
                (broker, callback) -> broker.terminate(
                        "operator", CheckedClient.getReservationId("d0", requestId), "unpaid", callback));
    }

    ClientCall<WriteOffResult> startWriteOff(String domainId, String neighbourId) {
        return base.checker.callLeader(
                domainId,
                (node, callback) -> node.getBroker().writeOff("operator", neighbourId, "insolvent", callback));
    }

    void writeOff(String domainId, String neighbourId) {
        base.await(startWriteOff(domainId, neighbourId)).getValue();
        base.runForMs(100);
    }

    void declareOutage(String domainId, String id, String linkId, long startS, long endS) {
        Outage outage = Outage.newBuilder()
                .setId(id)
                .setLink(linkId)
                .setStartS(startS)
                .setEndS(endS)
                .build();
        this.<Outage>startCall(domainId, (broker, callback) -> broker.putOutage("operator", outage, callback))
                .getValue();
    }

    void withdrawOutage(String domainId, String id) {
        this.<Boolean>startCall(domainId, (broker, callback) -> broker.withdrawOutage("operator", id, callback))
                .getValue();
    }

    List<Outage> listOutages(String domainId) {
        return base.federation
                .getDomain(domainId)
                .getLeader()
                .getBroker()
                .getLocalView()
                .getConfig()
                .getOutagesList();
    }

    /** Runs until the brokers are idle or wait. */
    <T> ClientCall<T> startCall(String domainId, BiConsumer<BrokerService, Consumer<Reply<T>>> action) {
        ClientCall<T> call =
                base.checker.callLeader(domainId, (node, callback) -> action.accept(node.getBroker(), callback));
        base.runForMs(100);
        return call;
    }

    /** Resumes with force, because a neighbour may be down. */
    void restart(String domainId) {
        base.start(domainId);
        base.runForMs(5_000);
        base.await(base.checker.resume(domainId, true));
        base.runForMs(5_000);
    }

    Reservation getReservation(String requestId) {
        return Objects.requireNonNull(base.federation
                .getDomain("d0")
                .getLeader()
                .getDiskStore()
                .get(StoreKeys.createReservationKey(CheckedClient.CUSTOMER, requestId), Reservation.parser()));
    }

    History getHistory(String domainId) {
        return new History(base.federation.getDomain(domainId).getLeader().getDiskStore());
    }

    List<LedgerEntry> listCharges(String domainId, String requestId) {
        List<LedgerEntry> entries = new ArrayList<>();
        getHistory(domainId)
                .scanCharges(0, entry -> !entry.getReservationId().endsWith("/" + requestId) || entries.add(entry));
        return entries;
    }

    List<LedgerEntry> listCredits(String domainId, String requestId) {
        List<LedgerEntry> entries = new ArrayList<>();
        getHistory(domainId)
                .scanCredits(0, entry -> !entry.getReservationId().endsWith("/" + requestId) || entries.add(entry));
        return entries;
    }

    List<LedgerEntry> listAdjustments(String domainId, String requestId) {
        List<LedgerEntry> entries = new ArrayList<>();
        getHistory(domainId)
                .scanAdjustments(0, entry -> !entry.getReservationId().endsWith("/" + requestId) || entries.add(entry));
        return entries;
    }

    /** Returns the domain's own charges less its credits and their adjustments. */
    long getNetMicros(String domainId, String... requestIds) {
        return Stream.of(requestIds)
                .mapToLong(id -> sumAmounts(listCharges(domainId, id))
                        - sumAmounts(listCredits(domainId, id))
                        - sumAmounts(listAdjustments(domainId, id)))
                .sum();
    }

    /** Returns the usage price of a request of {@link #createRequest} for {@code durationS} at the base rate, rounded down. */
    long computeUsageMicros(String domainId, long durationS) {
        return base.federation.getSpec().editTerms(domainId).getPricing().getMicrosPerGbpsHour() * durationS / 1000;
    }

    private static long sumAmounts(List<LedgerEntry> entries) {
        return entries.stream().mapToLong(LedgerEntry::getAmountMicros).sum();
    }
}
