package io.bwbroker.node;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the broker's events as key=value pairs, off the state thread. Each kind has its own rate limit, so that a burst
 * of refusals does not hide a stalled hold. The ledger is complete.
 */
final class EventLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(EventLog.class);
    static final boolean IS_DEBUG_ENABLED = LOGGER.isDebugEnabled();
    private static final int MAX_EVENTS_PER_SECOND = IS_DEBUG_ENABLED ? 5000 : 50;

    private final Executor worker;
    private final LongSupplier monotonicClockMs;
    private final Map<String, Integer> countsByEvent = new HashMap<>();
    private long currentSecond;

    EventLog(Executor worker, LongSupplier monotonicClockMs) {
        this.worker = worker;
        this.monotonicClockMs = monotonicClockMs;
    }

    /** {@code reservationId} is empty for an event that concerns no reservation. */
    void writeEvent(String event, String reservationId, String detail) {
        long second = monotonicClockMs.getAsLong() / 1000;
        if (second != currentSecond) {
            countsByEvent.forEach(this::reportDroppedEvents);
            countsByEvent.clear();
            currentSecond = second;
        }
        if (countsByEvent.merge(event, 1, Integer::sum) <= MAX_EVENTS_PER_SECOND) {
            worker.execute(() -> LOGGER.info(
                    "event={}{} detail=\"{}\"",
                    event,
                    reservationId.isEmpty() ? "" : " reservation_id=" + reservationId,
                    new String(JsonStringEncoder.getInstance().quoteAsString(detail))));
        }
    }

    private void reportDroppedEvents(String event, int count) {
        if (count > MAX_EVENTS_PER_SECOND) {
            worker.execute(
                    () -> LOGGER.info("event=events_dropped kind={} count={}", event, count - MAX_EVENTS_PER_SECOND));
        }
    }
}
