package io.bwbroker.node.http.listing;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.FeedLabels;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.node.documents.ReservationDocuments;
import io.bwbroker.node.http.Query;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.Reservation;
import java.util.List;

/** The parameters of a listing of reservations or feeds. An empty string matches everything. */
public record ReservationQuery(
        String after,
        long limit,
        String outcome,
        String state,
        String source,
        String destination,
        String labelName,
        String labelValue,
        long fromS,
        long toS) {
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 1_000;

    public static ReservationQuery parse(Query query, ReservationPage.Kind kind) {
        String label = query.getString("label");
        int colonIndex = label.indexOf(':');
        if (!label.isEmpty() && (colonIndex < 1 || colonIndex == label.length() - 1)) {
            throw new InvalidInputException("label", "must be NAME:VALUE, as in match:m03");
        }
        return new ReservationQuery(
                query.getString("after"),
                query.getInteger("limit", 1, MAX_LIMIT, DEFAULT_LIMIT),
                query.getChoice("outcome", List.of("pending", "confirmed", "refused")),
                query.getChoice(
                        "state",
                        kind == ReservationPage.Kind.FEEDS
                                ? List.of("scheduled", "active", "ended", "released")
                                : List.of("scheduled", "active", "impaired", "ended", "releasing", "released")),
                query.getString("source"),
                query.getString("destination"),
                label.substring(0, Math.max(0, colonIndex)),
                label.substring(colonIndex + 1),
                query.getTimeS("from", Long.MIN_VALUE),
                query.getTimeS("to", Long.MAX_VALUE));
    }

    boolean matches(Reservation reservation, long nowS) {
        return matchesValue(outcome, ReservationDocuments.getOutcome(reservation))
                && matchesValue(state, ReservationDocuments.getState(reservation, nowS))
                && matchesValue(source, reservation.getSource())
                && matchesValue(destination, reservation.getDestination())
                && matchesValue(labelValue, Requests.getEffective(reservation).getLabelsOrDefault(labelName, ""))
                && reservation.getEndS() > fromS
                && reservation.getStartS() < toS;
    }

    boolean matches(FeedState feed, long nowS) {
        FeedIntent intent = feed.getIntent();
        return matchesValue(state, feed.getState(nowS))
                && matchesValue(source, intent.getPrimary().getSource())
                && matchesValue(destination, intent.getPrimary().getDestination())
                && matchesValue(labelValue, FeedLabels.getValue(feed.feed(), labelName))
                && intent.getEndS() > fromS
                && intent.getStartS() < toS;
    }

    private static boolean matchesValue(String expected, String actual) {
        return expected.isEmpty() || expected.equals(actual);
    }
}
