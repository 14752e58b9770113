package io.bwbroker.core.directory;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.core.config.Directories;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DescriptorRow.Trust;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Bounds the learned descriptors. Anyone can invent domains, but can attach them only behind its own. So the unreachable ones go first, and then the
 * newest of the smallest branch of the shortest-path tree that holds most of the directory.
 */
final class Eviction {
    /** The heap that a link, site or name takes beyond its bytes, with its share of the topology. */
    private static final int ELEMENT_BYTES = 160;

    private final Map<String, DescriptorRow> rows;
    /** The reachable domains, each after its parent. */
    private final List<String> reachedIds = new ArrayList<>();

    private final Map<String, String> parentIds = new HashMap<>();

    private Eviction(DomainDescriptor own, Map<String, DescriptorRow> rows) {
        this.rows = rows;
        SetMultimap<String, String> borders = LinkedHashMultimap.create();
        rows.forEach((domainId, row) -> {
            Set<String> unacceptedIds = new HashSet<>(row.getUnacceptedLinkIdsList());
            boolean isOwn = domainId.equals(own.getId());
            for (Link link : (isOwn ? own : row.getPublication().getDomain()).getLinksList()) {
                String otherId = Directories.getOtherEnd(link, domainId);
                if (rows.containsKey(otherId) && !unacceptedIds.contains(link.getId())) {
                    borders.put(domainId, otherId);
                    borders.put(otherId, domainId);
                }
            }
        });
        reachedIds.add(own.getId());
        parentIds.put(own.getId(), "");
        for (int i = 0; i < reachedIds.size(); i++) {
            for (String otherId : borders.get(reachedIds.get(i))) {
                if (parentIds.putIfAbsent(otherId, reachedIds.get(i)) == null) {
                    reachedIds.add(otherId);
                }
            }
        }
    }

    /** Removes learned descriptors from {@code rows} until they take at most {@code maxBytes} of heap, and returns their IDs. */
    static List<String> evictRows(DomainDescriptor own, Map<String, DescriptorRow> rows, long maxBytes) {
        long learnedBytes =
                rows.values().stream().mapToLong(Eviction::estimateLearnedBytes).sum();
        List<String> evictedIds = new ArrayList<>();
        if (learnedBytes > maxBytes) {
            for (DescriptorRow row : new Eviction(own, rows).listCandidates()) {
                if (learnedBytes > maxBytes) {
                    learnedBytes -= estimateLearnedBytes(row);
                    evictedIds.add(DescriptorTable.getDomainId(row));
                }
            }
            evictedIds.forEach(rows::remove);
        }
        return evictedIds;
    }

    private static long estimateLearnedBytes(DescriptorRow row) {
        if (row.getTrust() != Trust.LEARNED) {
            return 0;
        }
        DomainDescriptor descriptor = row.getPublication().getDomain();
        long elementCount = descriptor.getNodesCount()
                + descriptor.getSitesCount()
                + row.getPublication().getNeighbourIdsCount()
                + descriptor.getLinksList().stream()
                        .mapToLong(link -> 3 + link.getRiskGroupsCount())
                        .sum();
        // The descriptor is also in the response of GET /v1/directory, and in its predecessor while that is sent.
        return row.getSerializedSize() + 2L * descriptor.getSerializedSize() + ELEMENT_BYTES * elementCount;
    }

    private List<DescriptorRow> listCandidates() {
        Set<String> branchIds = listDominantBranch();
        return rows.values().stream()
                .filter(row -> row.getTrust() == Trust.LEARNED)
                .sorted(Comparator.comparing(DescriptorTable::getDomainId, Comparator.comparing(parentIds::containsKey))
                        .thenComparing(row -> !branchIds.contains(DescriptorTable.getDomainId(row)))
                        .thenComparingLong(row -> -row.getIndex()))
                .toList();
    }

    private Set<String> listDominantBranch() {
        Map<String, Long> branchBytes = new HashMap<>();
        for (String domainId : reachedIds.reversed()) {
            long ownBytes = Stream.ofNullable(rows.get(domainId))
                    .mapToLong(Eviction::estimateLearnedBytes)
                    .sum();
            branchBytes.merge(parentIds.get(domainId), branchBytes.merge(domainId, ownBytes, Long::sum), Long::sum);
        }
        long totalBytes = branchBytes.getOrDefault(reachedIds.getFirst(), 0L);
        Set<String> branchIds = new HashSet<>();
        for (String domainId : reachedIds) {
            if (2 * branchBytes.getOrDefault(domainId, 0L) > totalBytes) {
                branchIds.clear();
                branchIds.add(domainId);
            } else if (branchIds.contains(parentIds.get(domainId))) {
                branchIds.add(domainId);
            }
        }
        return branchIds;
    }
}
