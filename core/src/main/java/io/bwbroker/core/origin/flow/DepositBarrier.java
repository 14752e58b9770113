package io.bwbroker.core.origin.flow;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Runs each action once the witnesses have the deposits of the entries that were durable when it was submitted. */
public final class DepositBarrier implements Executor {
    private record Waiter(long depositId, Runnable action) {}

    private final DepositProgress deposits;
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    public DepositBarrier(DepositProgress deposits) {
        this.deposits = deposits;
        deposits.addListener(this::runWaiters);
    }

    @Override
    public void execute(Runnable action) {
        waiters.add(new Waiter(deposits.getLastId(), action));
        runWaiters();
    }

    private void runWaiters() {
        while (!waiters.isEmpty() && !deposits.isAwaited(waiters.element().depositId)) {
            waiters.remove().action.run();
        }
    }
}
