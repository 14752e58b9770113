package io.bwbroker.core.disruption;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.LinkQuery;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Outage;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Finds the ended outages that no credit can depend on any more, so that they do not fill the configuration. */
final class OutageExpiry {
    /** From the end of an outage, its declaration, and the end of each unreleased allocation that it has affected. */
    private static final long RETENTION_S = 7 * 86_400;

    private static final long CHECK_INTERVAL_MS = 3_600_000;

    private final DomainState state;
    private final StoreReader reader;
    private final LongSupplier pastEndS;
    private final Sweep<Outage> sweep;
    private boolean checkScheduled;

    /** {@code pastEndS} returns a time that has certainly passed. {@code remover} receives outages that may have changed since. */
    OutageExpiry(DomainState state, StoreReader reader, LongSupplier pastEndS, Consumer<Outage> remover) {
        this.state = state;
        this.reader = reader;
        this.pastEndS = pastEndS;
        this.sweep = new Sweep<>(reader, this::startPass, remover);
    }

    /** Checks now, and then periodically while there are outages. */
    void checkOutages() {
        // A recovery may yet return allocations.
        if (state.findRecoveryState() == null && !listEnded(getMaxEndS()).isEmpty()) {
            sweep.start();
        }
        if (!checkScheduled && state.getConfig().getMessage().getOutagesCount() > 0) {
            checkScheduled = true;
            reader.scheduler().schedule(CHECK_INTERVAL_MS, () -> {
                checkScheduled = false;
                checkOutages();
            });
        }
    }

    private long getMaxEndS() {
        return pastEndS.getAsLong() - RETENTION_S;
    }

    /** A withdrawn outage is removed when it has been announced. */
    private ImmutableList<Outage> listEnded(long maxEndS) {
        return state.getConfig().getMessage().getOutagesList().stream()
                .filter(outage ->
                        !outage.hasWithdrawnAtS() && Math.max(outage.getEndS(), outage.getDeclaredAtS()) <= maxEndS)
                .collect(ImmutableList.toImmutableList());
    }

    private Sweep.PageReader<Outage> startPass() {
        long maxEndS = getMaxEndS();
        ImmutableList<Outage> ended = listEnded(maxEndS);
        return (history, cursor) -> {
            int fromIndex = cursor.isEmpty() ? 0 : Ints.fromByteArray(cursor.toByteArray());
            int toIndex = Math.min(fromIndex + Sweep.PAGE_SIZE, ended.size());
            return new Page<>(
                    ended.subList(fromIndex, toIndex).stream()
                            .filter(outage -> !hasAllocation(history, outage, maxEndS))
                            .toList(),
                    toIndex == ended.size() ? null : ByteString.copyFrom(Ints.toByteArray(toIndex)));
        };
    }

    private static boolean hasAllocation(History history, Outage outage, long endsAfterS) {
        LinkQuery query = LinkQuery.fromOutage(outage).limitEnd(endsAfterS);
        for (ByteString cursor = ByteString.EMPTY; cursor != null; ) {
            Page<Hold> page = history.listLinkHolds(cursor, query, 1);
            if (!page.rows().isEmpty()) {
                return true;
            }
            cursor = page.nextCursor();
        }
        return false;
    }
}
