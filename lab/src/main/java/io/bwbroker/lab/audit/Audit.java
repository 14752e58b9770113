package io.bwbroker.lab.audit;

import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import com.google.common.util.concurrent.AtomicLongMap;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Directory;
import io.bwbroker.client.OperatorClient.Hold;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import io.bwbroker.client.Reservation;
import io.bwbroker.lab.audit.Row.AllocationRow;
import io.bwbroker.lab.audit.Row.OriginRow;
import io.bwbroker.lab.audit.Tasks.Task;
import io.bwbroker.lab.audit.Violation.Promise;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Recomputes the five promises from the domains' public listings.
 *
 * <p>The federation has no global snapshot, so the audit reads the origins, then every domain's records, and then,
 * for records that do not match, the origins again. A record is a violation only if no progress between those two
 * reads explains it. The listings go to temporary files, and only what does not match stays in memory.
 */
public final class Audit {
    private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(10);
    private static final int HOLD_POLL_PERIOD_MS = 200;

    /** Listings wait for their brokers, so even a small machine reads several. Each partition in progress takes memory. */
    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors(), 8, 16);

    private final Map<String, DomainRecords> domains;
    private final Map<String, String> failuresByDomain = new ConcurrentSkipListMap<>();
    private final Duration holdTimeout;
    private final Network network = new Network();
    private final ViolationLog violations = new ViolationLog();
    private final ConfirmedLoadCheck confirmedLoad = new ConfirmedLoadCheck();
    private final AtomicLongMap<String> hopCountsByDomain = AtomicLongMap.create();
    private final Map<String, Instant> readTimesByDomain = new ConcurrentHashMap<>();
    private final Queue<Violation> overdueHolds = new ConcurrentLinkedQueue<>();
    private final Set<String> pendingIds = ConcurrentHashMap.newKeySet();
    private final LongAdder confirmedCount = new LongAdder();
    private final LongAdder refusedCount = new LongAdder();
    private final LongAdder pendingCount = new LongAdder();
    private final LongAdder chargeCount = new LongAdder();
    private final LongAdder creditCount = new LongAdder();

    Audit(Map<String, ? extends DomainRecords> domains, Duration holdTimeout) {
        this.domains = new TreeMap<>(domains);
        this.holdTimeout = holdTimeout;
    }

    /**
     * Audits every domain of {@code connection}, which may be under load.
     *
     * @param historyFiles client histories that have ended
     * @throws CommandException if a domain or a history cannot be read completely
     */
    public static AuditReport auditCluster(Connection connection, List<Path> historyFiles) throws InterruptedException {
        AuditReport report = auditReadableDomains(connection, historyFiles);
        report.requireAllDomains();
        return report;
    }

    /** As {@link #auditCluster}, but omits the domains that do not answer at its start, and names them in the report. */
    static AuditReport auditReadableDomains(Connection connection, List<Path> historyFiles)
            throws InterruptedException {
        Map<String, ApiDomainRecords> domains = new TreeMap<>();
        try {
            connection
                    .getManifest()
                    .domains()
                    .forEach(domain -> domains.put(domain.id(), new ApiDomainRecords(connection, domain)));
            return new Audit(domains, HOLD_TIMEOUT).checkPromises(historyFiles);
        } finally {
            domains.values().forEach(ApiDomainRecords::close);
        }
    }

    AuditReport checkPromises(List<Path> historyFiles) throws InterruptedException {
        long startNanos = System.nanoTime();
        forEachDomain(domains.keySet(), domains.size(), this::probeDomain);
        domains.keySet().removeAll(failuresByDomain.keySet());
        ReservationCheck reservations = new ReservationCheck(
                new AuditScope(domains, failuresByDomain.keySet(), network), network, violations, confirmedLoad);
        long answerCount = 0;
        try (RowPartitions rows = new RowPartitions()) {
            for (int index = 0; index < historyFiles.size(); index++) {
                answerCount += HistoryCheck.copyFile(historyFiles.get(index), index, rows);
            }
            forEachDomain(
                    domains.keySet(),
                    THREAD_COUNT,
                    (_, domain) -> domain.forEachReservation(document -> copyReservation(document, rows)));
            forEachDomain(domains.keySet(), THREAD_COUNT, (id, domain) -> {
                Directory directory = domain.getDirectory();
                network.addDomain(id, directory, ConfigHistory.readHistory(domain));
            });
            copyListings(rows);
            forEachPartition(index -> reservations.checkPartition(rows, index, historyFiles, readTimesByDomain));
            recheckMismatches(reservations.listMismatches());
            checkConfirmedLoad(rows);
        }
        // A domain that does not answer can rightly keep holds and requests waiting.
        if (failuresByDomain.isEmpty()) {
            forEachDomain(domains.keySet(), domains.size(), this::checkHolds);
            forEachDomain(domains.keySet(), domains.size(), this::checkPendingRequests);
        }
        long unlistedCount = checkUnlistedReservations(reservations.listUnlistedEvidence());
        LongSummaryStatistics lostDecisionTimesS = reservations.summarizeLostDecisionTimes();
        return new AuditReport(
                domains.size(),
                confirmedCount.sum(),
                refusedCount.sum(),
                pendingCount.sum(),
                chargeCount.sum(),
                creditCount.sum(),
                lostDecisionTimesS.getCount(),
                lostDecisionTimesS.getMin(),
                unlistedCount,
                answerCount,
                (System.nanoTime() - startNanos) / 1e9,
                violations.getCounts(),
                violations.listExamples(),
                List.copyOf(overdueHolds),
                failuresByDomain);
    }

    private void probeDomain(String id, DomainRecords domain) {
        try {
            domain.listLinks();
        } catch (BrokerException failure) {
            failuresByDomain.put(id, String.valueOf(failure.getMessage()));
        }
    }

    private void copyReservation(Reservation document, RowPartitions rows) {
        OriginRecord record = OriginRecord.summarizeReservation(document);
        rows.addRow(new OriginRow(document.reservationId(), record));
        record.outcome().route().domains().forEach(hopCountsByDomain::incrementAndGet);
        if (record.outcome().confirmed()) {
            confirmedCount.increment();
        } else if (record.isRefused()) {
            refusedCount.increment();
        } else if (record.progress() == Progress.PENDING) {
            pendingCount.increment();
            if (!record.writtenOff()) {
                pendingIds.add(document.reservationId());
            }
        }
    }

    /** The longest listings start first. */
    private void copyListings(RowPartitions rows) throws InterruptedException {
        List<Task> tasks = new ArrayList<>();
        for (String id :
                Ordering.natural().reverse().onResultOf(hopCountsByDomain::get).sortedCopy(domains.keySet())) {
            DomainRecords domain = Objects.requireNonNull(domains.get(id));
            ListingReader reader = new ListingReader(id, domain, rows, violations);
            tasks.add(new Task("domain " + id, () -> checkAllocations(id, domain, rows)));
            tasks.add(new Task("domain " + id, reader::copyDecisions));
            tasks.add(new Task("domain " + id, () -> {
                chargeCount.add(reader.copyCharges());
                creditCount.add(reader.copyCredits());
            }));
        }
        Tasks.runAll(tasks, THREAD_COUNT);
    }

    private void checkAllocations(String id, DomainRecords domain, RowPartitions rows) {
        CapacityCheck capacityCheck = new CapacityCheck(domain, new ReplacedLoads(domains));
        domain.forEachAllocation(allocation -> {
            capacityCheck.addAllocation(allocation);
            rows.addRow(new AllocationRow(id, allocation));
        });
        List<Hold> holds = domain.listHolds();
        holds.stream()
                .filter(hold -> hold.ageMs() > HOLD_TIMEOUT.toMillis())
                .forEach(hold -> overdueHolds.add(describeHold(id, hold)));
        List<LinkCapacity> capacities = LinkCapacity.readCapacities(domain);
        capacityCheck.findViolations(holds, capacities).forEach(violations::add);
        confirmedLoad.addCapacities(capacities);
        readTimesByDomain.put(id, Instant.now());
    }

    private Map<String, OriginRecord> readOriginsAgain(Set<String> reservationIds) throws InterruptedException {
        Map<String, OriginRecord> secondRead = new ConcurrentHashMap<>();
        forEachDomain(
                reservationIds.stream().map(ReservationIds::getOrigin).collect(Collectors.toSet()),
                THREAD_COUNT,
                (id, domain) -> domain.forEachReservation(document -> {
                    if (reservationIds.contains(document.reservationId())) {
                        secondRead.put(document.reservationId(), OriginRecord.summarizeReservation(document));
                    }
                }));
        return secondRead;
    }

    private void recheckMismatches(Collection<Evidence> mismatches) throws InterruptedException {
        Map<String, OriginRecord> secondRead = readOriginsAgain(
                mismatches.stream().map(subject -> subject.reservationId).collect(Collectors.toSet()));
        Instant now = Instant.now();
        for (Evidence subject : mismatches) {
            OriginRecord before = subject.firstRead;
            OriginRecord after = secondRead.getOrDefault(subject.reservationId, OriginRecord.UNKNOWN);
            if (!after.progress().isAtLeast(before.progress())
                    || (before.progress().isAtLeast(Progress.DECIDED)
                            && !before.outcome().equals(after.outcome()))) {
                violations.add(
                        Promise.IDEMPOTENCE,
                        subject.reservationId,
                        "changed during the audit from " + before + " to " + after);
            }
            List<Violation> findings = subject.findViolations(before, after, network, now);
            findings.forEach(violations::add);
            // An allocation without findings is either counted already or newer than the listed capacities.
            if (!findings.isEmpty()) {
                subject.addAllocationTo(confirmedLoad, network);
            }
        }
    }

    /** Reservations that are still not released after every other read were all confirmed at one instant. */
    private void checkConfirmedLoad(RowPartitions rows) throws InterruptedException {
        Set<String> suspectLinkIds = confirmedLoad.listSuspectLinks();
        if (suspectLinkIds.isEmpty()) {
            return;
        }
        forEachPartition(index -> rows.forEachRow(index, row -> {
            if (row instanceof OriginRow(String id, OriginRecord record) && record.isBooked()) {
                confirmedLoad.addConfirmation(id, record.outcome(), suspectLinkIds::contains);
            }
        }));
        Set<String> overbookedIds = confirmedLoad.listOverbookedIds();
        if (!overbookedIds.isEmpty()) {
            Map<String, OriginRecord> released = Maps.filterValues(
                    readOriginsAgain(overbookedIds), record -> record.progress().isAtLeast(Progress.RELEASING));
            confirmedLoad.findViolations(released.keySet()).forEach(violations::add);
        }
    }

    /**
     * A hold's age alone proves nothing, because its path may only just have become reachable. Every domain has
     * answered by now, so a hold that outlasts {@link #holdTimeout} from here has leaked.
     */
    private void checkHolds(String id, DomainRecords domain) throws InterruptedException {
        List<Hold> holds = domain.listHolds();
        Set<String> reservationIds = holds.stream().map(Hold::reservationId).collect(Collectors.toSet());
        awaitResolution(
                        holds,
                        () -> domain.listHolds().stream()
                                .filter(hold -> reservationIds.contains(hold.reservationId()))
                                .toList())
                .forEach(hold -> violations.add(describeHold(id, hold)));
    }

    /** A request needs no hold to be stuck. One at a domain that has not resumed waits for its operator. */
    private void checkPendingRequests(String id, DomainRecords domain) throws InterruptedException {
        List<String> ownIds = pendingIds.stream()
                .filter(reservationId -> ReservationIds.getOrigin(reservationId).equals(id))
                .toList();
        if (domains.keySet().stream().noneMatch(network::isRecovering)) {
            awaitResolution(
                            ownIds,
                            () -> ownIds.stream()
                                    .filter(domain.listPendingIds()::contains)
                                    .toList())
                    .forEach(reservationId -> violations.add(
                            Promise.HOLDS, reservationId, "is still pending, although every domain answers"));
        }
    }

    /** Reads the charges again, since a commit that was under way at the first read has ended with its holds. Returns the number of reservations. */
    private long checkUnlistedReservations(Collection<Evidence> unlistedEvidence) throws InterruptedException {
        Set<String> unlistedIds =
                unlistedEvidence.stream().map(subject -> subject.reservationId).collect(Collectors.toSet());
        if (unlistedIds.isEmpty()) {
            return 0;
        }
        Map<List<String>, LedgerEntry> charges = new ConcurrentHashMap<>();
        forEachDomain(
                domains.keySet(),
                THREAD_COUNT,
                (id, domain) -> domain.forEachCharge(charge -> {
                    if (unlistedIds.contains(charge.reservationId())) {
                        charges.put(List.of(id, charge.reservationId()), charge);
                    }
                }));
        unlistedEvidence.forEach(subject -> subject.findUnlistedViolations(
                        domains.keySet(), domain -> charges.get(List.of(domain, subject.reservationId)))
                .forEach(violations::add));
        return unlistedIds.size();
    }

    /** Polls {@code readRemaining} until it returns nothing, or for {@link #holdTimeout}. Returns its last result. */
    private <T> List<T> awaitResolution(List<T> initial, Supplier<List<T>> readRemaining) throws InterruptedException {
        List<T> remaining = initial;
        long deadlineNanos = System.nanoTime() + holdTimeout.toNanos();
        boolean isLastRead = false;
        while (!remaining.isEmpty() && !isLastRead) {
            Thread.sleep(HOLD_POLL_PERIOD_MS);
            isLastRead = System.nanoTime() - deadlineNanos >= 0;
            remaining = readRemaining.get();
        }
        return remaining;
    }

    private static Violation describeHold(String domainId, Hold hold) {
        return new Violation(
                Promise.HOLDS,
                hold.reservationId(),
                "domain " + domainId + " still holds " + hold.mbps() + " Mbps after age_ms=" + hold.ageMs());
    }

    private interface DomainTask {
        void run(String id, DomainRecords domain) throws InterruptedException;
    }

    private void forEachDomain(Collection<String> ids, int threadCount, DomainTask task) throws InterruptedException {
        Tasks.runAll(
                ids.stream()
                        .map(id ->
                                new Task("domain " + id, () -> task.run(id, Objects.requireNonNull(domains.get(id)))))
                        .toList(),
                threadCount);
    }

    private static void forEachPartition(IntConsumer action) throws InterruptedException {
        Tasks.runAll(
                IntStream.range(0, RowPartitions.PARTITION_COUNT)
                        .mapToObj(index -> new Task("a record", () -> action.accept(index)))
                        .toList(),
                THREAD_COUNT);
    }
}
