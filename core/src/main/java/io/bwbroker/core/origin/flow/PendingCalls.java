package io.bwbroker.core.origin.flow;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client calls that wait for an answer, so that each gets exactly one, also when leadership is lost. */
public final class PendingCalls {
    private static final long BARRIER_TIMEOUT_MS = 900;

    private record DelayedAnswer(long depositId, Runnable sender) {}

    /** One waiting call. All answers but the first are ignored. */
    public final class PendingCall<T> {
        private Consumer<Reply<T>> callback;
        private final long startMs = scheduler.getMonotonicMs();
        private final long proposedCount = log.getProposedCount();
        private boolean open = true;
        private Predicate<T> needsDeposit = _ -> false;
        private @Nullable Runnable timeoutAction;
        private RequestQueue.@Nullable Waiter waiter;
        /** For the setups that the call has yet to record. It keeps this one during the quotes of its plan. */
        private RequestQueue.@Nullable Permit setupPermit;

        private RequestQueue.@Nullable Permit quotePermit;

        private PendingCall(Consumer<Reply<T>> callback) {
            this.callback = callback;
        }

        public void complete(Reply<T> reply) {
            long depositId = open && reply instanceof Reply.Success<T>(T value) && needsDeposit.test(value)
                    ? deposits.readDurableId()
                    : 0;
            if (deposits.isAwaited(depositId)) {
                leaveQueue();
                releasePermits();
                delayedAnswers.putIfAbsent(this, new DelayedAnswer(depositId, () -> sendReply(reply)));
            } else {
                sendReply(reply);
            }
        }

        /** Delays each value that passes {@code condition} until the witnesses have the deposits of the state that it was derived from. */
        public void awaitDepositIf(Predicate<T> condition) {
            needsDeposit = condition;
        }

        private void sendReply(Reply<T> reply) {
            if (open) {
                open = false;
                openCalls.remove(this);
                delayedAnswers.remove(this);
                leaveQueue();
                releasePermits();
                callback.accept(reply);
                // An operation keeps its answered calls until it ends, and any number of releases may be waiting.
                callback = _ -> {};
                timeoutAction = null;
            }
        }

        public void succeed(T value) {
            complete(new Reply.Success<>(value));
        }

        public void fail(Reply.Kind kind, String detail) {
            complete(new Reply.Failure<>(kind, "", detail));
        }

        public void failWithoutOutcome() {
            fail(Reply.Kind.UNAVAILABLE, "no outcome is known yet; repeat the call");
        }

        /** Answers once the state that the reply was derived from is committed and known to have been current. */
        public void completeAfterBarrier(Reply<T> reply) {
            log.getOpenEntry().runWhenDurable(() -> complete(reply));
        }

        /** As {@link #completeAfterBarrier}, for a value that {@code query} derives from rows alone. See {@link LeaderLog#readRows}. */
        public void succeedWithRows(Supplier<T> query) {
            log.readRows(proposedCount, query, this::succeed);
        }

        /** Runs {@code handler}, and answers with the {@link InvalidInputException} that it may throw. */
        public void runHandler(Runnable handler) {
            try {
                handler.run();
            } catch (InvalidInputException e) {
                completeAfterBarrier(e.toReply());
            }
        }

        /** Replaces the default answer to a timeout, which is {@code UNAVAILABLE}. */
        public void onTimeout(Runnable action) {
            timeoutAction = action;
        }

        public boolean isOpen() {
            return open;
        }

        /** Returns the monotonic time of the call's arrival. */
        public long getStartMs() {
            return startMs;
        }

        long getAgeMs() {
            return scheduler.getMonotonicMs() - startMs;
        }

        void setWaiter(RequestQueue.Waiter newWaiter) {
            waiter = newWaiter;
        }

        /** Ends the wait in the queue. The answer releases {@code newPermit}, unless it has been taken. */
        void attachPermit(RequestQueue.Permit newPermit) {
            leaveQueue();
            if (newPermit.getQueue().isForQuotes()) {
                quotePermit = newPermit;
            } else {
                setupPermit = newPermit;
            }
            if (!isOpen()) {
                newPermit.release();
            }
        }

        RequestQueue.@Nullable Permit takeSetupPermit() {
            RequestQueue.Permit taken = setupPermit;
            setupPermit = null;
            return isHeld(taken) ? taken : null;
        }

        RequestQueue.@Nullable Permit findQuotePermit() {
            return isHeld(quotePermit) ? quotePermit : null;
        }

        public boolean hasPermit() {
            return isHeld(setupPermit) || isHeld(quotePermit);
        }

        public void releasePermits() {
            releaseQuotePermit();
            if (setupPermit != null) {
                setupPermit.release();
            }
        }

        public void releaseQuotePermit() {
            if (quotePermit != null) {
                quotePermit.release();
            }
        }

        /** Estimates how long the quotes of this call have spent in the network. */
        public long estimateTransitMs() {
            return quotePermit == null ? 0 : quotePermit.estimateTransitMs();
        }

        private static boolean isHeld(RequestQueue.@Nullable Permit permit) {
            return permit != null && !permit.isReleased();
        }

        private void leaveQueue() {
            if (waiter != null) {
                waiter.remove();
                waiter = null;
            }
        }

        private void checkTimeout(long nowMs) {
            Runnable action = timeoutAction;
            if (waiter != null) {
                fail(Reply.Kind.OVERLOADED, RequestQueue.OVERLOAD_DETAIL);
            } else if (action == null && hasPermit()) {
                fail(Reply.Kind.OVERLOADED, "the quote took too long; nothing was recorded");
            } else if (action == null || nowMs - startMs >= Limits.CALL_TIMEOUT_MS + BARRIER_TIMEOUT_MS) {
                failWithoutOutcome();
            } else {
                timeoutAction = () -> {};
                action.run();
            }
        }
    }

    private final LeaderLog log;
    private final Scheduler scheduler;
    private final DepositProgress deposits;

    /** In the order of their deposit IDs. */
    private final SequencedMap<PendingCall<?>, DelayedAnswer> delayedAnswers = new LinkedHashMap<>();
    /** Oldest first. */
    private final Set<PendingCall<?>> openCalls = new LinkedHashSet<>();

    private final Scheduler.PeriodicCheck timeoutCheck;

    public PendingCalls(LeaderLog log, Scheduler scheduler, DepositProgress deposits) {
        this.deposits = deposits;
        this.log = log;
        this.scheduler = scheduler;
        this.timeoutCheck = scheduler.createPeriodicCheck(this::checkTimeouts);
        deposits.addListener(this::sendDelayedAnswers);
    }

    public <T> PendingCall<T> open(Consumer<Reply<T>> callback) {
        PendingCall<T> call = new PendingCall<>(callback);
        openCalls.add(call);
        timeoutCheck.ensureScheduled();
        return call;
    }

    public void failAll() {
        List.copyOf(openCalls).forEach(call -> call.fail(Reply.Kind.NOT_LEADER, "the leader changed; repeat the call"));
    }

    private void sendDelayedAnswers() {
        while (!delayedAnswers.isEmpty()
                && !deposits.isAwaited(delayedAnswers.firstEntry().getValue().depositId)) {
            delayedAnswers.pollFirstEntry().getValue().sender.run();
        }
    }

    private boolean checkTimeouts() {
        long nowMs = scheduler.getMonotonicMs();
        List<PendingCall<?>> expiredCalls = new ArrayList<>();
        for (PendingCall<?> call : openCalls) {
            if (nowMs - call.startMs < Limits.CALL_TIMEOUT_MS) {
                break;
            }
            expiredCalls.add(call);
        }
        expiredCalls.forEach(call -> call.checkTimeout(nowMs));
        return !openCalls.isEmpty();
    }
}
