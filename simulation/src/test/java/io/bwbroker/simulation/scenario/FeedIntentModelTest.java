package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedIntentModel.MAIN;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.LegSegments;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.scenario.FeedIntentModel.Leg;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a feed with a {@link FeedIntentModel} after each call, race, outage, termination and failover. As a customer does, it reads the
 * feed's reservations to choose the one that a call names.
 */
class FeedIntentModelTest {
    private final FeedScenario feeds = new FeedScenario(3, true);
    private final List<String> steps = new ArrayList<>();
    private SplittableRandom random;
    private FeedIntentModel model;

    /** Until the next revision, the legs may then lack time that the customer has asked for. */
    private boolean hasTermination;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("simulation.feedSeedCount", 100));
    }

    /** Odd seeds have a running feed. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void intentFollowsFromTheCalls(int seed) {
        random = new SplittableRandom(seed);
        long startS = seed % 2 == 0 ? START_S : feeds.getNowS() - 600;
        model = new FeedIntentModel(startS, startS + 3_600);
        feeds.reserve("feed", createRequest().setStartS(startS));
        for (int index = 0; index < 25; index++) {
            switch (random.nextInt(18)) {
                case 0, 1, 2 -> extendLeg(selectLeg(), "extra" + index);
                case 3, 4 -> releaseExtraTime(selectLeg());
                case 5 -> releaseBackup();
                case 6 -> terminatePart("same" + index);
                case 7 -> disturbFeed();
                case 8, 9 -> releaseDuringChange("slow" + index);
                case 10, 11 -> replaceExtraTime(selectLeg(), "other" + index);
                case 12, 13 -> replaceMainTime(selectLeg(), "moved" + index);
                default -> reviseFeed("change" + index);
            }
            assertIntent();
        }
        repairFeed();
        assertIntent();
    }

    private void assertIntent() {
        FeedIntent intent = feeds.getFeed().getIntent();
        assertThat(List.of(
                        intent.getStartS(),
                        intent.getEndS(),
                        intent.getPrimary().getMbps()))
                .as("start_s, end_s and mbps after %s", steps)
                .containsExactly(model.startS, model.endS, model.mbps);
        assertThat(intent.getBackupsCount())
                .as("backups after %s", steps)
                .isEqualTo(model.listLegs().size() - 1);
        Range<Long> undelivered = Range.atLeast(feeds.getNowS());
        for (Leg leg : model.listLegs()) {
            String legId = leg == model.primary
                    ? ""
                    : Iterables.getOnlyElement(intent.getBackupsMap().keySet());
            assertThat(LegSegments.listSegments(intent, legId))
                    .map(segment -> Map.entry(LegSegments.getTime(segment), segment.getRequestId()))
                    .as("the segments of leg_id=%s after %s", legId, steps)
                    .containsExactlyElementsOf(leg.getSegments().asMapOfRanges().entrySet());
            RangeSet<Long> booked = TreeRangeSet.create();
            listParts(leg).forEach(part -> booked.add(Reservations.getInterval(part)));
            RangeSet<Long> expected = leg.getTime().subRangeSet(undelivered);
            assertThat(booked.subRangeSet(undelivered))
                    .as("the booked time of leg_id=%s is %s after %s", legId, expected, steps)
                    .matches(hasTermination ? expected::enclosesAll : expected::equals);
        }
    }

    private Leg selectLeg() {
        return selectElement(model.listLegs());
    }

    private <T> @Nullable T selectElement(List<T> elements) {
        return elements.isEmpty() ? null : elements.get(random.nextInt(elements.size()));
    }

    private List<Reservation> listParts(Leg leg) {
        return feeds.listLive(leg != model.primary);
    }

    private List<Reservation> listPartsInInterval(Leg leg) {
        return listParts(leg).stream()
                .filter(part -> part.getStartS() < model.endS && model.startS < part.getEndS())
                .toList();
    }

    private void extendLeg(Leg leg, String requestId) {
        Reservation base = selectElement(listPartsInInterval(leg));
        RangeSet<Long> beforeEnd = TreeRangeSet.create(List.of(Range.lessThan(model.endS)));
        boolean mayCoverMovedTime =
                leg == model.primary && coversMovedExtraTime(leg, beforeEnd, Range.atLeast(model.endS));
        if (base != null && !mayCoverMovedTime) {
            steps.add("extend " + base.getRequestId() + " as " + requestId);
            feeds.extend(requestId, base.getRequestId());
            model.extendLeg(leg, requestId, 1_800);
        }
    }

    /** Returns the ID of some extra time, unless its release could leave the leg without time in the interval. */
    private @Nullable String selectExtraTime(Leg leg) {
        return leg.getExtraTime(MAIN).intersects(Range.closedOpen(Math.max(model.startS, feeds.getNowS()), model.endS))
                ? selectElement(leg.listExtraIds())
                : null;
    }

    private void releaseExtraTime(Leg leg) {
        String requestId = selectExtraTime(leg);
        if (requestId != null) {
            releaseReservation(requestId);
            model.releaseExtraTime(leg, requestId);
        }
    }

    /** Returns whether one reservation carries all of the extra time, and no other time that the leg needs. */
    private boolean hasOwnReservation(Leg leg, String extraId) {
        RangeSet<Long> extraTime = leg.getExtraTime(extraId);
        RangeSet<Long> otherwiseCarried = TreeRangeSet.create(extraTime);
        Range<Long> own = null;
        for (Reservation part : listParts(leg)) {
            if (Reservations.getSegmentId(part).equals(extraId)) {
                own = Reservations.getInterval(part);
            } else {
                otherwiseCarried.add(Reservations.getInterval(part));
            }
        }
        return own != null && own.encloses(extraTime.span()) && otherwiseCarried.encloses(own);
    }

    /** Moved extra time has no reservation to return to, so a replacement that covers it cuts it for good. The model omits that. */
    private boolean coversMovedExtraTime(Leg leg, RangeSet<Long> oldTime, Range<Long> newTime) {
        return leg.listExtraIds().stream()
                .anyMatch(id -> oldTime.complement().subRangeSet(newTime).asRanges().stream()
                                .anyMatch(leg.getExtraTime(id)::intersects)
                        && !hasOwnReservation(leg, id));
    }

    /** The origin may reject a change of moved extra time, and the feed must then stay as it is. */
    private void replaceExtraTime(Leg leg, String requestId) {
        String oldId = selectExtraTime(leg);
        RangeSet<Long> oldTime = oldId == null ? TreeRangeSet.create() : leg.getExtraTime(oldId);
        if (oldTime.asRanges().size() != 1
                || !model.getInterval().encloses(oldTime.span())
                || oldTime.span().lowerEndpoint() <= feeds.getNowS()) {
            return;
        }
        long durationS = 600L * random.nextInt(1, 6);
        long startS = oldTime.span().lowerEndpoint();
        Range<Long> newTime = Range.closedOpen(startS, startS + durationS);
        if (coversMovedExtraTime(leg, oldTime, newTime)) {
            return;
        }
        boolean hasMoved = !hasOwnReservation(leg, oldId);
        steps.add("replace " + oldId + " by " + requestId + " " + newTime);
        ClientCall<Reservation> call = feeds.awaitReply(feeds.scenario.reserve(
                requestId, ReservationRequest.newBuilder().setReplaces(oldId).setDurationS(durationS)));
        if (hasMoved && call.getReply() instanceof Reply.Failure<?> failure) {
            assertThat(failure.detail()).as("after %s", steps).contains("would affect other time");
        } else {
            assertThat(call.getReply()).as("after %s", steps).isNotInstanceOf(Reply.Failure.class);
            assertThat(call.getValue().getPhase()).as("after %s", steps).isEqualTo(Reservation.Phase.CONFIRMED);
            model.replaceExtraTime(leg, oldId, hasMoved, requestId, newTime, feeds.getNowS());
        }
    }

    private void replaceMainTime(Leg leg, String requestId) {
        Reservation old = selectElement(listPartsInInterval(leg).stream()
                .filter(part -> !Reservations.isExtraTime(part))
                .toList());
        if (old == null) {
            return;
        }
        long fromS = Math.max(feeds.getNowS(), old.getStartS());
        long startS = Math.max(feeds.getNowS(), fromS + 900L * (random.nextBoolean() ? 0 : random.nextInt(-2, 6)));
        long endS = Math.max(startS + 1_800, old.getEndS() + startS - fromS + 900L * random.nextInt(-2, 3));
        if (coversMovedExtraTime(
                leg, TreeRangeSet.create(List.of(Reservations.getInterval(old))), Range.closedOpen(startS, endS))) {
            return;
        }
        steps.add("replace " + old.getRequestId() + " " + Reservations.getInterval(old) + " by " + requestId + " "
                + Range.closedOpen(startS, endS));
        long nowS = feeds.getNowS();
        feeds.reserve(
                requestId,
                ReservationRequest.newBuilder()
                        .setReplaces(old.getRequestId())
                        .setStartS(startS)
                        .setEndS(endS));
        model.replaceTime(
                leg,
                Reservations.getOriginalId(old),
                Reservations.getInterval(old),
                requestId,
                Range.closedOpen(startS, endS),
                nowS);
    }

    /** The change is decided before the release arrives, and confirmed after it, perhaps by another leader. */
    private void releaseDuringChange(String changeId) {
        Leg leg = selectLeg();
        String releasedId = selectExtraTime(leg);
        if (releasedId == null) {
            return;
        }
        Supplier<ClientCall<?>> startChange;
        // Beside time that was left behind, the two orders of an extension and a release are both valid and differ.
        if (random.nextInt(3) == 0 && leg.getTime().span().upperEndpoint() <= model.endS) {
            steps.add("start extension " + changeId);
            ReservationRequest.Builder extension = ReservationRequest.newBuilder()
                    .setExtendedRequestId(listPartsInInterval(leg).getFirst().getRequestId())
                    .setDurationS(600);
            startChange = () -> feeds.scenario.reserve(changeId, extension);
            model.extendLeg(leg, changeId, 600);
        } else {
            FeedRevision revision = planRevision(changeId);
            startChange = () -> feeds.startRevision(changeId, revision);
        }
        feeds.scenario.dropTypes(Signal.Type.COMMITTED);
        var _ = startChange.get();
        feeds.scenario.runForMs(900);
        steps.add("release " + releasedId + " during it");
        feeds.scenario.release(releasedId);
        if (random.nextBoolean()) {
            failOver();
        }
        feeds.scenario.dropTypes();
        feeds.scenario.runForMs(3_000);
        feeds.awaitReply(startChange.get()).getValue();
        releaseReservation(releasedId);
        model.releaseExtraTime(leg, releasedId);
    }

    private void releaseBackup() {
        List<Reservation> parts = feeds.listLive(true);
        if (!parts.isEmpty() && random.nextBoolean()) {
            terminateReservation(selectElement(parts));
        }
        // A backup whose last release is extra time may return, so the main time goes last.
        parts.stream()
                .sorted(Comparator.comparing(part -> !Reservations.isExtraTime(part)))
                .forEach(part -> releaseReservation(part.getRequestId()));
        // Extra time that a terminated part has covered leaves a remainder.
        feeds.listLive(true).forEach(part -> releaseReservation(part.getRequestId()));
        model.backup = null;
        hasTermination = false;
    }

    /** Before it repairs the feed, the customer replaces another part with an equal one, and releases extra time. */
    private void terminatePart(String requestId) {
        List<Reservation> parts = new ArrayList<>(feeds.getFeed().listLive(feeds.getNowS()));
        if (parts.size() <= 1) {
            return;
        }
        boolean isWhole = feeds.getFeed()
                .listLeftBehind(feeds.getTopology(), feeds.getNowS())
                .isEmpty();
        terminateReservation(parts.remove(random.nextInt(parts.size())));
        assertIntent();
        if (isWhole) {
            Reservation other = selectElement(parts);
            Leg leg = Reservations.isPrimary(other) ? model.primary : model.backup;
            String extraId = Reservations.getSegmentId(other);
            Range<Long> time = Reservations.getInterval(other);
            if (extraId.isEmpty() || leg.getExtraTime(extraId).equals(TreeRangeSet.create(List.of(time)))) {
                steps.add("replace " + other.getRequestId() + " by " + requestId);
                feeds.reserve(requestId, ReservationRequest.newBuilder().setReplaces(other.getRequestId()));
                if (extraId.isEmpty()) {
                    model.replaceTime(leg, Reservations.getOriginalId(other), time, requestId, time, feeds.getNowS());
                } else {
                    model.replaceExtraTime(leg, extraId, false, requestId, time, feeds.getNowS());
                }
                assertIntent();
            }
            // The feed must keep a reservation, or it is released.
            if (parts.stream().anyMatch(part -> part.getStartS() <= Math.max(feeds.getNowS(), model.startS))) {
                releaseExtraTime(model.primary);
                assertIntent();
            }
        }
        repairFeed();
    }

    private void repairFeed() {
        steps.add("repair");
        feeds.revise(FeedRevision.newBuilder());
        model.reviseInterval(model.startS, model.endS, 0);
        hasTermination = false;
    }

    private void failOver() {
        steps.add("failover");
        feeds.scenario.crashLeader("d0");
        feeds.scenario.federation.heal();
    }

    private void disturbFeed() {
        String linkId = selectElement(List.of("a", "b", "c"));
        steps.add("cut " + linkId);
        feeds.cutLink(linkId);
        if (random.nextBoolean()) {
            failOver();
        }
        feeds.scenario.runForMs(3_000);
        feeds.repairLink(linkId);
        feeds.scenario.runForMs(3_000);
    }

    private void reviseFeed(String revisionId) {
        assertThat(feeds.awaitReply(feeds.startRevision(revisionId, planRevision(revisionId)))
                        .getValue()
                        .getFeedsCount())
                .as("the revised feeds after %s", steps)
                .isOne();
        feeds.assertWhole();
    }

    /** Returns a random revision, and applies it to the model. */
    private FeedRevision planRevision(String revisionId) {
        FeedRevision.Builder revision = FeedRevision.newBuilder();
        switch (random.nextInt(5)) {
            case 0 -> {
                long startS = Math.max(feeds.getNowS(), model.startS + 900L * random.nextInt(-2, 6));
                long delayS = startS - model.startS;
                model.reviseInterval(startS, model.endS + delayS, delayS);
                revision.setStartS(startS);
            }
            case 1 -> {
                model.extendFeed(revisionId, 900);
                revision.setExtendS(900);
            }
            case 2 -> {
                model.mbps = 1_000L * random.nextInt(1, 4);
                model.reviseInterval(model.startS, model.endS, 0);
                revision.setMbps(model.mbps);
            }
            default -> {
                revision.setBackup(random.nextInt(6) > 0);
                model.setBackup(revision.getBackup());
            }
        }
        steps.add("revise " + revisionId + " " + revision.toString().strip());
        return revision.build();
    }

    private void releaseReservation(String requestId) {
        steps.add("release " + requestId);
        feeds.awaitReply(feeds.scenario.release(requestId)).getValue();
    }

    private void terminateReservation(Reservation part) {
        steps.add("terminate " + part.getRequestId());
        feeds.terminateReservation("z", part.getRequestId());
        hasTermination = true;
    }
}
