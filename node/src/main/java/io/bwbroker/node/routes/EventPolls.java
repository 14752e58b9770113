package io.bwbroker.node.routes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.node.documents.DisruptionDocuments;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.proto.Event;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The open polls of one customer's events, used on the state thread. However many there are, the broker has at most two
 * calls for them: one read, and one watch for the next event. See docs/carrier/overload.md.
 */
final class EventPolls {
    /** Bounds the memory of the answers that clients have not taken, and the work of one iteration of the event loop. */
    private static final int MAX_UNSENT_BYTES = 512 << 10;

    private static final long NOT_WATCHING = -1;

    private record Answer(Poll poll, Supplier<Response> response) {}

    private static final class Poll {
        final ApiCall call;
        final long afterSeq;
        boolean mayWait;

        /** Whether a read has found no event for it, which makes the empty answer linearizable. */
        boolean foundEmpty;

        boolean finished;
        int responseBytes;

        @Nullable
        Future<?> timer;

        Poll(ApiCall call, long afterSeq) {
            this.call = call;
            this.afterSeq = afterSeq;
        }
    }

    private final BrokerService broker;
    private final EventLoop stateLoop;
    private final String customer;

    /** The polls that need a read, oldest first. */
    private final SequencedSet<Poll> readyPolls = new LinkedHashSet<>();

    /** The polls that need no read until the watch returns. */
    private final SequencedSet<Poll> waitingPolls = new LinkedHashSet<>();

    private final Queue<Answer> answers = new ArrayDeque<>();
    private boolean reading;
    private long watchedSeq = NOT_WATCHING;
    private int unsentBytes;
    private boolean turnScheduled;

    EventPolls(BrokerService broker, EventLoop stateLoop, String customer) {
        this.broker = broker;
        this.stateLoop = stateLoop;
        this.customer = customer;
    }

    void addPoll(ApiCall call, long afterSeq, long waitS) {
        Poll poll = new Poll(call, afterSeq);
        long waitNanos = SECONDS.toNanos(waitS) - call.getElapsedNanos();
        if (waitNanos > 0) {
            poll.mayWait = true;
            poll.timer = stateLoop.schedule(() -> endWait(poll), waitNanos, NANOSECONDS);
        } else {
            endWait(poll);
        }
        (poll.mayWait && afterSeq >= watchedSeq ? waitingPolls : readyPolls).add(poll);
        call.getExchange().setCloseListener(() -> handleClose(poll));
        scheduleTurn();
    }

    private void endWait(Poll poll) {
        poll.mayWait = false;
        poll.timer = stateLoop.schedule(
                () -> failPoll(
                        poll,
                        new Reply.Failure<>(
                                Reply.Kind.UNAVAILABLE, "", "the events could not be sent in time; repeat the call")),
                Limits.CALL_TIMEOUT_MS,
                MILLISECONDS);
        if (waitingPolls.remove(poll)) {
            readyPolls.add(poll);
            scheduleTurn();
        }
    }

    private void handleClose(Poll poll) {
        if (finishPoll(poll)) {
            poll.call.releaseBudget();
        }
        unsentBytes -= poll.responseBytes;
        scheduleTurn();
    }

    private void scheduleTurn() {
        if (!turnScheduled) {
            turnScheduled = true;
            // A scheduled task, unlike a queued one, cannot run twice in one iteration of the loop.
            stateLoop.schedule(this::runTurn, 0, NANOSECONDS);
        }
    }

    private void runTurn() {
        turnScheduled = false;
        while (unsentBytes < MAX_UNSENT_BYTES && !answers.isEmpty()) {
            Answer answer = answers.remove();
            if (!finishPoll(answer.poll)) {
                continue;
            }
            if (answer.poll.call.isTokenRevoked()) {
                answer.poll.call.reauthorize();
            } else {
                Response response = answer.response.get();
                answer.poll.responseBytes = response.body().length;
                unsentBytes += response.body().length;
                answer.poll.call.respond(response);
            }
        }
        if (answers.isEmpty() && !reading && !readyPolls.isEmpty()) {
            startRead();
        }
        if (answers.isEmpty() && watchedSeq == NOT_WATCHING && !waitingPolls.isEmpty()) {
            startWatch();
        }
    }

    /** Reads for the oldest poll, from up to a page earlier if that serves other polls too. */
    private void startRead() {
        reading = true;
        long minSeq = readyPolls.getFirst().afterSeq - Limits.MAX_EVENT_COUNT + 1;
        fetchEvents(listPolls(readyPolls, minSeq), List.of(), 0, () -> reading = false);
    }

    private void startWatch() {
        List<Poll> polls = listPolls(waitingPolls, 0);
        watchedSeq = polls.getFirst().afterSeq;
        fetchEvents(polls, List.of(), Long.MAX_VALUE, () -> {
            watchedSeq = NOT_WATCHING;
            // The result may be older than the polls that have arrived since, so those need a read.
            readyPolls.addAll(waitingPolls);
            waitingPolls.clear();
        });
    }

    private static List<Poll> listPolls(SequencedSet<Poll> polls, long minSeq) {
        return polls.stream()
                .filter(poll -> poll.afterSeq >= minSeq)
                .sorted(Comparator.comparingLong(poll -> poll.afterSeq))
                .toList();
    }

    /**
     * Reads a page for the first of {@code polls}, which are sorted by position, and a second page if another poll starts
     * inside the first. {@code onReply} runs before they get the result.
     */
    private void fetchEvents(List<Poll> polls, List<Event> firstPage, long waitMs, Runnable onReply) {
        Poll first = polls.getFirst();
        long afterSeq =
                firstPage.isEmpty() ? first.afterSeq : firstPage.getLast().getSeq();
        first.call.<List<Event>>callBroker(
                callback -> broker.listEvents(customer, afterSeq, waitMs, callback),
                page -> {
                    boolean lastPage = page.size() < Limits.MAX_EVENT_COUNT;
                    if (!lastPage
                            && firstPage.isEmpty()
                            && polls.stream()
                                    .anyMatch(poll -> poll.afterSeq > afterSeq
                                            && poll.afterSeq < page.getLast().getSeq())) {
                        fetchEvents(polls, page, 0, onReply);
                    } else {
                        onReply.run();
                        scheduleTurn();
                        distributeEvents(
                                polls,
                                Stream.concat(firstPage.stream(), page.stream()).toList(),
                                lastPage);
                    }
                },
                failure -> {
                    onReply.run();
                    scheduleTurn();
                    polls.forEach(poll -> failPoll(poll, failure));
                });
    }

    private void distributeEvents(List<Poll> polls, List<Event> events, boolean reachesEnd) {
        int index = 0;
        long responseSeq = 0;
        Supplier<Response> response = null;
        for (Poll poll : polls) {
            while (index < events.size() && events.get(index).getSeq() <= poll.afterSeq) {
                index++;
            }
            // A client takes an answer that is not full for the end of the feed.
            if (!reachesEnd && events.size() - index < Limits.MAX_EVENT_COUNT) {
                return;
            }
            if (!readyPolls.remove(poll)) {
                continue;
            }
            if (index == events.size() && poll.mayWait) {
                poll.foundEmpty = true;
                waitingPolls.add(poll);
                continue;
            }
            if (response == null || responseSeq != poll.afterSeq) {
                List<Event> unreadEvents =
                        events.subList(index, Math.min(events.size(), index + Limits.MAX_EVENT_COUNT));
                response = Suppliers.memoize(() -> createResponse(unreadEvents, poll.afterSeq));
                responseSeq = poll.afterSeq;
            }
            answers.add(new Answer(poll, response));
        }
    }

    private void failPoll(Poll poll, Reply.Failure<?> failure) {
        if (!finishPoll(poll)) {
            return;
        }
        if (poll.foundEmpty) {
            poll.call.respond(createResponse(List.of(), poll.afterSeq));
        } else {
            poll.call.fail(failure);
        }
    }

    /** Returns false if {@code poll} was already finished. */
    private boolean finishPoll(Poll poll) {
        if (poll.finished) {
            return false;
        }
        poll.finished = true;
        readyPolls.remove(poll);
        waitingPolls.remove(poll);
        if (poll.timer != null) {
            poll.timer.cancel(false);
        }
        return true;
    }

    private static Response createResponse(List<Event> events, long afterSeq) {
        return Response.createJson(200, json -> DisruptionDocuments.writeEvents(json, events, afterSeq));
    }
}
