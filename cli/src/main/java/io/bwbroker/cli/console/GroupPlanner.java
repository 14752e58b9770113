package io.bwbroker.cli.console;

import io.bwbroker.cli.booking.Lineage;
import io.bwbroker.cli.booking.schedule.BookCommand;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Group;
import io.bwbroker.client.Quote;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Turns the page's match form into the members of one origin's group, and quotes each alone. It buys nothing, and is used once. */
final class GroupPlanner {
    record Member(String origin, String requestId, ReservationRequest request, Quote quote) {}

    private final String origin;
    private final BrokerClient client;
    private final List<Reservation> labelled;
    private final Lineage lineage;
    private final Parameters form;
    private final Instant now = Instant.now();
    private final Set<String> allocatedIds = new HashSet<>();
    private final List<Member> members = new ArrayList<>();

    /** {@code labelled} are the origin's reservations with the label of {@code form}. */
    GroupPlanner(String origin, BrokerClient client, List<Reservation> labelled, Parameters form) {
        this.origin = origin;
        this.client = client;
        this.labelled = labelled;
        this.lineage = Lineage.fetchFrom(client, labelled);
        this.form = form;
    }

    /** Extends every feed and backup. */
    List<Member> planExtensions() {
        lineage.findExtensibleParts(labelled).forEach((rootId, latest) -> {
            ReservationRequest.Builder request = ReservationRequest.extending(latest.requestId())
                    .duration(Duration.ofSeconds(form.getCount("duration_s")));
            Quote quote = Purchases.quoteRequest(client, request);
            addMember(
                    allocateId(number -> Lineage.createRelatedId(Lineage.removeRevision(rootId), "x" + (number + 1))),
                    request,
                    quote);
        });
        return members;
    }

    /** Books each of {@code rows} that is new, and changes each that is booked. */
    List<Member> planFeeds(List<Parameters> rows) {
        List<BookedFeed> feeds = BookedFeed.listFeeds(labelled, lineage);
        for (Parameters row : rows) {
            String requestId = row.getText("request_id");
            if (row.getFlag("booked")) {
                planChange(
                        row,
                        feeds.stream()
                                .filter(feed -> feed.reservation().requestId().equals(requestId))
                                .findFirst()
                                .orElseThrow(() -> new HttpException(
                                        409, requestId + " has changed or ended. Close this form and open it again.")));
            } else {
                planAddition(row, requestId);
            }
        }
        return members;
    }

    private void planAddition(Parameters row, String feedId) {
        ReservationRequest.Builder request = createRequest(row)
                .start(form.hasField("start") ? form.getTime("start") : null)
                .duration(Duration.ofSeconds(form.getCount("duration_s")))
                .labels(form.getTextsByName("labels"));
        String requestId = allocateFeedId(feedId);
        Quote quote = Purchases.quoteRequest(client, request.protectable(row.getFlag("backup")));
        addMember(requestId, request, quote);
        if (row.getFlag("backup")) {
            planBackup(feedId, request.protectable(false), requestId, quote.available() ? quote.path() : null);
        }
    }

    private void planChange(Parameters row, BookedFeed feed) {
        Reservation old = feed.reservation();
        int firstIndex = members.size();
        String primaryId = planReplacements(row, feed, null);
        if (row.getFlag("backup") && feed.backups().isEmpty()) {
            Instant start = old.start().plus(getShift());
            Reservation last =
                    feed.extensions().isEmpty() ? old : feed.extensions().getLast();
            planBackup(
                    Lineage.removeRevision(lineage.findRootId(old)),
                    createRequest(row)
                            .start(start.isBefore(now) ? null : start)
                            .end(last.end().plus(getEndShift()))
                            .labels(form.getTextsByName("labels")),
                    primaryId,
                    members.size() > firstIndex
                                    && members.get(firstIndex).quote().available()
                            ? members.get(firstIndex).quote().path()
                            : old.path());
        }
    }

    /** Returns the request ID that {@code feed} has afterwards. Its extensions shift with its end, and its backups follow. */
    private String planReplacements(Parameters row, BookedFeed feed, @Nullable String primaryId) {
        Reservation old = feed.reservation();
        if (getShift().isZero()
                && getEndShift().isZero()
                && primaryId == null
                && old.mbps() == row.getCount("mbps")
                && old.source().equals(row.getText("source"))
                && old.destination().equals(row.getText("destination"))) {
            return old.requestId();
        }
        String requestId = planReplacement(row, old, getShift(), primaryId);
        feed.extensions().forEach(extension -> planReplacement(row, extension, getEndShift(), primaryId));
        feed.backups().forEach(backup -> planReplacements(row, backup, requestId));
        return requestId;
    }

    private String planReplacement(Parameters row, Reservation old, Duration startShift, @Nullable String primaryId) {
        Instant start = old.start().plus(startShift);
        // The origin replaces a running reservation from now.
        ReservationRequest.Builder request = createRequest(row)
                .replaces(old.requestId())
                .start(start.isBefore(now) && old.start().isBefore(now) ? null : start)
                .end(old.end().plus(getEndShift()));
        Quote quote = Purchases.quoteRequest(client, request);
        String requestId =
                allocateId(revision -> Lineage.createRevisionId(Lineage.removeRevision(old.requestId()), revision));
        addMember(requestId, request.diverseFrom(primaryId), quote);
        return requestId;
    }

    /** The primary is not booked yet, so the quote avoids {@code primaryPath}, which is null if it has none. */
    private void planBackup(
            String feedId, ReservationRequest.Builder request, String primaryId, @Nullable List<String> primaryPath) {
        Quote quote = Purchases.quoteRequest(client, request.diverseFromPath(primaryPath));
        addMember(
                allocateFeedId(feedId + BookCommand.BACKUP_SUFFIX),
                request.diverseFromPath(null).diverseFrom(primaryId),
                quote);
    }

    private ReservationRequest.Builder createRequest(Parameters row) {
        return ReservationRequest.between(row.getText("source"), row.getText("destination"), row.getCount("mbps"))
                .maxPriceMicros(Purchases.findMaxPrice(form));
    }

    private Duration getShift() {
        return Duration.ofSeconds(form.getInteger("start_shift_s"));
    }

    private Duration getEndShift() {
        return Duration.ofSeconds(form.getInteger("end_shift_s"));
    }

    /** Returns {@code feedId}, or a revision of it if it was refused or released. Throws if the feed is booked. */
    private String allocateFeedId(String feedId) {
        return allocateId(revision -> {
            String requestId = Lineage.createRevisionId(feedId, revision);
            Reservation used = lineage.find(requestId);
            if (allocatedIds.contains(requestId)
                    || (used != null
                            && (used.outcome() == Reservation.Outcome.PENDING
                                    || lineage.findSuccessor(used).isBooked()))) {
                throw new HttpException(409, "The request ID " + feedId + " is already used. Nothing was bought.");
            }
            return requestId;
        });
    }

    /** Returns the first unused result of {@code createId} for 0, 1 and so on. */
    private String allocateId(IntFunction<String> createId) {
        for (int number = 0; ; number++) {
            String requestId = createId.apply(number);
            if (lineage.find(requestId) == null && allocatedIds.add(requestId)) {
                return requestId;
            }
        }
    }

    private void addMember(String requestId, ReservationRequest.Builder request, Quote quote) {
        if (members.size() == Group.MAX_SIZE) {
            throw new HttpException(
                    400,
                    "This needs more than %d reservations at %s, the limit of a group."
                            .formatted(Group.MAX_SIZE, origin));
        }
        members.add(new Member(origin, requestId, request.build(), quote));
    }
}
