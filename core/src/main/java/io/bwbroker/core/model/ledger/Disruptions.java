package io.bwbroker.core.model.ledger;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.tariff.PricedParts;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.PricedPart.Block;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What follows from the outages and the termination of one reservation. */
public final class Disruptions {
    /** In {@code Signal.disruptions} and {@code AttemptContext.disruptions}. */
    public static final int MAX_COUNT = 16;

    /** Of one booked reservation. Its release can add {@link #MAX_COUNT} elements, half of which are kept for terminations. */
    public static final int MAX_OUTAGE_COUNT = 64;

    /** Every domain credits the time of an outage, so one carrier may not date it back further than this. */
    public static final long MAX_BACKDATING_S = 86_400;

    /** A reservation that starts within this time is announced and rerouted with the running ones. */
    public static final long IMMINENT_DURATION_S = 60;

    private Disruptions() {}

    public static boolean isTermination(Disruption disruption) {
        return disruption.getLink().isEmpty();
    }

    public static boolean isTerminationBy(Disruption disruption, String domainId) {
        return isTermination(disruption) && disruption.getDomain().equals(domainId);
    }

    /** Returns whether {@code domainId} has given up {@code neighbourId}, which is empty at the end of a path. */
    public static boolean isWriteOff(Disruption disruption, String domainId, String neighbourId) {
        return !neighbourId.isEmpty()
                && disruption.getWrittenOffDomain().equals(neighbourId)
                && disruption.getDomain().equals(domainId);
    }

    public static boolean isWriteOff(Disruption disruption) {
        return !disruption.getWrittenOffDomain().isEmpty();
    }

    /** Returns whether {@code disruption} is a write-off that leaves all time before {@code endS} as it is. */
    public static boolean isWriteOffAfter(Disruption disruption, long endS) {
        return isWriteOff(disruption) && disruption.getStartS() >= endS;
    }

    /** Returns whether {@code disruption} gives up the next domain of {@code attempt}, so that no {@code COMMITTED} can follow. */
    public static boolean isDownstreamWriteOff(Disruption disruption, Attempt attempt) {
        List<String> domains = attempt.getDomainsList();
        return domains.indexOf(disruption.getWrittenOffDomain()) > domains.indexOf(disruption.getDomain());
    }

    /** Returns {@code writeOff} for an attempt from {@code startS} that is never confirmed, so that every charge is credited in full. */
    public static Disruption markUnconfirmed(Disruption writeOff, long startS) {
        return backdate(writeOff, startS).toBuilder().setUnconfirmed(true).build();
    }

    /** Returns {@code disruption} with a start of at most {@code startS}. */
    public static Disruption backdate(Disruption disruption, long startS) {
        return disruption.toBuilder()
                .setStartS(Math.min(disruption.getStartS(), startS))
                .build();
    }

    /** Returns whether both are versions of one outage, hull or termination. */
    public static boolean hasSameCause(Disruption first, Disruption second) {
        return first.getDomain().equals(second.getDomain())
                && first.getSerial() == second.getSerial()
                && first.getLink().equals(second.getLink())
                && first.getWrittenOffDomain().equals(second.getWrittenOffDomain())
                && (!isHull(first) || first.getStartS() == second.getStartS());
    }

    /** Returns whether {@code known} has a hull of ended outages that encloses {@code outage}. */
    public static boolean isInHull(List<Disruption> known, Disruption outage) {
        return !isTermination(outage)
                && known.stream()
                        .anyMatch(hull -> isHull(hull)
                                && hull.getStartS() <= outage.getStartS()
                                && outage.getEndS() <= hull.getEndS());
    }

    private static boolean isHull(Disruption disruption) {
        return !isTermination(disruption) && disruption.getSerial() == 0;
    }

    /** Returns {@code known} with the new elements of {@code reported}. A termination takes its earliest start, so no credit shrinks. */
    public static List<Disruption> merge(List<Disruption> known, List<Disruption> reported) {
        List<Disruption> merged = new ArrayList<>(known);
        for (Disruption disruption : reported) {
            int index = Iterables.indexOf(merged, other -> hasSameCause(other, disruption));
            if (index < 0) {
                if (merged.size() < MAX_OUTAGE_COUNT + (isTermination(disruption) ? MAX_COUNT : MAX_COUNT / 2)
                        && !isInHull(merged, disruption)) {
                    merged.add(disruption);
                }
            } else if (isTermination(disruption)) {
                merged.set(
                        index,
                        disruption.getUnconfirmed()
                                ? markUnconfirmed(merged.get(index), disruption.getStartS())
                                : backdate(merged.get(index), disruption.getStartS()));
            }
        }
        return merged;
    }

    /** Returns whether {@code releasing} has an outage whose credit may still shrink. The limits of a replacement or a group have counted on it. */
    public static boolean acceptsWithdrawals(Reservation releasing) {
        return releasing.getReplacedBy().isEmpty()
                && !releasing.hasGroupRelease()
                && !releasing.getDisruptionsList().stream().allMatch(Disruptions::isTermination);
    }

    /** Returns {@code known}, in which each outage ends no later than its version in {@code reported}. */
    public static List<Disruption> applyWithdrawals(List<Disruption> known, List<Disruption> reported) {
        return known.stream()
                .map(outage -> outage.toBuilder()
                        .setEndS(reported.stream()
                                .filter(other -> outage.getSerial() != 0 && hasSameCause(outage, other))
                                .mapToLong(Disruption::getEndS)
                                .reduce(outage.getEndS(), Math::min))
                        .build())
                .toList();
    }

    /** Returns {@code disruption}, which is reported at {@code timeS}, with a start of at most a day before. */
    public static Disruption boundStart(Disruption disruption, long timeS) {
        return disruption.toBuilder()
                .setStartS(Math.max(disruption.getStartS(), timeS - MAX_BACKDATING_S))
                .build();
    }

    /** Returns those of a downstream neighbour's {@code reported} that name a domain of {@code attempt}, with bounded starts. */
    public static List<Disruption> filterReported(List<Disruption> reported, Attempt attempt, long timeS) {
        return reported.stream()
                .filter(disruption -> attempt.getDomainsList().contains(disruption.getDomain()))
                .map(disruption -> boundStart(disruption, timeS))
                .toList();
    }

    /** Returns the notice of {@code outage}, whose link belongs to {@code domainId}. */
    public static Disruption createDisruption(String domainId, Outage outage) {
        return Disruption.newBuilder()
                .setDomain(domainId)
                .setLink(outage.getLink())
                .setSerial(outage.getSerial())
                .setStartS(outage.getStartS())
                .setEndS(getEndS(outage))
                .build();
    }

    /** Returns those of a {@code RELEASE} or {@code RELEASED}. */
    public static List<Disruption> listDisruptions(Signal signal) {
        return signal.getFurtherDisruptionsCount() == 0
                ? signal.getDisruptionsList()
                : Stream.concat(signal.getDisruptionsList().stream(), signal.getFurtherDisruptionsList().stream())
                        .toList();
    }

    /** Adds {@code disruptions} to a {@code RELEASE} or {@code RELEASED}. The terminations come first. */
    public static Signal.Builder addDisruptions(Signal.Builder signal, List<Disruption> disruptions) {
        if (disruptions.size() <= MAX_COUNT) {
            return signal.addAllDisruptions(disruptions);
        }
        return signal.addAllDisruptions(disruptions.subList(0, MAX_COUNT))
                .addAllFurtherDisruptions(disruptions.subList(MAX_COUNT, disruptions.size()));
    }

    /** Returns whether {@code refusal} is the tombstone of a written-off hold. */
    public static boolean isWriteOff(Refusal refusal) {
        return refusal.getReason() == Refusal.Reason.TIMEOUT
                && refusal.getRule().equals(Limits.WRITE_OFF_RULE);
    }

    /** Names {@code disruption} as the cause of {@code event}, and returns that. */
    public static Event.Builder setCause(Event.Builder event, Disruption disruption) {
        return event.setCause(isTermination(disruption) ? "termination" : "outage")
                .setDomain(disruption.getDomain())
                .setLink(disruption.getLink());
    }

    public static boolean overlaps(Disruption disruption, long startS, long endS) {
        return Math.max(startS, disruption.getStartS()) < Math.min(endS, disruption.getEndS());
    }

    /** It goes by the declared end, because a withdrawal concerns everyone who was told. */
    public static boolean isAffected(Allocation allocation, Outage outage) {
        return allocation.getStartS() < outage.getEndS()
                && allocation.getEndS() > outage.getStartS()
                && allocation.getLinksList().contains(outage.getLink());
    }

    /** Returns what identifies the declaration of {@code outage}. The outages of one risk group share it. */
    public static long getDeclarationSerial(Outage outage) {
        return outage.getRiskGroup().isEmpty() ? outage.getSerial() : outage.getFirstSerial();
    }

    /** Returns when {@code outage} ends, or has ended by its withdrawal. */
    public static long getEndS(Outage outage) {
        return outage.hasWithdrawnAtS()
                ? Math.clamp(outage.getWithdrawnAtS(), outage.getStartS(), outage.getEndS())
                : outage.getEndS();
    }

    /** Returns the links that are out during a part of {@code reservation} after {@code timeS}. */
    public static List<String> listFailedLinks(Reservation reservation, long timeS) {
        return reservation.getDisruptionsList().stream()
                .filter(disruption -> !isTermination(disruption)
                        && overlaps(disruption, Math.max(timeS, reservation.getStartS()), reservation.getEndS()))
                .map(Disruption::getLink)
                .toList();
    }

    /** Returns whether a carrier has failed to deliver, or will, at any time of {@code [startS, endS)}. */
    public static boolean affectInterval(List<Disruption> disruptions, long startS, long endS) {
        return Iterables.any(disruptions, disruption -> overlaps(disruption, startS, endS));
    }

    /** Returns the time of {@code allocation} that precedes {@code releasedAtS} and is not disrupted. */
    static List<Block> listDeliveredBlocks(Allocation allocation, List<Disruption> disruptions, long releasedAtS) {
        RangeSet<Long> delivered = TreeRangeSet.create(List.of(Range.closedOpen(
                allocation.getStartS(), Math.clamp(releasedAtS, allocation.getStartS(), allocation.getEndS()))));
        disruptions.stream()
                .filter(disruption -> disruption.getStartS() < disruption.getEndS())
                .forEach(
                        disruption -> delivered.remove(Range.closedOpen(disruption.getStartS(), disruption.getEndS())));
        return delivered.asRanges().stream()
                .map(range ->
                        PricedParts.createBlock(range.lowerEndpoint(), range.upperEndpoint(), allocation.getMbps()))
                .toList();
    }
}
