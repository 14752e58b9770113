package io.bwbroker.node.peer;

import io.bwbroker.node.network.Channels;
import io.bwbroker.node.security.PeerName;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats connection attempts to one node. It has a timer only while it is started. */
final class Dialler {
    /** While SYNs get no answer, attempts overlap at this interval, so a healed partition is noticed within it. */
    private static final long PARALLEL_ATTEMPT_INTERVAL_MS = 200;

    /** A restart of the peer is routine, so only longer failures are logged. */
    private static final long WARNING_DELAY_MS = 5000;

    private static final long WARNING_INTERVAL_MS = 300_000;
    private static final long NO_FAILURE = Long.MAX_VALUE;
    private static final Logger LOG = LoggerFactory.getLogger(Dialler.class);

    /** The first attempt starts after a random delay in the given range. The interval then doubles up to its maximum. */
    record Schedule(long minDelayMs, long maxDelayMs, long minIntervalMs, long maxIntervalMs) {}

    private final PeerName peer;
    private final EventLoop eventLoop;
    private final Function<InetSocketAddress, ChannelFuture> connectFunction;
    private final List<Channel> attempts = new ArrayList<>();
    private List<InetSocketAddress> addresses = List.of();
    private @Nullable Future<?> timer;
    private long attemptCount;
    private long lastAttemptTimeMs = getMonotonicMs() - TimeUnit.HOURS.toMillis(1);

    private long nextWarningTimeMs = NO_FAILURE;

    Dialler(PeerName peer, EventLoop eventLoop, Function<InetSocketAddress, ChannelFuture> connectFunction) {
        this.peer = peer;
        this.eventLoop = eventLoop;
        this.connectFunction = connectFunction;
    }

    /** Attempts use {@code addresses} in rotation. */
    void setAddresses(List<InetSocketAddress> addresses) {
        this.addresses = addresses;
    }

    /** Replaces the previous schedule. The next attempt starts no sooner than {@code minDelayMs} from now. */
    void start(Schedule schedule, long minDelayMs) {
        stop();
        long randomDelayMs = ThreadLocalRandom.current().nextLong(schedule.minDelayMs(), schedule.maxDelayMs() + 1);
        // This limits the handshake rate with a peer that closes every connection at once.
        long remainingIntervalMs = lastAttemptTimeMs + schedule.minIntervalMs() - getMonotonicMs();
        scheduleAttempt(
                Math.max(minDelayMs, Math.max(randomDelayMs, remainingIntervalMs)), schedule.minIntervalMs(), schedule);
    }

    /** Attempts in progress continue. */
    void stop() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }

    /** Returns whether an attempt has a TCP connection. */
    boolean hasActiveAttempt() {
        return attempts.stream().anyMatch(Channel::isActive);
    }

    void closeAttemptsExcept(@Nullable Channel keptChannel) {
        for (Channel attempt : List.copyOf(attempts)) {
            if (attempt != keptChannel) {
                Channels.abortChannel(attempt);
            }
        }
        nextWarningTimeMs = NO_FAILURE;
    }

    private void scheduleAttempt(long delayMs, long nextIntervalMs, Schedule schedule) {
        timer = eventLoop.schedule(
                () -> {
                    scheduleAttempt(nextIntervalMs, Math.min(2 * nextIntervalMs, schedule.maxIntervalMs()), schedule);
                    if (isAttemptDue()) {
                        startAttempt();
                    }
                },
                delayMs,
                TimeUnit.MILLISECONDS);
    }

    private boolean isAttemptDue() {
        return attempts.isEmpty()
                || (!hasActiveAttempt() && getMonotonicMs() - lastAttemptTimeMs >= PARALLEL_ATTEMPT_INTERVAL_MS);
    }

    private void startAttempt() {
        lastAttemptTimeMs = getMonotonicMs();
        InetSocketAddress address = addresses.get((int) (attemptCount++ % addresses.size()));
        ChannelFuture connectFuture = connectFunction.apply(address);
        connectFuture.addListener(result -> recordResult(address, result.cause()));
        Channel channel = connectFuture.channel();
        // Without a free file descriptor, Netty returns a placeholder channel that never closes.
        if (connectFuture.cause() == null) {
            attempts.add(channel);
            channel.closeFuture().addListener(_ -> attempts.remove(channel));
        }
    }

    /** {@code failure} is null if TCP has connected. The {@link Connector} logs a failure of the handshake. */
    private void recordResult(InetSocketAddress address, @Nullable Throwable failure) {
        long nowMs = getMonotonicMs();
        if (failure == null) {
            nextWarningTimeMs = NO_FAILURE;
        } else if (nextWarningTimeMs == NO_FAILURE) {
            nextWarningTimeMs = nowMs + WARNING_DELAY_MS;
        } else if (nowMs >= nextWarningTimeMs) {
            nextWarningTimeMs = nowMs + WARNING_INTERVAL_MS;
            LOG.warn(
                    "event=peer_unreachable peer={} host={} port={} cause={}",
                    peer,
                    address.getHostString(),
                    address.getPort(),
                    UntrustedText.sanitize(failure.toString()));
        }
    }

    private static long getMonotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
