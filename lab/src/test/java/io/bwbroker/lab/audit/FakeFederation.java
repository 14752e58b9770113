package io.bwbroker.lab.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.client.Directory;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.OperatorClient.Decision;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.client.Reservation;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The chain stadium, a, ab, b, bc, c, studio with correct records, in which b owns both links, and a bystander d. */
final class FakeFederation {
    static final String CUSTOMER = "jelvane";
    static final Instant START = Instant.parse("2100-03-06T19:45:00Z");
    static final Instant CREATED_AT = Instant.parse("2027-01-01T00:00:00Z");
    static final Instant END = START.plusSeconds(3_600);
    static final long MBPS = 5_000;

    final FakeDomain origin;
    final FakeDomain transit;
    final FakeDomain destination;
    final FakeDomain bystander;

    /** The link bc has capacity for two reservations at a time. */
    FakeFederation(Directory.Link... extraLinks) {
        List<Directory.Link> links = new ArrayList<>(List.of(extraLinks));
        links.add(new Directory.Link("ab", "a", "b", "b", false, null, List.of()));
        links.add(new Directory.Link("bc", "b", "c", "b", false, null, List.of()));
        Directory directory = new Directory(
                "USD",
                List.of(),
                links,
                List.of(new Directory.Site("stadium", "a"), new Directory.Site("studio", "c")));
        origin = new FakeDomain(directory);
        transit = new FakeDomain(directory);
        destination = new FakeDomain(directory);
        bystander = new FakeDomain(directory);
        origin.pricing = new Pricing(100, 0, List.of(), null);
        transit.pricing = new Pricing(150, 10, List.of(), null);
        destination.pricing = new Pricing(300, 0, List.of(), null);
        transit.links.add(new LinkLoad("bc", 2 * MBPS, 0, 0));
    }

    static String formatId(String requestId) {
        return "a/" + CUSTOMER + "/" + requestId;
    }

    static LedgerEntry createEntry(long seq, String requestId, long amountMicros, String payer, long downstreamMicros) {
        return new LedgerEntry(
                seq, formatId(requestId), amountMicros, payer, downstreamMicros, null, START, START, null);
    }

    static ObjectNode createDocument(String requestId, String outcome, Instant start) {
        ObjectNode document = Json.MAPPER
                .createObjectNode()
                .put("reservation_id", formatId(requestId))
                .put("request_id", requestId)
                .put("outcome", outcome)
                .put("created_at", CREATED_AT.toString())
                .put("source", "stadium")
                .put("destination", "studio")
                .put("mbps", (int) MBPS)
                .put("start", start.toString())
                .put("end", start.plusSeconds(3_600).toString());
        if (outcome.equals("confirmed")) {
            document.put("state", "scheduled").put("total_micros", 600);
            document.putArray("path").add("ab").add("bc");
            Map<String, Integer> charges = Map.of("a", 100, "b", 200, "c", 300);
            for (String domain : List.of("a", "b", "c")) {
                document.withArrayProperty("hops")
                        .addObject()
                        .put("domain", domain)
                        .put("decision", "admit")
                        .put("charge_micros", charges.get(domain));
            }
        } else if (outcome.equals("refused")) {
            document.putObject("refusal").put("reason", "capacity").put("domain", "b");
        }
        return document;
    }

    static ObjectNode createReleasedDocument(String requestId) {
        ObjectNode document = createDocument(requestId, "confirmed", START).put("state", "released");
        ObjectNode credits = document.putObject("credit_micros_by_domain");
        document.get("hops").forEach(hop -> credits.put(hop.get("domain").asText(), 50));
        return document;
    }

    void putDocument(ObjectNode document) {
        Reservation reservation = Json.MAPPER.convertValue(document, Reservation.class);
        origin.reservations.put(reservation.requestId(), reservation);
    }

    void confirmReservation(String requestId, Instant start) {
        putDocument(createDocument(requestId, "confirmed", start));
        commitHop(origin, requestId, start, List.of("stadium"), 100, CUSTOMER, 500);
        commitHop(transit, requestId, start, List.of("ab", "bc"), 200, "a", 300);
        commitHop(destination, requestId, start, List.of("studio"), 300, "b", 0);
    }

    private static void commitHop(
            FakeDomain domain,
            String requestId,
            Instant start,
            List<String> links,
            long amountMicros,
            String payer,
            long downstreamMicros) {
        addDecision(domain, requestId, "admit");
        domain.allocations.add(new Allocation(formatId(requestId), links, MBPS, start, start.plusSeconds(3_600)));
        domain.charges.add(createEntry(domain.charges.size() + 1, requestId, amountMicros, payer, downstreamMicros));
    }

    void refuseReservation(String requestId) {
        putDocument(createDocument(requestId, "refused", START));
        addDecision(origin, requestId, "admit");
        addDecision(transit, requestId, "refuse");
    }

    void releaseReservation(String requestId) {
        putDocument(createReleasedDocument(requestId));
        for (FakeDomain domain : List.of(origin, transit, destination)) {
            domain.allocations.removeIf(allocation -> allocation.reservationId().equals(formatId(requestId)));
            domain.credits.add(createEntry(domain.credits.size() + 1, requestId, 50, "", 0));
        }
    }

    private static void addDecision(FakeDomain domain, String requestId, String decision) {
        domain.decisions.add(
                new Decision(domain.decisions.size() + 1, formatId(requestId), "a/1/1", decision, null, null, START));
    }

    AuditReport runAudit(Path... historyFiles) throws InterruptedException {
        return new Audit(Map.of("a", origin, "b", transit, "c", destination, "d", bystander), Duration.ofMillis(300))
                .checkPromises(List.of(historyFiles));
    }
}
