package io.bwbroker.lab.load;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.SerializedString;
import io.bwbroker.cli.support.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * Writes the client history that the audit reads: newline-delimited JSON with a header line and then one line for
 * each response. A thread of its own does the writing, so that no event loop waits for the disk.
 */
public final class HistoryWriter implements Consumer<Answer>, AutoCloseable {
    public static final int FORMAT_VERSION = 1;

    private static final JsonFactory JSON = new JsonFactory();
    private static final int POLL_PERIOD_MS = 10;

    private final Path file;
    private final String customer;
    private final JsonGenerator output;
    private final Queue<Answer> queue = new ConcurrentLinkedQueue<>();
    private final FutureTask<Boolean> writerTask = new FutureTask<>(this::writeAnswers);
    private final long originNanos = System.nanoTime();
    private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private volatile boolean closed;

    public HistoryWriter(Path file, String customer) {
        this.file = file;
        this.customer = customer;
        try {
            output = JSON.createGenerator(Files.newOutputStream(file));
        } catch (IOException failure) {
            throw new CommandException("cannot create history file " + file + ": " + failure, failure);
        }
        output.setRootValueSeparator(new SerializedString("\n"));
        Thread.ofPlatform().name("history-writer").daemon().start(writerTask);
    }

    @Override
    public void accept(Answer answer) {
        if (!writerTask.isDone()) {
            queue.add(answer);
        }
    }

    private boolean writeAnswers() throws IOException, InterruptedException {
        try (output) {
            output.writeStartObject();
            output.writeNumberField("format_version", FORMAT_VERSION);
            output.writeEndObject();
            while (!closed || !queue.isEmpty()) {
                Answer answer = queue.poll();
                if (answer == null) {
                    Thread.sleep(POLL_PERIOD_MS);
                } else {
                    writeAnswer(answer);
                }
            }
            output.writeRaw('\n');
        }
        return true;
    }

    private void writeAnswer(Answer answer) throws IOException {
        LoadCall call = answer.call();
        output.writeStartObject();
        output.writeStringField("reservation_id", call.domain() + "/" + customer + "/" + call.requestId());
        output.writeStringField("method", call.kind().method);
        output.writeNumberField("sent_us", convertToEpochMicros(answer.sentNanos()));
        output.writeNumberField("received_us", convertToEpochMicros(answer.receivedNanos()));
        output.writeNumberField("status", Math.max(answer.status(), 0));
        if (!call.body().isEmpty()) {
            output.writeFieldName("request");
            output.writeRawValue(call.body());
        }
        if (answer.body().length > 0) {
            output.writeFieldName("response");
            try (JsonParser body = JSON.createParser(answer.body())) {
                body.nextToken();
                output.copyCurrentStructure(body);
            } catch (JsonProcessingException notJson) {
                throw new IOException("response with status " + answer.status() + " is not JSON: " + call, notJson);
            }
        }
        output.writeEndObject();
    }

    private long convertToEpochMicros(long nanos) {
        return originMicros + (nanos - originNanos) / 1_000;
    }

    /** Writes the queued answers and closes the file. */
    @Override
    public void close() {
        closed = true;
        try {
            writerTask.get();
        } catch (ExecutionException failure) {
            throw new CommandException("cannot write history file " + file + ": " + failure.getCause(), failure);
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted while writing history file " + file, interruption);
        }
    }
}
