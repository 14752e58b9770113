package io.bwbroker.core.directory;

import com.google.common.hash.Hashing;
import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DescriptorRow.Trust;
import io.bwbroker.proto.DescriptorVersion;
import io.bwbroker.proto.Publication;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Orders the publications of a domain, and decides which of them spread. */
final class Versions {
    static final Comparator<DescriptorVersion> ORDER =
            Comparator.comparingLong(DescriptorVersion::getSerial).thenComparingLong(DescriptorVersion::getSequence);

    private Versions() {}

    static DescriptorVersion getVersion(Publication publication) {
        return DescriptorVersion.newBuilder()
                .setDomain(publication.getDomain().getId())
                .setSerial(Math.max(1, publication.getDomain().getSerial()))
                .setSequence(publication.getSequence())
                .build();
    }

    /** An imported file without a signature stays with its importer, so that one operator's mistake does not spread. */
    static boolean isRelayable(DescriptorRow row) {
        return row.hasSigned() || row.getTrust() == Trust.INITIAL || row.getTrust() == Trust.LEARNED;
    }

    /** Returns whether an authentic publication with {@code version} would replace {@code row}. */
    static boolean replacesRow(DescriptorVersion version, @Nullable DescriptorRow row) {
        if (row == null) {
            return true;
        }
        // Without a signature, the serial of a learned descriptor is only the word of a neighbour.
        return version.getSequence() > 0
                && row.getTrust() != Trust.REMOVED
                && ((row.getTrust() == Trust.LEARNED && !row.hasSigned())
                        || ORDER.compare(version, getVersion(row.getPublication())) > 0);
    }

    /** Two tables with equal digests have nothing to learn from each other. */
    static long computeDigest(DescriptorTable table) {
        long digest = 0;
        for (DescriptorRow row : table.listRows()) {
            digest += Hashing.murmur3_128()
                    .newHasher()
                    .putBytes(getVersion(row.getPublication()).toByteArray())
                    .putBoolean(isRelayable(row))
                    .hash()
                    .asLong();
        }
        return digest;
    }
}
