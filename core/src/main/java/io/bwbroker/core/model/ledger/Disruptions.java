package io.bwbroker.core.model.ledger;

import io.bwbroker.core.api.Limits;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.Comparator;
import java.util.List;

/** What follows from the outages and the termination of one reservation. */
public final class Disruptions {
    /** In {@code Signal.disruptions} and {@code AttemptContext.disruptions}. */
    public static final int MAX_COUNT = 16;

    /** Of one reservation. Its terminations can add {@link #MAX_COUNT} elements. */
    public static final int MAX_OUTAGE_COUNT = 64;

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
        return disruptions.stream().anyMatch(disruption -> overlaps(disruption, startS, endS));
    }

    /** Returns the seconds of {@code allocation} that are disrupted or follow {@code releasedAtS}. */
    static long countUndeliveredS(Allocation allocation, List<Disruption> disruptions, long releasedAtS) {
        long deliveryEndS = Math.clamp(releasedAtS, allocation.getStartS(), allocation.getEndS());
        long undeliveredS = allocation.getEndS() - deliveryEndS;
        long countedUntilS = allocation.getStartS();
        for (Disruption disruption : disruptions.stream()
                .sorted(Comparator.comparingLong(Disruption::getStartS))
                .toList()) {
            long startS = Math.clamp(disruption.getStartS(), countedUntilS, deliveryEndS);
            countedUntilS = Math.clamp(disruption.getEndS(), startS, deliveryEndS);
            undeliveredS += countedUntilS - startS;
        }
        return undeliveredS;
    }
}
