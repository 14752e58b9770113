package io.bwbroker.raft.log;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.server.common.OffsetAndEpoch;

/** The state of the log apart from its batches: where it starts, and its snapshots. Never modified. */
record Checkpoint(OffsetAndEpoch start, NavigableMap<OffsetAndEpoch, SnapshotMarker> snapshots) {
    static final Checkpoint EMPTY = new Checkpoint(new OffsetAndEpoch(0, 0), new TreeMap<>());

    Checkpoint withSnapshot(SnapshotMarker snapshot) {
        NavigableMap<OffsetAndEpoch, SnapshotMarker> newSnapshots = new TreeMap<>(snapshots);
        newSnapshots.put(snapshot.snapshotId(), snapshot);
        return new Checkpoint(start, newSnapshots);
    }

    /** Drops the snapshots before {@code newStart}. */
    Checkpoint withStart(OffsetAndEpoch newStart) {
        return new Checkpoint(newStart, new TreeMap<>(snapshots.tailMap(newStart, true)));
    }

    byte[] encode() {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        writeId(output, start);
        for (SnapshotMarker snapshot : snapshots.values()) {
            writeId(output, snapshot.snapshotId());
            output.writeInt(snapshot.content().length);
            output.write(snapshot.content());
        }
        return output.toByteArray();
    }

    static Checkpoint decode(ByteBuffer input) {
        OffsetAndEpoch start = readId(input);
        NavigableMap<OffsetAndEpoch, SnapshotMarker> snapshots = new TreeMap<>();
        while (input.hasRemaining()) {
            OffsetAndEpoch snapshotId = readId(input);
            int length = input.getInt();
            byte[] content = new byte[input.slice(input.position(), length).remaining()];
            input.get(content);
            snapshots.put(snapshotId, new SnapshotMarker(snapshotId, content));
        }
        return new Checkpoint(start, snapshots);
    }

    private static void writeId(ByteArrayDataOutput output, OffsetAndEpoch id) {
        output.writeLong(id.offset());
        output.writeInt(id.epoch());
    }

    private static OffsetAndEpoch readId(ByteBuffer input) {
        return new OffsetAndEpoch(input.getLong(), input.getInt());
    }
}
