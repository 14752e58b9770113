package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Sets;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.RouteOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks that each change of a feed inherits its route options, and that a confirmed path meets them and shares no risk group with the
 * path that it protects. A test that declares a group after a booking starts its name with "late".
 */
final class RouteTermsChecker {
    private final DomainModel origin;
    private final Map<String, DomainDescriptor> otherDescriptorsById = new HashMap<>();

    RouteTermsChecker(DomainModel origin) {
        this.origin = origin;
    }

    void putDescriptor(DescriptorRow row) {
        DomainDescriptor descriptor = row.getPublication().getDomain();
        if (!descriptor.getId().equals(origin.getId())) {
            otherDescriptorsById.put(descriptor.getId(), descriptor);
        }
    }

    /** {@code previous} is null for a new request, and {@code feed} if the feed has no row. */
    void checkReservation(Reservation previous, Reservation reservation, Feed feed) {
        if (previous == null && reservation.getPhase() == Reservation.Phase.UNDECIDED) {
            checkInheritance(reservation, feed);
        } else if (previous != null
                && previous.getPhase() == Reservation.Phase.COMMITTING
                && Reservations.isBooked(reservation)
                && !reservation.getRemainder()) {
            checkPath(reservation);
        }
    }

    Set<String> listSharedGroups(Reservation first, Reservation second) {
        return Sets.intersection(listGroups(first), listGroups(second));
    }

    /** A revision, and a request with options, may widen them. */
    private void checkInheritance(Reservation change, Feed feed) {
        Reservation first = origin.findReservation(CheckedClient.getReservationId(origin.getId(), change.getFeedId()));
        if ((feed == null && (first == null || !Reservations.isBooked(first)))
                || change.hasIntent()
                || (Reservations.isPrimary(change) && change.getRequest().hasRouteOptions())) {
            return;
        }
        RouteOptions expected = feed != null
                ? feed.getRouteOptions()
                : Requests.getEffective(first).getRouteOptions();
        RouteOptions actual = Requests.getEffective(change).getRouteOptions();
        verify(
                (!expected.hasMaxDelayUs()
                                || (actual.hasMaxDelayUs() && actual.getMaxDelayUs() <= expected.getMaxDelayUs()))
                        && (!expected.hasMaxDelayDifferenceUs()
                                || (actual.hasMaxDelayDifferenceUs()
                                        && actual.getMaxDelayDifferenceUs() <= expected.getMaxDelayDifferenceUs()))
                        && actual.getExcludeDomains()
                                .getNamesList()
                                .containsAll(expected.getExcludeDomains().getNamesList()),
                "%s does not inherit %s",
                change,
                expected);
    }

    private void checkPath(Reservation confirmed) {
        RouteOptions options = Requests.getEffective(confirmed).getRouteOptions();
        verify(
                (!options.hasMaxDelayUs() || sumDelaysUs(confirmed) <= options.getMaxDelayUs())
                        && confirmed.getHopsList().stream()
                                .noneMatch(hop -> options.getExcludeDomains()
                                        .getNamesList()
                                        .contains(hop.getDomain())),
                "%s misses its limits",
                confirmed);
        Reservation primary = origin.findReservation(CheckedClient.getReservationId(
                origin.getId(), confirmed.getRequest().getDiverseFrom()));
        if (primary == null || !Reservations.isBooked(primary) || !Reservations.overlap(primary, confirmed)) {
            return;
        }
        verify(
                listSharedGroups(primary, confirmed).stream().allMatch(group -> group.startsWith("late")),
                "%s shares a risk group with %s",
                confirmed,
                primary);
        verify(
                !options.hasMaxDelayDifferenceUs()
                        || !confirmed.getFeedId().equals(Reservations.getFeedId(primary))
                        || Math.abs(sumDelaysUs(confirmed) - sumDelaysUs(primary)) <= options.getMaxDelayDifferenceUs(),
                "the delay of %s differs too much from that of %s",
                confirmed,
                primary);
    }

    /** It is NaN, which meets no limit, if a link has no delay. */
    private double sumDelaysUs(Reservation reservation) {
        return listLinks(reservation).stream()
                .mapToDouble(link -> link.hasDelayUs() ? link.getDelayUs() : Double.NaN)
                .sum();
    }

    private Set<String> listGroups(Reservation reservation) {
        return listLinks(reservation).stream()
                .flatMap(link -> link.getRiskGroupsList().stream())
                .collect(Collectors.toSet());
    }

    private List<Link> listLinks(Reservation reservation) {
        return Stream.concat(
                        origin.getConfig().getDirectory().getDomainsList().stream(),
                        otherDescriptorsById.values().stream())
                .flatMap(domain -> domain.getLinksList().stream())
                .filter(link -> reservation.getPathList().contains(link.getId()))
                .toList();
    }
}
