package io.bwbroker.lab.audit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.bwbroker.client.Refusal;
import io.bwbroker.lab.audit.Row.DomainRow;
import io.bwbroker.lab.audit.Row.HistoryRow;
import io.bwbroker.lab.audit.Row.OriginRow;
import io.bwbroker.lab.audit.Violation.Promise;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Joins the origins' records with the domains' evidence and the clients' histories, and keeps what does not match. Thread-safe. */
final class ReservationCheck {
    private record EvidenceKey(String domain, String reservationId) {}

    private final AuditScope scope;
    private final Network network;
    private final ViolationLog violations;
    private final ConfirmedLoadCheck confirmedLoad;
    private final Queue<Evidence> mismatches = new ConcurrentLinkedQueue<>();
    private final Queue<Evidence> unlistedEvidence = new ConcurrentLinkedQueue<>();
    private final Queue<Long> lostDecisionTimesS = new ConcurrentLinkedQueue<>();

    ReservationCheck(AuditScope scope, Network network, ViolationLog violations, ConfirmedLoadCheck confirmedLoad) {
        this.scope = scope;
        this.network = network;
        this.violations = violations;
        this.confirmedLoad = confirmedLoad;
    }

    /**
     * The origins' rows must precede the domains' rows.
     *
     * @param readTimesByDomain when each domain's allocations had been read
     */
    void checkPartition(
            RowPartitions rows, int partitionIndex, List<Path> historyFiles, Map<String, Instant> readTimesByDomain) {
        Map<String, OriginRecord> firstRead = new HashMap<>();
        Map<EvidenceKey, Evidence> evidence = new HashMap<>();
        ListMultimap<Integer, HistoryRow> historyRowsByFile = ArrayListMultimap.create();
        Function<EvidenceKey, Evidence> createEvidence = key -> new Evidence(
                key.domain, key.reservationId, firstRead.getOrDefault(key.reservationId, OriginRecord.UNKNOWN));
        rows.forEachRow(partitionIndex, row -> {
            switch (row) {
                case OriginRow(String id, OriginRecord record) -> firstRead.put(id, record);
                case HistoryRow response -> historyRowsByFile.put(response.fileIndex(), response);
                case DomainRow listed ->
                    evidence.computeIfAbsent(new EvidenceKey(listed.domain(), listed.reservationId()), createEvidence)
                            .addRow(listed);
            }
        });
        firstRead.forEach((id, record) -> {
            for (String domain : checkOriginRecord(id, record)) {
                if (scope.checkDomainListed(domain, id)) {
                    evidence.computeIfAbsent(new EvidenceKey(domain, id), createEvidence).needsCheck = true;
                }
            }
        });
        confirmedLoad.sumConfirmations(Maps.filterValues(firstRead, OriginRecord::isBooked));
        for (int index : historyRowsByFile.keySet()) {
            new HistoryCheck(id -> findRecord(firstRead, id), violations, confirmedLoad)
                    .checkRows(historyFiles.get(index), historyRowsByFile.get(index));
        }
        for (Evidence subject : evidence.values()) {
            if (!subject.needsCheck) {
                continue;
            }
            if (!firstRead.containsKey(subject.reservationId) && scope.isUnlisted(subject.reservationId)) {
                unlistedEvidence.add(subject);
                subject.findDuplicates().forEach(violations::add);
            } else {
                checkEvidence(
                        subject,
                        findRecord(firstRead, subject.reservationId),
                        Objects.requireNonNull(readTimesByDomain.get(subject.domain)));
            }
        }
    }

    /** Returns the evidence that progress after the first read may explain. */
    Collection<Evidence> listMismatches() {
        return mismatches;
    }

    Collection<Evidence> listUnlistedEvidence() {
        return unlistedEvidence;
    }

    /** Summarizes the arrival times of the refused requests whose decision a domain has lost. */
    LongSummaryStatistics summarizeLostDecisionTimes() {
        return lostDecisionTimesS.stream().mapToLong(Long::longValue).summaryStatistics();
    }

    private OriginRecord findRecord(Map<String, OriginRecord> firstRead, String reservationId) {
        OriginRecord record = firstRead.get(reservationId);
        if (record == null) {
            scope.requireToken(reservationId);
            return OriginRecord.UNKNOWN;
        }
        return record;
    }

    /** Checks a document against itself and the directory. Returns the domains that must have records of it. */
    private List<String> checkOriginRecord(String reservationId, OriginRecord record) {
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

            return outcome.route().domains();
        }
        return refusal != null && refusal.domain() != null ? List.of(refusal.domain()) : List.of();
    }

    private void checkEvidence(Evidence subject, OriginRecord before, Instant readTime) {
        if (subject.lacksRefusalDecision(before)
                && !subject.domain.equals(ReservationIds.getOrigin(subject.reservationId))
                && Objects.requireNonNull(network.findHistory(subject.domain))
                        .mayHaveLostRecordsOf(before.createdAtS())) {
            subject.decisionLost = true;
            lostDecisionTimesS.add(before.createdAtS());
        }
        if (before.progress() == Progress.PENDING
                || !subject.findViolations(before, before, network, readTime).isEmpty()) {
            mismatches.add(subject);
        }
    }
}
