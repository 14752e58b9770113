package io.bwbroker.core.directory;

import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.core.config.Directories;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which links and sites of the relayed descriptors count. An ID stays with the domain that had it first, and a link needs the
 * consent of its other end. The operator's own descriptor and files always count whole.
 */
final class ClaimResolver {
    private final DomainDescriptor own;
    private final Set<String> neighbourIds;
    private final Map<String, DescriptorRow> rows;
    private final Map<String, String> ownersById = new HashMap<>();

    private ClaimResolver(DomainDescriptor own, Set<String> neighbourIds, Map<String, DescriptorRow> rows) {
        this.own = own;
        this.neighbourIds = neighbourIds;
        this.rows = rows;
    }

    /** Updates the omitted IDs of {@code rows}, which follow {@code previous}. {@code neighbourIds} are those of {@code previous}. */
    static void resolveClaims(
            DomainDescriptor own, Set<String> neighbourIds, DescriptorTable previous, Map<String, DescriptorRow> rows) {
        ClaimResolver resolver = new ClaimResolver(own, neighbourIds, rows);
        ConfigValidator.listLinkIds(own).forEach(id -> resolver.ownersById.put(id, own.getId()));
        for (boolean isRelayed : List.of(false, true)) {
            rows.forEach((domainId, row) -> {
                DescriptorRow earlier = previous.findRow(domainId);
                if (row.getIsRelayed() == isRelayed && earlier != null && !domainId.equals(own.getId())) {
                    resolver.keepClaims(earlier, row);
                }
            });
        }
        rows.replaceAll((_, row) -> row.getIsRelayed() ? resolver.resolveRow(row) : row);
    }

    private void keepClaims(DescriptorRow earlier, DescriptorRow row) {
        Set<String> keptIds = listClaimedIds(earlier);
        if (row != earlier) {
            keptIds.retainAll(listClaimedIds(row));
        }
        earlier.getConflictingIdsList().forEach(keptIds::remove);
        keptIds.forEach(id -> ownersById.putIfAbsent(id, DescriptorTable.getDomainId(row)));
    }

    private DescriptorRow resolveRow(DescriptorRow row) {
        String domainId = DescriptorTable.getDomainId(row);
        List<String> conflictingIds = ConfigValidator.listLinkIds(
                        row.getPublication().getDomain())
                .stream()
                .filter(id -> !ownersById.computeIfAbsent(id, _ -> domainId).equals(domainId))
                .toList();
        List<String> unacceptedIds = row.getPublication().getDomain().getLinksList().stream()
                .filter(link -> !hasConsent(link, domainId))
                .map(Link::getId)
                .toList();
        return conflictingIds.equals(row.getConflictingIdsList())
                        && unacceptedIds.equals(row.getUnacceptedLinkIdsList())
                ? row
                : row.toBuilder()
                        .clearConflictingIds()
                        .addAllConflictingIds(conflictingIds)
                        .clearUnacceptedLinkIds()
                        .addAllUnacceptedLinkIds(unacceptedIds)
                        .build();
    }

    /** A domain that has published nothing has not objected. It publishes once it sees a link that it has not accepted. */
    private boolean hasConsent(Link link, String ownerId) {
        String otherId = Directories.getOtherEnd(link, ownerId);
        if (otherId.equals(own.getId())) {
            return neighbourIds.contains(ownerId);
        }
        DescriptorRow other = rows.get(otherId);
        return other == null
                || !other.hasSigned()
                || Collections.binarySearch(other.getPublication().getNeighbourIdsList(), ownerId) >= 0;
    }

    private static Set<String> listClaimedIds(DescriptorRow row) {
        return new HashSet<>(ConfigValidator.listLinkIds(row.getPublication().getDomain()));
    }
}
