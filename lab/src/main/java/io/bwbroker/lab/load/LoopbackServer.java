package io.bwbroker.lab.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.cli.support.session.CloseOnError;
import io.bwbroker.cli.support.session.NodeConnector;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.node.security.CertificateAuthority;
import io.bwbroker.node.security.CertifiedKey;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Poses as the nodes of one domain, with HTTP/2 over TLS on free loopback ports and one thread. */
final class LoopbackServer implements AutoCloseable {
    private static final String DOMAIN = "loopback";
    private static final String HOST = "127.0.0.1";

    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Path directory = Files.createTempDirectory("bwbroker-loopback-");
    private final DomainEndpoint endpoint;

    record Response(int status, String body, Map<String, String> headers) {}

    interface Responder {
        /** Runs on the server's thread. Null leaves the request unanswered. */
        @Nullable
        Response createResponse(int nodeIndex, String path);
    }

    LoopbackServer(int nodeCount, Responder responder) throws IOException {
        this(nodeCount, HOST, responder);
    }

    LoopbackServer(int nodeCount, String certifiedHost, Responder responder) throws IOException {
        CertificateAuthority authority = CertificateAuthority.create(DOMAIN);
        CertifiedKey identity = authority.issueNodeCertificate(DOMAIN, DOMAIN, certifiedHost);
        SslContext sslContext = SslContextBuilder.forServer(identity.key(), identity.certificate())
                .applicationProtocolConfig(NodeConnector.HTTP2_ONLY)
                .build();
        List<URI> urls = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            urls.add(URI.create("https://" + HOST + ":" + bindNode(index, sslContext, responder)));
        }
        Path caFile = Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePem());
        endpoint = new DomainEndpoint(DOMAIN, urls, caFile);
    }

    private int bindNode(int nodeIndex, SslContext sslContext, Responder responder) {
        Http2FrameAdapter listener = new Http2FrameAdapter() {
            @Override
            public void onHeadersRead(
                    ChannelHandlerContext context,
                    int streamId,
                    Http2Headers headers,
                    int streamDependency,
                    short weight,
                    boolean exclusive,
                    int padding,
                    boolean endOfStream) {
                Response response =
                        responder.createResponse(nodeIndex, headers.path().toString());
                if (response != null) {
                    writeResponse(context, streamId, response);
                }
            }
        };
        Channel channel = new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel child) {
                        child.pipeline()
                                .addLast(sslContext.newHandler(child.alloc()))
                                .addLast(new Http2ConnectionHandlerBuilder()
                                        .frameListener(listener)
                                        .gracefulShutdownTimeoutMillis(0)
                                        .build())
                                .addLast(new CloseOnError(_ -> {}));
                    }
                })
                .bind(HOST, 0)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) channel.localAddress()).getPort();
    }

    private static void writeResponse(ChannelHandlerContext context, int streamId, Response response) {
        Http2ConnectionEncoder encoder = ((Http2ConnectionHandler) context.handler()).encoder();
        Http2Headers headers = new DefaultHttp2Headers().status(Integer.toString(response.status()));
        response.headers().forEach(headers::add);
        encoder.writeHeaders(context, streamId, headers, 0, false, context.newPromise());
        encoder.writeData(
                context,
                streamId,
                ByteBufUtil.writeUtf8(context.alloc(), response.body()),
                0,
                true,
                context.newPromise());
    }

    DomainEndpoint getEndpoint() {
        return endpoint;
    }

    /** Returns a temporary directory, which {@link #close} deletes. */
    Path getDirectory() {
        return directory;
    }

    @Override
    public void close() throws IOException {
        eventLoop.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
