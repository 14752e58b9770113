package io.bwbroker.node.http.transport;

import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2LocalFlowController;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;

/** The HTTP/2 set-up that the server and its clients share. */
public final class Http2Handlers {
    private Http2Handlers() {}

    /**
     * Prepares a handler that reports frames and stream events to {@code listener}. Its limits on RST_STREAM frames are
     * off, since clients cancel in bulk; {@code ApiLimits.maxCallCount} bounds the work of cancelled calls instead.
     */
    public static Http2ConnectionHandlerBuilder createBuilder(
            boolean server, Http2Settings settings, Http2EventAdapter listener) {
        Http2Connection connection = new DefaultHttp2Connection(server);
        connection
                .remote()
                .flowController(
                        new DefaultHttp2RemoteFlowController(connection, new UniformStreamByteDistributor(connection)));
        connection.addListener(listener);
        return new Http2ConnectionHandlerBuilder()
                .connection(connection)
                .initialSettings(settings)
                .frameListener(listener)
                .decoderEnforceMaxRstFramesPerWindow(0, 0)
                .encoderEnforceMaxRstFramesPerWindow(0, 0)
                .gracefulShutdownTimeoutMillis(0);
    }

    /** Raises the receive window of the whole connection, which no setting controls, to {@code windowBytes}. */
    public static void setConnectionWindow(Http2Connection connection, int windowBytes) throws Http2Exception {
        Http2LocalFlowController controller = connection.local().flowController();
        int increment = windowBytes - controller.initialWindowSize(connection.connectionStream());
        if (increment > 0) {
            controller.incrementWindowSize(connection.connectionStream(), increment);
        }
    }
}
