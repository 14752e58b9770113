package io.bwbroker.core.origin.attempts;

import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.origin.flow.PendingCalls;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Work that the origin drives to its end for one reservation, and the calls that wait for that. */
public abstract class Operation {
    private record Waiter(PendingCalls.@Nullable PendingCall<?> call, Consumer<Reservation> listener) {
        boolean isWaiting() {
            return call == null || call.isOpen();
        }
    }

    private final List<Waiter> waiters = new ArrayList<>(1);

    /** {@code signal} has been validated, and concerns an attempt that this operation has registered. */
    public abstract void onSignal(Signal signal);

    /** Receives {@code HELD} in place of {@link #onSignal}. Only an attempt with a hold gets one. */
    public void onHeld(OfferList offers) {}

    /** Answers {@code call} with the reservation when the operation ends, if it is still open then. */
    public final void addCall(PendingCalls.PendingCall<Reservation> call) {
        addListener(call, call::succeed);
    }

    /** Runs {@code listener} when the operation ends, unless {@code call} has been answered. */
    public final void addListener(PendingCalls.@Nullable PendingCall<?> call, Consumer<Reservation> listener) {
        if (!waiters.isEmpty()) {
            waiters.removeIf(waiter -> !waiter.isWaiting());
        }
        waiters.add(new Waiter(call, listener));
    }

    /** Runs {@code action} when the operation ends. */
    public final void addContinuation(Runnable action) {
        waiters.add(new Waiter(null, _ -> action.run()));
    }

    /** Runs {@code action} once all of {@code lookups} return null at the same time, unless {@code call} has been answered. */
    public static void awaitAll(
            List<Supplier<@Nullable Operation>> lookups, PendingCalls.PendingCall<?> call, Runnable action) {
        awaitFromIndex(0, lookups, call, action);
    }

    /** A notification continues at its own index, so that the number of lookups stays linear. */
    private static void awaitFromIndex(
            int startIndex,
            List<Supplier<@Nullable Operation>> lookups,
            PendingCalls.PendingCall<?> call,
            Runnable action) {
        for (int count = 0; count < lookups.size(); count++) {
            int index = (startIndex + count) % lookups.size();
            Operation operation = lookups.get(index).get();
            if (operation != null) {
                operation.addListener(call, _ -> awaitFromIndex(index, lookups, call, action));
                return;
            }
        }
        action.run();
    }

    public final boolean hasListeners() {
        return waiters.stream().anyMatch(Waiter::isWaiting);
    }

    /** Each listener is notified once, and may add itself again. Invalid input fails its call, and not the node. */
    public final void notifyListeners(Reservation reservation) {
        List<Waiter> notified = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : notified) {
            if (waiter.call == null) {
                waiter.listener.accept(reservation);
            } else if (waiter.call.isOpen()) {
                waiter.call.runHandler(() -> waiter.listener.accept(reservation));
            }
        }
    }
}
