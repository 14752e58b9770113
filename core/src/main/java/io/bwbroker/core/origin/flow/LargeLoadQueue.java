package io.bwbroker.core.origin.flow;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.StoreReader;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets one call per log entry load many reservations, and the customers take turns. Calls that wait for the same rows
 * would otherwise all continue in one turn of the state thread, each with a copy of its own.
 */
public final class LargeLoadQueue {
    private static final int MAX_WAITING_COUNT_PER_CUSTOMER = 64;

    private record Waiter(PendingCall<?> call, Consumer<Runnable> load, Runnable task) {}

    private final StoreReader reader;
    private final SequencedMap<String, Queue<Waiter>> waitersByCustomer = new LinkedHashMap<>();
    private @Nullable PendingCall<?> activeCall;

    public LargeLoadQueue(StoreReader reader) {
        this.reader = reader;
    }

    /** Passes {@code task} to {@code load} in the turn of {@code call}, or sheds that call, which must have had no effect. */
    public void submitLoad(String customer, PendingCall<?> call, Consumer<Runnable> load, Runnable task) {
        if (call == activeCall) {
            load.accept(task);
            return;
        }
        Queue<Waiter> waiters = waitersByCustomer.computeIfAbsent(customer, _ -> new ArrayDeque<>());
        if (waiters.size() == MAX_WAITING_COUNT_PER_CUSTOMER) {
            call.fail(Reply.Kind.OVERLOADED, "too many calls about large feeds are waiting; repeat the call");
            return;
        }
        waiters.add(new Waiter(call, load, task));
        if (activeCall == null) {
            startNextLoad();
        }
    }

    private void startNextLoad() {
        activeCall = null;
        Map.Entry<String, Queue<Waiter>> entry = waitersByCustomer.pollFirstEntry();
        if (entry == null) {
            return;
        }
        Waiter waiter = entry.getValue().remove();
        if (!entry.getValue().isEmpty()) {
            waitersByCustomer.put(entry.getKey(), entry.getValue());
        }
        activeCall = waiter.call;
        waiter.load.accept(() -> {
            reader.log().getOpenEntry().runWhenDurable(() -> reader.scheduler().schedule(0, this::startNextLoad));
            if (waiter.call.isOpen()) {
                waiter.task.run();
            }
        });
    }
}
