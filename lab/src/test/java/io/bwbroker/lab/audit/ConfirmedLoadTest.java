package io.bwbroker.lab.audit;

import static io.bwbroker.lab.audit.FakeFederation.MBPS;
import static io.bwbroker.lab.audit.FakeFederation.START;
import static io.bwbroker.lab.audit.FakeFederation.formatId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.client.Directory;
import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.lab.audit.FakeDomain.Listing;
import io.bwbroker.lab.audit.Violation.Promise;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The owner of a link has lost a reservation and has sold its capacity again, so its own listings look correct. */
class ConfirmedLoadTest {
    private FakeFederation federation = new FakeFederation();

    private void confirmReservations(String... requestIds) {
        List.of(requestIds).forEach(requestId -> federation.confirmReservation(requestId, START));
    }

    private static void loseReservation(String requestId, FakeDomain... domains) {
        for (FakeDomain domain : domains) {
            domain.reservations.remove(requestId);
            domain.allocations.removeIf(allocation -> allocation.reservationId().equals(formatId(requestId)));
            domain.charges.removeIf(charge -> charge.reservationId().equals(formatId(requestId)));
        }
    }

    private List<String> listOverbookings() throws InterruptedException {
        return federation.runAudit().violations().stream()
                .filter(violation -> violation.promise() == Promise.CAPACITY)
                .map(violation -> violation.subject() + ": " + violation.detail())
                .toList();
    }

    @Test
    void countsReservationThatOnlyTheOriginKnows() throws InterruptedException {
        confirmReservations("first", "second", "lost");
        loseReservation("lost", federation.transit, federation.destination);

        assertThat(listOverbookings())
                .containsExactly("bc: confirmed load of 15000 Mbps exceeds 10000 Mbps at " + START);
    }

    @Test
    void countsReservationThatOnlyTheDownstreamNeighbourKnows() throws InterruptedException {
        federation.origin.links.add(new LinkLoad("stadium", 3 * MBPS - 1, 0, 0));
        confirmReservations("first", "second", "lost");
        loseReservation("lost", federation.origin, federation.transit);

        assertThat(listOverbookings())
                .containsExactly(
                        "bc: confirmed load of 15000 Mbps exceeds 10000 Mbps at " + START,
                        "stadium: confirmed load of 15000 Mbps exceeds 14999 Mbps at " + START);
    }

    @Test
    void comparesLoadOnAnUnknownParallelLinkWithTheWholeBorder() throws InterruptedException {
        federation = new FakeFederation(new Directory.Link("bc2", "c", "b", "b", false, null, List.of()));
        federation.transit.links.add(new LinkLoad("bc2", MBPS, 0, 0));
        confirmReservations("first", "second", "lost-1");
        loseReservation("lost-1", federation.origin, federation.transit);

        assertThat(listOverbookings()).isEmpty();

        confirmReservations("lost-2");
        loseReservation("lost-2", federation.origin, federation.transit);

        assertThat(listOverbookings())
                .containsExactly("bc+bc2: confirmed load of 20000 Mbps exceeds 15000 Mbps at " + START);
    }

    @Test
    void countsEachReservationOnce() throws InterruptedException {
        confirmReservations("first", "lost");
        loseReservation("lost", federation.origin);

        assertThat(listOverbookings()).isEmpty();
    }

    @Test
    void acceptsCapacityThatIsLoweredAfterAReleaseDuringTheAudit() throws InterruptedException {
        confirmReservations("first", "second");
        federation.origin.runAfterRead(Listing.RESERVATIONS, () -> {
            federation.releaseReservation("second");
            federation.transit.links.set(0, new LinkLoad("bc", MBPS, MBPS, MBPS));
        });

        assertThat(federation.runAudit().violations()).isEmpty();
    }
}
