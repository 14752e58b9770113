package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;
import static io.bwbroker.node.routes.TestDomain.CUSTOMER_TOKEN;
import static io.bwbroker.node.routes.TestDomain.OPERATOR_TOKEN;
import static io.bwbroker.node.routes.TestDomain.waitUntil;
import static java.net.http.HttpClient.Version.HTTP_1_1;
import static java.net.http.HttpClient.Version.HTTP_2;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.node.http.listing.ReservationPage;
import io.bwbroker.node.routes.ApiClient.Result;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Long listings. Node 0 leads, and node 1 forwards. */
class ListingTest extends ThreadingFixture {
    /** About 60 MB of JSON, far more than the socket buffers hold. */
    private static final int LARGE_ROW_COUNT = 300_000;

    private static final int ROW_COUNT = 5_000;

    private TestStore store;

    @ParameterizedTest
    @CsvSource({"HTTP_1_1, 0", "HTTP_2, 0", "HTTP_1_1, 1", "HTTP_2, 1"})
    void streamsEveryRowOnce(HttpClient.Version version, int nodeIndex) throws Exception {
        startWithCharges(ROW_COUNT);
        Result result =
                domain.createClient(nodeIndex, version, OPERATOR_TOKEN).get("/v1/domain/charges?after=10&limit=4900");
        assertThat(result.getHeader("Content-Length")).isNull();
        assertThat(listValues(result.expectLines(), "seq"))
                .isEqualTo(LongStream.rangeClosed(11, 4_910)
                        .mapToObj(Long::toString)
                        .toList());
        waitUntil(() -> store.openSnapshotCount.get() == 0);
    }

    @Test
    void resumesAllocationsThatEndTogether() throws Exception {
        startWithCharges(0);
        int allocationCount = 40_000;
        domain.run(() -> IntStream.range(0, allocationCount).forEach(index -> {
            long endS = domain.timeMs.get() / 1_000 + (index < 10 ? index : index < 39_000 ? 10 : index);
            Allocation allocation =
                    Allocation.newBuilder().setMbps(index).setEndS(endS).build();
            Hold hold = Hold.newBuilder()
                    .setAttempt(Attempt.newBuilder()
                            .setSequence(index)
                            .addDomains("d01")
                            .setSource("stadium")
                            .setDestination("studio")
                            .build()
                            .toByteString())
                    .setDecision(Decision.newBuilder().setSeq(index))
                    .setAllocation(allocation)
                    .build();
            store.put(StoreKeys.createAllocationKey(endS, index), allocation);
            store.put(
                    Table.ATTEMPT_RECORD.createKey(hold.getAttempt()),
                    AttemptRecord.newBuilder().setHold(hold).build());
        }));
        assertThat(listValues(
                        domain.createClient(0, HTTP_2, OPERATOR_TOKEN)
                                .get("/v1/domain/allocations")
                                .expectLines(),
                        "mbps"))
                .isEqualTo(IntStream.range(1, allocationCount)
                        .mapToObj(Integer::toString)
                        .toList());
        assertThat(store.scannedRowCount.get()).isLessThan(20L * allocationCount);
    }

    @Test
    void marksFeedsWithACommitUnderWayAsUncertain() throws Exception {
        startWithCharges(0);
        Reservation booked = Reservation.newBuilder()
                .setCustomer("jelvane")
                .setSource("stadium")
                .setDestination("studio")
                .setMbps(1)
                .build();
        Reservation released = booked.toBuilder()
                .setPhase(Reservation.Phase.RELEASED)
                .setReleasedAtS(1)
                .build();
        Reservation committing =
                booked.toBuilder().setPhase(Reservation.Phase.COMMITTING).build();
        Reservation backup = committing.toBuilder()
                .setRequestId("backup")
                .setFeedId("continued")
                .build();
        domain.run(() -> {
            for (Reservation row : List.of(
                    backup,
                    released.toBuilder().setRequestId("continued").build(),
                    booked.toBuilder()
                            .setPhase(Reservation.Phase.CONFIRMED)
                            .setRequestId("extended")
                            .build(),
                    committing.toBuilder()
                            .setRequestId("extension")
                            .setFeedId("extended")
                            .build(),
                    committing.toBuilder().setRequestId("recovered").build(),
                    released.toBuilder().setRequestId("released").build())) {
                store.put(StoreKeys.createReservationKey("jelvane", row.getRequestId()), row);
            }
            store.put(Table.OPEN_RESERVATION.createKey(StoreKeys.createReservationKey("jelvane", "backup")), backup);
            store.put(
                    StoreKeys.createFeedKey("jelvane", "extended"),
                    Feed.newBuilder()
                            .setCustomer("jelvane")
                            .setFeedId("extended")
                            .setIntent(FeedIntent.newBuilder().setPrimary(Reservations.getLeg(booked)))
                            .addRequestIds("extended")
                            .addRequestIds("extension")
                            .build());
        });

        JsonNode page =
                domain.createClient(0, HTTP_2, CUSTOMER_TOKEN).get("/v1/feeds").expectJson(200);

        assertThat(page.get("feeds"))
                .extracting(feed ->
                        feed.get("feed_id").asText() + " " + feed.get("state").asText() + " " + feed.has("uncertain"))
                .containsExactly(
                        "continued ended true",
                        "extended ended true",
                        "recovered ended true",
                        "released released false");
    }

    @Test
    void boundsScanOfFilteredPage() throws Exception {
        startWithCharges(0);
        int reservationCount = ReservationPage.MAX_SCANNED_COUNT + 1_500;
        domain.run(() -> IntStream.range(0, reservationCount).forEach(index -> {
            Reservation reservation = Reservation.newBuilder()
                    .setCustomer("jelvane")
                    .setRequestId("r%05d".formatted(index))
                    .setPhase(
                            index < reservationCount - 1_200 ? Reservation.Phase.CONFIRMED : Reservation.Phase.RELEASED)
                    .build();
            store.put(StoreKeys.createReservationKey("jelvane", reservation.getRequestId()), reservation);
        }));
        ApiClient client = domain.createClient(1, HTTP_2, CUSTOMER_TOKEN);
        List<Integer> pageSizes = new ArrayList<>();
        String cursor = "";
        while (cursor != null) {
            JsonNode page = client.get("/v1/reservations?state=released&limit=1000&after=" + cursor)
                    .expectJson(200);
            pageSizes.add(page.get("reservations").size());
            cursor = page.get("next").textValue();
        }
        assertThat(pageSizes).containsExactly(0, 1_000, 200);
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1_1, 0", "HTTP_2, 0", "HTTP_1_1, 1", "HTTP_2, 1"})
    void showsFailureInMidStream(HttpClient.Version version, int nodeIndex) throws Exception {
        startWithCharges(ROW_COUNT);
        ApiClient client = domain.createClient(nodeIndex, version, OPERATOR_TOKEN);
        store.failingRowNumber = 1;
        client.get("/v1/domain/charges").expectJson(500);
        store.failingRowNumber = ROW_COUNT / 2;
        assertThatThrownBy(() -> client.get("/v1/domain/charges")).hasCauseInstanceOf(IOException.class);
        waitUntil(() -> store.openSnapshotCount.get() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void abortsWhenTokenIsRevoked(int nodeIndex) throws Exception {
        startWithCharges(LARGE_ROW_COUNT);
        ApiClient operator = domain.createClient(nodeIndex, HTTP_2, OPERATOR_TOKEN);
        String token = operator.send("POST", "/v1/domain/tokens", "{\"id\": \"old\"}")
                .expectJson(201)
                .get("token")
                .asText();
        ApiClient reader = domain.createClient(nodeIndex, HTTP_2, token);

        try (InputStream body = reader.http()
                .send(
                        reader.createRequest("GET", "/v1/domain/charges", "").build(),
                        HttpResponse.BodyHandlers.ofInputStream())
                .body()) {
            operator.send("DELETE", "/v1/domain/tokens/old", "").expectJson(200);

            assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void pausesForSlowReaderAndServesOtherCalls(int nodeIndex) throws Exception {
        maxListingCount = 2;
        startWithCharges(LARGE_ROW_COUNT);
        ApiClient client = domain.createClient(nodeIndex, HTTP_2, OPERATOR_TOKEN);
        try (Http2Socket socket = new Http2Socket(domain, nodeIndex)) {
            int streamId = socket.writeRequest("GET", "/v1/domain/charges", OPERATOR_TOKEN, "");
            assertThat(socket.readStatus(streamId)).isEqualTo(200);
            assertThat(client.get("/v1/domain/charges?limit=5000").expectLines())
                    .hasSize(5_000);
            assertThat(socket.readStatus(socket.writeRequest(
                            "PUT", "/v1/reservations/r", CUSTOMER_TOKEN, BODY.replace("6000", "95000000"))))
                    .isEqualTo(409);
            assertThat(store.scannedRowCount.get()).isLessThan(10_000);

            assertThat(socket.readStatus(socket.writeRequest("GET", "/v1/domain/charges", OPERATOR_TOKEN, "")))
                    .isEqualTo(200);
            client.get("/v1/domain/charges").expectJson(429);
            socket.writeCancel(streamId);
            socket.flush();
            waitUntil(() -> store.openSnapshotCount.get() == 1);
        }
        waitUntil(() -> store.openSnapshotCount.get() == 0);
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1_1, 0", "HTTP_2, 0", "HTTP_1_1, 1", "HTTP_2, 1"})
    void dropsReaderThatStops(HttpClient.Version version, int nodeIndex) throws Exception {
        requestTimeoutMs = 2_000;
        writeTimeoutMs = 500;
        startWithCharges(LARGE_ROW_COUNT);
        try (InputStream body = openCharges(version, nodeIndex)) {
            waitUntil(() -> store.openSnapshotCount.get() == 0);
            assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void unreadListingsOfCustomerBlockNoOtherCaller(int nodeIndex) throws Exception {
        startWithCharges(0);
        domain.run(() -> IntStream.range(0, 1_000).forEach(index -> {
            String requestId = "%0128d".formatted(index);
            Reservation.Builder reservation =
                    Reservation.newBuilder().setCustomer("jelvane").setRequestId(requestId);
            store.put(
                    StoreKeys.createReservationKey("jelvane", requestId),
                    reservation.setPhase(Reservation.Phase.CONFIRMED).build());
        }));
        ApiClient client = domain.createClient(nodeIndex, HTTP_2, CUSTOMER_TOKEN);
        try (Http2Socket socket = new Http2Socket(domain, nodeIndex)) {
            for (int index = 0; index < maxListingCount; index++) {
                assertThat(socket.readStatus(
                                socket.writeRequest("GET", "/v1/reservations?limit=1000", CUSTOMER_TOKEN, "")))
                        .isEqualTo(200);
            }

            client.get("/v1/reservations").expectJson(429);
            client.withToken(TestDomain.OTHER_CUSTOMER_TOKEN)
                    .get("/v1/reservations")
                    .expectJson(200);
            assertThat(client.withToken(OPERATOR_TOKEN).get("/v1/domain/tokens").expectLines())
                    .hasSize(3);
        }
    }

    @Test
    void boundsDurationOfListing() throws Exception {
        listingTimeoutMs = -1;
        startWithCharges(ROW_COUNT);
        domain.createClient(0, HTTP_2, OPERATOR_TOKEN).get("/v1/domain/charges").expectJson(503);
        waitUntil(() -> store.openSnapshotCount.get() == 0);
    }

    @Test
    void backupHasNoTotalTimeout() throws Exception {
        listingTimeoutMs = -1;
        startWithCharges(0);
        try (InputStream body = openListing(HTTP_2, 1, "backup")) {
            // The header and the checksum are lines too.
            assertThat(new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8))
                            .lines()
                            .count())
                    .isEqualTo(TestStore.CHUNK_COUNT + 2);
        }
    }

    @Test
    void dropsReaderThatStopsInBackup() throws Exception {
        requestTimeoutMs = 2_000;
        writeTimeoutMs = 500;
        startWithCharges(0);
        try (InputStream body = openListing(HTTP_2, 0, "backup")) {
            waitUntil(() -> store.openSnapshotCount.get() == 0);
            assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    @Test
    void finishesListingFromItsSnapshotAcrossChangeOfLeader() throws Exception {
        startWithCharges(LARGE_ROW_COUNT);
        try (InputStream body = openCharges(HTTP_1_1, 1)) {
            domain.run(() -> store.delete(Table.CHARGE.createKey(LARGE_ROW_COUNT)));
            domain.electLeader(1);
            assertThat(new String(body.readAllBytes(), StandardCharsets.UTF_8)
                            .lines()
                            .count())
                    .isEqualTo(LARGE_ROW_COUNT);
        }
    }

    private InputStream openCharges(HttpClient.Version version, int nodeIndex) throws Exception {
        return openListing(version, nodeIndex, "charges");
    }

    private InputStream openListing(HttpClient.Version version, int nodeIndex, String name) throws Exception {
        ApiClient client = domain.createClient(nodeIndex, version, OPERATOR_TOKEN);
        return client.http()
                .send(
                        client.createRequest("GET", "/v1/domain/" + name, "").build(),
                        HttpResponse.BodyHandlers.ofInputStream())
                .body();
    }

    private void startWithCharges(int chargeCount) throws Exception {
        startDomain(2);
        store = domain.nodes.getFirst().store;
        LedgerEntry.Builder charge = LedgerEntry.newBuilder().setReservationId("d01/jelvane/match-4411-camera-2");
        domain.run(() -> LongStream.rangeClosed(1, chargeCount)
                .forEach(seq -> store.put(
                        Table.CHARGE.createKey(seq), charge.setSeq(seq).build())));
    }
}
