package io.bwbroker.lab.load;

import io.bwbroker.lab.load.LoadCall.Kind;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The calls of a benchmark, as a cycle of steps that it repeats. */
public enum CallMix {
    SETUPS(List.of(Step.SETUP)),
    QUOTES(List.of(Step.QUOTE)),
    READS(List.of(Step.READ)),
    GROUPS(List.of(Step.GROUP)),
    BACKUPS(List.of(Step.ADD_BACKUP)),
    EXTENSIONS(List.of(Step.EXTEND)),
    REPLACEMENTS(List.of(Step.REPLACE)),
    RELEASES(List.of(Step.RELEASE)),
    PROTECTED_EXTENSIONS(List.of(Step.EXTEND_PROTECTED)),
    PROTECTED_RESIZES(List.of(Step.RESIZE_PROTECTED)),
    PROTECTED_RELEASES(List.of(Step.RELEASE_PROTECTED)),

    /** The end of some matches beside the start of others: half setups, and half changes of protected feeds. */
    WHISTLE(List.of(Step.SETUP, Step.EXTEND_PROTECTED, Step.SETUP, Step.RELEASE_PROTECTED)),

    ALL(Stream.of(
                    Step.QUOTE,
                    Step.READ,
                    Step.GROUP,
                    Step.ADD_BACKUP,
                    Step.EXTEND,
                    Step.EXTEND_PROTECTED,
                    Step.REPLACE,
                    Step.RESIZE_PROTECTED,
                    Step.RELEASE,
                    Step.RELEASE_PROTECTED)
            .flatMap(step -> Stream.of(Step.SETUP, step))
            .toList());

    /** The feed that a step needs. No other step uses it, so that the calls do not invalidate each other. */
    enum FeedState {
        NEW,
        BOOKED,
        PROTECTED
    }

    enum Step {
        SETUP(FeedState.NEW),
        QUOTE(FeedState.NEW),
        GROUP(FeedState.NEW),
        READ(FeedState.BOOKED),
        ADD_BACKUP(FeedState.BOOKED),
        EXTEND(FeedState.BOOKED),
        REPLACE(FeedState.BOOKED),
        RELEASE(FeedState.BOOKED),
        EXTEND_PROTECTED(FeedState.PROTECTED),
        RESIZE_PROTECTED(FeedState.PROTECTED),
        RELEASE_PROTECTED(FeedState.PROTECTED);

        private static final int GROUP_MEMBER_COUNT = 4;

        final FeedState feedState;

        Step(FeedState feedState) {
            this.feedState = feedState;
        }

        /** {@code feed} is the call that books, or has booked, a feed in {@link #feedState}. */
        LoadCall createCall(LoadCall feed) {
            return switch (this) {
                case SETUP -> feed;
                case QUOTE -> new LoadCall(Kind.QUOTE, feed.domain(), "", feed.body());
                case GROUP -> createGroup(feed);
                case READ -> feed.withKind(Kind.GET);
                case ADD_BACKUP -> createRevision(feed, "protect", "{\"backup\":true}");
                case EXTEND, EXTEND_PROTECTED -> createRevision(feed, "extend", "{\"extend_s\":1800}");
                case REPLACE ->
                    LoadCall.createReservation(
                            feed.domain(),
                            feed.requestId() + "-new",
                            "{\"replaces\":\"" + feed.requestId() + "\",\"duration_s\":3600}");
                case RESIZE_PROTECTED -> createRevision(feed, "resize", "{\"mbps\":1}");
                case RELEASE -> feed.withKind(Kind.RELEASE);
                case RELEASE_PROTECTED -> feed.withKind(Kind.RELEASE_FEED);
            };
        }

        private static LoadCall createRevision(LoadCall feed, String revisionId, String body) {
            return new LoadCall(Kind.REVISE, feed.domain(), feed.requestId() + "/revisions/" + revisionId, body);
        }

        private static LoadCall createGroup(LoadCall feed) {
            String body = IntStream.range(0, GROUP_MEMBER_COUNT)
                    .mapToObj(index -> feed.addField("\"request_id\":\"" + feed.requestId() + "-" + index + "\"")
                            .body())
                    .collect(Collectors.joining(",", "{\"reservations\":[", "]}"));
            return new LoadCall(Kind.GROUP, feed.domain(), feed.requestId(), body);
        }
    }

    @SuppressWarnings("ImmutableEnumChecker") // The lists are unmodifiable.
    private final List<Step> steps;

    CallMix(List<Step> steps) {
        this.steps = steps;
    }

    Step getStep(long callIndex) {
        return steps.get((int) (callIndex % steps.size()));
    }

    /** Returns an upper bound on the feeds in {@code state} that {@code callCount} calls need. */
    long countFeeds(FeedState state, long callCount) {
        return Math.ceilDiv(callCount, steps.size())
                * Collections.frequency(
                        steps.stream().map(step -> step.feedState).toList(), state);
    }
}
