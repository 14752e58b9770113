package io.bwbroker.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.api.NeighbourListener;
import io.bwbroker.core.signalling.FeatureLevels;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.network.EventLoops;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.Evidence;
import io.bwbroker.proto.FormerNeighbour;
import io.bwbroker.proto.Signal;
import io.bwbroker.raft.replica.GroupTransport;
import io.bwbroker.raft.replica.Replica;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;

/** A {@link PeerNetwork} on its own event loop, which records what its listeners receive. */
final class TestPeer implements AutoCloseable, NeighbourListener, GroupTransport.Listener {
    static final int TIMEOUT_S = 60;
    /** The first signal of a session. */
    static final Signal EVIDENCE = createEvidenceSignal(Evidence.newBuilder().setFeatureLevel(FeatureLevels.CURRENT));

    final NodeConfig config;
    final PeerNetwork network;
    /** "+NAME" for a connection and "-NAME" for a disconnection, where NAME is a domain ID or a member index. */
    final List<String> events = new CopyOnWriteArrayList<>();

    final BlockingQueue<Signal> signals = new LinkedBlockingQueue<>();
    final BlockingQueue<ByteBuffer> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final EventLoop eventLoop = new MultiThreadIoEventLoopGroup(1, Transports.createIoHandlerFactory()).next();
    private final EventLoops loops;
    private CountDownLatch resumeLatch = new CountDownLatch(0);

    TestPeer(NodeConfig config, @Nullable Directory directory, boolean useIoThreads) {
        loops = EventLoops.create(eventLoop, useIoThreads);
        this.config = config;
        network = new PeerNetwork(config, NodeIdentity.load(config), loops, ForkJoinPool.commonPool());
        callOnLoop(() -> {
                    network.setNeighbourListener(this);
                    network.setFatalErrorHandler(fatalErrors::add);
                    network.getGroupTransport().setListener(this);
                    if (directory != null) {
                        network.setDirectory(directory, List.of());
                    }
                    return network.bind();
                })
                .syncUninterruptibly();
    }

    static void waitUntil(ThrowingRunnable assertion) {
        Awaitility.await()
                .dontCatchUncaughtExceptions()
                .pollInterval(5, TimeUnit.MILLISECONDS)
                .atMost(TIMEOUT_S, TimeUnit.SECONDS)
                .untilAsserted(assertion);
    }

    static Signal createSignal(long number) {
        return Signal.newBuilder().setReleasedAtS(number).build();
    }

    static Signal createEvidenceSignal(Evidence.Builder evidence) {
        return Signal.newBuilder()
                .setBorderMessage(
                        BorderMessage.newBuilder().setEvidence(evidence).build().toByteString())
                .build();
    }

    <T> T callOnLoop(Callable<T> task) {
        return eventLoop.submit(task).syncUninterruptibly().getNow();
    }

    void runOnLoop(Runnable task) {
        eventLoop.submit(task).syncUninterruptibly();
    }

    TestPeer becomeLeader(int term) {
        runOnLoop(() -> network.setStatus(new Replica.Status(Replica.Role.LEADER, term, config.getLocalIndex(), true)));
        return this;
    }

    void becomeFollower(int term) {
        runOnLoop(() -> network.setStatus(new Replica.Status(Replica.Role.FOLLOWER, term, -1, false)));
    }

    void setDirectory(Directory directory, FormerNeighbour... formerNeighbours) {
        runOnLoop(() -> network.setDirectory(directory, List.of(formerNeighbours)));
    }

    boolean hasSession(String domainId) {
        return callOnLoop(() -> network.getNeighbours().getConnectionStates().getOrDefault(domainId, false));
    }

    void sendSignal(String domainId, Signal signal) {
        runOnLoop(() -> {
            network.getNeighbours().sendSignal(domainId, signal);
            network.getNeighbours().flush();
        });
    }

    /** Waits until signals pass in both directions between this leader and {@code other}. */
    void waitForSession(TestPeer other) {
        signals.clear();
        other.signals.clear();
        waitUntil(() -> {
            sendSignal(other.config.domain(), createSignal(0));
            other.sendSignal(config.domain(), createSignal(0));
            assertThat(signals).isNotEmpty();
            assertThat(other.signals).isNotEmpty();
        });
    }

    void waitForLastEvent(String expectedEvent) {
        waitUntil(() -> assertThat(events).endsWith(expectedEvent));
    }

    /** Blocks the event loop. As with a stopped process, the sockets stay open. */
    void pause() {
        CountDownLatch latch = new CountDownLatch(1);
        resumeLatch = latch;
        eventLoop.execute(() -> Uninterruptibles.awaitUninterruptibly(latch));
    }

    void resume() {
        resumeLatch.countDown();
    }

    @Override
    public void close() {
        if (!eventLoop.isShuttingDown()) {
            resume();
            runOnLoop(network::close);
            for (EventLoop loop : List.of(loops.edgeLoop(), eventLoop, loops.peerLoop(), loops.clientLoop())) {
                loop.shutdownGracefully(0, TIMEOUT_S, TimeUnit.SECONDS).syncUninterruptibly();
            }
        }
    }

    @Override
    public void onNeighbourConnected(String domainId) {
        network.getNeighbours().sendSignal(domainId, EVIDENCE);
        network.getNeighbours().flush();
        events.add("+" + domainId);
    }

    @Override
    public void onNeighbourDisconnected(String domainId) {
        events.add("-" + domainId);
    }

    /** A negative number simulates a defect in the broker. */
    @Override
    public void onSignal(String domainId, Signal signal) {
        if (signal.getReleasedAtS() < 0) {
            throw new IllegalStateException("defect in the listener");
        }
        if (!isEvidence(signal)) {
            signals.add(signal);
        }
    }

    private static boolean isEvidence(Signal signal) {
        try {
            return BorderMessage.parseFrom(signal.getBorderMessage()).hasEvidence();
        } catch (InvalidProtocolBufferException _) {
            return false;
        }
    }

    @Override
    public void onConnected(int memberIndex) {
        events.add("+" + memberIndex);
    }

    @Override
    public void onDisconnected(int memberIndex) {
        events.add("-" + memberIndex);
    }

    @Override
    public void onMessage(int memberIndex, ByteBuffer message) {
        messages.add(message);
    }
}
