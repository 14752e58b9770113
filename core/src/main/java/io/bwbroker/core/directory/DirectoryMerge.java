package io.bwbroker.core.directory;

import io.bwbroker.core.api.DescriptorSigner;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.config.DescriptorSerials;
import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.core.config.Directories;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DescriptorRow.Trust;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Publication;
import io.bwbroker.proto.SignedPublication;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Merges relayed publications into one version of the table. It reads only immutable values, so it runs off the state thread. */
final class DirectoryMerge {
    record Event(String name, String detail) {}

    /**
     * @param lostPublication an authentic publication of this domain that is newer than its row
     * @param hasDeferred whether a publication must be requested again once the domain admits
     */
    record Result(
            List<DescriptorRow> rows,
            List<String> evictedIds,
            @Nullable Publication lostPublication,
            boolean hasDeferred,
            int verificationCount,
            List<Event> events) {}

    private final DomainDescriptor own;
    private final Set<String> neighbourIds;
    private final DescriptorTable table;
    private final DescriptorSigner signer;
    private final boolean isAdmitting;
    private final Map<String, DescriptorRow> rows = new LinkedHashMap<>();
    private final List<Event> events = new ArrayList<>();
    private long nextIndex;
    private @Nullable Publication lostPublication;
    private boolean hasDeferred;
    private int verificationCount;

    DirectoryMerge(
            DomainDescriptor own,
            Set<String> neighbourIds,
            DescriptorTable table,
            DescriptorSigner signer,
            boolean isAdmitting) {
        this.own = own;
        this.neighbourIds = neighbourIds;
        this.table = table;
        this.signer = signer;
        this.isAdmitting = isAdmitting;
        table.listRows().forEach(row -> rows.put(DescriptorTable.getDomainId(row), row));
        nextIndex = table.getNextIndex();
    }

    void addPublication(String senderId, SignedPublication signed) {
        try {
            mergePublication(PublicationParser.parsePublication(signed), signed);
        } catch (InvalidInputException e) {
            events.add(new Event("descriptor_rejected", "from " + senderId + ": " + e.getMessage()));
        }
    }

    /** {@code maxLearnedBytes} bounds the heap of the learned descriptors. */
    Result finishMerge(long maxLearnedBytes) {
        if (rows.values().stream().anyMatch(DescriptorRow::getIsRelayed)) {
            ClaimResolver.resolveClaims(own, neighbourIds, table, rows);
        }
        List<String> evictedIds = Eviction.evictRows(own, rows, maxLearnedBytes);
        if (!evictedIds.isEmpty()) {
            events.add(new Event(
                    "directory_full", "dropped " + evictedIds.size() + " descriptors, first " + evictedIds.getFirst()));
        }
        List<DescriptorRow> changedRows = rows.values().stream()
                .filter(row -> !row.equals(table.findRow(DescriptorTable.getDomainId(row))))
                .toList();
        changedRows.forEach(this::reportConflicts);
        List<String> deletedIds =
                evictedIds.stream().filter(id -> table.findRow(id) != null).toList();
        return new Result(changedRows, deletedIds, lostPublication, hasDeferred, verificationCount, events);
    }

    private void mergePublication(Publication publication, SignedPublication signed) {
        DomainDescriptor descriptor = publication.getDomain();
        DescriptorRow row = rows.get(descriptor.getId());
        if (!Versions.replacesRow(Versions.getVersion(publication), row)) {
            return;
        }
        ConfigValidator.checkCurrency(descriptor, own);
        DomainDescriptor known = row == null ? descriptor : row.getPublication().getDomain();
        boolean isOwn = descriptor.getId().equals(own.getId());
        boolean isSigned = !signed.getSignature().isEmpty();
        verificationCount += isSigned ? 1 : 0;
        if (isSigned && !signer.verifyPublication(signed, isOwn ? own : known)) {
            throw new InvalidInputException(
                    "signature", "of " + descriptor.getId() + " is not from a node under one of its known CAs");
        }
        if (isOwn) {
            lostPublication = OwnPublisher.selectNewer(lostPublication, publication);
        } else if (!isAdmitting
                && neighbourIds.contains(descriptor.getId())
                && !listBorderLinks(descriptor).containsAll(listBorderLinks(known))) {
            // The records that this domain may lack can need the link, and the session.
            hasDeferred = true;
        } else {
            DescriptorRow.Builder changed = row == null
                    ? DescriptorRow.newBuilder().setTrust(Trust.LEARNED).setIndex(nextIndex++)
                    : row.toBuilder();
            if (isSigned) {
                changed.setSigned(signed);
            }
            if (row == null || !descriptor.equals(DescriptorSerials.normalizeSerial(known))) {
                changed.setIsRelayed(true);
            }
            rows.put(descriptor.getId(), changed.setPublication(publication).build());
        }
    }

    private Set<String> listBorderLinks(DomainDescriptor descriptor) {
        return descriptor.getLinksList().stream()
                .filter(link -> Directories.hasEnd(link, own.getId()))
                .map(Link::getId)
                .collect(Collectors.toSet());
    }

    private void reportConflicts(DescriptorRow row) {
        if (row.getConflictingIdsCount() > 0) {
            events.add(new Event(
                    "descriptor_conflict",
                    DescriptorTable.getDomainId(row) + " claims " + row.getConflictingIdsCount()
                            + " links or sites of other domains, first " + row.getConflictingIds(0)));
        }
    }
}
