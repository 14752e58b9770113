package io.bwbroker.lab.audit;

import com.google.common.collect.Maps;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Directory;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.OperatorClient.Hold;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import io.bwbroker.client.Refusal;
import io.bwbroker.lab.audit.Violation.Promise;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes the five promises from the domains' public listings.
 *
 * <p>The federation has no global snapshot, so the audit reads the origins, then every domain's records, and then,
 * for records that do not match, the origins again. A record is a violation only if no progress between those two
 * reads explains it.
 */
public final class Audit {
    private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(10);
    private static final int HOLD_POLL_PERIOD_MS = 200;

    /** Limits memory: a domain's evidence is kept only while that domain is checked. */
    private static final int PARALLEL_DOMAIN_COUNT = 8;

    private final Map<String, DomainRecords> domains;
    private final Map<String, String> failuresByDomain = new ConcurrentSkipListMap<>();
    private final Duration holdTimeout;
    private final Network network = new Network();
    private final ViolationLog violations = new ViolationLog();
    private final ConfirmedLoadCheck confirmedLoad = new ConfirmedLoadCheck();
    private final Map<String, OriginRecord> firstRead = new ConcurrentHashMap<>();
    private final Map<String, Queue<String>> reservationIdsByDomain = new HashMap<>();
    private final Queue<Evidence> mismatches = new ConcurrentLinkedQueue<>();
    private final Queue<Violation> overdueHolds = new ConcurrentLinkedQueue<>();
    private final Map<String, Set<String>> tokenCustomersByDomain = new ConcurrentHashMap<>();
    private final Set<String> unlistedIds = ConcurrentHashMap.newKeySet();
    private final Queue<Evidence> unlistedEvidence = new ConcurrentLinkedQueue<>();
    private final LongAdder chargeCount = new LongAdder();
    private final LongAdder creditCount = new LongAdder();
    private final LongAdder lostDecisionCount = new LongAdder();
    private final LongAccumulator firstLostDecisionS = new LongAccumulator(Math::min, Long.MAX_VALUE);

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
        forEachDomain(domains.keySet(), Math.max(domains.size(), 1), this::probeDomain);
        domains.keySet().removeAll(failuresByDomain.keySet());
        domains.keySet().forEach(domain -> reservationIdsByDomain.put(domain, new ConcurrentLinkedQueue<>()));
        forEachDomain(
                domains.keySet(),
                PARALLEL_DOMAIN_COUNT,
                (_, domain) -> domain.forEachReservation(document ->
                        firstRead.put(document.reservationId(), OriginRecord.summarizeReservation(document))));
        forEachDomain(domains.keySet(), PARALLEL_DOMAIN_COUNT, (id, domain) -> {
            Directory directory = domain.getDirectory();
            network.addDomain(id, directory, ConfigHistory.readHistory(domain));
        });
        firstRead.forEach(this::checkOriginRecord);
        long answerCount = 0;
        for (Path file : historyFiles) {
            answerCount += new HistoryCheck(this::findFirstRead, violations, confirmedLoad).checkFile(file);
        }
        forEachDomain(domains.keySet(), PARALLEL_DOMAIN_COUNT, this::checkDomain);
        recheckMismatches();
        checkConfirmedLoad();
        // A domain that does not answer can rightly keep holds and requests waiting.
        if (failuresByDomain.isEmpty()) {
            forEachDomain(domains.keySet(), Math.max(domains.size(), 1), this::checkHolds);
            forEachDomain(domains.keySet(), Math.max(domains.size(), 1), this::checkPendingRequests);
        }
        checkUnlistedReservations();
        return new AuditReport(
                domains.size(),
                countReservations(record -> record.outcome().confirmed()),
                countReservations(OriginRecord::isRefused),
                countReservations(record -> record.progress() == Progress.PENDING),
                chargeCount.sum(),
                creditCount.sum(),
                lostDecisionCount.sum(),
                firstLostDecisionS.get(),
                unlistedIds.size(),
                answerCount,
                (System.nanoTime() - startNanos) / 1e9,
                violations.getCounts(),
                violations.listExamples(),
                List.copyOf(overdueHolds),
                failuresByDomain);
    }

    private long countReservations(Predicate<OriginRecord> filter) {
        return firstRead.values().stream().filter(filter).count();
    }

    private void probeDomain(String id, DomainRecords domain) {
        try {
            domain.listLinks();
        } catch (BrokerException failure) {
            failuresByDomain.put(id, String.valueOf(failure.getMessage()));
        }
    }

    /** Returns whether {@code domain} does not answer, or has left both cluster.json and every directory. */
    private boolean isOmitted(String domain) {
        return failuresByDomain.containsKey(domain)
                || (!domains.containsKey(domain) && !network.hasDomain(domain) && network.wasRemoved(domain));
    }

    /** Only a customer can list its reservations, so nobody can once its last token is revoked. */
    private boolean isOfFormerCustomer(String reservationId) {
        String originId = ReservationIds.getOrigin(reservationId);
        String customer = ReservationIds.getCustomer(reservationId);
        DomainRecords origin = domains.get(originId);
        return origin != null
                && !origin.listCustomers().contains(customer)
                && !hasValidToken(origin, reservationId)
                && Objects.requireNonNull(network.findHistory(originId)).mayHaveHadCustomer(customer);
    }

    /** Returns whether the customer of {@code reservationId} has, or has had, a token that cluster.json lacks. */
    private boolean lacksToken(DomainRecords origin, String reservationId) {
        return !origin.listCustomers().contains(ReservationIds.getCustomer(reservationId))
                && (hasValidToken(origin, reservationId) || isOfFormerCustomer(reservationId));
    }

    private boolean hasValidToken(DomainRecords origin, String reservationId) {
        return tokenCustomersByDomain
                .computeIfAbsent(ReservationIds.getOrigin(reservationId), _ -> origin.listTokenCustomers())
                .contains(ReservationIds.getCustomer(reservationId));
    }

    /** Fails for a reservation whose origin or customer the audit cannot list, since it may well exist. */
    private OriginRecord findFirstRead(String reservationId) {
        OriginRecord record = firstRead.get(reservationId);
        if (record != null) {
            return record;
        }
        DomainRecords origin = domains.get(ReservationIds.getOrigin(reservationId));
        if (origin == null || lacksToken(origin, reservationId)) {
            throw new CommandException("cannot audit reservation " + reservationId
                    + ": cluster.json has no token for that customer at that origin");
        }
        return OriginRecord.UNKNOWN;
    }

    /** Checks a document against itself and the directory, and notes the domains that must have records of it. */
    private void checkOriginRecord(String reservationId, OriginRecord record) {
        OriginRecord.Outcome outcome = record.outcome();
        Refusal refusal = outcome.refusal();
        if (outcome.confirmed()) {
            if (!network.hasValidRoute(record)
                    || !outcome.route().decisions().stream().allMatch("admit"::equals)) {
                violations.add(Promise.DURABILITY, reservationId, "is confirmed on an invalid " + outcome.route());
            }
            BigInteger sumMicros = outcome.chargesMicros().stream()
                    .mapToObj(BigInteger::valueOf)
                    .reduce(BigInteger.ZERO, BigInteger::add);
            if (!sumMicros.equals(BigInteger.valueOf(outcome.totalMicros()))) {
                violations.add(
                        Promise.CHARGES,
                        reservationId,
                        "total_micros=" + outcome.totalMicros() + " is not the sum of " + outcome.chargesMicros());
            }
            outcome.route().domains().forEach(domain -> expectEvidence(domain, reservationId));
            if (!record.progress().isAtLeast(Progress.RELEASING)) {
                confirmedLoad.addConfirmation(reservationId, outcome);
            }
        } else if (refusal != null && refusal.domain() != null) {
            expectEvidence(refusal.domain(), reservationId);
        }
    }

    private void expectEvidence(String domain, String reservationId) {
        if (isOmitted(domain)) {
            return;
        }
        Queue<String> reservationIds = reservationIdsByDomain.get(domain);
        if (reservationIds == null) {
            throw new CommandException(
                    "cannot audit reservation " + reservationId + ": domain " + domain + " is not in cluster.json");
        }
        reservationIds.add(reservationId);
    }

    private void checkDomain(String id, DomainRecords domain) {
        Map<String, Evidence> evidence = new HashMap<>();
        Function<String, Evidence> lookup =
                reservationId -> evidence.computeIfAbsent(reservationId, key -> new Evidence(id, key));
        Objects.requireNonNull(reservationIdsByDomain.get(id))
                .forEach(reservationId -> evidence.put(reservationId, new Evidence(id, reservationId)));

        List<Allocation> allocations = domain.listAllocations();
        List<Hold> holds = domain.listHolds();
        holds.stream()
                .filter(hold -> hold.ageMs() > HOLD_TIMEOUT.toMillis())
                .forEach(hold -> overdueHolds.add(describeHold(id, hold)));
        List<LinkCapacity> capacities = LinkCapacity.readCapacities(domain);
        CapacityCheck.findViolations(domain, allocations, holds, capacities, new ReplacedLoads(domains))
                .forEach(violations::add);
        confirmedLoad.addCapacities(capacities);
        allocations.forEach(
                allocation -> lookup.apply(allocation.reservationId()).addAllocation(allocation));

        SequenceCheck decisions = new SequenceCheck(Promise.DURABILITY, id, "decision");
        domain.forEachDecision(decision -> {
            decisions.checkNext(decision.seq());
            // A decision without other records is normal: the origin can abort an attempt, or lose it in a failover.
            Evidence subject = evidence.get(decision.reservationId());
            if (subject != null) {
                if (subject.admittedAt == null
                        && decision.decision().equals("admit")
                        && !"probe".equals(decision.reason())) {
                    subject.admittedAt = decision.time();
                }
                subject.refused |= decision.decision().equals("refuse");
            }
        });
        SequenceCheck charges = new SequenceCheck(Promise.CHARGES, id, "charge");
        domain.forEachCharge(charge -> {
            charges.checkNext(charge.seq());
            chargeCount.increment();
            lookup.apply(charge.reservationId()).addCharge(charge);
        });
        SequenceCheck credits = new SequenceCheck(Promise.CHARGES, id, "credit");
        domain.forEachCredit(credit -> {
            credits.checkNext(credit.seq());
            creditCount.increment();
            lookup.apply(credit.reservationId()).addCredit(credit);
        });
        SequenceCheck adjustments = new SequenceCheck(Promise.CHARGES, id, "adjustment");
        domain.forEachAdjustment(adjustment -> {
            adjustments.checkNext(adjustment.seq());
            lookup.apply(adjustment.reservationId()).addAdjustment(adjustment);
        });

        ConfigHistory history = Objects.requireNonNull(network.findHistory(id));
        Instant now = Instant.now();
        for (Evidence subject : evidence.values()) {
            if (isOmitted(ReservationIds.getOrigin(subject.reservationId))
                    || isOfFormerCustomer(subject.reservationId)) {
                unlistedEvidence.add(subject);
                unlistedIds.add(subject.reservationId);
                subject.findDuplicates().forEach(violations::add);
                continue;
            }
            OriginRecord before = findFirstRead(subject.reservationId);
            if (subject.lacksRefusalDecision(before)
                    && !id.equals(ReservationIds.getOrigin(subject.reservationId))
                    && history.mayHaveLostRecordsOf(before.createdAtS())) {
                subject.decisionLost = true;
                lostDecisionCount.increment();
                firstLostDecisionS.accumulate(before.createdAtS());
            }
            subject.priceChecked = before.outcome().confirmed();
            if (before.progress() == Progress.PENDING
                    || !subject.findViolations(before, before, network, now).isEmpty()) {
                mismatches.add(subject);
            }
        }
    }

    private Map<String, OriginRecord> readOriginsAgain(Set<String> reservationIds) throws InterruptedException {
        Map<String, OriginRecord> secondRead = new ConcurrentHashMap<>();
        forEachDomain(
                reservationIds.stream().map(ReservationIds::getOrigin).collect(Collectors.toSet()),
                PARALLEL_DOMAIN_COUNT,
                (id, domain) -> domain.forEachReservation(document -> {
                    if (reservationIds.contains(document.reservationId())) {
                        secondRead.put(document.reservationId(), OriginRecord.summarizeReservation(document));
                    }
                }));
        return secondRead;
    }

    private void recheckMismatches() throws InterruptedException {
        Map<String, OriginRecord> secondRead = readOriginsAgain(
                mismatches.stream().map(subject -> subject.reservationId).collect(Collectors.toSet()));
        Instant now = Instant.now();
        for (Evidence subject : mismatches) {
            OriginRecord before = findFirstRead(subject.reservationId);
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
    private void checkConfirmedLoad() throws InterruptedException {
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
        List<String> pendingIds = firstRead.entrySet().stream()
                .filter(entry -> entry.getValue().progress() == Progress.PENDING
                        && !entry.getValue().writtenOff()
                        && ReservationIds.getOrigin(entry.getKey()).equals(id))
                .map(Map.Entry::getKey)
                .toList();
        if (domains.keySet().stream().noneMatch(network::isRecovering)) {
            awaitResolution(
                            pendingIds,
                            () -> pendingIds.stream()
                                    .filter(domain.listPendingIds()::contains)
                                    .toList())
                    .forEach(reservationId -> violations.add(
                            Promise.HOLDS, reservationId, "is still pending, although every domain answers"));
        }
    }

    /** Reads the charges again, since a commit that was under way at the first read has ended with its holds. */
    private void checkUnlistedReservations() throws InterruptedException {
        if (unlistedIds.isEmpty()) {
            return;
        }
        Map<List<String>, LedgerEntry> charges = new ConcurrentHashMap<>();
        forEachDomain(
                domains.keySet(),
                PARALLEL_DOMAIN_COUNT,
                (id, domain) -> domain.forEachCharge(charge -> {
                    if (unlistedIds.contains(charge.reservationId())) {
                        charges.put(List.of(id, charge.reservationId()), charge);
                    }
                }));
        unlistedEvidence.forEach(subject -> subject.findUnlistedViolations(
                        domains.keySet(), domain -> charges.get(List.of(domain, subject.reservationId)))
                .forEach(violations::add));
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
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            Map<String, Future<@Nullable Void>> results = new TreeMap<>();
            for (String id : ids) {
                results.put(id, executor.submit(() -> {
                    task.run(id, Objects.requireNonNull(domains.get(id)));
                    return null;
                }));
            }
            for (var result : results.entrySet()) {
                awaitDomain(result.getKey(), result.getValue());
            }
        } finally {
            executor.shutdownNow();
        }
    }

    private static void awaitDomain(String id, Future<?> result) throws InterruptedException {
        try {
            result.get();
        } catch (ExecutionException failure) {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            if (cause instanceof BrokerException || cause instanceof CommandException) {
                throw new CommandException(
                        "the audit is incomplete, because of domain " + id + ": " + cause.getMessage(), cause);
            }
            throw new IllegalStateException("the audit of domain " + id + " failed", cause);
        }
    }

    /** Requires the {@code seq} of a listing to count from 1 without gaps or repetitions. */
    private final class SequenceCheck {
        private final Promise promise;
        private final String domain;
        private final String recordKind;
        private long lastSeq;

        SequenceCheck(Promise promise, String domain, String recordKind) {
            this.promise = promise;
            this.domain = domain;
            this.recordKind = recordKind;
        }

        void checkNext(long seq) {
            if (seq != lastSeq + 1) {
                violations.add(promise, domain, recordKind + " seq=" + seq + " follows seq=" + lastSeq);
            }
            lastSeq = seq;
        }
    }
}
