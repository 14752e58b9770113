package io.bwbroker.node.network;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** The accepted connections of one port whose peers have not authenticated, used on one event loop. */
public final class UnauthenticatedChannels {
    private final Map<Channel, InetAddress> sourceAddresses = new HashMap<>();
    private final Map<InetAddress, SequencedSet<Channel>> channelsBySource = new LinkedHashMap<>();

    public void add(Channel channel) {
        InetAddress address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        sourceAddresses.put(channel, address);
        channelsBySource.computeIfAbsent(address, _ -> new LinkedHashSet<>()).add(channel);
    }

    public void remove(Channel channel) {
        InetAddress address = sourceAddresses.remove(channel);
        if (address != null) {
            channelsBySource.computeIfPresent(address, (_, channels) -> {
                channels.remove(channel);
                return channels.isEmpty() ? null : channels;
            });
        }
    }

    public int getCount() {
        return sourceAddresses.size();
    }

    /**
     * Closes connections until {@code maxCount} remain. The source address with the most loses its oldest, so one host
     * does not lock the others out.
     */
    public void trimTo(int maxCount) {
        while (getCount() > maxCount) {
            Channel oldest = Collections.max(channelsBySource.values(), Comparator.comparingInt(SequencedSet::size))
                    .getFirst();
            remove(oldest);
            Channels.abortChannel(oldest);
        }
    }
}
