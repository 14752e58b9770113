package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.DelayedEvent;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;

/**
 * Delays the event {@code FREED} of a replaced allocation until its replacement is {@code ALLOCATED}, because a recovery frees the
 * capacity first. A controller that follows the events would otherwise interrupt the feed.
 */
final class DelayedEvents {
    private final LeaderLog log;
    private final Sweep<DelayedEvent> sweep;

    DelayedEvents(StoreReader reader) {
        log = reader.log();
        sweep = new Sweep<>(reader, () -> DelayedEvents::readPage, row -> publishEvent(row.getAttempt()));
    }

    /** The next record that frees an allocation is that of {@code hold}. */
    void delayEvent(Hold hold) {
        log.append(LogRecord.newBuilder()
                .setDelayedEvent(DelayedEvent.newBuilder()
                        .setAttempt(hold.getAttempt())
                        .setHoldSeq(hold.getDecision().getSeq())
                        .setAllocation(hold.getAllocation())));
    }

    /** Does nothing unless the event of {@code attempt} is delayed. */
    void publishEvent(ByteString attempt) {
        DelayedEvent row =
                attempt.isEmpty() ? null : log.find(Table.DELAYED_EVENT.createKey(attempt), DelayedEvent.parser());
        if (row != null && !row.getPublished()) {
            log.append(LogRecord.newBuilder().setDelayedEvent(row.toBuilder().setPublished(true)));
        }
    }

    /** Publishes the events of the allocations whose replacements the scans have not returned. */
    void publishRemainingEvents() {
        sweep.start();
    }

    private static Page<DelayedEvent> readPage(History history, ByteString cursor) {
        return history.listPage(
                Table.DELAYED_EVENT,
                DelayedEvent.parser(),
                row -> Table.DELAYED_EVENT.createKey(row.getAttempt()),
                cursor,
                Sweep.PAGE_SIZE);
    }
}
