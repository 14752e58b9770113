package io.bwbroker.core.recovery;

import io.bwbroker.core.api.Limits;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Delays an answer until a neighbour has stored a log position that would reveal the loss of the answer's state. */
public final class PositionBarrier {
    private record Waiter(long recordCount, long deadlineMs, Runnable action) {}

    /** One request is open at a time, and covers all earlier waiters. */
    private final class Request extends Outbox.Entry {
        @Override
        protected void send() {
            waiters.removeIf(waiter -> waiter.deadlineMs < scheduler.getMonotonicMs());
            positions.sendPosition(listAcknowledgingNeighbours(), /* needsAcknowledgement= */ true);
            if (waiters.isEmpty()) {
                cancelRequest();
            }
        }

        @Override
        protected String getNeighbourId() {
            return "";
        }
    }

    private final DomainState state;
    private final Scheduler scheduler;
    private final PositionExchange positions;
    private final SessionTable sessions;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private @Nullable Request request;
    private long acknowledgedCount;

    PositionBarrier(DomainState state, Scheduler scheduler, PositionExchange positions, SessionTable sessions) {
        this.state = state;
        this.scheduler = scheduler;
        this.positions = positions;
        this.sessions = sessions;
    }

    /** Runs {@code action} once the present position is stored, or no connected neighbour can store it. It is dropped after a call's timeout. */
    public void runWhenStored(Runnable action) {
        waiters.add(new Waiter(
                state.getHeaderView().getRecordCount(), scheduler.getMonotonicMs() + Limits.CALL_TIMEOUT_MS, action));
        releaseWaiters();
    }

    void onAcknowledgement(long recordCount) {
        if (recordCount > acknowledgedCount
                && recordCount <= state.getHeaderView().getRecordCount()) {
            acknowledgedCount = recordCount;
            cancelRequest();
            releaseWaiters();
        }
    }

    /** A suspended domain waits for nothing, because a rollback of it leads to a recovery anyway. */
    void releaseWaiters() {
        while (!waiters.isEmpty()
                && (waiters.getFirst().recordCount <= acknowledgedCount
                        || state.getHeaderView().getRecovery().getSuspended()
                        || listAcknowledgingNeighbours().isEmpty())) {
            waiters.removeFirst().action.run();
        }
        if (waiters.isEmpty()) {
            cancelRequest();
        } else if (request == null) {
            request = new Request();
            scheduler.getOutbox().add(request);
        }
    }

    private void cancelRequest() {
        if (request != null) {
            request.cancel();
            request = null;
        }
    }

    /** The releases that keep deposits also acknowledge positions. */
    private List<String> listAcknowledgingNeighbours() {
        return sessions.listHeard().stream().filter(sessions::keepsDeposits).toList();
    }
}
