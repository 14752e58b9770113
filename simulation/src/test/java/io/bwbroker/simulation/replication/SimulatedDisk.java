package io.bwbroker.simulation.replication;

import com.google.protobuf.ByteString;
import io.bwbroker.raft.storage.LogPosition;
import io.bwbroker.raft.storage.MetadataStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.server.common.OffsetAndEpoch;

/** What survives a member's process: the content of its log, store and metadata. */
public final class SimulatedDisk implements MetadataStore {
    /** A log record batch. Each holds exactly one record. */
    record Batch(int term, byte[] bytes) {}

    final List<Batch> batches = new ArrayList<>();
    OffsetAndEpoch logStart = new OffsetAndEpoch(0, 0);
    long durableEndOffset;
    final NavigableMap<OffsetAndEpoch, byte[]> snapshots = new TreeMap<>();
    /** Replaced, never modified. */
    NavigableMap<ByteString, ByteString> storeRows = new TreeMap<>(ByteString.unsignedLexicographicalComparator());

    LogPosition storePosition = LogPosition.START;
    private final Map<String, byte[]> metadata = new HashMap<>();

    SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk();
        copy.batches.addAll(batches);
        copy.logStart = logStart;
        copy.durableEndOffset = durableEndOffset;
        copy.snapshots.putAll(snapshots);
        copy.storeRows = storeRows;
        copy.storePosition = storePosition;
        copy.metadata.putAll(metadata);
        return copy;
    }

    public long getLogStartOffset() {
        return logStart.offset();
    }

    public long getLogEndOffset() {
        return logStart.offset() + batches.size();
    }

    public long getDurableEndOffset() {
        return durableEndOffset;
    }

    /** Removes the log from {@code endOffset} on. */
    public void truncateLog(long endOffset) {
        batches.subList((int) (endOffset - logStart.offset()), batches.size()).clear();
        durableEndOffset = Math.min(durableEndOffset, endOffset);
    }

    void deleteMetadata() {
        metadata.clear();
    }

    @Override
    public byte[] read(String name) {
        return metadata.get(name);
    }

    @Override
    public void write(String name, byte[] value) {
        metadata.put(name, value.clone());
    }
}
