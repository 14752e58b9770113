package io.bwbroker.core.origin.feeds;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.migration.FeedMigration;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.Job;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.GroupRelease;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.PendingRelease;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Appends the records that confirm one transaction: its members, its releases, its revisions, and then each feed that these change. */
final class Confirmation {
    private final Feeds feeds;
    private final FeedRecords records;
    private final FeedMigration migration;
    private final LeaderLog log;
    private final Group group;
    private final List<Reservation> members;
    private final Map<String, FeedEditor> editorsByFeedId = new LinkedHashMap<>();
    private final Multimap<String, Event> impairmentsByFeedId = ArrayListMultimap.create();
    private final Set<String> revisedFeedIds = new HashSet<>();
    private final List<Reservation> releasing = new ArrayList<>();

    Confirmation(
            Feeds feeds,
            FeedRecords records,
            FeedMigration migration,
            LeaderLog log,
            Group group,
            List<Reservation> members) {
        this.feeds = feeds;
        this.records = records;
        this.migration = migration;
        this.log = log;
        this.group = group;
        this.members = members;
    }

    /** See {@link Feeds#addConfirmationSteps}. {@code isRecovered} means that a recovery has returned a member. */
    List<Reservation> addSteps(Job job, Multimap<ByteString, Disruption> outagesByAttempt, boolean isRecovered) {
        // A feed starts before it changes, and a backup is compared with the primary that it will have.
        job.addSteps(
                members.stream()
                        .sorted(Comparator.comparing(Feeds::isChange).thenComparing(Reservation::getLegId))
                        .toList(),
                (Reservation pending) -> appendMember(pending, outagesByAttempt.get(pending.getAttempt())));
        job.addStep(() -> addChangeSteps(job, isRecovered));
        job.addStep(() -> job.addSteps(
                editorsByFeedId.keySet(),
                (String feedId) -> appendFeed(feedId, Objects.requireNonNull(editorsByFeedId.get(feedId)))));
        return releasing;
    }

    private void addChangeSteps(Job job, boolean isRecovered) {
        long arrivalMs = feeds.getArrivalMs(group);
        Map<String, List<Reservation>> releasedByFeedId =
                groupByFeedId(group.getCustomer(), group.getReleasedRequestIdsList());
        ReleasePage page = new ReleasePage(feeds, log);
        job.addSteps(
                releasedByFeedId.values(), (List<Reservation> released) -> appendReleases(page, released, arrivalMs));
        job.addStep(() -> {
            releasing.addAll(page.listReleasing());
            Map<String, List<Reservation>> membersByFeedId =
                    groupByFeedId(group.getCustomer(), group.getRequestIdsList());
            job.addSteps(group.getChangesList(), (FeedChange change) -> {
                appendRevision(
                        change,
                        membersByFeedId.getOrDefault(change.getFeedId(), List.of()),
                        releasedByFeedId.getOrDefault(change.getFeedId(), List.of()));
                applyChange(change, arrivalMs, isRecovered);
            });
        });
    }

    private FeedEditor getEditor(Reservation member) {
        return editorsByFeedId.computeIfAbsent(
                Reservations.getFeedId(member), _ -> new FeedEditor(feeds.getFeed(member)));
    }

    private void appendMember(Reservation pending, Collection<Disruption> notices) {
        Reservation member = (records.isListed(pending)
                        ? migration.assignFeed(pending)
                        : migration.assignFinalFeed(pending))
                .toBuilder()
                        .setPhase(Reservation.Phase.CONFIRMED)
                        .clearLockedFeedIds()
                        .build();
        boolean joins = Feeds.isChange(member) && !records.isListed(member);
        if (joins && !notices.isEmpty()) {
            member = records.addOutages(member, notices);
            for (Disruption outage : member.getDisruptionsList()) {
                getEditor(member).addOutage(outage);
                impairmentsByFeedId.put(
                        member.getFeedId(),
                        Disruptions.setCause(Event.newBuilder(), outage)
                                .setType(Event.Type.IMPAIRED)
                                .setRequestId(member.getRequestId())
                                .setFeedId(member.getFeedId())
                                .build());
            }
        }
        List<Reservation> replaced =
                joins ? records.addMember(getEditor(member), member, /* confirming= */ true) : List.of();
        log.append(LogRecord.newBuilder()
                .setReservation(member)
                .addAllRelatedReservations(replaced)
                .setConfirmation(true));
        releasing.addAll(replaced);
        if (!joins && feeds.needsRow(member)) {
            // A recovery has already added the member to its feed.
            getEditor(member).putReservation(member);
        }
    }

    private void appendReleases(ReleasePage page, List<Reservation> released, long arrivalMs) {
        List<Reservation> booked =
                released.stream().filter(Reservations::isBooked).toList();
        if (!booked.isEmpty()) {
            page.appendReleases(getEditor(booked.getFirst()), createPendingRelease(booked, arrivalMs));
        }
    }

    private void applyChange(FeedChange change, long arrivalMs, boolean isRecovered) {
        String customer = group.getCustomer();
        if (!change.getDeletedRequestId().isEmpty()
                && group.getRequestIdsCount() + group.getReleasedRequestIdsCount() > 0) {
            feeds.appendReleaseGroup(
                    customer,
                    change.getDeletedRequestId(),
                    feeds.listReservations(customer, group.getRequestIdsList()),
                    group.getReleasedRequestIdsList());
        }
        if (!change.getSuperseded()) {
            revisedFeedIds.add(change.getFeedId());
            FeedEditor editor =
                    getEditor(Objects.requireNonNull(feeds.findFeedMember(customer, change.getRequestId())));
            // The recovery may have returned later changes, whose intent stays.
            boolean isOutdated = isRecovered && editor.getState().feed().getChangedMs() > arrivalMs;
            editor.applyChange(
                    isOutdated ? change.toBuilder().clearIntent().build() : change,
                    feeds.findReservation(customer, change.getDeletedRequestId()),
                    group.getGroupId(),
                    arrivalMs);
        }
    }

    private void appendFeed(String feedId, FeedEditor editor) {
        boolean isReroute =
                !members.isEmpty() && members.getFirst().getRequest().getReroute();
        LogRecord.Builder record = records.createRecord(
                editor.buildState(feeds.getTopology()),
                Event.newBuilder().setCause(isReroute ? "reroute" : "").build());
        List<Event> healthEvents = List.copyOf(record.getFeed().getEventsList());
        record.getFeedBuilder()
                .clearEvents()
                .addAllEvents(impairmentsByFeedId.get(feedId))
                .addAllEvents(healthEvents);
        if (revisedFeedIds.contains(feedId) && !group.getGroupId().isEmpty()) {
            record.getFeedBuilder()
                    .addEvents(Event.newBuilder().setType(Event.Type.REVISED).setRequestId(feedId));
        }
        log.append(record);
    }

    private Map<String, List<Reservation>> groupByFeedId(String customer, List<String> requestIds) {
        return feeds.listReservations(customer, requestIds).stream()
                .collect(Collectors.groupingBy(Reservations::getFeedId, LinkedHashMap::new, Collectors.toList()));
    }

    private PendingRelease createPendingRelease(List<Reservation> booked, long arrivalMs) {
        PendingRelease.Builder release =
                ReleasePage.createPendingRelease(booked).setChangesIntent(group.getChangesCount() == 0);
        if (!group.getGroupId().isEmpty()) {
            release.setGroupRelease(GroupRelease.newBuilder()
                    .setGroupId(group.getGroupId())
                    .setDigest(group.getDigest())
                    .setMemberCount(group.getRequestIdsCount())
                    .setArrivalMs(arrivalMs));
        } else if (group.hasReleasedAtS()) {
            release.setReleasedAtS(group.getReleasedAtS());
        }
        return release.build();
    }

    /** Stores one feed's part of a customer's group as its revision with the group's ID, so that repeating it there buys nothing. */
    private void appendRevision(FeedChange change, List<Reservation> members, List<Reservation> released) {
        String groupId = Revisions.createGroupId(
                change.getFeedId(), Revisions.getRevisionId(change.getRevision(), group.getGroupId()));
        if (!group.getGroupId().isEmpty()
                && log.findGroup(StoreKeys.createGroupKey(group.getCustomer(), groupId)) == null) {

            FeedRevision revision =
                    change.getRevision().toBuilder().clearRevisionId().build();
            log.append(LogRecord.newBuilder()
                    .setGroup(Group.newBuilder()
                            .setCustomer(group.getCustomer())
                            .setGroupId(groupId)
                            .setDigest(Revisions.computeDigest(List.of(), Map.of(change.getFeedId(), revision)))
                            .addChanges(change.toBuilder().setRevision(revision))
                            .addAllRequestIds(Lists.transform(members, Reservation::getRequestId))
                            .addAllReleasedRequestIds(Lists.transform(released, Reservation::getRequestId))));
        }
    }
}
