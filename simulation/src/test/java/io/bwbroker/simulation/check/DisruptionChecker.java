package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Reservation;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the event feeds, outages and terminations of a federation in which nothing is in progress. */
final class DisruptionChecker {
    private static final Set<Event.Type> FEED_TYPES =
            Set.of(Event.Type.RESTORED, Event.Type.UNPROTECTED, Event.Type.PROTECTED, Event.Type.REVISED);

    private DisruptionChecker() {}

    static void checkDomain(FederationModel model, DomainModel domain) {
        checkCustomerFeed(model, domain);
        Set<Allocation> allocated = new HashSet<>();
        long seq = 0;
        for (Event event : domain.listEvents()) {
            if (event.hasAllocation()) {
                verify(
                        isNextSeq(model, seq, event)
                                && (event.getType() == Event.Type.ALLOCATED
                                        ? allocated.add(event.getAllocation())
                                        : allocated.remove(event.getAllocation())),
                        "%s has the unexpected %s",
                        domain.getId(),
                        event);
                seq = event.getSeq();
            }
        }
        verify(
                allocated.equals(Set.copyOf(domain.listAllocations())),
                "the feed of %s gives %s",
                domain.getId(),
                allocated);
        for (Outage outage : domain.getConfig().getOutagesList()) {
            // A withdrawal stays until every origin has answered.
            verify(
                    !outage.hasWithdrawnAtS() || model.hasWriteOff(),
                    "%s keeps the withdrawn %s",
                    domain.getId(),
                    outage);
            for (Allocation allocation : allocated) {
                if (!outage.hasWithdrawnAtS()
                        && allocation.getLinksList().contains(outage.getLink())
                        && allocation.getStartS() < outage.getEndS()
                        && outage.getStartS() < allocation.getEndS()) {
                    String id = allocation.getReservationId();
                    verify(
                            model
                                    .getDomain(id.substring(0, id.indexOf('/')))
                                    .findReservation(id)
                                    .getDisruptionsList()
                                    .stream()
                                    .anyMatch(known -> known.getSerial() == outage.getSerial()),
                            "the origin of %s does not know of %s",
                            id,
                            outage);
                }
            }
        }
    }

    /** The resume of a dead carrier's neighbour continues the seqs after a multiple of 1,000 that follows from the time. */
    private static boolean isNextSeq(FederationModel model, long previousSeq, Event event) {
        return event.getSeq() == previousSeq + 1
                || (model.hasWriteOff() && event.getSeq() > previousSeq && event.getSeq() % 1_000 == 1);
    }

    private static void checkCustomerFeed(FederationModel model, DomainModel domain) {
        ListMultimap<String, Event.Type> typesByRequestId = ArrayListMultimap.create();
        long seq = 0;
        for (Event event : domain.listEvents()) {
            if (!event.hasAllocation()) {
                verify(isNextSeq(model, seq, event), "%s skips a seq before %s", domain.getId(), event);
                seq = event.getSeq();
                typesByRequestId.put(event.getRequestId(), event.getType());
            }
        }
        domain.getReservations().forEach((id, reservation) -> {
            String types = typesByRequestId.get(reservation.getRequestId()).stream()
                    .filter(type -> !FEED_TYPES.contains(type))
                    .map(Event.Type::name)
                    .collect(Collectors.joining(" "));
            boolean hasOutage = reservation.getDisruptionsList().stream()
                    .anyMatch(known -> !known.getLink().isEmpty());
            verify(
                    types.contains("IMPAIRED") == (hasOutage && !reservation.getNeverConfirmed()),
                    "the events of %s are %s",
                    reservation,
                    types);
            String confirmed = "CONFIRMED( IMPAIRED)*";
            String expected = switch (reservation.getPhase()) {
                case REFUSED -> "REFUSED";
                // REPLACED precedes the release, which can bring an outage.
                case RELEASED ->
                    confirmed
                            + (reservation.getReplacedBy().isEmpty()
                                    ? " (RELEASED|TERMINATED)"
                                    : " REPLACED( IMPAIRED)*");
                default -> confirmed;
            };
            verify(
                    types.matches(reservation.getNeverConfirmed() ? "TERMINATED" : expected),
                    "the events of %s are %s, not %s",
                    id,
                    types,
                    expected);
            verify(
                    reservation.getPhase() == Reservation.Phase.RELEASED
                            || model.getDomains().stream().noneMatch(other -> other.hasTerminated(id)),
                    "%s was terminated but is not released",
                    id);
        });
    }
}
