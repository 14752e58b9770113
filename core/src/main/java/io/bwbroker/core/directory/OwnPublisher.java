package io.bwbroker.core.directory;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.config.DescriptorSerials;
import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.core.config.Directories;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Publication;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides what this domain publishes. It signs nothing while all others have its descriptor from their initial configuration, because every
 * signature costs each domain a verification.
 *
 * @param isRequested whether a neighbour has only an imported file, which it does not relay
 * @param lostPublication the newest own publication that a neighbour has returned
 */
@Immutable
record OwnPublisher(boolean isRequested, @Nullable Publication lostPublication) {
    static Publication selectNewer(@Nullable Publication first, Publication second) {
        return first != null && Versions.ORDER.compare(Versions.getVersion(first), Versions.getVersion(second)) > 0
                ? first
                : second;
    }

    /** Returns null if the present publication is current. */
    @Nullable
    Publication createPublication(
            DomainDescriptor own, SortedSet<String> neighbourIds, DescriptorTable table, long timeMs) {
        DescriptorRow row = Objects.requireNonNull(table.findRow(own.getId()));
        Publication newest = selectNewer(lostPublication, row.getPublication());
        DomainDescriptor descriptor = DescriptorSerials.normalizeSerial(own);
        boolean hasLoss = !newest.equals(row.getPublication());
        boolean isDue = row.hasSigned()
                ? !descriptor.equals(newest.getDomain())
                        || !List.copyOf(neighbourIds).equals(newest.getNeighbourIdsList())
                : isRequested
                        || descriptor.getSerial() > 1
                        || Iterables.any(table.listRows(), other -> hasUnacceptedLink(other, own.getId()));
        if (!isDue && !hasLoss) {
            return null;
        }
        long newestSerial = newest.getDomain().getSerial();
        if (hasLoss && newestSerial >= descriptor.getSerial() && !descriptor.equals(newest.getDomain())) {
            descriptor = descriptor.toBuilder()
                    .setSerial(Math.max(newestSerial + 1, timeMs))
                    .build();
        }
        return Publication.newBuilder()
                .setDomain(descriptor)
                .setSequence(Math.max(newest.getSequence() + 1, timeMs))
                .addAllNeighbourIds(neighbourIds)
                .build();
    }

    private static boolean hasUnacceptedLink(DescriptorRow row, String domainId) {
        return row.getUnacceptedLinkIdsCount() > 0
                && row.getPublication().getDomain().getLinksList().stream()
                        .anyMatch(link -> Directories.hasEnd(link, domainId)
                                && row.getUnacceptedLinkIdsList().contains(link.getId()));
    }
}
