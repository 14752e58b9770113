package io.bwbroker.node.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnauthenticatedChannelsTest {
    @Test
    void evictsOldestConnectionOfBusiestAddress() {
        List<Channel> channels = new ArrayList<>(List.of(createChannel("127.0.0.2")));
        while (channels.size() <= 256) {
            channels.add(createChannel("127.0.0.3"));
        }

        UnauthenticatedChannels unauthenticated = new UnauthenticatedChannels();
        channels.forEach(unauthenticated::add);
        unauthenticated.trimTo(256);

        assertThat(channels).filteredOn(channel -> !channel.isOpen()).containsExactly(channels.get(1));
    }

    private static Channel createChannel(String remoteHost) {
        return new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(remoteHost, 1);
            }
        };
    }
}
