package io.bwbroker.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.node.security.CertifiedKey;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.SignalBatch;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;

/** A blocking client of a {@link TestPeer}'s port, which writes the wire format without the production encoder. */
final class RawPeer implements AutoCloseable {
    private final Socket socket;

    private RawPeer(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(TestPeer.TIMEOUT_S * 1000);
    }

    static RawPeer connectWithoutTls(TestPeer target) throws IOException {
        return new RawPeer(new Socket(
                InetAddress.getLoopbackAddress(), target.config.getLocalMember().peerPort()));
    }

    /** {@code key} is null for a client without a certificate. */
    static RawPeer connect(TestPeer target, CertifiedKey key) throws IOException {
        SslContextBuilder builder = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(target.config.caFile().toFile());
        if (key != null) {
            builder.keyManager(key.key(), key.certificate());
        }
        return new RawPeer(((JdkSslContext) builder.build())
                .context()
                .getSocketFactory()
                .createSocket(
                        InetAddress.getLoopbackAddress(),
                        target.config.getLocalMember().peerPort()));
    }

    static byte[] encodeFrame(FrameType type, byte[] payload) {
        return ByteBuffer.allocate(5 + payload.length)
                .putInt(payload.length)
                .put((byte) type.getCode())
                .put(payload)
                .array();
    }

    static byte[] encodeSignals(Signal signal) {
        return encodeFrame(
                FrameType.SIGNALS,
                SignalBatch.newBuilder().addSignals(signal).build().toByteArray());
    }

    static byte[] encodeHello(int version) {
        return encodeFrame(
                FrameType.HELLO, ByteBuffer.allocate(4).putInt(version).array());
    }

    static byte[] encodeStatus(int leaderTerm, int selectedTerm) {
        return encodeFrame(
                FrameType.STATUS,
                ByteBuffer.allocate(9).putInt(leaderTerm).putInt(selectedTerm).array());
    }

    /** Ignores that the target has closed the connection, which {@link #readUntilClosed} then observes. */
    RawPeer write(byte[] bytes) throws IOException {
        try {
            socket.getOutputStream().write(bytes);
        } catch (SSLException | SocketException e) {
            socket.close();
        }
        return this;
    }

    FrameType readFrame() throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int payloadBytes = input.readInt();
        FrameType type = FrameType.fromCode(input.readUnsignedByte());
        input.skipNBytes(payloadBytes);
        return type;
    }

    RawPeer exchangeHello() throws IOException {
        assertThat(write(encodeHello(1)).readFrame()).isEqualTo(FrameType.HELLO);
        return this;
    }

    /** Returns the frames that precede the end of the connection, and throws if it stays open. */
    List<FrameType> readUntilClosed() throws IOException {
        List<FrameType> types = new ArrayList<>();
        try {
            while (true) {
                types.add(readFrame());
            }
        } catch (EOFException | SSLException | SocketException e) {
            return types;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
