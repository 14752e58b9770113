package io.bwbroker.lab.audit;

import static io.bwbroker.lab.audit.FakeFederation.START;
import static io.bwbroker.lab.audit.FakeFederation.createDocument;
import static io.bwbroker.lab.audit.FakeFederation.createReleasedDocument;
import static io.bwbroker.lab.audit.Violation.Promise.DURABILITY;
import static io.bwbroker.lab.audit.Violation.Promise.IDEMPOTENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.Json;
import io.bwbroker.lab.audit.Violation.Promise;
import io.bwbroker.lab.load.Answer;
import io.bwbroker.lab.load.HistoryWriter;
import io.bwbroker.lab.load.LoadCall;
import io.bwbroker.lab.load.LoadCall.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckTest {
    private static final ObjectNode PROBLEM = Json.MAPPER.createObjectNode().put("title", "problem");

    private final FakeFederation federation = new FakeFederation();
    private final List<Answer> answers = new ArrayList<>();
    private String requestBody = "{\"source\":\"stadium\",\"mbps\":5000,\"duration_s\":3600}";

    @TempDir
    Path directory;

    @BeforeEach
    void confirmReservation() {
        federation.confirmReservation("r", START);
    }

    private void addAnswer(Kind kind, int sentMs, int receivedMs, int status, ObjectNode body) {
        LoadCall call = new LoadCall(kind, "a", "r", kind == Kind.RESERVE ? requestBody : "");
        answers.add(new Answer(
                call, status, body.toPrettyString().getBytes(UTF_8), sentMs * 1_000_000L, receivedMs * 1_000_000L));
    }

    private void addConfirmation() {
        addAnswer(Kind.RESERVE, 10, 20, 201, createDocument("r", "confirmed", START));
    }

    private AuditReport auditAnswers() throws InterruptedException {
        Path file = directory.resolve("history");
        try (HistoryWriter writer = new HistoryWriter(file, FakeFederation.CUSTOMER)) {
            answers.forEach(writer);
        }
        return federation.runAudit(file);
    }

    @Test
    void reportsOverbookingByConfirmationThatOnlyTheClientKnows() throws InterruptedException {
        addConfirmation();
        federation.origin.reservations.clear();
        List.of(federation.origin, federation.transit, federation.destination)
                .forEach(domain -> domain.allocations.clear());
        federation.confirmReservation("second", START);
        federation.confirmReservation("third", START);

        assertThat(auditAnswers().violations())
                .contains(new Violation(
                        Violation.Promise.CAPACITY,
                        "bc",
                        "confirmed load of 15000 Mbps exceeds 10000 Mbps at " + START));

        addAnswer(Kind.RELEASE, 30, 40, 503, PROBLEM);

        assertThat(auditAnswers().violationCounts()).doesNotContainKey(Violation.Promise.CAPACITY);
    }

    private void assertViolation(Promise expectedPromise, String expectedDetail) throws InterruptedException {
        assertThat(auditAnswers().violations()).anySatisfy(violation -> {
            assertThat(violation.promise()).isEqualTo(expectedPromise);
            assertThat(violation.detail()).contains(expectedDetail);
        });
    }

    @Test
    void acceptsConcurrentAnswersInAnyOrder() throws InterruptedException {
        addConfirmation();
        addAnswer(Kind.RESERVE, 19, 30, 202, createDocument("r", "pending", START));
        addAnswer(Kind.GET, 19, 30, 404, PROBLEM);
        addAnswer(Kind.RESERVE, 40, 50, 503, PROBLEM);
        addAnswer(Kind.RELEASE, 60, 70, 200, createReleasedDocument("r"));
        addAnswer(Kind.RESERVE, 80, 90, 201, createReleasedDocument("r"));
        federation.releaseReservation("r");

        AuditReport report = auditAnswers();

        assertThat(report.violations()).isEmpty();
        assertThat(report.historyAnswerCount()).isEqualTo(6);
    }

    @Test
    void reportsLostConfirmation() throws InterruptedException {
        addConfirmation();
        federation.origin.reservations.clear();

        assertViolation(DURABILITY, "said confirmed, but the origin now says unknown");
    }

    @Test
    void reportsRefusalThatBecameConfirmation() throws InterruptedException {
        addAnswer(Kind.RESERVE, 10, 20, 409, createDocument("r", "refused", START));

        assertViolation(IDEMPOTENCE, "said Outcome[confirmed=false");
    }

    @Test
    void reportsRetryWithOtherCharges() throws InterruptedException {
        addConfirmation();
        ObjectNode retry = createDocument("r", "confirmed", START);
        ((ObjectNode) retry.at("/hops/1")).put("charge_micros", 199);
        addAnswer(Kind.RESERVE, 30, 40, 201, retry);

        assertViolation(IDEMPOTENCE, "[100, 199, 300]");
    }

    @Test
    void reportsPendingAfterConfirmation() throws InterruptedException {
        addConfirmation();
        addAnswer(Kind.RESERVE, 21, 30, 202, createDocument("r", "pending", START));

        assertViolation(IDEMPOTENCE, "was reported as pending");
    }

    @Test
    void reportsSuccessWithoutDocument() throws InterruptedException {
        addAnswer(Kind.RESERVE, 10, 20, 201, PROBLEM);

        assertViolation(IDEMPOTENCE, "has no reservation document");
    }

    @Test
    void reportsStaleRead() throws InterruptedException {
        addConfirmation();
        addAnswer(Kind.GET, 21, 30, 404, PROBLEM);

        assertViolation(IDEMPOTENCE, "was reported as unknown");
    }

    @Test
    void reportsLostRelease() throws InterruptedException {
        addAnswer(Kind.RELEASE, 10, 20, 200, createReleasedDocument("r"));

        assertViolation(IDEMPOTENCE, "said released, but the origin now says confirmed");
    }

    @Test
    void reportsStatusThatContradictsDocument() throws InterruptedException {
        addAnswer(Kind.RESERVE, 10, 20, 409, createDocument("r", "confirmed", START));

        assertViolation(IDEMPOTENCE, "the 409 to PUT describes");
    }

    @Test
    void reportsConfirmationOfOtherBandwidth() throws InterruptedException {
        requestBody = "{\"mbps\":5001}";
        addConfirmation();

        assertViolation(DURABILITY, "does not match its request");
    }

    @Test
    void rejectsMalformedHistories() throws IOException {
        Path unversioned = Files.writeString(directory.resolve("unversioned"), "{}\n");
        Path truncated = Files.writeString(directory.resolve("truncated"), "{\"format_version\":1}\n{\"status\":");

        assertThatThrownBy(() -> federation.runAudit(unversioned))
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll("line 1", "format_version");
        assertThatThrownBy(() -> federation.runAudit(truncated))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("line 2");
    }
}
