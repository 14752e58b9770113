package io.bwbroker.cli.support.nodes;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfig.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The one-way delays between the nodes of a simulated federation. Node number N of every domain is in data centre N.
 *
 * @param dataCentreDelayUs the delay between two nodes with different numbers, within a domain and across a border
 * @param delaysBorders whether each border adds the least {@code delay_us} of its links
 */
public record EmulatedDelays(long dataCentreDelayUs, boolean delaysBorders) {
    public static final EmulatedDelays NONE = new EmulatedDelays(0, false);

    public EmulatedDelays {
        if (dataCentreDelayUs < 0 || dataCentreDelayUs > NodeConfig.MAX_EMULATED_DELAY_US) {
            throw new CommandException("--node-delay-us must be from 0 to " + NodeConfig.MAX_EMULATED_DELAY_US
                    + ", but is " + dataCentreDelayUs);
        }
    }

    /** Returns {@link NodeConfig#emulatedDelaysUs} for each node of {@code domainId}, by node ID. */
    public Map<String, Map<String, Long>> computeNodeDelays(
            Federation federation, Map<String, List<Member>> membersByDomain, String domainId) {
        Map<String, Long> borderDelaysUs = new HashMap<>(Map.of(domainId, 0L));
        for (Federation.Link link : federation.links()) {
            if (link.a().equals(domainId) || link.b().equals(domainId)) {
                borderDelaysUs.merge(
                        link.a().equals(domainId) ? link.b() : link.a(),
                        delaysBorders && link.delayUs() != null ? link.delayUs() : 0L,
                        Math::min);
            }
        }
        Map<String, Map<String, Long>> delaysByNode = new HashMap<>();
        List<Member> members = membersByDomain.getOrDefault(domainId, List.of());
        for (int index = 0; index < members.size(); index++) {
            Map<String, Long> delaysUs = new HashMap<>();
            for (Map.Entry<String, Long> border : borderDelaysUs.entrySet()) {
                List<Member> peers = membersByDomain.getOrDefault(border.getKey(), List.of());
                for (int peerIndex = 0; peerIndex < peers.size(); peerIndex++) {
                    long delayUs = border.getValue() + (peerIndex == index ? 0 : dataCentreDelayUs);
                    if (delayUs > NodeConfig.MAX_EMULATED_DELAY_US) {
                        throw new CommandException("the delay between " + domainId + " and " + border.getKey() + " is "
                                + delayUs + " us, but at most " + NodeConfig.MAX_EMULATED_DELAY_US
                                + " us can be emulated");
                    }
                    if (delayUs > 0) {
                        delaysUs.put(
                                border.getKey() + "/" + peers.get(peerIndex).id(), delayUs);
                    }
                }
            }
            delaysByNode.put(members.get(index).id(), delaysUs);
        }
        return delaysByNode;
    }
}
