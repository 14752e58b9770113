package io.bwbroker.lab.audit;

import com.google.common.math.LongMath;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import io.bwbroker.client.Refusal;
import io.bwbroker.lab.audit.OriginRecord.Outcome;
import io.bwbroker.lab.audit.Violation.Promise;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one domain's listings contain about one reservation. */
final class Evidence {
    private static final Set<String> REASONS_WITH_DECISION = Set.of("capacity", "policy");

    final String domain;
    final String reservationId;
    /** The origin's record when it was first read. */
    final OriginRecord firstRead;

    /** The origin's record names the domain, or the domain has more than decisions. */
    boolean needsCheck;

    /** The refusal preceded the end of a recovery. Outside the origin, no answer waits for the deposit of its decision. */
    boolean decisionLost;

    /** The time of the first admit decision, or null. */
    private @Nullable Instant admittedAt;

    private boolean refused;
    private int allocationCount;
    private int chargeCount;
    private int creditCount;
    private @Nullable Allocation allocation;
    private @Nullable Amounts charge;
    private @Nullable Amounts credit;
    private @Nullable String downstreamDomain;

    private record Amounts(long amountMicros, String payer, long downstreamMicros) {}

    Evidence(String domain, String reservationId, OriginRecord firstRead) {
        this.firstRead = firstRead;
        this.domain = domain;
        this.reservationId = reservationId;
    }

    /** The rows of one listing must come in their order, and adjustments after credits. */
    void addRow(Row.DomainRow row) {
        switch (row) {
            case Row.AllocationRow listed -> {
                allocationCount++;
                allocation = listed.allocation();
            }
            case Row.AdmissionRow admission -> admittedAt = Objects.requireNonNullElse(admittedAt, admission.time());
            case Row.RefusalRow _ -> refused = true;
            case Row.ChargeRow entry -> {
                chargeCount++;
                charge = new Amounts(entry.amountMicros(), entry.payer(), entry.downstreamMicros());
                downstreamDomain = entry.downstreamDomain();
            }
            case Row.CreditRow entry -> {
                creditCount++;
                credit = new Amounts(entry.amountMicros(), "", 0);
            }
            case Row.AdjustmentRow entry -> {
                // Its credit is unknown if that was written after the credits were read.
                if (credit != null) {
                    credit = new Amounts(LongMath.saturatedAdd(credit.amountMicros(), entry.amountMicros()), "", 0);
                }
            }
        }
        // A decision without other records is normal: the origin can abort an attempt, or lose it in a failover.
        needsCheck |= !(row instanceof Row.AdmissionRow || row instanceof Row.RefusalRow);
    }

    /** Adds the allocation, if there is one, on its own links, on the borders that the charge names and at the origin. */
    void addAllocationTo(ConfirmedLoadCheck check, Network network) {
        if (allocation == null) {
            return;
        }
        String origin = ReservationIds.getOrigin(reservationId);
        List<Set<String>> linkGroups = new ArrayList<>();
        if (!domain.equals(origin)) {
            linkGroups.add(network.findAccessLinks(origin));
            if (charge != null) {
                linkGroups.add(network.findBorderLinks(charge.payer(), domain));
            }
        }
        if (downstreamDomain != null) {
            linkGroups.add(network.findBorderLinks(domain, downstreamDomain));
        }
        check.addAllocation(allocation, linkGroups);
    }

    /**
     * Compares the evidence with the origin's record, which may have advanced while the domain was read. Whatever
     * {@code before} promises must be present, and whatever is present must be justified by {@code after}.
     *
     * @param before the origin's record from before the domain was read
     * @param after the origin's record from after the domain was read; passing {@code before} is stricter
     */
    List<Violation> findViolations(OriginRecord before, OriginRecord after, Network network, Instant now) {
        List<Violation> violations = findDuplicates();
        int hopIndex = after.outcome().route().domains().indexOf(domain);
        if (after.outcome().confirmed() && hopIndex >= 0) {
            checkPresentRecords(violations, after, hopIndex, network);
        } else if (after.writtenOff()) {
            checkWrittenOff(violations, before, isBeyondOmittedDomain(after, network));
        } else if (after.progress() != Progress.PENDING || creditCount > 0) {
            checkAbsence(violations, after);
        }
        if (before.outcome().confirmed() && hopIndex >= 0) {
            checkRequiredRecords(violations, before, after, network, now);
        }
        if (lacksRefusalDecision(before) && !decisionLost) {
            reportViolation(
                    violations,
                    Promise.DURABILITY,
                    "has no decision for its "
                            + Objects.requireNonNull(before.outcome().refusal()).reason() + " refusal");
        }
        return violations;
    }

    List<Violation> findDuplicates() {
        List<Violation> violations = new ArrayList<>();
        if (chargeCount > 1 || creditCount > 1) {
            reportViolation(
                    violations, Promise.CHARGES, "has " + chargeCount + " charges and " + creditCount + " credits");
        }
        if (allocationCount > 1) {
            reportViolation(violations, Promise.DURABILITY, "has " + allocationCount + " allocations");
        }
        return violations;
    }

    /** Returns whether the domain has a charge that is not credited in full. Those of a written-off request need not match. */
    boolean hasOpenCharge() {
        return charge != null && (credit == null || credit.amountMicros() < charge.amountMicros());
    }

    /** Compares the records of a reservation that nobody can list with each other, and with the charges that {@code findCharge} returns for a domain. */
    List<Violation> findUnlistedViolations(
            Set<String> readableDomains, Function<String, @Nullable LedgerEntry> findCharge) {
        List<Violation> violations = new ArrayList<>();
        LedgerEntry own = findCharge.apply(domain);
        if (own == null) {
            if (allocationCount + creditCount > 0) {
                reportViolation(violations, Promise.CHARGES, "has an allocation or a credit, but no charge");
            }
            return violations;
        }
        if (credit != null && credit.amountMicros() > own.amountMicros()) {
            reportViolation(
                    violations,
                    Promise.CHARGES,
                    "credited " + credit.amountMicros() + " of " + own.amountMicros() + " micros");
        }
        if (!hasOpenCharge()) {
            return violations;
        }
        if (!domain.equals(ReservationIds.getOrigin(reservationId)) && readableDomains.contains(own.payer())) {
            LedgerEntry upstream = findCharge.apply(own.payer());
            if (upstream == null
                    || !domain.equals(upstream.downstreamDomain())
                    || upstream.downstreamMicros()
                            != LongMath.saturatedAdd(own.amountMicros(), own.downstreamMicros())) {
                reportViolation(
                        violations, Promise.CHARGES, "has a charge that its payer " + own.payer() + " does not owe");
            }
        }
        String downstream = own.downstreamDomain();
        if (downstream != null && readableDomains.contains(downstream) && findCharge.apply(downstream) == null) {
            reportViolation(violations, Promise.CHARGES, "owes a charge that " + downstream + " does not have");
        }
        return violations;
    }

    boolean lacksRefusalDecision(OriginRecord record) {
        Refusal refusal = record.outcome().refusal();
        return refusal != null
                && domain.equals(refusal.domain())
                && REASONS_WITH_DECISION.contains(refusal.reason())
                && !refused;
    }

    /** Presumed credits reach this domain only through every earlier one of the path. */
    private boolean isBeyondOmittedDomain(OriginRecord record, Network network) {
        List<String> domains = record.outcome().route().domains();
        return domains.subList(0, Math.max(0, domains.indexOf(domain))).stream()
                .anyMatch(earlier -> network.findHistory(earlier) == null);
    }

    /** A request that has ended with 410 costs nothing, and keeps no capacity. */
    private void checkWrittenOff(List<Violation> violations, OriginRecord before, boolean awaitsAdjustment) {
        long chargedMicros = charge == null ? 0 : charge.amountMicros();
        long creditedMicros = credit == null ? 0 : credit.amountMicros();
        if (chargedMicros != creditedMicros
                && !(awaitsAdjustment && credit != null && creditedMicros < chargedMicros)
                && (before.writtenOff() || (charge != null && credit != null))) {
            reportViolation(
                    violations,
                    Promise.CHARGES,
                    "credited " + creditedMicros + " of " + chargedMicros
                            + " micros for a request that was written off");
        }
        if (before.writtenOff() && allocationCount > 0) {
            reportViolation(violations, Promise.HOLDS, "has an allocation of a request that was written off");
        }
    }

    private void checkAbsence(List<Violation> violations, OriginRecord after) {
        String cause = after.outcome().confirmed()
                ? ", but is not on the confirmed path"
                : ", but the reservation is " + after.describeState() + " at its origin";
        if (chargeCount + creditCount > 0) {
            reportViolation(violations, Promise.CHARGES, "has " + (chargeCount > 0 ? "a charge" : "a credit") + cause);
        }
        if (allocationCount > 0) {
            reportViolation(violations, Promise.HOLDS, "has an allocation" + cause);
        }
    }

    private void checkPresentRecords(List<Violation> violations, OriginRecord after, int hopIndex, Network network) {
        Outcome outcome = after.outcome();
        var charges = outcome.chargesMicros();
        Amounts expectedCharge = new Amounts(
                charges.get(hopIndex),
                hopIndex == 0
                        ? ReservationIds.getCustomer(reservationId)
                        : outcome.route().domains().get(hopIndex - 1),
                charges.stream().skip(hopIndex + 1L).reduce(0, LongMath::saturatedAdd));
        if (charge != null && !charge.equals(expectedCharge)) {
            reportViolation(violations, Promise.CHARGES, "charged " + charge + ", expected " + expectedCharge);
        }
        checkPrice(violations, after, hopIndex, Objects.requireNonNull(network.findHistory(domain)));
        if (credit != null && !after.progress().isAtLeast(Progress.RELEASING)) {
            reportViolation(violations, Promise.CHARGES, "has a credit, but the reservation was not released");
        } else if (credit != null && after.progress() == Progress.RELEASED) {
            // Until then, the origin has only estimated the credits.
            long expectedMicros = after.creditsMicros().get(hopIndex);
            boolean awaitsAdjustment = hopIndex >= after.firstPresumedIndex()
                    && isBeyondOmittedDomain(after, network)
                    && credit.amountMicros() >= 0
                    && credit.amountMicros() <= expectedCharge.amountMicros();
            if ((credit.amountMicros() != expectedMicros && !awaitsAdjustment)
                    || expectedMicros < 0
                    || expectedMicros > expectedCharge.amountMicros()) {
                reportViolation(
                        violations,
                        Promise.CHARGES,
                        "credited " + credit.amountMicros() + " micros; the origin states a credit of " + expectedMicros
                                + " and a charge of " + expectedCharge.amountMicros());
            }
        }
        if (allocation != null) {
            Set<String> expectedLinks = network.findOwnedLinks(outcome.route(), domain);
            if (!Set.copyOf(allocation.links()).equals(expectedLinks)
                    || allocation.mbps() != outcome.mbps()
                    || allocation.start().getEpochSecond() != outcome.startS()
                    || allocation.end().getEpochSecond() != outcome.endS()) {
                reportViolation(
                        violations,
                        Promise.DURABILITY,
                        "has " + allocation + ", expected " + expectedLinks + " of " + outcome);
            }
        }
    }

    /** The API shows neither earlier terms nor the price that a replacement keeps. */
    private void checkPrice(List<Violation> violations, OriginRecord record, int hopIndex, ConfigHistory history) {
        // Only a reservation of the first read was confirmed before the audit read the terms.
        if (!firstRead.outcome().confirmed()
                || record.replacement()
                || admittedAt == null
                || !admittedAt.isAfter(history.pricingStart())
                || record.createdAtS() <= history.pricingStart().getEpochSecond()) {
            return;
        }
        Outcome outcome = record.outcome();
        BigInteger expectedMicros = history.pricing()
                .computeChargeMicros(
                        hopIndex == 0 ? "" : outcome.route().domains().get(hopIndex - 1),
                        outcome.mbps(),
                        outcome.startS(),
                        outcome.endS());
        long micros = outcome.chargesMicros().get(hopIndex);
        if (!expectedMicros.equals(BigInteger.valueOf(micros))) {
            reportViolation(
                    violations, Promise.CHARGES, "charges " + micros + " micros, but its terms give " + expectedMicros);
        }
    }

    private void checkRequiredRecords(
            List<Violation> violations, OriginRecord before, OriginRecord after, Network network, Instant now) {
        if (chargeCount == 0) {
            reportViolation(violations, Promise.CHARGES, "has no charge");
        }
        if (admittedAt == null) {
            reportViolation(violations, Promise.DURABILITY, "has no admit decision");
        }
        boolean hasEnded = after.ended() || after.outcome().endS() <= now.getEpochSecond();
        if (allocationCount == 0 && !hasEnded && !after.progress().isAtLeast(Progress.RELEASING)) {
            reportViolation(violations, Promise.DURABILITY, "has no allocation");
        }
        if (before.progress() == Progress.RELEASED && allocationCount > 0) {
            reportViolation(violations, Promise.HOLDS, "has an allocation after the release");
        }
        if (before.progress() == Progress.RELEASED && creditCount == 0 && !isCreditPresumed(before, network, now)) {
            reportViolation(violations, Promise.CHARGES, "has no credit for the release");
        }
    }

    /** The release of an ended reservation cannot cross a border without a link, and earns nothing beyond it. */
    private boolean isCreditPresumed(OriginRecord released, Network network, Instant now) {
        int hopIndex = released.outcome().route().domains().indexOf(domain);
        return released.creditsMicros().get(hopIndex) == 0
                && released.outcome().endS() <= now.getEpochSecond()
                && network.hasRemovedLinkBefore(released.outcome().route(), hopIndex);
    }

    private void reportViolation(List<Violation> violations, Promise promise, String finding) {
        violations.add(new Violation(promise, reservationId, "domain " + domain + " " + finding));
    }
}
