package io.bwbroker.core.broker;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Event;
import java.util.List;
import java.util.Set;

/** Answers the long polls of the event feeds. */
final class EventFeeds {
    private static final int MAX_EVENT_COUNT = 1000;

    /** Within the timeout of a call. */
    private static final long MAX_WAIT_MS = 3000;

    /** A poll that an event ends collects its successors for this long, which bounds the rate of a follower's polls. */
    private static final long BATCHING_DELAY_MS = 50;

    private record Poll(long afterSeq, PendingCall<List<Event>> call) {}

    private final DomainState state;
    private final StoreReader reader;
    private final Scheduler scheduler;
    private final SetMultimap<String, Poll> pollsByFeed = LinkedHashMultimap.create();

    EventFeeds(DomainState state, StoreReader reader, Scheduler scheduler) {
        this.state = state;
        this.reader = reader;
        this.scheduler = scheduler;
        state.getEvents().setListener(this::onEvent);
    }

    void listEvents(String feed, long afterSeq, long waitMs, PendingCall<List<Event>> call) {
        InvalidInputException.checkRange("after", afterSeq, 0, Long.MAX_VALUE - 1);
        Poll poll = new Poll(afterSeq, call);
        if (waitMs <= 0 || state.getEvents().getLastSeq(feed, state.getHeader()) > afterSeq) {
            answer(feed, poll);
        } else {
            pollsByFeed.put(feed, poll);
            scheduler.schedule(Math.min(waitMs, MAX_WAIT_MS), () -> {
                if (pollsByFeed.remove(feed, poll)) {
                    answer(feed, poll);
                }
            });
        }
    }

    private void onEvent(String feed) {
        if (pollsByFeed.containsKey(feed)) {
            Set<Poll> polls = pollsByFeed.removeAll(feed);
            scheduler.schedule(BATCHING_DELAY_MS, () -> polls.forEach(poll -> answer(feed, poll)));
        }
    }

    private void answer(String feed, Poll poll) {
        reader.readHistory(history -> history.listEvents(feed, poll.afterSeq, MAX_EVENT_COUNT), poll.call::succeed);
    }
}
