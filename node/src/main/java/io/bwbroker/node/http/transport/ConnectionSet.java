package io.bwbroker.node.http.transport;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The connections that one event loop serves, and the limits that hold across them. Used on that loop. */
public final class ConnectionSet {
    /** What the connections need from the layer above. */
    public interface Handler {
        /** Receives a complete request and answers it, possibly later. Must not throw. */
        void handleRequest(ClientExchange exchange);

        /** Sees a request before its body. */
        default void inspectHead(ClientExchange exchange) {}

        /** Returns whether this node knows the token in {@code authorization}. */
        boolean isAuthenticated(@Nullable AsciiString authorization);

        /** Is called only for a body above {@link ApiLimits#MAX_BODY_BYTES}, which applies if the result is lower. */
        int getMaxBodyBytes(Exchange exchange);

        @Nullable
        AsciiString getLeaderUrl();

        void countResponse(int status);

        void reportFatalError(Throwable error);
    }

    /** A response up to this size is hardly larger than the problem that would replace it. */
    private static final int MAX_UNCHARGED_RESPONSE_BYTES = 1 << 10;

    /** Concurrent, because an exchange may close after its connection has moved to another loop. */
    private final Multiset<AsciiString> unsentBytesByAuthorization = ConcurrentHashMultiset.create();

    private final RetryDelay retryDelay = new RetryDelay(readClockMs());
    private final EventLoop eventLoop;
    private final ApiLimits limits;
    private final Handler handler;
    private final Set<Connection> connections = new HashSet<>();
    private final TurnScheduler scheduler;
    private final long maxBufferedBytes;
    private final long tickMs;
    private Consumer<Channel> removalListener = _ -> {};
    private boolean ticking;
    private boolean evictionScheduled;
    private volatile long timeMs;
    private long bufferedBytes;
    private int exchangeCount;

    public ConnectionSet(EventLoop eventLoop, ApiLimits limits, long maxBufferedBytes, Handler handler) {
        this.eventLoop = eventLoop;
        this.limits = limits;
        this.handler = handler;
        this.scheduler = new TurnScheduler(eventLoop);
        this.maxBufferedBytes = maxBufferedBytes;
        this.tickMs = limits.requestTimeoutMs() / 4;
    }

    public void close() {
        List.copyOf(connections).forEach(Connection::close);
    }

    void add(Connection connection) {
        connections.add(connection);
        addBufferedBytes(connection.getBufferedBytes());
        addExchangeCount(connection.getExchangeCount());
        scheduleTick();
    }

    void remove(Connection connection) {
        connections.remove(connection);
        addBufferedBytes(-connection.getBufferedBytes());
        addExchangeCount(-connection.getExchangeCount());
        removalListener.accept(connection.getChannel());
    }

    void setRemovalListener(Consumer<Channel> listener) {
        removalListener = listener;
    }

    /** Returns false if no connection is idle. */
    boolean closeLongestIdleConnection() {
        Optional<Connection> idle =
                connections.stream().filter(Connection::isIdle).max(Comparator.comparingLong(Connection::getIdleMs));
        idle.ifPresent(Connection::close);
        return idle.isPresent();
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    TurnScheduler getScheduler() {
        return scheduler;
    }

    ApiLimits getLimits() {
        return limits;
    }

    /** Returns a coarse time that counts ticks, so that a pause of this process times out no client. */
    long getElapsedMs() {
        return timeMs;
    }

    Handler getHandler() {
        return handler;
    }

    /** An overloaded node reads late, which keeps a client from sending a body, so it sheds the request instead. */
    Response createRequestTimeout() {
        return Response.createProblem(
                retryDelay.hasShedWithin(limits.requestTimeoutMs(), readClockMs()) ? 429 : 408,
                "the request was not complete after " + limits.requestTimeoutMs() + " ms");
    }

    void addBufferedBytes(long byteCount) {
        bufferedBytes += byteCount;
        scheduleEviction();
    }

    void addExchangeCount(int count) {
        exchangeCount += count;
        scheduleEviction();
    }

    private void scheduleEviction() {
        if ((bufferedBytes > maxBufferedBytes || exchangeCount > ApiLimits.MAX_EXCHANGE_COUNT) && !evictionScheduled) {
            evictionScheduled = true;
            eventLoop.execute(this::evictLargestConnections);
        }
    }

    /** Responses count toward their token's share only while the buffers are filling. */
    boolean isResponseCharged(int byteCount) {
        return byteCount > MAX_UNCHARGED_RESPONSE_BYTES && bufferedBytes > maxBufferedBytes / 8;
    }

    /**
     * Returns the action that ends the charge, or null if the token would have more unsent bytes than remain free. A
     * follower's connection carries the calls of all tokens, so one token must not get it evicted.
     */
    @Nullable
    Runnable tryChargeResponse(AsciiString authorization, int byteCount) {
        int unsentBytes = unsentBytesByAuthorization.count(authorization);
        if (unsentBytes + byteCount > maxBufferedBytes - bufferedBytes) {
            return null;
        }
        unsentBytesByAuthorization.add(authorization, byteCount);
        return () -> unsentBytesByAuthorization.remove(authorization, byteCount);
    }

    private void evictLargestConnections() {
        while (bufferedBytes > maxBufferedBytes) {
            findLargestConnection(Connection::getBufferedBytes).abort();
        }
        while (exchangeCount > ApiLimits.MAX_EXCHANGE_COUNT) {
            findLargestConnection(Connection::getExchangeCount).abort();
        }
        evictionScheduled = false;
    }

    /** Compares the callers first, so that one with many small connections does not get another's large one closed. */
    private Connection findLargestConnection(ToLongFunction<Connection> size) {
        Map<Object, Long> sizesByCaller = connections.stream()
                .collect(Collectors.groupingBy(Connection::getCaller, Collectors.summingLong(size)));
        return Collections.max(
                connections,
                Comparator.comparingLong(
                                (Connection connection) -> sizesByCaller.getOrDefault(connection.getCaller(), 0L))
                        .thenComparingLong(size));
    }

    private void scheduleTick() {
        if (!ticking && !connections.isEmpty()) {
            ticking = true;
            eventLoop.schedule(this::runTick, tickMs, TimeUnit.MILLISECONDS);
        }
    }

    private void runTick() {
        ticking = false;
        timeMs = getElapsedMs() + tickMs;
        scheduleTick();
        for (Connection connection : List.copyOf(connections)) {
            connection.enforceTimeouts();
        }
    }

    /** Counts a response. For a 429 it returns the seconds after which the client should retry, and otherwise 0. */
    int countResponse(int status) {
        handler.countResponse(status);
        if (status == 429) {
            return retryDelay.countShedRequest(readClockMs());
        }
        retryDelay.countServedRequest(readClockMs());
        return 0;
    }

    private static long readClockMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
