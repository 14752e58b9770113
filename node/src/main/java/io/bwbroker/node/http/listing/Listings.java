package io.bwbroker.node.http.listing;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.json.Json;
import io.bwbroker.proto.Credential;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.StoreSnapshot;
import io.netty.channel.EventLoop;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Streams long responses. A worker encodes one chunk, the state thread sends it, and the next chunk is encoded only
 * when the socket has taken that one. Methods are called on the state thread.
 */
public final class Listings {
    public static final String NDJSON = "application/x-ndjson";

    private static final int CHUNK_BYTES = 64 << 10;

    /** Of one caller. A chunk ends only after a whole document, and a feed's has up to several megabytes. */
    private static final int MAX_UNSENT_BYTES = 8 << 20;

    private record Chunk(byte[] data, boolean last) {}

    private static final class ChunkBuffer extends ByteArrayOutputStream {
        /** Unlike {@link #reset}, it frees the space that a large document has needed. */
        byte[] removeBytes() {
            byte[] bytes = toByteArray();
            reset();
            if (buf.length > 2 * CHUNK_BYTES) {
                buf = new byte[CHUNK_BYTES];
            }
            return bytes;
        }
    }

    private final ReplicaStore store;
    private final EventLoop stateLoop;
    private final Executor worker;
    private final ApiLimits limits;
    private final Multiset<String> callers = HashMultiset.create();
    private final Map<String, EncodingQueue> queuesByCaller = new HashMap<>();

    public Listings(ReplicaStore store, EventLoop stateLoop, Executor worker, ApiLimits limits) {
        this.store = store;
        this.stateLoop = stateLoop;
        this.worker = worker;
        this.limits = limits;
    }

    /** Answers {@code call} from a snapshot that is opened at once. {@code createSource} must not throw. */
    public void streamSnapshot(ApiCall call, CharSequence contentType, Function<History, ChunkSource> createSource) {
        streamStore(call, contentType, snapshot -> createSource.apply(new History(snapshot)));
    }

    /** As {@link #streamSnapshot}, for a source that reads raw rows. */
    public void streamStore(ApiCall call, CharSequence contentType, Function<StoreSnapshot, ChunkSource> createSource) {
        if (admitListing(call)) {
            StoreSnapshot snapshot = store.openSnapshot();
            new Listing(call, contentType, createSource.apply(snapshot), snapshot).start();
        }
    }

    public void streamSource(ApiCall call, CharSequence contentType, ChunkSource source) {
        if (admitListing(call)) {
            new Listing(call, contentType, source, null).start();
        }
    }

    /** A customer's tokens count as one caller, and each operator token as its own. */
    private static String getCaller(ApiCall call) {
        Credential credential = call.getCredential();
        return credential.getCustomer().isEmpty() ? "operator/" + credential.getId() : credential.getCustomer();
    }

    /** A caller may hold as many slots as remain free, and always one, so no set of callers blocks another caller. */
    private boolean admitListing(ApiCall call) {
        int openCount = callers.count(getCaller(call));
        int freeCount = 2 * limits.maxListingCount() - callers.size();
        if (openCount < Math.max(1, freeCount)) {
            return true;
        }
        call.respond(Response.createProblem(429, "the caller already has " + openCount + " unfinished listings"));
        return false;
    }

    /** Encodes the chunks of one caller's listings in turn, while few enough bytes wait for that caller's sockets. */
    private static final class EncodingQueue {
        private final Deque<Listing> waiting = new ArrayDeque<>();
        private long unsentBytes;
        private boolean busy;

        void encodeNextChunk() {
            if (!busy && unsentBytes < MAX_UNSENT_BYTES && !waiting.isEmpty()) {
                busy = true;
                waiting.remove().startEncoding();
            }
        }
    }

    private final class Listing {
        private final EncodingQueue queue;
        private final ApiCall call;
        private final Exchange exchange;
        private final CharSequence contentType;
        private final ChunkSource source;
        private final @Nullable StoreSnapshot snapshot;
        private final ChunkBuffer buffer = new ChunkBuffer();
        private int unsentBytes;
        private @Nullable JsonGenerator generator;
        /** Has no value, so that a listing which waits for its turn does not retain its last chunk. */
        private CompletableFuture<?> encoding = CompletableFuture.allOf();

        private boolean streaming;

        Listing(ApiCall call, CharSequence contentType, ChunkSource source, @Nullable StoreSnapshot snapshot) {
            this.call = call;
            this.queue = queuesByCaller.computeIfAbsent(getCaller(call), _ -> new EncodingQueue());
            this.exchange = call.getExchange();
            this.contentType = source.selectContentType(Objects.toString(exchange.getAccept(), ""), contentType);
            this.source = source;
            this.snapshot = snapshot;
        }

        void start() {
            callers.add(getCaller(call));
            requestChunk();
            exchange.setCloseListener(this::close);
        }

        private void requestChunk() {
            if (streaming && exchange.isClosed()) {
                return;
            }
            if (source.hasTotalTimeout()
                    && TimeUnit.NANOSECONDS.toMillis(call.getElapsedNanos()) > limits.listingTimeoutMs()) {
                call.respond(Response.createProblem(503, "the listing took over " + limits.listingTimeoutMs() + " ms"));
                return;
            }
            queue.waiting.add(this);
            setUnsentBytes(0);
        }

        private void startEncoding() {
            CompletableFuture<Chunk> result = CompletableFuture.supplyAsync(this::encodeChunk, worker)
                    .whenCompleteAsync(
                            (chunk, _) -> {
                                queue.busy = false;
                                setUnsentBytes(chunk == null ? 0 : chunk.data().length);
                            },
                            stateLoop);
            encoding = CompletableFuture.allOf(result);
            call.await(result, this::sendChunk);
        }

        private void setUnsentBytes(int byteCount) {
            queue.unsentBytes += byteCount - unsentBytes;
            unsentBytes = byteCount;
            queue.encodeNextChunk();
        }

        /** Runs on a worker thread. */
        private Chunk encodeChunk() {
            if (generator == null) {
                generator = Json.createGenerator(buffer);
            }
            try {
                boolean last = !source.writeChunk(generator, () -> buffer.size() >= CHUNK_BYTES);
                generator.flush();
                return new Chunk(buffer.removeBytes(), last);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void sendChunk(Chunk chunk) {
            if (call.isTokenRevoked()) {
                call.respond(Response.createProblem(503, "the token is being revoked"));
                return;
            }
            if (chunk.last() && !streaming) {
                call.respond(new Response(200, contentType, chunk.data()));
                return;
            }
            if (!streaming) {
                streaming = true;
                call.beginStream(contentType);
            }
            if (chunk.last()) {
                exchange.endStream(chunk.data());
            } else if (chunk.data().length == 0) {
                requestChunk();
            } else {
                exchange.writeChunk(chunk.data(), this::requestChunk);
            }
        }

        /** The snapshot stays open until a worker that is reading it has finished. */
        private void close() {
            if (queue.waiting.remove(this) && !streaming) {
                call.respond(Response.createProblem(503, "the client closed the call before its listing began"));
            }
            encoding.whenCompleteAsync(
                    (_, _) -> {
                        setUnsentBytes(0);
                        if (callers.remove(getCaller(call), 1) == 1) {
                            queuesByCaller.remove(getCaller(call));
                        }
                        if (snapshot != null) {
                            snapshot.close();
                        }
                    },
                    stateLoop);
        }
    }
}
