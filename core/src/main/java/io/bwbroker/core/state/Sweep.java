package io.bwbroker.core.state;

import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bulk work as a pass over stored rows. It visits one page for each round of replication, and reads the next one only while fewer
 * than a window of the {@link Outbox} entries that it has caused await their answer. The rows are the durable record of what remains,
 * so a new leader simply starts another pass.
 */
public final class Sweep<T> {
    public static final int PAGE_SIZE = 128;

    static final int WINDOW_SIZE = 3 * PAGE_SIZE;

    /** Runs off the state thread, so it may capture only immutable values. The empty cursor starts a pass. */
    @Immutable
    public interface PageReader<T> {
        Page<T> readPage(History history, ByteString cursor);
    }

    private final StoreReader reader;
    private final Supplier<PageReader<T>> passStarter;
    private final Consumer<T> visitor;
    private final List<Runnable> idleActions = new ArrayList<>();
    private Runnable completionListener = () -> {};
    private @Nullable SweepQueue queue;
    private LongSupplier priority = () -> 0;

    /** Null between passes. */
    private @Nullable PageReader<T> pageReader;
    /** Null once the pass has visited its last page. */
    private @Nullable ByteString cursor;

    private int entryCount;
    /** The entries that have neither timed out nor been deferred. */
    private int windowCount;

    private boolean reading;
    private boolean repeating;
    private boolean interrupted;
    private boolean cancelled;

    /**
     * @param passStarter runs at the start of each pass
     * @param visitor receives each row as it was stored, which may have changed since
     */
    public Sweep(StoreReader reader, Supplier<PageReader<T>> passStarter, Consumer<T> visitor) {
        this.reader = reader;
        this.passStarter = passStarter;
        this.visitor = visitor;
    }

    /** {@code listener} runs when a pass has ended and every entry that it has caused is answered. */
    public void setCompletionListener(Runnable listener) {
        completionListener = listener;
    }

    /** Reads each page in its turn in {@code newQueue}. Call it before the first pass. */
    public void joinQueue(SweepQueue newQueue, LongSupplier newPriority) {
        queue = newQueue;
        priority = newPriority;
    }

    /** Starts a pass, which sees every record appended so far. If one is running, the new one follows it. */
    public void start() {
        repeating = pageReader != null;
        if (!repeating && !cancelled) {
            interrupted = false;
            cursor = ByteString.EMPTY;
            getOutbox().trackEntries(this, () -> pageReader = passStarter.get());
            advance();
        }
    }

    /** Reads no further page until {@link #resume}, for a visitor whose work outlasts its call. */
    public void suspend() {
        countEntries(1, WINDOW_SIZE);
    }

    public void resume() {
        countEntries(-1, -WINDOW_SIZE);
    }

    /** Visits no more rows. */
    public void cancel() {
        cancelled = true;
        cursor = null;
    }

    /** Runs {@code action} once no pass is running. Entries that have timed out do not keep a pass running. */
    public void runWhenIdle(Runnable action) {
        if (pageReader == null) {
            action.run();
        } else {
            idleActions.add(action);
        }
    }

    void markInterrupted() {
        interrupted = true;
    }

    void countEntries(int entryChange, int windowChange) {
        entryCount += entryChange;
        windowCount += windowChange;
        if (queue != null) {
            queue.addWindowCount(windowChange);
        }
        if (entryChange <= 0) {
            reader.scheduler().enqueue(this::advance);
        }
    }

    long getPriority() {
        return priority.getAsLong();
    }

    boolean isAtFirstPage() {
        return ByteString.EMPTY.equals(cursor);
    }

    boolean canReadPage() {
        return !reading && pageReader != null && cursor != null && windowCount < WINDOW_SIZE;
    }

    /** Requires {@link #canReadPage}. */
    void readPage() {
        PageReader<T> pass = Objects.requireNonNull(pageReader);
        ByteString from = Objects.requireNonNull(cursor);
        reading = true;
        reader.readHistory(history -> pass.readPage(history, from), this::visitPage);
    }

    private void advance() {
        if (!canReadPage()) {
            if (!reading && cursor == null && windowCount == 0) {
                finishPass();
            }
        } else if (queue == null) {
            readPage();
        } else {
            queue.requestPage(this);
        }
    }

    private void visitPage(Page<T> page) {
        visitRows(page.rows().iterator(), page.nextCursor());
    }

    private void visitRows(Iterator<T> rows, @Nullable ByteString nextCursor) {
        LeaderLog log = reader.log();
        long maxAppendedBytes = log.getAppendedBytes() + LeaderLog.MAX_BATCH_BYTES;
        long deadlineMs = reader.scheduler().getMonotonicMs() + LeaderLog.MAX_BATCH_MS;
        getOutbox().trackEntries(this, () -> {
            while (!cancelled && rows.hasNext() && log.getAppendedBytes() < maxAppendedBytes) {
                visitor.accept(rows.next());
                if (reader.scheduler().getMonotonicMs() >= deadlineMs) {
                    break;
                }
            }
        });
        if (!cancelled && rows.hasNext()) {
            log.runWhenAllDurable(() -> reader.scheduler().schedule(0, () -> visitRows(rows, nextCursor)));
            return;
        }
        reading = false;
        if (queue != null) {
            queue.finishPage(this);
        }
        cursor = cancelled ? null : nextCursor;
        advance();
    }

    private void finishPass() {
        pageReader = null;
        if (repeating && !cancelled) {
            start();
            return;
        }
        idleActions.forEach(reader.scheduler()::enqueue);
        idleActions.clear();
        if (entryCount == 0 && !interrupted && !cancelled) {
            // So that the listener runs once for each pass.
            interrupted = true;
            completionListener.run();
        }
    }

    private Outbox getOutbox() {
        return reader.scheduler().getOutbox();
    }
}
