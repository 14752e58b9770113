package io.bwbroker.node.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Throwables;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.security.CertifiedKey;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.node.security.TestDomain;
import io.bwbroker.raft.replica.NetworkProbe.SendCounters;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCounted;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs both implementations as an echo server for a client that uses the JDK's TLS implementation. */
@Timeout(120)
@ParameterizedClass(name = "epoll={0}")
@ValueSource(booleans = {true, false})
class TlsSocketTest {
    private static final byte[] NO_BYTES = {};

    @Parameter
    boolean useEpoll;

    private final Random random = new Random(1);
    private final ByteArrayOutputStream received = new ByteArrayOutputStream();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final CompletableFuture<TlsSocket> openedSocket = new CompletableFuture<>();
    private volatile DataAction dataAction = data -> openedSocket.join().write(NO_BYTES, data);
    private volatile Channel channel;
    private volatile ReferenceCounted serverEngine;
    private EventLoop eventLoop;
    private TestTlsClient client;
    private byte[] lastHandshakeFlight;

    private interface DataAction {
        void handleData(ByteBuffer data) throws IOException;
    }

    private final class ServerHandler extends ChannelInboundHandlerAdapter implements TlsSocket.Listener {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event == SslHandshakeCompletionEvent.SUCCESS) {
                TlsSocket.open(channel, eventLoop, this);
            }
        }

        @Override
        public void onOpen(TlsSocket socket) {
            openedSocket.complete(socket);
        }

        @Override
        public void onData(ByteBuffer data) throws IOException {
            byte[] bytes = new byte[data.remaining()];
            data.get(data.position(), bytes);
            received.writeBytes(bytes);
            dataAction.handleData(data);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failures.add(cause);
            channel.close();
        }
    }

    @BeforeEach
    void startHandshake(@TempDir Path directory) throws IOException {
        assumeTrue(!useEpoll || Epoll.isAvailable());
        TestDomain domain = TestDomain.create(directory, "a", 2);
        NodeConfig config = domain.createConfig(0);
        SslContext serverContext = NodeIdentity.load(config).getPeerServerContext();
        eventLoop = new MultiThreadIoEventLoopGroup(
                        1, useEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
                .next();
        Channel server = new ServerBootstrap()
                .group(eventLoop)
                .channel(useEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .childOption(ChannelOption.SO_SNDBUF, 64 << 10)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel accepted) {
                        SslHandler tls = serverContext.newHandler(accepted.alloc(), ForkJoinPool.commonPool());
                        tls.setHandshakeTimeoutMillis(0);
                        serverEngine = (ReferenceCounted) tls.engine();
                        channel = accepted;
                        accepted.pipeline().addLast(tls, new ServerHandler());
                    }
                })
                .bind(TestDomain.HOST, 0)
                .syncUninterruptibly()
                .channel();
        CertifiedKey key = domain.issueCertificate(1);
        client = new TestTlsClient(
                SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .endpointIdentificationAlgorithm(null)
                        .trustManager(config.caFile().toFile())
                        .keyManager(key.key(), key.certificate())
                        .build()
                        .newEngine(ByteBufAllocator.DEFAULT),
                server.localAddress());
        lastHandshakeFlight = client.startHandshake();
    }

    @AfterEach
    void checkEngineIsReleased() throws IOException {
        if (client != null) {
            client.close();
            eventLoop.shutdownGracefully(0, 60, TimeUnit.SECONDS).syncUninterruptibly();
            assertThat(channel.isOpen()).isFalse();
            assertThat(serverEngine.refCnt()).isZero();
        }
    }

    @Test
    void keepsRecordsThatArriveWithHandshake() throws IOException {
        byte[] message = createBytes(20_000);
        byte[] records = client.encrypt(message);

        client.send(Bytes.concat(lastHandshakeFlight, Arrays.copyOf(records, 18_000)));
        openedSocket.join();
        client.send(Arrays.copyOfRange(records, 18_000, records.length));

        assertThat(client.readPlaintext(message.length)).isEqualTo(message);
    }

    @Test
    void decryptsRecordThatIsSplitAtAnyIndex() throws IOException {
        completeHandshake();
        for (int splitIndex = 1; splitIndex < 32; splitIndex++) {
            byte[] first = createBytes(10);
            byte[] second = createBytes(10);
            byte[] firstRecord = client.encrypt(first);
            byte[] secondRecord = client.encrypt(second);

            client.send(Bytes.concat(firstRecord, Arrays.copyOf(secondRecord, splitIndex)));
            assertThat(client.readPlaintext(first.length)).isEqualTo(first);
            client.send(Arrays.copyOfRange(secondRecord, splitIndex, secondRecord.length));
            assertThat(client.readPlaintext(second.length)).isEqualTo(second);
        }
    }

    @Test
    void reportsPartOfRecordAsEmptyData() throws IOException {
        completeHandshake();
        client.send(client.encrypt(createBytes(1)));
        client.readPlaintext(1);
        CompletableFuture<Integer> firstByteCount = new CompletableFuture<>();
        runOnLoop(() -> dataAction = data -> firstByteCount.complete(data.remaining()));

        client.send(Arrays.copyOf(client.encrypt(createBytes(16_000)), 1400));

        assertThat(firstByteCount).succeedsWithin(60, TimeUnit.SECONDS).isEqualTo(0);
    }

    @Test
    void countsAcknowledgedBytesButNotTimeOfStalledReceiver() throws IOException {
        TlsSocket socket = completeHandshake();
        if (!useEpoll) {
            assertThat(Transports.readSendCounters(channel, 0)).isEqualTo(SendCounters.UNKNOWN);
            return;
        }
        byte[] message = createBytes(2 << 20);
        SendCounters start = Transports.readSendCounters(channel, 0);
        long startNanos = System.nanoTime();
        runOnLoop(() -> socket.write(NO_BYTES, ByteBuffer.wrap(message)));
        Uninterruptibles.sleepUninterruptibly(500, TimeUnit.MILLISECONDS);

        assertThat(client.readPlaintext(message.length)).isEqualTo(message);
        Awaitility.await()
                .atMost(60, TimeUnit.SECONDS)
                .until(() ->
                        Transports.readSendCounters(channel, 0).ackedBytes() - start.ackedBytes() >= message.length);
        SendCounters end = Transports.readSendCounters(channel, 0);
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        assertThat(end.ackedBytes() - start.ackedBytes()).isLessThan(message.length * 101L / 100);
        assertThat(end.busyMs() - start.busyMs()).isBetween(0L, elapsedMs - 250);
    }

    @Test
    void echoesManyRecordsOfMixedSizesThroughFullSocket() throws IOException {
        completeHandshake();
        ByteArrayOutputStream messages = new ByteArrayOutputStream();
        ByteArrayOutputStream records = new ByteArrayOutputStream();
        for (int index = 0; index < 500; index++) {
            byte[] message = createBytes(1 + random.nextInt(random.nextBoolean() ? 50 : 40_000));
            messages.writeBytes(message);
            records.writeBytes(client.encrypt(message));
        }

        client.send(records.toByteArray());

        assertThat(client.readPlaintext(messages.size())).isEqualTo(messages.toByteArray());
    }

    @Test
    void writesHeaderAndPayloadAroundRecordLimit() throws IOException {
        TlsSocket socket = completeHandshake();
        for (int payloadBytes : new int[] {0, 1, 16_378, 16_379, 16_380, 32_763, 32_764}) {
            byte[] header = createBytes(5);
            byte[] array = createBytes(3 + payloadBytes);
            ByteBuffer payload = ByteBuffer.wrap(array).position(3);

            runOnLoop(() -> socket.write(header, payload));

            assertThat(client.readPlaintext(5 + payloadBytes))
                    .isEqualTo(Bytes.concat(header, Arrays.copyOfRange(array, 3, array.length)));
            assertThat(payload.position()).isEqualTo(3);
        }
    }

    @Test
    void runsTaskAfterEarlierWritesWhileLaterOnesAreQueued() throws IOException {
        TlsSocket socket = completeHandshake();
        byte[] message = createBytes(2 << 20);
        CompletableFuture<Long> queuedBytesAtTask = new CompletableFuture<>();
        runOnLoop(() -> {
            socket.write(NO_BYTES, ByteBuffer.wrap(message));
            socket.runAfterWrites(() -> queuedBytesAtTask.complete(socket.getQueuedBytes()));
            socket.write(NO_BYTES, ByteBuffer.wrap(message));
        });
        assertThat(queuedBytesAtTask).isNotDone();

        assertThat(client.readPlaintext(message.length)).isEqualTo(message);
        assertThat(queuedBytesAtTask.join()).isBetween(1L << 20, 3L << 20);
        assertThat(client.readPlaintext(message.length)).isEqualTo(message);
        runOnLoop(() -> assertThat(socket.getQueuedBytes()).isZero());
    }

    @Test
    void continuesAfterKeyUpdates() throws IOException {
        completeHandshake();
        for (int index = 0; index < 40; index++) {
            byte[] message = createBytes(16 << 10);

            // On an established TLS 1.3 session, this sends a KeyUpdate that requests one in return.
            client.engine.beginHandshake();
            client.send(client.encrypt(message));

            assertThat(client.readPlaintext(message.length)).isEqualTo(message);
        }
    }

    @Test
    void deliversOnlyRecordsBeforeCorruptOne() throws IOException {
        completeHandshake();
        byte[] message = createBytes(100);
        byte[] validRecord = client.encrypt(message);
        byte[] corruptRecord = client.encrypt(createBytes(100));
        corruptRecord[50] ^= 1;

        client.send(Bytes.concat(validRecord, corruptRecord, client.encrypt(createBytes(100))));

        waitForTlsFailure("BAD_DECRYPT");
        assertThat(received.toByteArray()).isEqualTo(message);
    }

    @Test
    void rejectsReplayedRecord() throws IOException {
        completeHandshake();
        byte[] record = client.encrypt(createBytes(100));

        client.send(Bytes.concat(record, record));

        waitForTlsFailure("BAD_DECRYPT");
        assertThat(received.size()).isEqualTo(100);
    }

    @Test
    void reportsFatalAlert() throws IOException {
        completeHandshake();
        // A record that fails authentication makes the client's engine produce an alert.
        assertThatThrownBy(() -> client.engine.unwrap(
                        ByteBuffer.allocate(45)
                                .put(new byte[] {23, 3, 3, 0, 40})
                                .clear(),
                        ByteBuffer.allocate(32 << 10)))
                .isInstanceOf(SSLException.class);

        client.send(client.encrypt(NO_BYTES));

        waitForTlsFailure("ALERT");
    }

    @Test
    void deliversDataBeforeCloseNotify() throws IOException {
        completeHandshake();
        dataAction = _ -> {};
        byte[] message = createBytes(100);
        byte[] record = client.encrypt(message);
        client.engine.closeOutbound();

        client.send(Bytes.concat(record, client.encrypt(NO_BYTES)));

        waitForClose();
        assertThat(received.toByteArray()).isEqualTo(message);
        assertThat(failures).isEmpty();
    }

    @Test
    void closesWhenPeerResetsFullSocket() throws IOException {
        TlsSocket socket = completeHandshake();
        runOnLoop(() -> socket.write(NO_BYTES, ByteBuffer.allocate(2 << 20)));

        client.socket.setSoLinger(true, 0);
        client.close();

        waitForClose();
        runOnLoop(() -> assertThat(socket.getQueuedBytes()).isZero());
    }

    @Test
    void ignoresInputAndWritesAfterCloseInCallback() throws IOException {
        TlsSocket socket = completeHandshake();
        List<Boolean> openStates = new CopyOnWriteArrayList<>();
        dataAction = data -> {
            openStates.add(channel.isOpen());
            channel.close();
            socket.write(NO_BYTES, data);
        };
        byte[] records = client.encrypt(createBytes(40_000));

        client.send(records);

        waitForClose();
        assertThat(openStates).containsExactly(true);
    }

    @Test
    void reportsListenerException() throws IOException {
        completeHandshake();
        ProtocolException exception = new ProtocolException("invalid frame");
        dataAction = _ -> {
            throw exception;
        };

        client.send(client.encrypt(createBytes(1)));

        waitForClose();
        assertThat(failures).containsExactly(exception);
    }

    private TlsSocket completeHandshake() throws IOException {
        client.send(lastHandshakeFlight);
        TlsSocket socket = openedSocket.join();
        assertThat(socket).isInstanceOf(useEpoll ? DirectTlsSocket.class : PipelineTlsSocket.class);
        return socket;
    }

    private void waitForTlsFailure(String expectedReason) {
        waitForClose();
        assertThat(Throwables.getRootCause(failures.getFirst()))
                .isInstanceOf(SSLException.class)
                .hasMessageContaining(expectedReason);
    }

    private void waitForClose() {
        Awaitility.await()
                .dontCatchUncaughtExceptions()
                .atMost(60, TimeUnit.SECONDS)
                .until(() -> !channel.isOpen());
        runOnLoop(() -> {});
    }

    private void runOnLoop(Runnable task) {
        eventLoop.submit(task).syncUninterruptibly();
    }

    private byte[] createBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }
}
