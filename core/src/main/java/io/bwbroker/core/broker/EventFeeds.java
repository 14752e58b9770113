package io.bwbroker.core.broker;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.migration.LegacyEvents;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.witness.WitnessReplicator;
import io.bwbroker.proto.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Answers the long polls of the event feeds. */
final class EventFeeds {
    /** Within the timeout of a call. */
    private static final long MAX_WAIT_MS = 3000;

    /** The long polls of one feed are answered this far apart unless a full answer is ready, which bounds a follower's cost. */
    private static final long MIN_ANSWER_INTERVAL_MS = 250;

    private record Poll(long afterSeq, PendingCall<List<Event>> call) {}

    private final DomainState state;
    private final StoreReader reader;
    private final Scheduler scheduler;
    private final WitnessReplicator witnesses;
    private final SetMultimap<String, Poll> pollsByFeed = LinkedHashMultimap.create();
    private final Map<String, Long> answerTimesMsByFeed = new HashMap<>();
    /** The highest seq of each feed that a position at the witnesses covers. */
    private final Map<String, Long> publishedSeqsByFeed = new HashMap<>();

    EventFeeds(DomainState state, StoreReader reader, Scheduler scheduler, WitnessReplicator witnesses) {
        this.state = state;
        this.reader = reader;
        this.scheduler = scheduler;
        this.witnesses = witnesses;
        state.getEvents().setListener(this::onEvent);
    }

    void listEvents(String feed, long afterSeq, long waitMs, PendingCall<List<Event>> call) {
        InvalidInputException.checkRange("after", afterSeq, 0, Long.MAX_VALUE - 1);
        Poll poll = new Poll(afterSeq, call);
        long unreadCount = state.getEvents().getLastSeq(feed, state.getHeader()) - afterSeq;
        if (waitMs <= 0 || unreadCount >= Limits.MAX_EVENT_COUNT) {
            sendEvents(feed, poll);
        } else if (unreadCount > 0) {
            scheduleAnswers(feed, Set.of(poll));
        } else {
            pollsByFeed.put(feed, poll);
            scheduler.schedule(Math.min(waitMs, MAX_WAIT_MS), () -> {
                if (pollsByFeed.remove(feed, poll)) {
                    sendEvents(feed, poll);
                }
            });
        }
    }

    private void onEvent(String feed) {
        if (pollsByFeed.containsKey(feed)) {
            scheduleAnswers(feed, pollsByFeed.removeAll(feed));
        }
    }

    private void scheduleAnswers(String feed, Set<Poll> polls) {
        long nowMs = scheduler.getMonotonicMs();
        long dueMs = answerTimesMsByFeed.merge(
                feed, nowMs, (lastMs, _) -> lastMs > nowMs ? lastMs : Math.max(nowMs, lastMs + MIN_ANSWER_INTERVAL_MS));
        scheduler.schedule(dueMs - nowMs, () -> polls.forEach(poll -> sendEvents(feed, poll)));
    }

    private void sendEvents(String feed, Poll poll) {
        long afterSeq = poll.afterSeq;
        reader.readHistory(
                history -> new LegacyEvents(history.view(), feed)
                        .completeEvents(history.listEvents(feed, afterSeq, Limits.MAX_EVENT_COUNT)),
                events -> publishEvents(feed, events, poll.call));
    }

    /** An unnoticed rollback would give the seqs of {@code events} to later events, which their reader would skip. */
    private void publishEvents(String feed, List<Event> events, PendingCall<List<Event>> call) {
        if (events.isEmpty() || events.getLast().getSeq() <= publishedSeqsByFeed.getOrDefault(feed, 0L)) {
            call.succeed(events);
            return;
        }
        witnesses.runWhenPositionStored(() -> {
            publishedSeqsByFeed.merge(feed, events.getLast().getSeq(), Math::max);
            call.succeed(events);
        });
    }
}
