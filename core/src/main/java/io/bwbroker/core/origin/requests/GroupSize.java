package io.bwbroker.core.origin.requests;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.FeedTerms;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleasePage;
import io.bwbroker.core.state.Job;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Reservation;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Rejects a group before it is recorded, if a later step would exceed a log entry or one turn of the state thread. */
public final class GroupSize {
    /** For the feeds of a group other than the largest, so that any one feed can be changed. */
    private static final int MAX_OTHER_FEED_BYTES = 3 << 19;

    /** The rest of the entry is for earlier records, one {@link ReleasePage}, and what the negotiation adds to the members. */
    public static final int MAX_CONFIRMATION_BYTES =
            LeaderLog.MAX_ENTRY_BYTES - 2 * ReleasePage.TARGET_BYTES - LeaderLog.MAX_ATOMIC_BYTES / 2;

    /** Bounds the tags, serial and times of an outage. */
    private static final int OUTAGE_FIXED_BYTES = 32;

    private GroupSize() {}

    /** Adds to {@code job} the steps that check the feeds of {@code requestIds}, so that it stops loading them at the limit. */
    public static void addFeedChecks(Job job, Feeds feeds, String customer, Collection<String> requestIds) {
        Set<String> feedIds = new HashSet<>();
        LongSummaryStatistics byteCounts = new LongSummaryStatistics();
        job.addSteps(requestIds, (String requestId) -> {
            Reservation named = feeds.findReservation(customer, requestId);
            if (named != null && Reservations.wasConfirmed(named) && feedIds.add(Reservations.getFeedId(named))) {
                byteCounts.accept(estimateAnswerBytes(feeds.getFeed(named)));
                if (byteCounts.getSum() - byteCounts.getMax() > MAX_OTHER_FEED_BYTES) {
                    throw new InvalidInputException(
                            "body",
                            "the changed feeds other than the largest have more than " + MAX_OTHER_FEED_BYTES
                                    + " bytes; split the group");
                }
            }
        });
    }

    /** Checks the entry that confirms {@code group}. {@code feedsById} has the stored feeds that it changes. */
    public static void checkConfirmation(
            Feeds feeds, Group group, List<Reservation> members, Map<String, FeedState> feedsById) {
        // The decision repeats each member in its receipt.
        checkBytes(2 * sumBytes(members), LeaderLog.MAX_ATOMIC_BYTES);
        checkBytes(estimateConfirmationBytes(feeds, group, members, feedsById), MAX_CONFIRMATION_BYTES);
    }

    /** Counts at least {@link Disruptions#MAX_COUNT} outages for each row. {@code OutageBudgets} admits further ones. */
    public static long estimateConfirmationBytes(
            Feeds feeds, Group group, List<Reservation> members, Map<String, FeedState> feedsById) {
        // Each change is also stored as the revision of its feed.
        long byteCount = sumBytes(members) + 2L * group.getSerializedSize();
        for (FeedState feed : feedsById.values()) {
            byteCount += feed.feed().getSerializedSize();
        }
        for (Reservation member : members) {
            Reservation old = feeds.findReplaced(member);
            FeedState feed = feedsById.get(member.getFeedId());
            if (old != null && feed != null) {
                // The old row gets its lists, and left_behind can repeat them.
                Reservation listed = feed.deriveLists(old);
                byteCount += estimateRowBytes(listed)
                        + (member.hasIntent()
                                ? 0
                                : listed.getSerializedSize()
                                        - listed.toBuilder()
                                                .clearExtensions()
                                                .clearBackups()
                                                .build()
                                                .getSerializedSize());
            }
        }
        for (FeedChange change : group.getChangesList()) {
            for (Reservation booked :
                    Objects.requireNonNull(feedsById.get(change.getFeedId())).listBooked()) {
                Reservation revised = FeedTerms.applyRevision(booked, change.getRevision());
                byteCount += revised.equals(booked) ? 0 : estimateRowBytes(revised);
            }
        }
        return byteCount;
    }

    private static long sumBytes(List<Reservation> members) {
        return members.stream().mapToLong(Reservation::getSerializedSize).sum();
    }

    /** Includes the backups that each part of the primary lists, because the answer to the group has all of its feeds. */
    public static long estimateAnswerBytes(FeedState feed) {
        Map<Boolean, List<Reservation>> bookedByPrimary =
                feed.listBooked().stream().collect(Collectors.partitioningBy(Reservations::isPrimary));
        long byteCount = feed.toStatus().getSerializedSize();
        for (Reservation primary : bookedByPrimary.getOrDefault(true, List.of())) {
            for (Reservation backup : bookedByPrimary.getOrDefault(false, List.of())) {
                byteCount += Reservations.overlap(primary, backup)
                        ? backup.getRequestId().length()
                        : 0;
            }
        }
        return byteCount;
    }

    /** Includes the outages that may be recorded until the confirmation. */
    private static long estimateRowBytes(Reservation row) {
        int domainLength = row.getHopsList().stream()
                .mapToInt(hop -> hop.getDomain().length())
                .max()
                .orElse(0);
        int linkLength = Stream.concat(row.getPathList().stream(), Stream.of(row.getSource(), row.getDestination()))
                .mapToInt(String::length)
                .max()
                .orElse(0);
        return row.getSerializedSize()
                + (long) Math.max(0, Disruptions.MAX_COUNT - row.getDisruptionsCount())
                        * (domainLength + linkLength + OUTAGE_FIXED_BYTES);
    }

    private static void checkBytes(long byteCount, int maxBytes) {
        if (byteCount > maxBytes) {
            throw new InvalidInputException(
                    "body", "the change needs " + byteCount + " bytes in one log entry; split it");
        }
    }
}
