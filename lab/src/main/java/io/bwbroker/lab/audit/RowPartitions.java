package io.bwbroker.lab.audit;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoException;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.serializers.ImmutableCollectionsSerializers;
import com.google.common.primitives.ImmutableLongArray;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.Refusal;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Temporary files of rows, partitioned by a hash of the reservation ID, so that the audit joins one partition at a time
 * in memory. The rows that one thread adds keep their order. Thread-safe.
 */
final class RowPartitions implements AutoCloseable {
    static final int PARTITION_COUNT = 251;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final ThreadLocal<Kryo> KRYO = ThreadLocal.withInitial(RowPartitions::createKryo);

    private record Partition(FileChannel file, Output output) {}

    private final List<Partition> partitions = new ArrayList<>();

    RowPartitions() {
        try {
            while (partitions.size() < PARTITION_COUNT) {
                FileChannel file =
                        FileChannel.open(Files.createTempFile("bwbroker-audit-", ""), READ, WRITE, DELETE_ON_CLOSE);
                partitions.add(new Partition(file, new Output(Channels.newOutputStream(file), BUFFER_BYTES)));
            }
        } catch (IOException failure) {
            close();
            throw describeFailure(failure);
        }
    }

    void addRow(Row row) {
        Partition partition = partitions.get(Math.floorMod(row.reservationId().hashCode(), PARTITION_COUNT));
        synchronized (partition) {
            try {
                KRYO.get().writeClassAndObject(partition.output, row);
            } catch (KryoException failure) {
                throw describeFailure(failure);
            }
        }
    }

    /** No row may be added afterwards. */
    void forEachRow(int partitionIndex, Consumer<Row> consumer) {
        Partition partition = partitions.get(partitionIndex);
        Kryo kryo = KRYO.get();
        synchronized (partition) {
            try {
                partition.output.flush();
                Input input = new Input(Channels.newInputStream(partition.file.position(0)), BUFFER_BYTES);
                while (!input.end()) {
                    consumer.accept((Row) kryo.readClassAndObject(input));
                }
            } catch (IOException | KryoException failure) {
                throw describeFailure(failure);
            }
        }
    }

    @Override
    public void close() {
        try {
            for (Partition partition : partitions) {
                partition.file.close();
            }
        } catch (IOException failure) {
            throw describeFailure(failure);
        }
    }

    private static CommandException describeFailure(Exception failure) {
        return new CommandException(
                "cannot use temporary files in java.io.tmpdir=" + System.getProperty("java.io.tmpdir") + ": " + failure,
                failure);
    }

    private static Kryo createKryo() {
        Kryo kryo = new Kryo();
        // Any other implementation of List is written with its class name.
        kryo.setRegistrationRequired(false);
        ImmutableCollectionsSerializers.registerSerializers(kryo);
        Stream.of(Row.class.getNestMembers()).forEach(kryo::register);
        Stream.of(OriginRecord.class.getNestMembers()).forEach(kryo::register);
        Stream.of(Allocation.class, Refusal.class, Progress.class, Instant.class, ArrayList.class)
                .forEach(kryo::register);
        kryo.register(ImmutableLongArray.class, new Serializer<ImmutableLongArray>() {
            @Override
            public void write(Kryo unused, Output output, ImmutableLongArray amounts) {
                output.writeVarInt(amounts.length(), true);
                output.writeLongs(amounts.toArray(), 0, amounts.length(), true);
            }

            @Override
            public ImmutableLongArray read(Kryo unused, Input input, Class<? extends ImmutableLongArray> type) {
                return ImmutableLongArray.copyOf(input.readLongs(input.readVarInt(true), true));
            }
        });
        return kryo;
    }
}
