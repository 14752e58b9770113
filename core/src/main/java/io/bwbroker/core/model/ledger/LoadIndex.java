package io.bwbroker.core.model.ledger;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.LoadIndexState;
import io.bwbroker.proto.LoadSeries;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.agrona.collections.LongLongConsumer;

/**
 * The stored form of the calendars and live counts: the sum of the unfreed allocations, as changes over time in one series for each link
 * and each payer. Changes collect in an open list. A full one is sorted, summed, and stored as one run with a row for each period, so that
 * a start reads only the periods ahead. It is used on the state thread. See journal/decisions/stored-calendars.md.
 */
public final class LoadIndex {
    /** A payer's series counts its allocations by their end, rounded down to a multiple of this. */
    public static final long COUNT_INTERVAL_S = 86_400;

    /** A key is a period, a series and the offset in that period, so it sorts a series by time. A period is 12 days. */
    private static final int OFFSET_BITS = 20;

    private static final int SERIES_BITS = 24;

    /** The limit of the open list doubles with each run, from the first to the second. Each checkpoint writes the list again. */
    private static final int MIN_OPEN_COUNT = 16;

    private static final int MAX_OPEN_COUNT = 4096;

    /** Bounds the memory for reading a period whose changes mostly cancel or coincide. */
    private static final int MIN_MERGED_COUNT = 1 << 20;

    private static final ByteString STATE_KEY = Table.LOAD_INDEX.getFirstKey();
    private static final byte SERIES_ROW = 0;
    private static final byte RUN_ROW = 1;

    private final KeyValueStore store;
    private final List<LoadSeries> seriesById = new ArrayList<>();
    private final Map<String, Integer> idsByLink = new HashMap<>();
    private final Map<String, Integer> idsByPayer = new HashMap<>();
    /** They wait for the checkpoint, because {@link #cover} must not write to a store while it scans that. */
    private final Map<ByteString, MessageLite> unwrittenRows = new LinkedHashMap<>();

    private final ChangeList sortBuffer = new ChangeList();
    private AppendBuffer openChanges = new AppendBuffer(0);
    private int openCount;
    private long lastOpenKey;
    private long runCount;
    private long coveredAfterS;
    private boolean changed;

    /** A store of an earlier format has charges but no index, which then covers nothing. */
    LoadIndex(KeyValueStore store, long chargeCount) {
        this.store = store;
        LoadIndexState state = store.get(STATE_KEY, LoadIndexState.parser());
        if (state == null) {
            coveredAfterS = chargeCount == 0 ? 0 : Long.MAX_VALUE;
            return;
        }
        coveredAfterS = state.getCoveredAfterS();
        runCount = state.getRunCount();
        store.scan(createRowKey(SERIES_ROW, 0, 0), createRowKey(RUN_ROW, 0, 0), LoadSeries.parser(), series -> {
            addSeries(series);
            return true;
        });
        sortBuffer.addEncoded(state.getOpenChanges());
        openSortBuffer();
    }

    /** {@code sign} is 1 for a new allocation, and -1 for a freed one. */
    void addLoad(Load load, int sign) {
        if (load.endS() > coveredAfterS) {
            addChanges(load, sign);
        }
    }

    /** Adds the allocations of {@code history}, which is current, that end after {@code timeS} and that the index omits. */
    void cover(History history, long timeS) {
        if (timeS < coveredAfterS) {
            history.scanLoads(timeS, load -> {
                if (load.endS() <= coveredAfterS) {
                    addChanges(load, 1);
                }
                return true;
            });
            coveredAfterS = timeS;
            changed = true;
            writeCheckpoint();
        }
    }

    void writeCheckpoint() {
        if (changed) {
            changed = false;
            unwrittenRows.forEach(store::put);
            unwrittenRows.clear();
            store.put(
                    STATE_KEY,
                    LoadIndexState.newBuilder()
                            .setCoveredAfterS(coveredAfterS)
                            .setRunCount(runCount)
                            .setOpenChanges(openChanges.getContent())
                            .build());
        }
    }

    /** Passes each series' times after {@code horizonS}, ascending, and its changes at those to the consumer that it gets once from {@code consumers}. */
    void readChanges(KeyValueView view, long horizonS, Function<LoadSeries, LongLongConsumer> consumers) {
        PeriodReader reader = new PeriodReader(horizonS, consumers);
        view.scan(
                createRowKey(RUN_ROW, horizonS >> OFFSET_BITS, 0),
                Table.LOAD_INDEX.getEndKey(),
                BytesValue.parser(),
                row -> {
                    reader.addRow(row.getValue());
                    return true;
                });
        reader.finishPeriodsBefore(Long.MAX_VALUE);
    }

    /** Merges the rows of one period at a time with the open list. */
    private final class PeriodReader {
        private final long horizonS;
        private final Function<LoadSeries, LongLongConsumer> consumers;
        private final LongLongConsumer[] consumersById = new LongLongConsumer[seriesById.size()];
        private final ChangeList open = new ChangeList();
        private final ChangeList changes = new ChangeList();
        private int openIndex;
        private long period;
        private int maxUnmergedCount = MIN_MERGED_COUNT;

        PeriodReader(long horizonS, Function<LoadSeries, LongLongConsumer> consumers) {
            this.horizonS = horizonS;
            this.consumers = consumers;
            open.addEncoded(openChanges.getContent());
            open.sortAndMerge();
        }

        void addRow(ByteString row) {
            long rowPeriod = getPeriod(ChangeList.readFirstKey(row));
            if (rowPeriod != period) {
                finishPeriodsBefore(rowPeriod);
                period = rowPeriod;
            }
            if (changes.getSize() > maxUnmergedCount - MAX_OPEN_COUNT) {
                changes.sortAndMerge();
                maxUnmergedCount = Math.max(maxUnmergedCount, 2 * changes.getSize());
            }
            changes.addEncoded(row);
        }

        void finishPeriodsBefore(long endPeriod) {
            for (; openIndex < open.getSize() && getPeriod(open.getKey(openIndex)) < endPeriod; openIndex++) {
                changes.add(open.getKey(openIndex), open.getChange(openIndex));
            }
            changes.sortAndMerge();
            for (int index = 0; index < changes.getSize(); index++) {
                long key = changes.getKey(index);
                long timeS = (getPeriod(key) << OFFSET_BITS) | (key & ((1 << OFFSET_BITS) - 1));
                if (timeS > horizonS) {
                    getConsumer((int) (key >> OFFSET_BITS) & ((1 << SERIES_BITS) - 1))
                            .accept(timeS, changes.getChange(index));
                }
            }
            changes.clear();
        }

        private LongLongConsumer getConsumer(int seriesId) {
            if (consumersById[seriesId] == null) {
                consumersById[seriesId] = consumers.apply(seriesById.get(seriesId));
            }
            return consumersById[seriesId];
        }
    }

    private void addChanges(Load load, int sign) {
        changed = true;
        for (int index = 0; index < load.links().size(); index++) {
            int seriesId = getSeriesId(load.links().get(index), /* isPayer= */ false);
            addOpenChange(createKey(seriesId, load.startS()), sign * load.mbps());
            addOpenChange(createKey(seriesId, load.endS()), -sign * load.mbps());
        }
        int payerId = getSeriesId(load.payerKey(), /* isPayer= */ true);
        addOpenChange(createKey(payerId, load.endS() - load.endS() % COUNT_INTERVAL_S), sign);
        long maxOpenCount = Math.min(MAX_OPEN_COUNT, (long) MIN_OPEN_COUNT << Math.min(runCount, Integer.SIZE));
        if (openCount >= maxOpenCount) {
            sortBuffer.clear();
            sortBuffer.addEncoded(openChanges.getContent());
            sortBuffer.sortAndMerge();
            if (sortBuffer.getSize() > maxOpenCount / 2) {
                closeRun();
            }
            openSortBuffer();
        }
    }

    private void addOpenChange(long key, long change) {
        ChangeList.appendEncoded(openChanges, lastOpenKey, key, change);
        lastOpenKey = key;
        openCount++;
    }

    /** Makes the content of {@code sortBuffer} the open list. */
    private void openSortBuffer() {
        openChanges = new AppendBuffer(openChanges.getSize());
        openCount = 0;
        lastOpenKey = 0;
        for (int index = 0; index < sortBuffer.getSize(); index++) {
            addOpenChange(sortBuffer.getKey(index), sortBuffer.getChange(index));
        }
    }

    /** Moves the content of {@code sortBuffer}, which is sorted, into rows. */
    private void closeRun() {
        for (int index = 0; index < sortBuffer.getSize(); ) {
            long period = getPeriod(sortBuffer.getKey(index));
            AppendBuffer row = new AppendBuffer(0);
            for (long key = 0; index < sortBuffer.getSize() && getPeriod(sortBuffer.getKey(index)) == period; index++) {
                ChangeList.appendEncoded(row, key, sortBuffer.getKey(index), sortBuffer.getChange(index));
                key = sortBuffer.getKey(index);
            }
            unwrittenRows.put(createRowKey(RUN_ROW, period, runCount), BytesValue.of(row.getContent()));
        }
        runCount++;
        sortBuffer.clear();
    }

    private int getSeriesId(String name, boolean isPayer) {
        Integer knownId = (isPayer ? idsByPayer : idsByLink).get(name);
        if (knownId != null) {
            return knownId;
        }
        int id = seriesById.size();
        Preconditions.checkState(id < 1 << SERIES_BITS, "the load index has seriesCount=%s", id);
        addSeries(LoadSeries.newBuilder().setName(name).setIsPayer(isPayer).build());
        unwrittenRows.put(createRowKey(SERIES_ROW, 0, id), seriesById.getLast());
        return id;
    }

    private void addSeries(LoadSeries series) {
        (series.getIsPayer() ? idsByPayer : idsByLink).put(series.getName(), seriesById.size());
        seriesById.add(series);
    }

    /** No horizon is negative, so no reader sees a change at time 0. */
    private static long createKey(long seriesId, long timeS) {
        long boundedS = Math.clamp(timeS, 0, 2 * Limits.MAX_TIME_S);
        return ((boundedS >> OFFSET_BITS) << (SERIES_BITS + OFFSET_BITS))
                | (seriesId << OFFSET_BITS)
                | (boundedS & ((1 << OFFSET_BITS) - 1));
    }

    private static long getPeriod(long key) {
        return key >> (SERIES_BITS + OFFSET_BITS);
    }

    private static ByteString createRowKey(byte kind, long period, long number) {
        return Table.LOAD_INDEX.createKey(ByteString.copyFrom(ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES)
                .put(kind)
                .putInt((int) period)
                .putLong(number)
                .flip()));
    }
}
