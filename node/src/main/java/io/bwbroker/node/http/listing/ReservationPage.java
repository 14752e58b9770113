package io.bwbroker.node.http.listing;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.node.documents.FeedDocuments;
import io.bwbroker.node.documents.ReservationDocuments;
import io.bwbroker.node.json.Json;
import io.bwbroker.proto.Reservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Writes one page of a customer's reservations or feeds, in the order of their IDs. */
public final class ReservationPage implements ChunkSource {
    /** Bounds the work of a page whose filters match little. Such a page is short but has a cursor. */
    public static final int MAX_SCANNED_COUNT = 20_000;

    private static final int MAX_SCANNED_COUNT_PER_CHUNK = 2_000;
    private static final int MAX_CACHED_RESERVATION_COUNT = 2_048;

    public enum Kind {
        RESERVATIONS,
        FEEDS
    }

    private final Kind kind;
    private final History history;
    private final String origin;
    private final String customer;
    private final ReservationQuery query;
    private final long nowS;
    private final Map<String, FeedState> feedsById = new HashMap<>();
    private int cachedReservationCount;
    private String lastRequestId;
    private int scannedCount;
    private int writtenCount;
    private boolean suspended;
    private boolean truncated;

    public ReservationPage(
            Kind kind, History history, String origin, String customer, ReservationQuery query, long nowS) {
        this.kind = kind;
        this.history = history;
        this.origin = origin;
        this.customer = customer;
        this.query = query;
        this.nowS = nowS;
        this.lastRequestId = query.after();
    }

    @Override
    public boolean writeChunk(JsonGenerator json, BooleanSupplier isChunkFull) throws IOException {
        if (scannedCount == 0) {
            json.writeStartObject();
            json.writeArrayFieldStart(kind == Kind.FEEDS ? "feeds" : "reservations");
        }
        suspended = false;
        history.scanReservations(
                customer, lastRequestId, reservation -> visitReservation(json, reservation, isChunkFull));
        if (!suspended) {
            json.writeEndArray();
            Json.writeNullable(json, "next", truncated ? lastRequestId : "");
            json.writeEndObject();
        }
        return suspended;
    }

    private boolean visitReservation(JsonGenerator json, Reservation reservation, BooleanSupplier isChunkFull) {
        FeedState feed = kind == Kind.FEEDS ? FeedState.findStartedBy(history.view()::get, reservation) : null;
        boolean matches =
                kind == Kind.FEEDS ? feed != null && query.matches(feed, nowS) : query.matches(reservation, nowS);
        truncated = scannedCount == MAX_SCANNED_COUNT || (matches && writtenCount == query.limit());
        if (truncated) {
            return false;
        }
        scannedCount++;
        lastRequestId = reservation.getRequestId();
        if (matches) {
            writtenCount++;
            try {
                Json.writeObject(json, reservation, (_, _) -> {
                    if (feed == null) {
                        ReservationDocuments.writeReservation(json, origin, addLists(reservation), nowS);
                    } else {
                        FeedDocuments.writeFeed(json, origin, feed, nowS);
                    }
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        suspended = isChunkFull.getAsBoolean() || scannedCount % MAX_SCANNED_COUNT_PER_CHUNK == 0;
        return !suspended;
    }

    private Reservation addLists(Reservation reservation) {
        if (!Reservations.isBooked(reservation)) {
            return reservation;
        }
        FeedState feed = feedsById.get(Reservations.getFeedId(reservation));
        if (feed == null) {
            feed = FeedState.load(history.view()::get, reservation);
            if (cachedReservationCount + feed.reservations().size() > MAX_CACHED_RESERVATION_COUNT) {
                feedsById.clear();
                cachedReservationCount = 0;
            }
            feedsById.put(Reservations.getFeedId(reservation), feed);
            cachedReservationCount += feed.reservations().size();
        }
        return feed.addLists(reservation);
    }
}
