package io.bwbroker.node.network;

import io.netty.channel.unix.Buffer;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and decrypts the records of an established BoringSSL session. BoringSSL itself buffers partial records and
 * handles alerts and key updates. All codecs of a thread share their buffers, so results must be consumed at once.
 */
final class TlsRecordCodec {
    static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;
    /** Also has space for the handshake messages that BoringSSL sends before a record, such as a key update. */
    static final int CIPHERTEXT_BUFFER_BYTES = 2 * MAX_RECORD_PLAINTEXT_BYTES;
    /** One buffer of ciphertext can also complete a record that began in the previous one. */
    private static final int DECRYPTED_BUFFER_BYTES = CIPHERTEXT_BUFFER_BYTES + MAX_RECORD_PLAINTEXT_BYTES;
    /** Holds what BoringSSL writes during decryption, which is at most an alert. */
    private static final int BIO_BUFFER_BYTES = 256;

    private static final ThreadLocal<ByteBuffer> THREAD_MEMORY = ThreadLocal.withInitial(() ->
            ByteBuffer.allocateDirect(CIPHERTEXT_BUFFER_BYTES + DECRYPTED_BUFFER_BYTES + MAX_RECORD_PLAINTEXT_BYTES));

    private final ReferenceCountedOpenSslEngine engine;
    private final long sslPointer;
    private final long bioPointer;
    private final ByteBuffer loopMemory = THREAD_MEMORY.get();
    private ByteBuffer ciphertext;
    private ByteBuffer decrypted;
    private ByteBuffer unencrypted;
    private long ciphertextAddress;
    private long decryptedAddress;
    private long unencryptedAddress;
    private boolean inputClosed;
    private @Nullable SSLException inputFailure;

    /** Takes over one reference to {@code engine}, which nothing else may use afterwards, since its BIO is replaced. */
    TlsRecordCodec(ReferenceCountedOpenSslEngine engine) {
        this.engine = engine;
        sslPointer = engine.sslPointer();
        bioPointer = SSL.bioNewByteBuffer(sslPointer, BIO_BUFFER_BYTES);
        useMemory(loopMemory);
    }

    /** Runs {@code task} with the buffers of the calling thread, because the codec's own thread may be using its for another codec. */
    void runWithOwnBuffers(Runnable task) {
        useMemory(THREAD_MEMORY.get());
        try {
            task.run();
        } finally {
            useMemory(loopMemory);
        }
    }

    private void useMemory(ByteBuffer memory) {
        ciphertext = memory.slice(0, CIPHERTEXT_BUFFER_BYTES);
        decrypted = memory.slice(CIPHERTEXT_BUFFER_BYTES, DECRYPTED_BUFFER_BYTES);
        unencrypted = memory.slice(CIPHERTEXT_BUFFER_BYTES + DECRYPTED_BUFFER_BYTES, MAX_RECORD_PLAINTEXT_BYTES);
        ciphertextAddress = Buffer.memoryAddress(ciphertext);
        decryptedAddress = Buffer.memoryAddress(decrypted);
        unencryptedAddress = Buffer.memoryAddress(unencrypted);
    }

    /** Returns the input of {@link #decrypt} and output of {@link #encrypt}. Its position and limit must not change. */
    ByteBuffer getCiphertext() {
        return ciphertext;
    }

    long getCiphertextAddress() {
        return ciphertextAddress;
    }

    /** Makes one record of {@code header} and a range of {@code payload}, and returns the length of the ciphertext. */
    int encrypt(byte[] header, ByteBuffer payload, int payloadIndex, int payloadBytes) throws SSLException {
        unencrypted.put(0, header).put(header.length, payload, payloadIndex, payloadBytes);
        SSL.bioSetByteBuffer(bioPointer, ciphertextAddress, CIPHERTEXT_BUFFER_BYTES, true);
        int plaintextBytes = header.length + payloadBytes;
        if (SSL.writeToSSL(sslPointer, unencryptedAddress, plaintextBytes) != plaintextBytes) {
            throw createFailure("SSL_write");
        }
        return CIPHERTEXT_BUFFER_BYTES - SSL.bioLengthByteBuffer(bioPointer);
    }

    /**
     * Consumes {@code ciphertextBytes} and returns the plaintext of the records that they complete, up to the end of the
     * input. {@link #encrypt} does not overwrite the result. Call {@link #checkInputOpen} after consuming it.
     */
    ByteBuffer decrypt(int ciphertextBytes) {
        SSL.bioSetByteBuffer(bioPointer, ciphertextAddress, ciphertextBytes, false);
        int plaintextBytes = 0;
        do {
            int result = SSL.readFromSSL(
                    sslPointer, decryptedAddress + plaintextBytes, DECRYPTED_BUFFER_BYTES - plaintextBytes);
            if (result <= 0) {
                recordReadError(SSL.getError(sslPointer, result));
                break;
            }
            plaintextBytes += result;
        } while (SSL.bioLengthByteBuffer(bioPointer) > 0);
        return decrypted.clear().limit(plaintextBytes);
    }

    /** Returns false after close_notify, and throws after any other alert or an invalid record. */
    boolean checkInputOpen() throws SSLException {
        if (inputFailure != null) {
            throw inputFailure;
        }
        return !inputClosed;
    }

    /** Frees the native session. Nothing may be encrypted or decrypted afterwards. */
    void release() {
        engine.release();
    }

    private void recordReadError(int error) {
        if (error == SSL.SSL_ERROR_ZERO_RETURN) {
            inputClosed = true;
        } else if (error != SSL.SSL_ERROR_WANT_READ) {
            inputFailure = createFailure("SSL_read");
        }
    }

    private static SSLException createFailure(String operation) {
        String reason = SSL.getErrorString(SSL.getLastErrorNumber());
        SSL.clearError();
        return new SSLException(operation + " failed: " + reason);
    }
}
