package io.bwbroker.lab.audit;

import static io.bwbroker.lab.audit.FakeFederation.START;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Removals and write-offs leave records that differ from those of a plain booking. */
class AuditAfterChangeTest {
    private final FakeFederation federation = new FakeFederation();

    @Test
    void onlyAPastReservationMayUseARemovedLink() throws InterruptedException {
        federation.confirmReservation("r", START);
        federation.putDocument(useRemovedLink(FakeFederation.createDocument("r", "confirmed", START)));
        assertThat(federation.runAudit().violations())
                .anyMatch(violation -> violation.detail().contains("invalid"));

        federation.releaseReservation("r");
        federation.putDocument(
                useRemovedLink(FakeFederation.createReleasedDocument("r")).put("destination", "removed-site"));
        assertThat(federation.runAudit().violations()).isEmpty();
    }

    @Test
    void pastReservationMayUseALinkIdThatNowJoinsOtherDomains() throws InterruptedException {
        federation.confirmReservation("r", START);
        federation.releaseReservation("r");
        ObjectNode document = FakeFederation.createReleasedDocument("r");
        document.putArray("path").add("ab").add("ab");
        federation.putDocument(document);

        assertThat(federation.runAudit().violations()).isEmpty();
    }

    @Test
    void writtenOffRequestNeedsFullCreditsAndNoAllocation() throws InterruptedException {
        federation.confirmReservation("r", START);
        federation.putDocument(
                FakeFederation.createDocument("r", "pending", START).put("written_off", true));
        assertThat(federation.runAudit().violations())
                .hasSize(6)
                .allMatch(violation -> violation.detail().contains("written off"));

        for (FakeDomain domain : List.of(federation.origin, federation.transit, federation.destination)) {
            domain.allocations.clear();
            domain.credits.addAll(domain.charges);
        }
        assertThat(federation.runAudit().violations()).isEmpty();
    }

    @Test
    void recordsOfFormerCustomerAreCountedAndCheckedForDuplicates() throws InterruptedException {
        federation.transit.charges.add(new LedgerEntry(1, "a/former/x", 1, "a", 0, null, START, START, null));
        assertThat(federation.runAudit()).returns(true, AuditReport::isClean).returns(1L, AuditReport::unlistedCount);

        federation.transit.charges.add(new LedgerEntry(2, "a/former/x", 1, "a", 0, null, START, START, null));
        assertThat(federation.runAudit().violations())
                .singleElement()
                .asString()
                .contains("2 charges");
    }

    private static ObjectNode useRemovedLink(ObjectNode document) {
        document.putArray("path").add("ab").add("removed");
        return document;
    }
}
