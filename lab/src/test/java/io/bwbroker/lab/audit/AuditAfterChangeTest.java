package io.bwbroker.lab.audit;

import static io.bwbroker.lab.audit.FakeFederation.START;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Removals and write-offs leave records that differ from those of a plain booking. */
class AuditAfterChangeTest {
    private final FakeFederation federation = new FakeFederation();

    @Test
    void onlyAPastReservationMayUseARemovedLink() throws InterruptedException {
        federation.confirmReservation("r", START);
        federation.transit.addChange("remove_link", "removed");
        federation.putDocument(useRemovedLink(FakeFederation.createDocument("r", "confirmed", START)));
        assertThat(federation.runAudit().violations())
                .anyMatch(violation -> violation.detail().contains("invalid"));

        federation.releaseReservation("r");
        federation.putDocument(
                useRemovedLink(FakeFederation.createReleasedDocument("r")).put("destination", "removed-site"));
        assertThat(federation.runAudit().violations())
                .singleElement()
                .asString()
                .contains("invalid");

        federation.destination.addChange("remove_site", "removed-site");
        assertThat(federation.runAudit().violations()).isEmpty();
    }

    @Test
    void pastReservationMayUseALinkIdThatNowJoinsOtherDomains() throws InterruptedException {
        federation.confirmReservation("r", START);
        federation.releaseReservation("r");
        ObjectNode document = FakeFederation.createReleasedDocument("r");
        document.putArray("path").add("ab").add("ab");
        federation.putDocument(document);
        federation.origin.addChange("remove_link", "ab");
        assertThat(federation.runAudit().violations())
                .singleElement()
                .asString()
                .contains("invalid");

        federation.destination.addChange("remove_link", "ab");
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
        federation.origin.addChange("revoke_credential", "initial");
        federation.origin.charges.add(new LedgerEntry(1, "a/former/x", 5, "former", 1, "b", START, START, null));
        federation.transit.charges.add(new LedgerEntry(1, "a/former/x", 1, "a", 0, null, START, START, null));
        assertThat(federation.runAudit()).returns(true, AuditReport::isClean).returns(1L, AuditReport::unlistedCount);

        federation.transit.charges.add(new LedgerEntry(2, "a/former/x", 1, "a", 0, null, START, START, null));
        assertThat(federation.runAudit().violations())
                .singleElement()
                .asString()
                .contains("2 charges");
    }

    @Test
    void chargeOfCustomerThatNeverHadATokenIsAViolation() throws InterruptedException {
        federation.origin.addChange("add_credential", Map.of("id", "old", "customer", "rival"));
        federation.origin.addChange("revoke_credential", "old");
        federation.origin.charges.add(new LedgerEntry(1, "a/stranger/x", 5, "stranger", 0, null, START, START, null));

        assertThat(federation.runAudit().violations())
                .singleElement()
                .asString()
                .contains("unknown at its origin");
    }

    @Test
    void recordsOfFormerCustomerMustMatchEachOther() throws InterruptedException {
        federation.origin.addChange("revoke_credential", "initial");
        federation.origin.charges.add(new LedgerEntry(1, "a/former/x", 5, "former", 1, "b", START, START, null));
        federation.origin.credits.add(new LedgerEntry(1, "a/former/y", 5, "former", 0, null, START, START, null));
        federation.transit.charges.add(new LedgerEntry(1, "a/former/x", 1, "a", 2, "c", START, START, null));
        federation.bystander.charges.add(new LedgerEntry(1, "a/former/z", 1, "a", 0, null, START, START, null));
        federation.bystander.credits.add(new LedgerEntry(1, "a/former/z", 2, "a", 0, null, START, START, null));

        assertThat(federation.runAudit().violations())
                .extracting(Violation::detail)
                .containsExactlyInAnyOrder(
                        "domain a has an allocation or a credit, but no charge",
                        "domain b has a charge that its payer a does not owe",
                        "domain b owes a charge that c does not have",
                        "domain d credited 2 of 1 micros");
    }

    @Test
    void creditOfNothingMayBeMissingOnlyBeyondARemovedLink() throws InterruptedException {
        Instant start = Instant.parse("2020-03-07T19:45:00Z");
        federation.confirmReservation("r", start);
        federation.releaseReservation("r");
        ObjectNode document = FakeFederation.createReleasedDocument("r")
                .put("start", start.toString())
                .put("end", start.plusSeconds(3_600).toString());
        document.withObject("/credit_micros_by_domain").put("c", 0);
        federation.putDocument(document);
        federation.destination.credits.clear();
        assertThat(federation.runAudit().violations())
                .singleElement()
                .asString()
                .contains("c has no credit");

        federation.transit.addChange("remove_link", "bc");
        assertThat(federation.runAudit().violations()).isEmpty();
    }

    @Test
    void priceIsNotComparedWithLaterTerms() throws InterruptedException {
        federation.confirmReservation("r", START);
        federation.transit.pricing = new Pricing(1, 1, List.of(), null);
        federation.transit.addChange("set_terms", Map.of());

        assertThat(federation.runAudit().violations()).isEmpty();
    }

    private static ObjectNode useRemovedLink(ObjectNode document) {
        document.putArray("path").add("ab").add("removed");
        return document;
    }
}
