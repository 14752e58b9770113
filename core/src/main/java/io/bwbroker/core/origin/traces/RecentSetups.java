package io.bwbroker.core.origin.traces;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;

/** The latest steps of this origin's setups, in a ring that only a trace reads. Times are monotonic. */
public final class RecentSetups {
    /** A plain setup has three steps. */
    private static final int MAX_STEP_COUNT = 1 << 15;

    sealed interface Step {
        String customer();

        String requestId();
    }

    record Start(String customer, String requestId, long arrivalMs, long timeMs) implements Step {}

    record Attempt(
            String customer, String requestId, long timeMs, Signal.Type type, long sequence, List<String> domains)
            implements Step {}

    record End(String customer, String requestId, long timeMs) implements Step {}

    private final Scheduler scheduler;
    private final List<Step> steps = new ArrayList<>();
    private int oldestIndex;

    public RecentSetups(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The call has arrived at {@code arrivalMs}, and left the queue at {@code timeMs}. */
    public void recordStart(Reservation reservation, long arrivalMs, long timeMs) {
        addStep(new Start(reservation.getCustomer(), reservation.getRequestId(), arrivalMs, timeMs));
    }

    public void recordAttempt(Reservation reservation, LocalAttempt local, Signal.Type type, List<String> domains) {
        addStep(new Attempt(
                reservation.getCustomer(),
                reservation.getRequestId(),
                scheduler.getMonotonicMs(),
                type,
                local.getSequence(),
                domains));
    }

    public void recordEnd(Reservation reservation) {
        addStep(new End(reservation.getCustomer(), reservation.getRequestId(), scheduler.getMonotonicMs()));
    }

    /** Returns the remaining steps of one request, oldest first. */
    List<Step> listSteps(String customer, String requestId) {
        List<Step> found = new ArrayList<>();
        for (int offset = 0; offset < steps.size(); offset++) {
            Step step = steps.get((oldestIndex + offset) % MAX_STEP_COUNT);
            if (step.requestId().equals(requestId) && step.customer().equals(customer)) {
                found.add(step);
            }
        }
        return found;
    }

    private void addStep(Step step) {
        if (steps.size() < MAX_STEP_COUNT) {
            steps.add(step);
        } else {
            steps.set(oldestIndex, step);
            oldestIndex = (oldestIndex + 1) % MAX_STEP_COUNT;
        }
    }
}
