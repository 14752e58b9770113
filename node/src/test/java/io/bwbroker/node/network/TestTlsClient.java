package io.bwbroker.node.network;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;

/** A blocking TLS client on the JDK's engine, which leaves it to the test how and when ciphertext is sent. */
final class TestTlsClient implements AutoCloseable {
    private static final int RECORD_HEADER_BYTES = 5;
    private static final int BUFFER_BYTES = 32 << 10;

    final Socket socket = new Socket();
    final SSLEngine engine;

    TestTlsClient(SSLEngine engine, SocketAddress address) throws IOException {
        this.engine = engine;
        socket.setTcpNoDelay(true);
        socket.setReceiveBufferSize(BUFFER_BYTES);
        socket.setSoTimeout(60_000);
        socket.connect(address);
    }

    /** Runs the handshake up to the client's last flight, and returns that flight without sending it. */
    byte[] startHandshake() throws IOException {
        ByteArrayOutputStream flight = new ByteArrayOutputStream();
        engine.beginHandshake();
        while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
            switch (engine.getHandshakeStatus()) {
                case NEED_TASK -> engine.getDelegatedTask().run();
                case NEED_WRAP -> flight.writeBytes(encrypt(new byte[0]));
                default -> {
                    send(flight.toByteArray());
                    flight.reset();
                    readRecord();
                }
            }
        }
        return flight.toByteArray();
    }

    /** Returns the records for {@code plaintext}, preceded by any pending handshake message or alert. */
    byte[] encrypt(byte[] plaintext) throws IOException {
        ByteArrayOutputStream records = new ByteArrayOutputStream();
        ByteBuffer input = ByteBuffer.wrap(plaintext);
        do {
            ByteBuffer output = ByteBuffer.allocate(BUFFER_BYTES);
            engine.wrap(input, output);
            records.write(output.array(), 0, output.position());
        } while (input.hasRemaining());
        return records.toByteArray();
    }

    void send(byte[] ciphertext) throws IOException {
        socket.getOutputStream().write(ciphertext);
    }

    /** Reads records until they contain at least {@code byteCount} bytes of plaintext. */
    byte[] readPlaintext(int byteCount) throws IOException {
        ByteArrayOutputStream plaintext = new ByteArrayOutputStream();
        while (plaintext.size() < byteCount) {
            plaintext.writeBytes(readRecord());
        }
        return plaintext.toByteArray();
    }

    private byte[] readRecord() throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        ByteBuffer record = ByteBuffer.allocate(BUFFER_BYTES);
        input.readFully(record.array(), 0, RECORD_HEADER_BYTES);
        int bodyBytes = record.getShort(RECORD_HEADER_BYTES - Short.BYTES);
        input.readFully(record.array(), RECORD_HEADER_BYTES, bodyBytes);
        ByteBuffer output = ByteBuffer.allocate(BUFFER_BYTES);
        engine.unwrap(record.limit(RECORD_HEADER_BYTES + bodyBytes), output);
        return Arrays.copyOf(output.array(), output.position());
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
