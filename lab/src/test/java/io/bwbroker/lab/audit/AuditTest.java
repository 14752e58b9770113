package io.bwbroker.lab.audit;

import static io.bwbroker.lab.audit.FakeFederation.END;
import static io.bwbroker.lab.audit.FakeFederation.MBPS;
import static io.bwbroker.lab.audit.FakeFederation.START;
import static io.bwbroker.lab.audit.FakeFederation.createDocument;
import static io.bwbroker.lab.audit.FakeFederation.createEntry;
import static io.bwbroker.lab.audit.FakeFederation.formatId;
import static io.bwbroker.lab.audit.Violation.Promise.CAPACITY;
import static io.bwbroker.lab.audit.Violation.Promise.CHARGES;
import static io.bwbroker.lab.audit.Violation.Promise.DURABILITY;
import static io.bwbroker.lab.audit.Violation.Promise.HOLDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.OperatorClient.Hold;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.lab.audit.DomainRecords.MaintenanceWindow;
import io.bwbroker.lab.audit.FakeDomain.Listing;
import io.bwbroker.lab.audit.Violation.Promise;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class AuditTest {
    private final FakeFederation federation = new FakeFederation();

    @BeforeEach
    void addCorrectRecords() {
        federation.confirmReservation("live", START);
        federation.confirmReservation("released", START);
        federation.releaseReservation("released");
        federation.refuseReservation("refused");
    }

    private static Hold createHold(String requestId, long mbps) {
        return new Hold(formatId(requestId), List.of("bc"), mbps, START, END, 60_000);
    }

    private static Allocation createAllocation(String requestId, long mbps, String... links) {
        return new Allocation(formatId(requestId), List.of(links), mbps, START, END);
    }

    private static Arguments describeDefect(Promise promise, String detail, Consumer<FakeFederation> defect) {
        return Arguments.of(promise, detail, defect);
    }

    static Stream<Arguments> listDefects() {
        return Stream.of(
                describeDefect(CAPACITY, "15000 Mbps exceeds 10000", fake -> {
                    fake.confirmReservation("equal-1", START);
                    fake.confirmReservation("equal-2", START);
                }),
                describeDefect(
                        CAPACITY,
                        "10001 Mbps exceeds 10000",
                        fake -> fake.transit.holds.add(createHold("new", MBPS + 1))),
                describeDefect(
                        CAPACITY,
                        "5000 Mbps exceeds 4999",
                        fake -> fake.transit.windows.add(
                                new MaintenanceWindow("bc", END.minusSeconds(1), END, MBPS - 1))),
                describeDefect(
                        CAPACITY,
                        "its owner reports",
                        fake -> fake.transit.links.add(new LinkLoad("ab", MBPS, MBPS, MBPS + 1))),
                describeDefect(
                        CAPACITY,
                        "load of 9223372036854780807 Mbps exceeds 10000",
                        fake -> fake.transit.holds.add(createHold("new", Long.MAX_VALUE))),
                describeDefect(CHARGES, "total_micros=600 is not the sum", fake -> {
                    ObjectNode document = createDocument("live", "confirmed", START);
                    document.withObject("/hops/0").put("charge_micros", Long.MAX_VALUE);
                    document.withObject("/hops/1").put("charge_micros", Long.MAX_VALUE);
                    document.withObject("/hops/2").put("charge_micros", 602);
                    fake.putDocument(document);
                }),
                describeDefect(DURABILITY, "b has no allocation", fake -> fake.transit.allocations.clear()),
                describeDefect(
                        DURABILITY,
                        "links=[ab], mbps=5000",
                        fake -> fake.transit.allocations.set(0, createAllocation("live", MBPS, "ab"))),
                describeDefect(
                        DURABILITY,
                        "mbps=1,",
                        fake -> fake.transit.allocations.set(0, createAllocation("live", 1, "ab", "bc"))),
                describeDefect(
                        DURABILITY,
                        "2 allocations",
                        fake -> fake.origin.allocations.add(fake.origin.allocations.getFirst())),
                describeDefect(DURABILITY, "c has no admit decision", fake -> fake.destination.decisions.clear()),
                describeDefect(
                        DURABILITY,
                        "no decision for its capacity refusal",
                        fake -> fake.transit.decisions.removeLast()),
                describeDefect(DURABILITY, "decision seq=3 follows seq=1", fake -> fake.origin.decisions.remove(1)),
                describeDefect(
                        DURABILITY,
                        "invalid Route",
                        fake -> fake.putDocument(
                                createDocument("live", "confirmed", START).put("destination", "stadium"))),
                describeDefect(
                        HOLDS, "is still pending", fake -> fake.putDocument(createDocument("open", "pending", START))),
                describeDefect(
                        CHARGES,
                        "b charges 200 micros, but its terms give 205",
                        fake -> fake.transit.pricing = new Pricing(150, 11, List.of(), null)),
                describeDefect(
                        CHARGES,
                        "b charges 200 micros, but its terms give 213",
                        fake -> fake.transit.pricing = new Pricing(
                                150,
                                10,
                                List.of(new Pricing.Rate("c", "", "", 1), new Pricing.Rate("a", "21:30", "02:00", 20)),
                                "Europe/Madrid")),
                describeDefect(HOLDS, "b still holds 1 Mbps", fake -> fake.transit.holds.add(createHold("refused", 1))),
                describeDefect(
                        HOLDS,
                        "allocation, but the reservation is refused",
                        fake -> fake.transit.allocations.add(createAllocation("refused", 1, "ab"))),
                describeDefect(
                        HOLDS,
                        "allocation after the release",
                        fake -> fake.origin.allocations.add(createAllocation("released", MBPS, "stadium"))),
                describeDefect(CHARGES, "c has no charge", fake -> fake.destination.charges.removeLast()),
                describeDefect(
                        CHARGES, "2 charges", fake -> fake.transit.charges.add(createEntry(3, "live", 200, "a", 300))),
                describeDefect(
                        CHARGES,
                        "amountMicros=201",
                        fake -> fake.transit.charges.set(0, createEntry(1, "live", 201, "a", 300))),
                describeDefect(
                        CHARGES, "payer=c", fake -> fake.transit.charges.set(0, createEntry(1, "live", 200, "c", 300))),
                describeDefect(
                        CHARGES,
                        "downstreamMicros=299",
                        fake -> fake.transit.charges.set(0, createEntry(1, "live", 200, "a", 299))),
                describeDefect(
                        CHARGES,
                        "charge, but the reservation is refused",
                        fake -> fake.transit.charges.add(createEntry(3, "refused", 200, "a", 300))),
                describeDefect(
                        CHARGES,
                        "charge, but the reservation is unknown",
                        fake -> fake.transit.charges.add(createEntry(3, "other", 200, "a", 300))),
                describeDefect(
                        CHARGES,
                        "not on the confirmed path",
                        fake -> fake.bystander.charges.add(createEntry(1, "live", 200, "a", 300))),
                describeDefect(
                        CHARGES,
                        "charge seq=3 follows seq=1",
                        fake -> fake.transit.charges.set(1, createEntry(3, "released", 200, "a", 300))),
                describeDefect(
                        CHARGES,
                        "is not the sum",
                        fake -> fake.putDocument(
                                createDocument("live", "confirmed", START).put("total_micros", 601))),
                describeDefect(
                        CHARGES,
                        "credit seq=2 follows seq=0",
                        fake -> fake.transit.credits.set(0, createEntry(2, "released", 50, "", 0))),
                describeDefect(CHARGES, "no credit for the release", fake -> fake.transit.credits.clear()),
                describeDefect(
                        CHARGES, "2 credits", fake -> fake.transit.credits.add(createEntry(2, "released", 50, "", 0))),
                describeDefect(
                        CHARGES,
                        "credited 51",
                        fake -> fake.transit.credits.set(0, createEntry(1, "released", 51, "", 0))),
                describeDefect(
                        CHARGES,
                        "was not released",
                        fake -> fake.transit.credits.add(createEntry(2, "live", 50, "", 0))));
    }

    @ParameterizedTest(name = "{0}: {1}")
    @MethodSource("listDefects")
    void reportsDefect(Promise expectedPromise, String expectedDetail, Consumer<FakeFederation> defect)
            throws InterruptedException {
        defect.accept(federation);

        AuditReport report = federation.runAudit();

        assertThat(report.isClean()).isFalse();
        assertThat(report.violations()).anySatisfy(violation -> {
            assertThat(violation.promise()).isEqualTo(expectedPromise);
            assertThat(violation.detail()).contains(expectedDetail);
        });
    }

    @Test
    void acceptsAndCountsCorrectRecords() throws InterruptedException {
        AuditReport report = federation.runAudit();

        assertThat(report.violations()).isEmpty();
        assertThat(List.of(report.confirmedCount(), report.refusedCount(), report.chargeCount(), report.creditCount()))
                .containsExactly(2L, 1L, 6L, 3L);
    }

    @ParameterizedTest
    @CsvSource({"30, 20, 1, true", "30, 19, 1, false", "50, 1, 1, false", "30, 20, 2, false"})
    void addsAdjustmentsToTheCredit(long creditMicros, long adjustmentMicros, long seq, boolean isClean)
            throws InterruptedException {
        federation.destination.credits.set(0, createEntry(1, "released", creditMicros, "", 0));
        federation.destination.adjustments.add(createEntry(seq, "released", adjustmentMicros, "", 0));

        assertThat(federation.runAudit().isClean()).isEqualTo(isClean);
    }

    @ParameterizedTest
    @CsvSource({"true, true, 0", "true, false, 1", "false, true, 1"})
    void acceptsAnotherCreditThanThePresumedOneOnlyBeyondAnOmittedDomain(
            boolean isPresumed, boolean isTransitDown, int expectedViolationCount) throws InterruptedException {
        ObjectNode document = FakeFederation.createReleasedDocument("released");
        if (isPresumed) {
            document.putArray("presumed_domains").add("b").add("c");
        }
        federation.putDocument(document);
        federation.destination.credits.set(0, createEntry(1, "released", 30, "", 0));
        federation.transit.down = isTransitDown;

        assertThat(federation.runAudit().violations()).hasSize(expectedViolationCount);
    }

    @Test
    void acceptsFullLinksWhoseIntervalsOnlyTouch() throws InterruptedException {
        federation.confirmReservation("equal", START);
        federation.confirmReservation("next-1", END);
        federation.confirmReservation("next-2", END);
        federation.transit.windows.add(new MaintenanceWindow("bc", START.minusSeconds(60), START, 0));

        assertThat(federation.runAudit().violations()).isEmpty();
    }

    @Test
    void acceptsMissingAllocationOfEndedReservation() throws InterruptedException {
        federation.confirmReservation("ended", Instant.parse("2020-03-07T19:45:00Z"));
        federation.transit.allocations.removeLast();

        assertThat(federation.runAudit().violations()).isEmpty();
    }

    @Test
    void acceptsPartialCommitOfPendingReservation() throws InterruptedException {
        federation.putDocument(createDocument("open", "pending", START));
        federation.transit.charges.add(createEntry(3, "open", 200, "a", 300));
        federation.origin.runAfterRead(
                Listing.PENDING_IDS, () -> federation.putDocument(createDocument("open", "confirmed", START)));

        AuditReport report = federation.runAudit();

        assertThat(report.violations()).isEmpty();
        assertThat(report.pendingCount()).isEqualTo(1);
    }

    @Test
    void acceptsConfirmationAndReleaseDuringTheAudit() throws InterruptedException {
        federation.origin.runAfterRead(Listing.RESERVATIONS, () -> {
            federation.confirmReservation("late", START);
            federation.releaseReservation("live");
        });

        assertThat(federation.runAudit().violations()).isEmpty();
    }

    @Test
    void reportsChargeOfReservationThatIsRefusedDuringTheAudit() throws InterruptedException {
        federation.putDocument(createDocument("open", "pending", START));
        federation.transit.charges.add(createEntry(3, "open", 200, "a", 300));
        federation.origin.runAfterRead(Listing.RESERVATIONS, () -> federation.refuseReservation("open"));

        assertThat(federation.runAudit().violationCounts()).containsOnlyKeys(CHARGES);
    }

    @Test
    void acceptsHoldOnCapacityThatWasReleasedBetweenTwoListings() {
        FakeDomain transit = federation.transit;
        transit.runAfterRead(Listing.ALLOCATIONS, () -> {
            transit.allocations.clear();
            transit.holds.add(createHold("new", 2 * MBPS));
        });

        CapacityCheck check = new CapacityCheck(transit, new ReplacedLoads(Map.of()));
        transit.forEachAllocation(check::addAllocation);

        assertThat(check.findViolations(transit.listHolds(), LinkCapacity.readCapacities(transit)))
                .isEmpty();
    }

    /** The reservations live and other fill the link. A hold shares only what it or its group replaces, and only once. */
    @ParameterizedTest
    @CsvSource({
        "live, , 5000, , , 0, true",
        "live, , 5001, , , 0, false",
        "live, g, 1000, , g, 4000, true",
        "live, g, 1000, other, g, 9000, true",
        "live, g, 1000, other, g, 9001, false",
        "live, g, 1000, , h, 1, false",
        "live, , 5000, live, , 1, false"
    })
    void countsLoadThatHoldsShareWithReplacedAllocationsOnce(
            String firstReplaces,
            String firstGroupId,
            long firstMbps,
            String secondReplaces,
            String secondGroupId,
            long secondMbps,
            boolean expectedClean)
            throws InterruptedException {
        FakeDomain transit = federation.transit;
        federation.confirmReservation("other", START);
        transit.holds.addAll(List.of(createHold("first", firstMbps), createHold("second", secondMbps)));
        transit.runAfterRead(Listing.HOLDS, transit.holds::clear);
        federation.origin.runAfterRead(Listing.RESERVATIONS, () -> {
            federation.putDocument(createDocument("first", "pending", START)
                    .put("replaces", firstReplaces)
                    .put("group_id", firstGroupId));
            federation.putDocument(createDocument("second", "pending", START)
                    .put("replaces", secondReplaces)
                    .put("group_id", secondGroupId));
        });

        assertThat(federation.runAudit().violations())
                .extracting(Violation::promise)
                .isEqualTo(expectedClean ? List.of() : List.of(CAPACITY));
    }

    @Test
    void countsMissingDecisionAsLostOnlyIfItPrecededARecovery() throws InterruptedException {
        federation.transit.decisions.removeLast();
        federation.transit.lossEnd = FakeFederation.CREATED_AT.minusSeconds(1);
        assertThat(federation.runAudit().violationCounts()).containsOnlyKeys(DURABILITY);

        federation.transit.lossEnd = FakeFederation.CREATED_AT.plusSeconds(1);
        AuditReport report = federation.runAudit();
        assertThat(report.violations()).isEmpty();
        assertThat(report.lostDecisionCount()).isOne();
        assertThat(report.isClean()).isFalse();
    }

    @Test
    void checksTheOtherDomainsIfOneDoesNotAnswer() throws InterruptedException {
        federation.transit.charges.replaceAll(charge ->
                new LedgerEntry(charge.seq(), charge.reservationId(), 200, "a", 300, "c", START, START, null));
        federation.origin.down = true;
        assertThat(federation.runAudit().violations()).isEmpty();
        assertThatThrownBy(federation.runAudit()::requireAllDomains).hasMessageContaining("domain a");

        federation.origin.down = false;
        federation.destination.down = true;
        federation.transit.credits.clear();
        assertThat(federation.runAudit().violations())
                .singleElement()
                .asString()
                .contains("b has no credit");
    }

    @Test
    void reportsReservationThatChangesDuringTheAudit() throws InterruptedException {
        federation.origin.runAfterRead(Listing.RESERVATIONS, () -> federation.refuseReservation("live"));
        federation.transit.allocations.clear();

        assertThat(federation.runAudit().violations())
                .anyMatch(violation -> violation.detail().contains("changed during the audit"));
    }

    @Test
    void warnsOfOldHoldThatIsResolvedWithinTheTimeout() throws InterruptedException {
        FakeDomain transit = federation.transit;
        transit.holds.add(createHold("refused", 1));
        transit.runAfterRead(Listing.HOLDS, () -> transit.runAfterRead(Listing.HOLDS, transit.holds::clear));

        AuditReport report = federation.runAudit();

        assertThat(report.violations()).isEmpty();
        assertThat(report.overdueHolds())
                .singleElement()
                .extracting(Violation::subject)
                .asString()
                .endsWith("/refused");
        assertThat(transit.holds).isEmpty();
    }

    @Test
    void failsWhenDomainCannotBeRead() {
        federation.bystander.runAfterRead(Listing.CHARGES, () -> {
            throw new BrokerException("the listing broke off");
        });

        assertThatThrownBy(federation::runAudit)
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll("incomplete", "domain d", "the listing broke off");
    }

    @Test
    void failsOnChargeOfCustomerWithoutToken() {
        federation.transit.charges.add(new LedgerEntry(3, "a/rival/x", 1, "a", 0, null, START, START, null));

        assertThatThrownBy(federation::runAudit)
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll("a/rival/x", "no token");
    }
}
