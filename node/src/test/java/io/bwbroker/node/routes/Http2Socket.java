package io.bwbroker.node.routes;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import javax.net.ssl.SSLSocket;

/** A frame-level HTTP/2 client. It grants each stream only the default 64 KiB, so a long response stalls. */
final class Http2Socket implements AutoCloseable {
    /** What {@link #readStatus} returns for a stream that the server has reset. */
    static final int RESET = -1;
    /** Makes {@link #readStatus} return the status of the next response. */
    static final int ANY_STREAM = -1;

    private final SSLSocket socket;
    private final DataInputStream input;
    private final DataOutputStream output;
    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
    private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
    private int lastStreamId = -1;

    Http2Socket(TestDomain domain, int nodeIndex) throws IOException {
        socket = domain.openSocket(nodeIndex, "h2");
        input = new DataInputStream(socket.getInputStream());
        output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        output.write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
        writeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
        writeFrame(
                Http2FrameTypes.WINDOW_UPDATE,
                0,
                0,
                ByteBuffer.allocate(4).putInt(1 << 30).array());
    }

    /** Returns the stream ID. */
    int writeHeaders(String method, String path, String token) throws IOException, Http2Exception {
        lastStreamId += 2;
        Http2Headers headers = new DefaultHttp2Headers()
                .method(method)
                .scheme("https")
                .authority(TestDomain.HOST)
                .path(path)
                .add("authorization", "Bearer " + token);
        ByteBuf block = Unpooled.buffer();
        encoder.encodeHeaders(lastStreamId, headers, block);
        writeFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, lastStreamId, ByteBufUtil.getBytes(block));
        return lastStreamId;
    }

    int writeRequest(String method, String path, String token, String body) throws IOException, Http2Exception {
        int streamId = writeHeaders(method, path, token);
        writeData(streamId, body, true);
        return streamId;
    }

    void writeData(int streamId, String data, boolean last) throws IOException {
        writeFrame(
                Http2FrameTypes.DATA,
                last ? Http2Flags.END_STREAM : 0,
                streamId,
                data.getBytes(StandardCharsets.UTF_8));
    }

    void writeCancel(int streamId) throws IOException {
        byte[] code =
                ByteBuffer.allocate(4).putInt((int) Http2Error.CANCEL.code()).array();
        writeFrame(Http2FrameTypes.RST_STREAM, 0, streamId, code);
    }

    void flush() throws IOException {
        output.flush();
    }

    /** Reads up to the next HEADERS or RST_STREAM frame of the stream. Throws at a GOAWAY frame. */
    int readStatus(int expectedStreamId) throws IOException, Http2Exception {
        flush();
        while (true) {
            int lengthAndType = input.readInt();
            byte type = (byte) lengthAndType;
            input.skipNBytes(1);
            int streamId = input.readInt();
            byte[] payload = input.readNBytes(lengthAndType >>> 8);
            if (type == Http2FrameTypes.GO_AWAY) {
                throw new IOException("GOAWAY: " + new String(payload, 8, payload.length - 8, StandardCharsets.UTF_8));
            }
            if (type == Http2FrameTypes.RST_STREAM && streamId == expectedStreamId) {
                return RESET;
            }
            if (type == Http2FrameTypes.HEADERS) {
                Http2Headers headers = decoder.decodeHeaders(streamId, Unpooled.wrappedBuffer(payload));
                if (streamId == expectedStreamId || expectedStreamId == ANY_STREAM) {
                    return Integer.parseInt(headers.status().toString());
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void writeFrame(byte type, int flags, int streamId, byte[] payload) throws IOException {
        output.writeInt(payload.length << 8 | type);
        output.writeByte(flags);
        output.writeInt(streamId);
        output.write(payload);
    }
}
