package io.bwbroker.node.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.node.config.NodeConfig;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.logging.LoggingHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The addresses in 192.0.2.0/24 and 2001:db8::/32 are only compared, and never dialled. */
class LocalAddressesTest {
    private static final Map<String, String> ADDRESSES_BY_NAME = Map.of(
            "alias", "127.0.1.1",
            "localhost", "127.0.0.1",
            "local", "127.0.0.2",
            "remote", "192.0.2.2",
            "several", "127.0.0.2 127.0.0.3",
            "partly-assigned", "192.0.2.1 127.0.0.3",
            "127.0.1.1", "127.0.1.1");

    private final EventLoop eventLoop = Transports.createEventLoop("test");

    @AfterEach
    void stopEventLoop() {
        eventLoop.parent().shutdownGracefully();
    }

    @ParameterizedTest
    @CsvSource({
        "alias remote, , 0.0.0.0",
        "alias unknown, , 0.0.0.0",
        "alias, , 0.0.0.0",
        "alias local, , 127.0.1.1",
        "alias remote, alias, 127.0.1.1",
        "127.0.1.1 remote, , 127.0.1.1",
        "localhost, , 127.0.0.1",
        "several local, , 127.0.0.2 127.0.0.3",
        "partly-assigned remote, , 127.0.0.3"
    })
    void selectsTheAddressesOfTheFirstMember(String memberHosts, String bindHost, String expectedAddresses) {
        List<NodeConfig.Member> members = Stream.of(memberHosts.split(" "))
                .map(host -> new NodeConfig.Member(host, host, 1, 2))
                .toList();
        Path path = Path.of("unused");
        NodeConfig config =
                new NodeConfig(1, "a", members.getFirst().id(), members, bindHost, path, path, path, path, path, path);

        assertThat(LocalAddresses.resolve(config, LocalAddressesTest::findAddresses)
                        .addresses())
                .map(address -> address.isAnyLocalAddress() ? "0.0.0.0" : address.getHostAddress())
                .containsExactly(expectedAddresses.split(" "));
    }

    @ParameterizedTest
    @CsvSource({
        "192.0.2.1 2001:db8::1, 2001:db8::2, 2001:db8::1",
        "192.0.2.1 2001:db8::1, 192.0.2.2, 192.0.2.1",
        "192.0.2.1, 2001:db8::2, ",
        "127.0.1.1, 192.0.2.2, ",
        "127.0.1.1, 127.0.0.2, 127.0.1.1",
        "0.0.0.0, 192.0.2.2, "
    })
    void selectsASourceThatCanReachTheRemoteAddress(String local, String remote, String expectedSource) {
        assertThat(parseAddresses(local).findSource(InetAddress.ofLiteral(remote)))
                .isEqualTo(expectedSource == null ? null : InetAddress.ofLiteral(expectedSource));
    }

    @Test
    void listensOnEveryAddress() throws IOException {
        int port;
        try (ServerSocket free = new ServerSocket(0)) {
            port = free.getLocalPort();
        }
        LocalAddresses local = parseAddresses("127.0.0.2 127.0.0.3");

        Channel listener = local.bindAll(
                        Transports.createServerBootstrap(eventLoop).childHandler(new LoggingHandler()), port)
                .syncUninterruptibly()
                .channel();

        for (InetAddress address : local.addresses()) {
            try (Socket socket = new Socket(address, port)) {
                assertThat(socket.isConnected()).isTrue();
            }
        }
        listener.close().syncUninterruptibly();
    }

    @Test
    void dialsTheNextAddressAfterAFailureAndStaysWithIt() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 10, InetAddress.ofLiteral("127.0.0.3"))) {
            Bootstrap bootstrap = Transports.createClientBootstrap(
                            parseAddresses("127.0.0.4"), LocalAddressesTest::findAddresses, eventLoop)
                    .handler(new LoggingHandler());

            List<Boolean> results = Stream.generate(() ->
                            bootstrap.connect(InetSocketAddress.createUnresolved("several", server.getLocalPort())))
                    .limit(3)
                    .map(ChannelFuture::awaitUninterruptibly)
                    .map(ChannelFuture::isSuccess)
                    .toList();

            assertThat(results).containsExactly(false, true, true);
            try (Socket accepted = server.accept()) {
                assertThat(accepted.getInetAddress().getHostAddress()).isEqualTo("127.0.0.4");
            }
        }
    }

    private static LocalAddresses parseAddresses(String addresses) {
        return new LocalAddresses(
                Stream.of(addresses.split(" ")).map(InetAddress::ofLiteral).toList());
    }

    private static InetAddress[] findAddresses(String host) throws UnknownHostException {
        if (!ADDRESSES_BY_NAME.containsKey(host)) {
            throw new UnknownHostException(host);
        }
        InetAddress[] addresses =
                parseAddresses(ADDRESSES_BY_NAME.get(host)).addresses().toArray(InetAddress[]::new);
        for (int index = 0; index < addresses.length; index++) {
            addresses[index] = InetAddress.getByAddress(host, addresses[index].getAddress());
        }
        return addresses;
    }
}
