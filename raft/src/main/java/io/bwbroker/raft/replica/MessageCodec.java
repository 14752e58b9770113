package io.bwbroker.raft.replica;

import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.raft.replica.GroupMessage.ChunkRefusal;
import io.bwbroker.raft.replica.GroupMessage.ChunkRequest;
import io.bwbroker.raft.replica.GroupMessage.ChunkResponse;
import io.bwbroker.raft.replica.GroupMessage.ClockReport;
import io.bwbroker.raft.replica.GroupMessage.CommitReport;
import io.bwbroker.raft.replica.GroupMessage.DiskReport;
import io.bwbroker.raft.replica.GroupMessage.EarlyResponse;
import io.bwbroker.raft.replica.GroupMessage.FirstLiveTerm;
import io.bwbroker.raft.replica.GroupMessage.HealthReport;
import io.bwbroker.raft.replica.GroupMessage.HealthRequest;
import io.bwbroker.raft.replica.GroupMessage.Heartbeat;
import io.bwbroker.raft.replica.GroupMessage.KeepAlive;
import io.bwbroker.raft.replica.GroupMessage.LossProbe;
import io.bwbroker.raft.replica.GroupMessage.LossReport;
import io.bwbroker.raft.replica.GroupMessage.Padding;
import io.bwbroker.raft.replica.GroupMessage.Request;
import io.bwbroker.raft.replica.GroupMessage.Response;
import io.bwbroker.raft.replica.GroupMessage.StreamState;
import io.bwbroker.raft.replica.GroupMessage.TermEnds;
import io.bwbroker.raft.replica.GroupMessage.TransferProgress;
import io.bwbroker.raft.replica.GroupMessage.UplinkReport;
import io.bwbroker.raft.replica.GroupMessage.UplinkRequest;
import io.bwbroker.raft.storage.LogPosition;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchSnapshotResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.UnalignedMemoryRecords;

/**
 * The wire format within a group: a {@link MessageHeader}, a type byte and the fields of a {@link GroupMessage}. A
 * receiver ignores bytes after the fields that it knows, and extensions of a heartbeat that it does not know.
 */
final class MessageCodec {
    private static final byte HEARTBEAT = 0;
    private static final byte REQUEST = 1;
    private static final byte RESPONSE = 2;
    private static final byte CHUNK_REQUEST = 3;
    private static final byte CHUNK_RESPONSE = 4;
    private static final byte CHUNK_REFUSAL = 5;
    private static final byte FETCH_REQUEST = 6;
    private static final byte RECORDS_RESPONSE = 7;
    private static final byte EARLY_RESPONSE = 8;
    private static final byte HEALTH_REQUEST_EXTENSION = 1;
    private static final byte HEALTH_REPORT_EXTENSION = 2;
    private static final byte LOSS_PROBE_EXTENSION = 3;
    private static final byte LOSS_REPORT_EXTENSION = 4;
    private static final byte TERM_ENDS_EXTENSION = 5;
    private static final byte TRANSFER_PROGRESS_EXTENSION = 6;
    private static final byte COMMIT_REPORT_EXTENSION = 7;
    private static final byte CLOCK_REPORT_EXTENSION = 9;
    private static final byte KEEP_ALIVE_EXTENSION = 10;
    private static final byte PADDING_EXTENSION = 12;
    private static final byte UPLINK_REQUEST_EXTENSION = 14;
    private static final byte UPLINK_REPORT_EXTENSION = 15;
    private static final byte DISK_REPORT_EXTENSION = 63;
    private static final byte FIRST_LIVE_TERM_EXTENSION = 80;
    /** That of the previous release, whose messages end before this field, and which ignores it. */
    private static final int UNANNOUNCED_FORMAT_VERSION = 4;
    /** An upper bound of the type byte and the fixed-size fields of any message. */
    private static final int MAX_FIXED_BYTES = 56;

    /** By their code. */
    private static final List<DiskSpace> DISK_LEVELS = List.of(DiskSpace.SUFFICIENT, DiskSpace.LOW, DiskSpace.CRITICAL);

    private MessageCodec() {}

    static ByteBuffer encodeMessage(MessageHeader header, GroupMessage message) {
        // The frequent messages precede the pattern switch, which is slow without the C2 compiler.
        if (message instanceof Request request && request.data() instanceof FetchRequestData fetch) {
            ByteBuffer output =
                    header.encode(MAX_FIXED_BYTES).put(FETCH_REQUEST).putInt(request.correlationId());
            FetchMessages.writeRequest(fetch, output);
            StreamState stream = request.stream();
            return (stream == null ? output : output.putInt(stream.id()).putLong(stream.echoTimeMs())).flip();
        }
        if (message instanceof Response response && FetchMessages.isRecordsResponse(response.data())) {
            return encodeRecords(header, RECORDS_RESPONSE, response.correlationId(), response.data())
                    .flip();
        }
        ByteBuffer output = switch (message) {
            case EarlyResponse response -> encodeRecords(header, EARLY_RESPONSE, response.streamId(), response.data());
            case Heartbeat heartbeat -> header.encode(MAX_FIXED_BYTES).put(HEARTBEAT);
            case HealthRequest request ->
                encodeExtension(header, HEALTH_REQUEST_EXTENSION, request.neighbours())
                        .put((byte) (request.measuresLoss() ? 1 : 0));
            case HealthReport report ->
                encodeExtension(header, HEALTH_REPORT_EXTENSION, report.reachableNeighbours())
                        .putInt(report.syncMs())
                        .putInt(report.messageCount())
                        .putInt(report.lossCount())
                        .put((byte) (report.ready() ? 1 : 0))
                        .putInt(report.formatVersion());
            case TransferProgress progress ->
                header.encode(MAX_FIXED_BYTES)
                        .put(HEARTBEAT)
                        .put(TRANSFER_PROGRESS_EXTENSION)
                        .put((byte) (progress.stalled() ? 1 : 0));
            case KeepAlive keepAlive ->
                header.encode(MAX_FIXED_BYTES).put(HEARTBEAT).put(KEEP_ALIVE_EXTENSION);
            case UplinkRequest request ->
                header.encode(MAX_FIXED_BYTES)
                        .put(HEARTBEAT)
                        .put(UPLINK_REQUEST_EXTENSION)
                        .putInt(request.bytesPerMs())
                        .putInt(request.maxRoundTripMs());
            case Padding padding ->
                header.encode(MAX_FIXED_BYTES + padding.byteCount())
                        .put(HEARTBEAT)
                        .put(PADDING_EXTENSION)
                        .put(new byte[padding.byteCount()]);
            case UplinkReport report ->
                header.encode(MAX_FIXED_BYTES)
                        .put(HEARTBEAT)
                        .put(UPLINK_REPORT_EXTENSION)
                        .put((byte) (report.passed() ? 1 : 0));
            case CommitReport report ->
                header.encode(MAX_FIXED_BYTES)
                        .put(HEARTBEAT)
                        .put(COMMIT_REPORT_EXTENSION)
                        .putLong(report.position().offset())
                        .putInt(report.position().term())
                        .putLong(report.termChecksum());
            case ClockReport report -> encodeClockReport(header, report);
            case FirstLiveTerm live ->
                header.encode(MAX_FIXED_BYTES)
                        .put(HEARTBEAT)
                        .put(FIRST_LIVE_TERM_EXTENSION)
                        .putInt(live.term());
            case DiskReport report ->
                header.encode(MAX_FIXED_BYTES)
                        .put(HEARTBEAT)
                        .put(DISK_REPORT_EXTENSION)
                        .put((byte) DISK_LEVELS.indexOf(report.level()));
            case LossProbe probe ->
                header.encode(MAX_FIXED_BYTES).put(HEARTBEAT).put(LOSS_PROBE_EXTENSION);
            case LossReport report ->
                header.encode(MAX_FIXED_BYTES)
                        .put(HEARTBEAT)
                        .put(LOSS_REPORT_EXTENSION)
                        .putInt(report.retransmitCount());
            case TermEnds termEnds ->
                header.encode(MAX_FIXED_BYTES + termEnds.encoded().remaining())
                        .put(HEARTBEAT)
                        .put(TERM_ENDS_EXTENSION)
                        .put(termEnds.encoded());
            case Request request -> encodeRaftData(header, REQUEST, request.correlationId(), request.data());
            case Response response -> encodeRaftData(header, RESPONSE, response.correlationId(), response.data());
            case ChunkRequest request ->
                header.encode(MAX_FIXED_BYTES)
                        .put(CHUNK_REQUEST)
                        .putLong(request.transferId())
                        .putInt(request.chunkIndex())
                        .putLong(request.logStart().offset())
                        .putInt(request.logStart().term())
                        .putInt(request.formatVersion());
            case ChunkResponse response ->
                header.encode(MAX_FIXED_BYTES + response.data().size())
                        .put(CHUNK_RESPONSE)
                        .putLong(response.transferId())
                        .putLong(response.position().offset())
                        .putInt(response.position().term())
                        .put((byte) (response.last() ? 1 : 0))
                        .put(response.data().asReadOnlyByteBuffer());
            case ChunkRefusal refusal ->
                header.encode(MAX_FIXED_BYTES).put(CHUNK_REFUSAL).putLong(refusal.transferId());
        };
        return output.flip();
    }

    /** Decodes what follows the header. The result may refer to {@code input}. */
    static GroupMessage decodeMessage(ByteBuffer input) {
        byte type = input.get();
        return switch (type) {
            case HEARTBEAT -> input.hasRemaining() ? decodeExtension(input) : new Heartbeat();
            case REQUEST -> new Request(input.getInt(), decodeRaftData(input, true));
            case RESPONSE -> new Response(input.getInt(), decodeRaftData(input, false));
            case CHUNK_REQUEST ->
                new ChunkRequest(
                        input.getLong(),
                        input.getInt(),
                        new LogPosition(input.getLong(), input.getInt()),
                        decodeFormatVersion(input));
            case CHUNK_RESPONSE ->
                new ChunkResponse(
                        input.getLong(),
                        new LogPosition(input.getLong(), input.getInt()),
                        input.get() != 0,
                        UnsafeByteOperations.unsafeWrap(input));
            case CHUNK_REFUSAL -> new ChunkRefusal(input.getLong());
            case FETCH_REQUEST ->
                new Request(
                        input.getInt(),
                        FetchMessages.readRequest(input),
                        input.hasRemaining() ? new StreamState(input.getInt(), input.getLong()) : null);
            case EARLY_RESPONSE -> new EarlyResponse(input.getInt(), FetchMessages.readRecordsResponse(input));
            case RECORDS_RESPONSE -> new Response(input.getInt(), FetchMessages.readRecordsResponse(input));
            default -> throw new IllegalArgumentException("unknown message type=" + type);
        };
    }

    private static ByteBuffer encodeRecords(MessageHeader header, byte type, int id, ApiMessage response) {
        int bodyBytes = MAX_FIXED_BYTES + FetchMessages.getRecords(response).sizeInBytes();
        return FetchMessages.writeRecordsResponse(
                response, header.encode(bodyBytes).put(type).putInt(id));
    }

    private static ByteBuffer encodeExtension(MessageHeader header, byte extension, BitSet neighbours) {
        byte[] bits = neighbours.toByteArray();
        return header.encode(MAX_FIXED_BYTES + bits.length)
                .put(HEARTBEAT)
                .put(extension)
                .putChar((char) bits.length)
                .put(bits);
    }

    private static ByteBuffer encodeClockReport(MessageHeader header, ClockReport report) {
        ByteBuffer output = header.encode(
                        MAX_FIXED_BYTES + Long.BYTES * report.timesMs().size())
                .put(HEARTBEAT)
                .put(CLOCK_REPORT_EXTENSION)
                .put((byte) report.timesMs().size());
        report.timesMs().forEach(output::putLong);
        return output;
    }

    private static GroupMessage decodeExtension(ByteBuffer input) {
        return switch (input.get()) {
            case HEALTH_REQUEST_EXTENSION -> new HealthRequest(decodeBits(input), input.get() != 0);
            case HEALTH_REPORT_EXTENSION ->
                new HealthReport(
                        decodeBits(input),
                        input.getInt(),
                        input.getInt(),
                        input.getInt(),
                        input.hasRemaining() && input.get() != 0,
                        decodeFormatVersion(input));
            case TRANSFER_PROGRESS_EXTENSION -> new TransferProgress(input.hasRemaining() && input.get() != 0);
            case KEEP_ALIVE_EXTENSION -> new KeepAlive();
            case UPLINK_REQUEST_EXTENSION -> new UplinkRequest(input.getInt(), input.getInt());
            case PADDING_EXTENSION -> new Padding(input.remaining());
            case UPLINK_REPORT_EXTENSION -> new UplinkReport(input.get() != 0);
            case COMMIT_REPORT_EXTENSION ->
                new CommitReport(new LogPosition(input.getLong(), input.getInt()), input.getLong());
            case CLOCK_REPORT_EXTENSION ->
                new ClockReport(
                        Stream.generate(input::getLong).limit(input.get()).toList());
            case FIRST_LIVE_TERM_EXTENSION -> new FirstLiveTerm(input.getInt());
            case DISK_REPORT_EXTENSION -> new DiskReport(DISK_LEVELS.get(input.get()));
            case LOSS_PROBE_EXTENSION -> new LossProbe();
            case LOSS_REPORT_EXTENSION -> new LossReport(input.getInt());
            case TERM_ENDS_EXTENSION -> new TermEnds(input.slice());
            default -> new Heartbeat();
        };
    }

    private static int decodeFormatVersion(ByteBuffer input) {
        return input.hasRemaining() ? input.getInt() : UNANNOUNCED_FORMAT_VERSION;
    }

    private static BitSet decodeBits(ByteBuffer input) {
        byte[] bits = new byte[input.getChar()];
        input.get(bits);
        return BitSet.valueOf(bits);
    }

    private static ByteBuffer encodeRaftData(MessageHeader header, byte type, int correlationId, ApiMessage data) {
        if (data instanceof FetchSnapshotResponseData response) {
            convertSnapshotRecords(response);
        }
        short version = data.highestSupportedVersion();
        ObjectSerializationCache cache = new ObjectSerializationCache();
        ByteBuffer output = header.encode(MAX_FIXED_BYTES + data.size(cache, version));
        output.put(type).putInt(correlationId).putShort(data.apiKey()).putShort(version);
        data.write(new ByteBufferAccessor(output), cache, version);
        return output;
    }

    /** Only {@link MemoryRecords} serialize, and an error response has no records at all (KAFKA-21908). */
    private static void convertSnapshotRecords(FetchSnapshotResponseData response) {
        for (var topic : response.topics()) {
            for (var partition : topic.partitions()) {
                if (partition.unalignedRecords() instanceof UnalignedMemoryRecords records) {
                    partition.setUnalignedRecords(MemoryRecords.readableRecords(records.buffer()));
                } else if (partition.unalignedRecords() == null) {
                    partition.setUnalignedRecords(MemoryRecords.EMPTY);
                }
            }
        }
    }

    private static ApiMessage decodeRaftData(ByteBuffer input, boolean request) {
        ApiKeys apiKey = ApiKeys.forId(input.getShort());
        ApiMessage data = switch (apiKey) {
            case FETCH, FETCH_SNAPSHOT, VOTE, BEGIN_QUORUM_EPOCH, END_QUORUM_EPOCH ->
                request ? apiKey.messageType.newRequest() : apiKey.messageType.newResponse();
            default -> throw new IllegalArgumentException("unexpected apiKey=" + apiKey);
        };
        short version = input.getShort();
        if (version != data.highestSupportedVersion()) {
            throw new IllegalArgumentException(
                    "apiKey=" + apiKey + " has version=" + version + ", expected " + data.highestSupportedVersion());
        }
        data.read(new ByteBufferAccessor(input), version);
        return data;
    }
}
