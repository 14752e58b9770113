package io.bwbroker.node.http.listing;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Suppliers;
import io.bwbroker.core.migration.LegacySegments;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.node.documents.DocumentContext;
import io.bwbroker.node.documents.FeedDocuments;
import io.bwbroker.node.documents.ReservationDocuments;
import io.bwbroker.node.json.Json;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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
    private final DocumentContext context;
    private final String customer;
    private final ReservationQuery query;
    private final Map<String, FeedState> feedsById = new HashMap<>();
    private final Supplier<Set<String>> changingFeedIds = Suppliers.memoize(this::readChangingFeedIds);
    private int cachedReservationCount;
    private String lastRequestId;
    private int scannedCount;
    private int writtenCount;
    private boolean suspended;
    private boolean truncated;

    public ReservationPage(
            Kind kind, History history, DocumentContext context, String customer, ReservationQuery query) {
        this.kind = kind;
        this.history = history;
        this.context = context;
        this.customer = customer;
        this.query = query;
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
        FeedState feed = kind == Kind.FEEDS ? findStartedFeed(reservation) : null;
        boolean uncertain = feed != null && feed.reservations().stream().anyMatch(Reservations::isCommitting);
        if (feed != null
                && feed.feed().getReleased()
                && changingFeedIds.get().contains(feed.feed().getFeedId())) {
            // The release of its last reservation does not wait for a decided change, which continues the feed.
            feed = new FeedState(feed.feed().toBuilder().clearReleased().build(), feed.reservations());
            uncertain = true;
        }
        return visitRow(json, reservation, feed, uncertain, isChunkFull);
    }

    private boolean visitRow(
            JsonGenerator json,
            Reservation reservation,
            @Nullable FeedState feed,
            boolean uncertain,
            BooleanSupplier isChunkFull) {
        long nowS = context.nowS();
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
                        ReservationDocuments.writeReservation(json, context, addLists(reservation));
                    } else {
                        FeedDocuments.writeFeed(json, context, feed);
                        if (uncertain) {
                            json.writeBooleanField("uncertain", true);
                        }
                    }
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        suspended = isChunkFull.getAsBoolean() || scannedCount % MAX_SCANNED_COUNT_PER_CHUNK == 0;
        return !suspended;
    }

    /** Includes the feed of a {@code COMMITTING} reservation that a recovery has returned, whose client has probably seen 201. */
    private @Nullable FeedState findStartedFeed(Reservation reservation) {
        boolean recovered = Reservations.isCommitting(reservation)
                && Reservations.getFeedId(reservation).equals(reservation.getRequestId())
                && history.view()
                                .get(
                                        StoreKeys.Table.OPEN_RESERVATION.createKey(Reservations.createKey(reservation)),
                                        Reservation.parser())
                        == null;
        FeedState feed = recovered || isSubstitute(reservation)
                ? FeedState.load(history.view()::get, reservation)
                : FeedState.findStartedBy(history.view()::get, reservation);
        return feed == null ? null : LegacySegments.addSegments(history.view()::get, feed);
    }

    /** Returns whether {@code reservation} stands for the first reservation of its feed, which a restore has lost. */
    private boolean isSubstitute(Reservation reservation) {
        String feedId = reservation.getFeedId();
        if (feedId.isEmpty()) {
            return false;
        }
        Reservation first = history.view().get(StoreKeys.createReservationKey(customer, feedId), Reservation.parser());
        Feed row = first != null && Reservations.wasConfirmed(first)
                ? null
                : history.view().get(StoreKeys.createFeedKey(customer, feedId), Feed.parser());
        return row != null && row.getSubstituteRequestId().equals(reservation.getRequestId());
    }

    private Set<String> readChangingFeedIds() {
        return history
                .listRows(
                        StoreKeys.Table.OPEN_RESERVATION,
                        Reservation.parser(),
                        open -> open.getCustomer().equals(customer)
                                && !open.getFeedId().isEmpty())
                .stream()
                .map(Reservation::getFeedId)
                .collect(Collectors.toSet());
    }

    private Reservation addLists(Reservation reservation) {
        if (!Reservations.isBooked(reservation)) {
            return reservation;
        }
        FeedState feed = feedsById.get(Reservations.getFeedId(reservation));
        if (feed == null) {
            feed = createOutline(FeedState.load(history.view()::get, reservation));
            if (cachedReservationCount + feed.reservations().size() > MAX_CACHED_RESERVATION_COUNT) {
                feedsById.clear();
                cachedReservationCount = 0;
            }
            feedsById.put(Reservations.getFeedId(reservation), feed);
            cachedReservationCount += feed.reservations().size();
        }
        return feed.addLists(reservation);
    }

    /** Keeps only what {@link FeedState#addLists} reads, because every open listing retains its cache. */
    private static FeedState createOutline(FeedState feed) {
        return new FeedState(
                Feed.newBuilder()
                        .setIntent(
                                FeedIntent.newBuilder().setEndS(feed.getIntent().getEndS()))
                        .build(),
                feed.reservations().stream()
                        .filter(Reservations::isUnreleased)
                        .map(part -> Reservation.newBuilder()
                                .setRequestId(part.getRequestId())
                                .setPhase(part.getPhase())
                                .setLegId(part.getLegId())
                                .setStartS(part.getStartS())
                                .setEndS(part.getEndS())
                                .setRequest(ReservationRequest.newBuilder()
                                        .setExtendedRequestId(part.getRequest().getExtendedRequestId())
                                        .setDiverseFrom(
                                                Requests.getEffective(part).getDiverseFrom()))
                                .build())
                        .toList());
    }
}
