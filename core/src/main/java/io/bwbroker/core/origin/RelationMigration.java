package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Lists the extensions and backups that format version 1 stored in the reservations that they refer to, in short steps. */
record RelationMigration(DomainState state, LeaderLog log, StoreReader reader, Scheduler scheduler) {
    private static final int STEP_ROW_COUNT = 500;
    private static final long STEP_INTERVAL_MS = 2;

    void start() {
        if (!state.getHeader().getRelationsIndexed()) {
            runStep(Table.RESERVATION.getFirstKey());
        }
    }

    private void runStep(ByteString fromKey) {
        List<Reservation> rows = new ArrayList<>();
        reader.store()
                .scan(
                        fromKey,
                        Table.RESERVATION.getEndKey(),
                        Reservation.parser(),
                        row -> rows.add(row) && rows.size() < STEP_ROW_COUNT);
        for (Reservation row : rows) {
            if (RequestSyntax.findReferencedId(row.getRequest()) != null) {
                // The store lacks the records that are not durable yet.
                Reservation current =
                        log.findReservation(StoreKeys.createReservationKey(row.getCustomer(), row.getRequestId()));
                log.append(new Relations(state, log).createListRecord(Objects.requireNonNull(current)));
            }
        }
        if (rows.size() < STEP_ROW_COUNT) {
            log.append(LogRecord.newBuilder().setRelationsIndexed(true));
        } else {
            ByteString nextKey = StoreKeys.createReservationKey(
                    rows.getLast().getCustomer(), rows.getLast().getRequestId() + '\0');
            log.runWhenAllDurable(() -> scheduler.schedule(STEP_INTERVAL_MS, () -> runStep(nextKey)));
        }
    }
}
