package io.bwbroker.raft.replica;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.raft.RaftMessage;
import org.apache.kafka.raft.RaftMessageQueue;

/** The library's inbox. It never blocks: it records how long the library would have waited. */
final class InlineMessageQueue implements RaftMessageQueue {
    private record Entry(RaftMessage message, CompletableFuture<RaftMessage> future) implements QueueEntry {}

    private final Queue<QueueEntry> entries = new ArrayDeque<>();
    private long lastTimeoutMs;

    /** Returns how long the library can stay idle after its last poll. */
    long getIdleTimeMs() {
        return entries.isEmpty() ? lastTimeoutMs : 0;
    }

    @Override
    public Optional<QueueEntry> poll(long timeoutMs) {
        QueueEntry entry = entries.poll();
        // The timeout predates the message. Any message but a fetch request can change the library's state.
        boolean timeoutValid = entry == null || entry.message().data() instanceof FetchRequestData;
        lastTimeoutMs = timeoutValid ? timeoutMs : 0;
        return Optional.ofNullable(entry);
    }

    @Override
    public CompletionStage<RaftMessage> add(RaftMessage message) {
        Entry entry = new Entry(message, new CompletableFuture<>());
        entries.add(entry);
        return entry.future;
    }

    @Override
    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Has no effect, because {@link RaftEngine} polls the library after every call that wakes it. */
    @Override
    public void wakeup() {}
}
