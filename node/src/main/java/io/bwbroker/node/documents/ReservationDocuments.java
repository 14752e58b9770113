package io.bwbroker.node.documents;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.tariff.RefundTerms;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.Timestamps;
import io.bwbroker.proto.Alternatives;
import io.bwbroker.proto.Extension;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writes reservations and quotes as customers see them. */
public final class ReservationDocuments {
    public static final String PENDING = "pending";
    public static final String CONFIRMED = "confirmed";
    public static final String REFUSED = "refused";

    private ReservationDocuments() {}

    public static String getOutcome(Reservation reservation) {
        return switch (reservation.getPhase()) {
            case CONFIRMED, RELEASING, RELEASED -> reservation.getNeverConfirmed() ? PENDING : CONFIRMED;
            case REFUSED -> reservation.getNeverConfirmed() ? PENDING : REFUSED;
            case UNDECIDED, COMMITTING, UNRECOGNIZED -> PENDING;
        };
    }

    /** Returns the state at {@code nowS}, or the empty string unless the reservation is confirmed. */
    public static String getState(Reservation reservation, long nowS) {
        return switch (reservation.getPhase()) {
            case CONFIRMED ->
                isImpaired(reservation, nowS)
                        ? "impaired"
                        : nowS < reservation.getStartS()
                                ? "scheduled"
                                : nowS < reservation.getEndS() ? "active" : "ended";
            case RELEASING -> "releasing";
            case RELEASED -> "released";
            case UNDECIDED, COMMITTING, REFUSED, UNRECOGNIZED -> "";
        };
    }

    private static boolean isImpaired(Reservation reservation, long nowS) {
        return Reservations.isBooked(reservation) && Reservations.isImpaired(reservation, nowS);
    }

    public static String getReasonName(Refusal.Reason reason) {
        return reason.name().toLowerCase(Locale.ROOT);
    }

    public static void writeReservation(JsonGenerator json, DocumentContext context, Reservation reservation)
            throws IOException {
        long nowS = context.nowS();
        json.writeStringField(
                "reservation_id",
                context.origin() + '/' + reservation.getCustomer() + '/' + reservation.getRequestId());
        json.writeStringField("request_id", reservation.getRequestId());
        json.writeStringField("outcome", getOutcome(reservation));
        Json.writeUnlessEmpty(json, "state", getState(reservation, nowS));
        if (reservation.getNeverConfirmed()) {
            json.writeBooleanField("written_off", true);
        } else if (reservation.getPhase() == Phase.COMMITTING) {
            json.writeBooleanField("uncertain", true);
        }
        writeNegotiation(json, context, reservation);
        if (reservation.getPhase() == Phase.RELEASING || reservation.getPhase() == Phase.RELEASED) {
            writeCredits(json, List.of(reservation));
            writePresumedDomains(json, reservation);
        }
        if (reservation.getPhase() == Phase.RELEASED) {
            Json.writeTime(json, "released_at", reservation.getReleasedAtS());
            writeReleaseTimes(json, reservation);
        }
        Json.writeUnlessEmpty(json, "extends", reservation.getRequest().getExtendedRequestId());
        ReservationRequest request = Requests.getEffective(reservation);
        Json.writeUnlessEmpty(json, "diverse_from", request.getDiverseFrom());
        Json.writeUnlessEmpty(json, "replaces", request.getReplaces());
        Json.writeUnlessEmpty(json, "replaced_by", reservation.getReplacedBy());
        if (reservation.getFreedRequestIdsCount() > 0) {
            Json.writeStrings(json, "frees", reservation.getFreedRequestIdsList());
        }
        if (!Revisions.isRevisionId(reservation.getGroupId())) {
            Json.writeUnlessEmpty(json, "group_id", reservation.getGroupId());
        }
        json.writeStringField("feed_id", Reservations.getFeedId(reservation));
        writeRole(json, reservation);
        if (request.getLabelsCount() > 0) {
            writeLabels(json, "labels", request.getLabelsMap());
        }
        if (reservation.getLeftBehindCount() > 0) {
            Json.writeStrings(json, "left_behind", reservation.getLeftBehindList());
        }
        if (reservation.getExtensionsCount() > 0) {
            Json.writeStrings(
                    json,
                    "extensions",
                    reservation.getExtensionsList().stream()
                            .map(Extension::getRequestId)
                            .toList());
        }
        if (reservation.getBackupsCount() > 0) {
            Json.writeStrings(json, "backups", reservation.getBackupsList());
        }
        if (isImpaired(reservation, nowS)) {
            json.writeBooleanField("impaired", true);
        }
        if (reservation.getDisruptionsCount() > 0) {
            Json.writeObjects(
                    json, "disruptions", reservation.getDisruptionsList(), DisruptionDocuments::writeDisruption);
        }
        Json.writeTimeMs(json, "created_at", reservation.getArrivalMs());
    }

    static void writeRole(JsonGenerator json, Reservation reservation) throws IOException {
        json.writeStringField("role", Reservations.isPrimary(reservation) ? "primary" : "backup");
    }

    static void writeLabels(JsonGenerator json, String field, Map<String, String> labels) throws IOException {
        json.writeObjectFieldStart(field);
        for (Map.Entry<String, String> label : new TreeMap<>(labels).entrySet()) {
            json.writeStringField(label.getKey(), label.getValue());
        }
        json.writeEndObject();
    }

    public static void writeQuote(JsonGenerator json, DocumentContext context, Reservation quote) throws IOException {
        json.writeBooleanField("available", quote.getPhase() == Phase.CONFIRMED);
        writeNegotiation(json, context, quote);
        if (quote.getPhase() == Phase.CONFIRMED) {
            long digest = RefundTerms.computeDigest(
                    quote.getHopsList().stream().map(Hop::getOffer).toList());
            json.writeStringField("terms_digest", HexFormat.of().toHexDigits(digest));
        }
        if (quote.hasReplacedCreditMicros()) {
            json.writeNumberField("replaced_credit_micros", quote.getReplacedCreditMicros());
        }
        if (quote.hasAlternatives()) {
            Alternatives alternatives = quote.getAlternatives();
            json.writeObjectFieldStart("alternatives");
            json.writeNumberField("max_mbps", alternatives.getMaxMbps());
            Json.writeNullable(
                    json,
                    "earlier_start",
                    alternatives.hasEarlierStartS() ? Timestamps.formatTime(alternatives.getEarlierStartS()) : "");
            Json.writeNullable(
                    json,
                    "later_start",
                    alternatives.hasLaterStartS() ? Timestamps.formatTime(alternatives.getLaterStartS()) : "");
            json.writeEndObject();
        }
    }

    /** A group is pending for as long as a member is. */
    public static String getOutcome(GroupStatus group) {
        Set<String> outcomes = group.getReservationsList().stream()
                .map(ReservationDocuments::getOutcome)
                .collect(Collectors.toSet());
        return outcomes.contains(PENDING) ? PENDING : outcomes.contains(REFUSED) ? REFUSED : CONFIRMED;
    }

    public static void writeGroup(JsonGenerator json, DocumentContext context, GroupStatus group) throws IOException {
        json.writeStringField("group_id", group.getGroupId());
        writeOutcome(json, context.origin(), group);
        Json.writeObjects(
                json,
                "reservations",
                group.getReservationsList(),
                (_, member) -> writeReservation(json, context, member));
        List<FeedStatus> feeds = group.getFeedsList().stream()
                .filter(feed -> feed.getFeed().hasIntent())
                .toList();
        if (feeds.size() < group.getFeedsCount()) {
            Json.writeStrings(
                    json,
                    "omitted_feed_ids",
                    group.getFeedsList().stream()
                            .filter(feed -> !feed.getFeed().hasIntent())
                            .map(feed -> feed.getFeed().getFeedId())
                            .toList());
        }
        if (!feeds.isEmpty()) {
            Json.writeObjects(
                    json, "feeds", feeds, (_, feed) -> FeedDocuments.writeFeed(json, context, new FeedState(feed)));
        }
    }

    static void writeOutcome(JsonGenerator json, String origin, GroupStatus group) throws IOException {
        json.writeStringField("outcome", getOutcome(group));
        json.writeNumberField("cost_micros", group.getCostMicros());
        for (Reservation member : group.getReservationsList()) {
            Refusal refusal = member.getRefusal();
            if (member.hasRefusal()
                    && !(refusal.getReason() == Refusal.Reason.POLICY
                            && refusal.getRule().equals(Limits.GROUP_RULE)
                            && refusal.getDomain().equals(origin))) {
                json.writeStringField("refused_request_id", member.getRequestId());
                json.writeStringField("refused_feed_id", Reservations.getFeedId(member));
                json.writeFieldName("refusal");
                Json.writeObject(json, refusal, ReservationDocuments::writeRefusal);
                return;
            }
        }
    }

    public static void writeCredits(JsonGenerator json, List<Reservation> reservations) throws IOException {
        json.writeNumberField(
                "credit_micros",
                reservations.stream().mapToLong(Reservations::sumCreditsMicros).sum());
        Map<String, Long> microsByDomain = new LinkedHashMap<>();
        reservations.forEach(reservation -> reservation
                .getHopsList()
                .forEach(hop -> microsByDomain.merge(hop.getDomain(), hop.getCreditMicros(), Long::sum)));
        // The credits are not part of hops, which must not change once the outcome is final.
        json.writeObjectFieldStart("credit_micros_by_domain");
        for (Map.Entry<String, Long> credit : microsByDomain.entrySet()) {
            json.writeNumberField(credit.getKey(), credit.getValue());
        }
        json.writeEndObject();
    }

    private static void writePresumedDomains(JsonGenerator json, Reservation reservation) throws IOException {
        List<String> domainIds = reservation.getHopsList().stream()
                .filter(Hop::getCreditPresumed)
                .map(Hop::getDomain)
                .toList();
        if (!domainIds.isEmpty()) {
            Json.writeStrings(json, "presumed_domains", domainIds);
        }
    }

    private static void writeReleaseTimes(JsonGenerator json, Reservation reservation) throws IOException {
        List<Hop> hops =
                reservation.getHopsList().stream().filter(Hop::hasReleasedAtS).toList();
        if (!hops.isEmpty()) {
            json.writeObjectFieldStart("released_at_by_domain");
            for (Hop hop : hops) {
                Json.writeTime(json, hop.getDomain(), hop.getReleasedAtS());
            }
            json.writeEndObject();
        }
    }

    private static void writeNegotiation(JsonGenerator json, DocumentContext context, Reservation reservation)
            throws IOException {
        String outcome = getOutcome(reservation);
        boolean pending = outcome.equals(PENDING);
        boolean confirmed = outcome.equals(CONFIRMED);
        json.writeStringField("source", reservation.getSource());
        json.writeStringField("destination", reservation.getDestination());
        json.writeNumberField("mbps", reservation.getMbps());
        Json.writeTime(json, "start", reservation.getStartS());
        Json.writeTime(json, "end", reservation.getEndS());
        Json.writeStrings(json, "path", pending ? List.of() : reservation.getPathList());
        Json.writeObjects(
                json,
                "hops",
                pending ? List.of() : reservation.getHopsList(),
                (_, hop) -> writeHop(json, hop, confirmed));
        json.writeNumberField("total_micros", confirmed ? reservation.getTotalMicros() : 0);
        if (confirmed && reservation.getHopsCount() > 0) {
            OptionalLong delayUs = context.topology().findDelayUs(reservation.getPathList());
            if (delayUs.isPresent()) {
                json.writeNumberField("delay_us", delayUs.getAsLong());
            }
        }
        if (outcome.equals(REFUSED)) {
            json.writeFieldName("refusal");
            Json.writeObject(json, reservation.getRefusal(), ReservationDocuments::writeRefusal);
        }
        if (!pending && reservation.getEarlierRefusalsCount() > 0) {
            Json.writeObjects(
                    json, "earlier_refusals", reservation.getEarlierRefusalsList(), ReservationDocuments::writeRefusal);
        }
    }

    private static void writeHop(JsonGenerator json, Hop hop, boolean charged) throws IOException {
        json.writeStringField("domain", hop.getDomain());
        json.writeStringField("decision", RecordDocuments.getDecisionName(hop.getAdmitted()));
        if (charged) {
            json.writeNumberField("charge_micros", hop.getChargeMicros());
        }
        if (hop.hasOffer()) {
            json.writeNumberField("refundable_micros", hop.getOffer().getUsageMicros());
            if (hop.getOffer().getCarriedMicros() > 0) {
                json.writeNumberField("carried_micros", hop.getOffer().getCarriedMicros());
            }
            Json.writeObjects(json, "refund_tiers", RefundTerms.listTiers(hop.getOffer()), (_, tier) -> {
                json.writeNumberField("min_notice_s", tier.getMinNoticeS());
                json.writeNumberField("refund_percent", tier.getRefundPercent());
            });
        }
    }

    private static void writeRefusal(JsonGenerator json, Refusal refusal) throws IOException {
        json.writeStringField("reason", getReasonName(refusal.getReason()));
        json.writeStringField("domain", refusal.getDomain());
        Json.writeUnlessEmpty(json, "link", refusal.getLink());
        Json.writeUnlessEmpty(json, "rule", refusal.getRule());
        json.writeStringField("detail", refusal.getDetail());
    }
}
