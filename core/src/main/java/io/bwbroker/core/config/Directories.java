package io.bwbroker.core.config;

import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Queries of a directory that need no graph. */
public final class Directories {
    private Directories() {}

    /** {@code domainId} is one end of {@code link}. */
    public static String getOtherEnd(Link link, String domainId) {
        return link.getA().equals(domainId) ? link.getB() : link.getA();
    }

    public static boolean hasEnd(Link link, String domainId) {
        return link.getA().equals(domainId) || link.getB().equals(domainId);
    }

    /** Returns what {@code Topology.getNeighbours} would, for a caller that has no topology of {@code directory}. */
    public static SortedSet<String> listNeighbours(String domainId, Directory directory) {
        Set<String> inactiveLinkIds = new HashSet<>(directory.getInactiveLinkIdsList());
        Set<String> linkedIds = new HashSet<>();
        for (DomainDescriptor descriptor : directory.getDomainsList()) {
            for (Link link : descriptor.getLinksList()) {
                if (hasEnd(link, domainId) && !inactiveLinkIds.contains(link.getId())) {
                    linkedIds.add(getOtherEnd(link, domainId));
                }
            }
        }
        SortedSet<String> neighbourIds = new TreeSet<>();
        for (DomainDescriptor descriptor : directory.getDomainsList()) {
            if (linkedIds.contains(descriptor.getId())) {
                neighbourIds.add(descriptor.getId());
            }
        }
        return neighbourIds;
    }

    /** Returns {@code config} as its row has it: with only the descriptor of {@code domainId}. */
    public static DomainConfig removeOtherDescriptors(String domainId, DomainConfig config) {
        return config.toBuilder()
                .setDirectory(Directory.newBuilder()
                        .addDomains(ConfigEditor.getOwnDescriptor(domainId, config.getDirectory())))
                .build();
    }
}
