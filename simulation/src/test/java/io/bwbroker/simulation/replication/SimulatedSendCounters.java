package io.bwbroker.simulation.replication;

import io.bwbroker.raft.replica.NetworkProbe.SendCounters;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** The kernel's counters for the sending side of one socket. They advance while either process is paused. */
final class SimulatedSendCounters {
    private static final class Acknowledgement {
        final int byteCount;
        final long transitNanos;
        long sendTimeNanos;

        Acknowledgement(int byteCount, long transitNanos, long sendTimeNanos) {
            this.byteCount = byteCount;
            this.transitNanos = transitNanos;
            this.sendTimeNanos = sendTimeNanos;
        }
    }

    private final Scheduler scheduler;
    private final Queue<Acknowledgement> acknowledgements = new ArrayDeque<>();
    private int unackedCount;
    private long ackedBytes;
    private long busyNanos;
    private long updateTimeNanos;

    SimulatedSendCounters(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void recordSend() {
        advanceCounters();
        unackedCount++;
    }

    /** The receiver acknowledges the data after {@code delayNanos}, and the sender learns that after {@code transitNanos}. */
    void recordArrival(int byteCount, long transitNanos, long delayNanos) {
        if (delayNanos == 0) {
            sendDelayedAcks();
        }
        acknowledgements.add(new Acknowledgement(byteCount, transitNanos, scheduler.getNowNanos() + delayNanos));
    }

    void sendDelayedAcks() {
        for (Acknowledgement acknowledgement : acknowledgements) {
            acknowledgement.sendTimeNanos = Math.min(acknowledgement.sendTimeNanos, scheduler.getNowNanos());
        }
    }

    SendCounters read(long roundTripMs) {
        advanceCounters();
        return new SendCounters(ackedBytes, TimeUnit.NANOSECONDS.toMillis(busyNanos), roundTripMs);
    }

    private void advanceCounters() {
        for (var next = acknowledgements.peek();
                next != null && next.sendTimeNanos + next.transitNanos <= scheduler.getNowNanos();
                next = acknowledgements.peek()) {
            addBusyTime(next.sendTimeNanos + next.transitNanos);
            ackedBytes += acknowledgements.remove().byteCount;
            unackedCount--;
        }
        addBusyTime(scheduler.getNowNanos());
    }

    private void addBusyTime(long endNanos) {
        if (endNanos > updateTimeNanos) {
            busyNanos += unackedCount > 0 ? endNanos - updateTimeNanos : 0;
            updateTimeNanos = endNanos;
        }
    }
}
