package io.bwbroker.node.reconcile;

import io.bwbroker.proto.reconcile.BorderEntry;
import io.bwbroker.proto.reconcile.Mismatch;
import io.bwbroker.proto.reconcile.Total;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The entries of both parties for one reservation in one account. */
record EntryComparison(EntryKey key, List<BorderEntry> localEntries, List<BorderEntry> neighbourEntries) {
    private static final Comparator<BorderEntry> VALUE_ORDER =
            Comparator.comparingLong(BorderEntry::getMicros).thenComparingLong(BorderEntry::getBillingTimeS);

    /** Returns the comparisons whose sides differ, in the order of their keys. */
    static List<EntryComparison> findMismatches(List<BorderEntry> localEntries, List<BorderEntry> neighbourEntries) {
        Map<EntryKey, EntryComparison> comparisons = new TreeMap<>(EntryKey.ORDER);
        localEntries.forEach(entry -> getOrAdd(comparisons, entry).localEntries.add(entry));
        neighbourEntries.forEach(
                entry -> getOrAdd(comparisons, entry).neighbourEntries.add(entry));
        return comparisons.values().stream()
                .filter(comparison -> !haveEqualValues(comparison.localEntries, comparison.neighbourEntries))
                .toList();
    }

    private static EntryComparison getOrAdd(Map<EntryKey, EntryComparison> comparisons, BorderEntry entry) {
        return comparisons.computeIfAbsent(
                EntryKey.of(entry), key -> new EntryComparison(key, new ArrayList<>(1), new ArrayList<>(1)));
    }

    static boolean haveEqualValues(List<BorderEntry> first, List<BorderEntry> second) {
        return Arrays.equals(sortByValue(first), sortByValue(second), VALUE_ORDER);
    }

    private static BorderEntry[] sortByValue(List<BorderEntry> entries) {
        return entries.stream().sorted(VALUE_ORDER).toArray(BorderEntry[]::new);
    }

    /** Returns the neighbour's entry if it is the only one, which is the only case that this party can have in flight. */
    @Nullable
    BorderEntry findEntryMissingLocally() {
        return localEntries.isEmpty() && neighbourEntries.size() == 1 ? neighbourEntries.getFirst() : null;
    }

    /** The converse of {@link #findEntryMissingLocally}. An old credit is never in flight. */
    boolean mayBeInFlightAtNeighbour() {
        return neighbourEntries.isEmpty()
                && localEntries.size() == 1
                && (!Border.isCredit(key.account()) || localEntries.getFirst().getRecent());
    }

    Mismatch toMismatch(boolean localIsInitiator) {
        return Mismatch.newBuilder()
                .setAccount(key.account())
                .setReservationId(key.reservationId())
                .setType(getType())
                .setInitiator(sumEntries(localIsInitiator ? localEntries : neighbourEntries))
                .setResponder(sumEntries(localIsInitiator ? neighbourEntries : localEntries))
                .build();
    }

    private Mismatch.Type getType() {
        if (localEntries.isEmpty() || neighbourEntries.isEmpty()) {
            return Mismatch.Type.MISSING;
        }
        return localEntries.size() == neighbourEntries.size() ? Mismatch.Type.ALTERED : Mismatch.Type.DOUBLED;
    }

    private static Total sumEntries(List<BorderEntry> entries) {
        return Totals.createTotal(
                entries.size(),
                entries.stream()
                        .map(entry -> BigInteger.valueOf(entry.getMicros()))
                        .reduce(BigInteger.ZERO, BigInteger::add));
    }
}
