package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Work that the origin drives to its end for one reservation, and the calls that wait for that. */
abstract class Operation {
    private record Waiter(Calls.Call<?> call, Consumer<Reservation> listener) {}

    final ByteString reservationKey;
    private final List<Waiter> waiters = new ArrayList<>(1);

    Operation(ByteString reservationKey) {
        this.reservationKey = reservationKey;
    }

    /** {@code signal} has been validated, and concerns an attempt that this operation has registered. */
    abstract void onSignal(Signal signal);

    /** Retransmits and enforces deadlines. */
    abstract void checkProgress(long nowMs);

    /** Answers {@code call} with the reservation when the operation ends, if it is still open then. */
    final void addCall(Calls.Call<Reservation> call) {
        addListener(call, call::succeed);
    }

    /** Runs {@code listener} when the operation ends, unless {@code call} has been answered. */
    final void addListener(Calls.Call<?> call, Consumer<Reservation> listener) {
        waiters.removeIf(waiter -> !waiter.call.isOpen());
        waiters.add(new Waiter(call, listener));
    }

    final void moveListenersTo(Operation successor) {
        successor.waiters.addAll(waiters);
    }

    final void notifyListeners(Reservation reservation) {
        for (Waiter waiter : waiters) {
            if (waiter.call.isOpen()) {
                waiter.listener.accept(reservation);
            }
        }
    }
}
