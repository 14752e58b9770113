package io.bwbroker.core.config;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.Immutable;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DescriptorRow.Trust;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Publication;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One version of the descriptors' rows, from which the directory is derived. Versions share their unchanged rows. */
@Immutable
public final class DescriptorTable {
    public static final DescriptorTable EMPTY = new DescriptorTable(ImmutableMap.of());

    /** {@code effective} lacks the links and sites that the directory omits. */
    @Immutable
    private record Entry(DescriptorRow row, DomainDescriptor effective) {}

    /** In the order of the directory. */
    private final ImmutableMap<String, Entry> entries;

    private DescriptorTable(ImmutableMap<String, Entry> entries) {
        this.entries = entries;
    }

    public static String getDomainId(DescriptorRow row) {
        return row.getPublication().getDomain().getId();
    }

    public @Nullable DescriptorRow findRow(String domainId) {
        Entry entry = entries.get(domainId);
        return entry == null ? null : entry.row;
    }

    public boolean isLearned(String domainId) {
        DescriptorRow row = findRow(domainId);
        return row != null && row.getTrust() == Trust.LEARNED;
    }

    public ImmutableSet<String> listDomainIds() {
        return entries.keySet();
    }

    public Iterable<DescriptorRow> listRows() {
        return Iterables.transform(entries.values(), Entry::row);
    }

    public long getNextIndex() {
        return entries.isEmpty() ? 0 : entries.values().asList().getLast().row.getIndex() + 1;
    }

    public DescriptorTable withRows(Collection<DescriptorRow> rows, Collection<String> deletedIds) {
        Map<String, Entry> changed = new LinkedHashMap<>(entries);
        deletedIds.forEach(changed::remove);
        rows.forEach(row -> changed.put(getDomainId(row), new Entry(row, createEffectiveDescriptor(row))));
        return new DescriptorTable(changed.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getValue().row.getIndex()))
                .collect(ImmutableMap.toImmutableMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** Returns the rows for those descriptors of an initial or legacy {@code directory} that have none. */
    public List<DescriptorRow> createInitialRows(Directory directory) {
        long[] nextIndex = {getNextIndex()};
        return directory.getDomainsList().stream()
                .filter(descriptor -> !entries.containsKey(descriptor.getId()))
                .map(descriptor ->
                        createRow(descriptor, Trust.INITIAL, nextIndex[0]++).build())
                .toList();
    }

    /** The import of the present version keeps its signature, so that it is still relayed. */
    public DescriptorRow createImportedRow(DomainDescriptor descriptor) {
        DescriptorRow previous = findRow(descriptor.getId());
        DescriptorRow.Builder row =
                createRow(descriptor, Trust.IMPORTED, previous == null ? getNextIndex() : previous.getIndex());
        if (previous != null
                && previous.hasSigned()
                && previous.getPublication().getDomain().equals(descriptor)) {
            row.setPublication(previous.getPublication()).setSigned(previous.getSigned());
        }
        return row.build();
    }

    public DescriptorRow createRemovedRow(String domainId) {
        return createRow(DomainDescriptor.newBuilder().setId(domainId).build(), Trust.REMOVED, getNextIndex())
                .build();
    }

    /** {@code own} takes the place of its row, which has the last published version. */
    public Directory createDirectory(DomainDescriptor own) {
        Directory.Builder directory = Directory.newBuilder();
        entries.forEach((domainId, entry) -> {
            if (entry.row.getTrust() != Trust.REMOVED) {
                directory.addDomains(domainId.equals(own.getId()) ? own : entry.effective);
            }
        });
        for (Link link : own.getLinksList()) {
            if (isLearned(Directories.getOtherEnd(link, own.getId()))) {
                directory.addInactiveLinkIds(link.getId());
            }
        }
        return directory.build();
    }

    private static DescriptorRow.Builder createRow(DomainDescriptor descriptor, Trust trust, long index) {
        return DescriptorRow.newBuilder()
                .setPublication(Publication.newBuilder().setDomain(descriptor))
                .setTrust(trust)
                .setIndex(index);
    }

    private static DomainDescriptor createEffectiveDescriptor(DescriptorRow row) {
        DomainDescriptor published = row.getPublication().getDomain();
        if (row.getConflictingIdsCount() + row.getUnacceptedLinkIdsCount() == 0) {
            return published;
        }
        Set<String> omittedIds =
                ImmutableSet.copyOf(Iterables.concat(row.getConflictingIdsList(), row.getUnacceptedLinkIdsList()));
        return published.toBuilder()
                .clearLinks()
                .addAllLinks(Iterables.filter(published.getLinksList(), link -> !omittedIds.contains(link.getId())))
                .clearSites()
                .addAllSites(Iterables.filter(published.getSitesList(), site -> !omittedIds.contains(site)))
                .build();
    }
}
