package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import io.bwbroker.core.config.ConfigEditor;
import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.core.config.Directories;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DirectoryChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.FormerNeighbour;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The configuration. One row has the domain's own part, and each descriptor has a row, so a change writes only what it edits. */
final class ConfigTable {
    private final String domainId;
    private final LinkTable links;
    private final Consumer<DomainConfig> listener;
    private ActiveConfig active;

    /** The row of the configuration has all descriptors, as before format version 5. The next change splits it. */
    private boolean hasLegacyRow;

    /** {@code listener} receives each durable change. */
    ConfigTable(String domainId, KeyValueStore store, LinkTable links, Consumer<DomainConfig> listener) {
        this.domainId = domainId;
        this.links = links;
        this.listener = listener;
        List<DescriptorRow> rows = new ArrayList<>();
        store.scan(Table.DESCRIPTOR.getFirstKey(), Table.DESCRIPTOR.getEndKey(), DescriptorRow.parser(), rows::add);
        DomainConfig stored = store.get(Table.CONFIG.getFirstKey(), DomainConfig.parser());
        hasLegacyRow = stored != null && rows.isEmpty();
        stored = stored == null ? DomainConfig.getDefaultInstance() : stored;
        DescriptorTable descriptors = DescriptorTable.EMPTY.withRows(
                hasLegacyRow ? DescriptorTable.EMPTY.createInitialRows(stored.getDirectory()) : rows, List.of());
        active = new ActiveConfig(domainId, withDirectory(stored, descriptors), descriptors, links);
    }

    ActiveConfig getActive() {
        return active;
    }

    void applyBootstrap(DomainConfig config, Transaction transaction) {
        DescriptorTable descriptors =
                putRows(active.getDescriptors().createInitialRows(config.getDirectory()), List.of(), transaction);
        putConfig(withDirectory(config, descriptors), descriptors, transaction);
    }

    void applyChange(ConfigChangeEntry entry, Transaction transaction) {
        splitLegacyRow(transaction);
        ConfigChange change = entry.getChange();
        DomainConfig config = ConfigEditor.applyChange(domainId, active.getMessage(), change);
        DescriptorTable descriptors = active.getDescriptors();
        if (change.hasPutDescriptor() || change.hasRemoveDescriptor()) {
            DescriptorRow row = change.hasPutDescriptor()
                    ? descriptors.createImportedRow(change.getPutDescriptor())
                    : descriptors.createRemovedRow(change.getRemoveDescriptor());
            descriptors = putRows(List.of(row), List.of(), transaction);
            putDirectory(config, descriptors, entry.getFormerNeighboursList(), transaction);
        } else {
            config = withFormerNeighbours(config, entry.getFormerNeighboursList());
            putConfig(
                    ConfigEditor.editsOwnDescriptor(change) ? withDirectory(config, descriptors) : config,
                    descriptors,
                    transaction);
        }
    }

    /** A publication of this domain may raise the serial of its descriptor. */
    void applyDirectoryChange(DirectoryChange change, Transaction transaction) {
        splitLegacyRow(transaction);
        DescriptorTable descriptors = putRows(change.getRowsList(), change.getEvictedIdsList(), transaction);
        DomainConfig config = active.getMessage();
        for (DescriptorRow row : change.getRowsList()) {
            DomainDescriptor published = row.getPublication().getDomain();
            if (row.hasSigned()
                    && published.getId().equals(domainId)
                    && published.getSerial()
                            > Math.max(1, getOwnDescriptor(config).getSerial())) {
                config = config.toBuilder()
                        .setDirectory(descriptors.createDirectory(published))
                        .build();
                putConfigRow(config, transaction);
            }
        }
        putDirectory(config, descriptors, change.getFormerNeighboursList(), transaction);
    }

    private void putDirectory(
            DomainConfig config,
            DescriptorTable descriptors,
            List<FormerNeighbour> formerNeighbours,
            Transaction transaction) {
        DomainConfig changed = withFormerNeighbours(withDirectory(config, descriptors), formerNeighbours);
        if (!formerNeighbours.isEmpty()) {
            putConfigRow(changed, transaction);
        }
        activate(changed, descriptors, transaction);
    }

    private void putConfig(DomainConfig config, DescriptorTable descriptors, Transaction transaction) {
        DomainConfig previous = active.getMessage();
        putConfigRow(config, transaction);
        activate(config, descriptors, transaction);
        links.setCapacities(config);
        transaction.onRollback(() -> links.setCapacities(previous));
    }

    private void activate(DomainConfig config, DescriptorTable descriptors, Transaction transaction) {
        ActiveConfig previous = active;
        active = active.withMessage(config, descriptors);
        transaction.onRollback(() -> active = previous);
        if (config.hasDirectory()) {
            transaction.onDurable(() -> listener.accept(config));
        }
    }

    private void splitLegacyRow(Transaction transaction) {
        if (hasLegacyRow) {
            hasLegacyRow = false;
            transaction.onRollback(() -> hasLegacyRow = true);
            active.getDescriptors().listRows().forEach(row -> putRow(row, transaction));
            putConfigRow(active.getMessage(), transaction);
        }
    }

    private DescriptorTable putRows(List<DescriptorRow> rows, List<String> deletedIds, Transaction transaction) {
        deletedIds.forEach(id -> transaction.delete(createKey(id)));
        rows.forEach(row -> putRow(row, transaction));
        return active.getDescriptors().withRows(rows, deletedIds);
    }

    private void putConfigRow(DomainConfig config, Transaction transaction) {
        transaction.put(Table.CONFIG.getFirstKey(), Directories.removeOtherDescriptors(domainId, config));
    }

    /** The rows of a large initial directory precede the configuration, which stays empty meanwhile. */
    private DomainConfig withDirectory(DomainConfig config, DescriptorTable descriptors) {
        return config.hasDirectory()
                ? config.toBuilder()
                        .setDirectory(descriptors.createDirectory(getOwnDescriptor(config)))
                        .build()
                : config;
    }

    private DomainDescriptor getOwnDescriptor(DomainConfig config) {
        return ConfigEditor.getOwnDescriptor(domainId, config.getDirectory());
    }

    private static DomainConfig withFormerNeighbours(DomainConfig config, List<FormerNeighbour> formerNeighbours) {
        return formerNeighbours.isEmpty()
                ? config
                : config.toBuilder()
                        .clearFormerNeighbours()
                        .addAllFormerNeighbours(formerNeighbours)
                        .build();
    }

    private static void putRow(DescriptorRow row, Transaction transaction) {
        transaction.put(createKey(DescriptorTable.getDomainId(row)), row);
    }

    private static ByteString createKey(String domainId) {
        return Table.DESCRIPTOR.createKey(ByteString.copyFromUtf8(domainId));
    }
}
