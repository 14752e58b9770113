package io.bwbroker.node;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the broker's events as key=value pairs, off the state thread and at a bounded rate. The ledger is complete. */
final class EventLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(EventLog.class);
    private static final int MAX_EVENTS_PER_SECOND = 50;

    private final Executor worker;
    private final LongSupplier monotonicClockMs;
    private long currentSecond;
    private long eventCount;

    EventLog(Executor worker, LongSupplier monotonicClockMs) {
        this.worker = worker;
        this.monotonicClockMs = monotonicClockMs;
    }

    void writeEvent(String event, String reservationId, String detail) {
        long second = monotonicClockMs.getAsLong() / 1000;
        if (second != currentSecond) {
            long droppedCount = eventCount - MAX_EVENTS_PER_SECOND;
            if (droppedCount > 0) {
                worker.execute(() -> LOGGER.info("event=events_dropped count={}", droppedCount));
            }
            currentSecond = second;
            eventCount = 0;
        }
        if (++eventCount <= MAX_EVENTS_PER_SECOND) {
            worker.execute(() -> LOGGER.info(
                    "event={} reservation_id={} detail=\"{}\"",
                    event,
                    reservationId,
                    new String(JsonStringEncoder.getInstance().quoteAsString(detail))));
        }
    }
}
