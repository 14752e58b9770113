package io.bwbroker.node.peer;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits the incoming connections that have not completed their handshake. At the limit, the source address with the
 * most of them loses its oldest, so one host that opens idle connections does not lock the others out.
 */
final class PendingHandshakes {
    static final int MAX_COUNT = 256;

    private final Map<Channel, InetAddress> sourceAddresses = new LinkedHashMap<>();

    void add(Channel channel) {
        sourceAddresses.put(channel, ((InetSocketAddress) channel.remoteAddress()).getAddress());
        if (sourceAddresses.size() > MAX_COUNT) {
            Channel evicted = findEvictionCandidate();
            remove(evicted);
            PeerConnection.closeChannel(evicted);
        }
    }

    void remove(Channel channel) {
        sourceAddresses.remove(channel);
    }

    void closeAll() {
        List.copyOf(sourceAddresses.keySet()).forEach(PeerConnection::closeChannel);
    }

    private Channel findEvictionCandidate() {
        Map<InetAddress, Integer> counts = new HashMap<>();
        sourceAddresses.values().forEach(address -> counts.merge(address, 1, Integer::sum));
        Integer maxCount = Collections.max(counts.values());
        return sourceAddresses.entrySet().stream()
                .filter(entry -> maxCount.equals(counts.get(entry.getValue())))
                .findFirst()
                .orElseThrow()
                .getKey();
    }
}
