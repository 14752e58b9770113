package io.bwbroker.core.model.feed;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import io.bwbroker.proto.ExtraTime;
import io.bwbroker.proto.ExtraTimeList;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which time of a feed is extra time. It moves with the end of the feed, whereas a revision leaves each second in the
 * reservation that paid for it. Extra time exists as long as a booked reservation of its leg lists it, so receipts restore it too.
 * Only a deposit restores an entry that {@link #listAdopters} has added.
 */
public final class ExtraTimes {
    /** Bounds the list of one reservation, which its receipt repeats. */
    private static final int MAX_COUNT = 32;

    /** The chain hash of the one entry that spans all extra time beyond {@link #MAX_COUNT} entries. */
    private static final long OVERFLOW_HASH = 0;

    private ExtraTimes() {}

    /** Lists the time of {@code reservation} as the extra time of its request ID, unless the feed starts with it. */
    public static void markExtraTime(Reservation.Builder reservation, FeedIntent intent) {
        ExtraTimeList.Builder list = reservation.getExtraTimesBuilder();
        if (reservation.getStartS() > intent.getStartS()) {
            list.addEntries(ExtraTime.newBuilder()
                    .setStartS(reservation.getStartS() - intent.getShiftS())
                    .setEndS(reservation.getEndS() - intent.getShiftS()));
        }
    }

    /** Passes the extra time that {@code part.present()} lists to the customer's {@code replacement}, whose interval is still that of {@code part}. */
    public static void replaceExtraTime(Reservation.Builder replacement, NamedPart part, FeedIntent intent) {
        Reservation old = part.present();
        if (part.isExtraTime()) {
            markExtraTime(replacement, intent);
            replacement
                    .getExtraTimesBuilder()
                    .addAllEntries(listEntries(old).stream()
                            .filter(ExtraTime::hasChainHash)
                            .toList());
        } else if (replacement.getEndS() == old.getEndS()) {
            adoptExtraTimes(replacement, old, intent);
        }
    }

    /** Passes the extra time that {@code old} lists to the origin's {@code replacement}. */
    static void inheritExtraTimes(Reservation.Builder replacement, Reservation old, FeedIntent intent, long nowS) {
        if (!isKnown(old)) {
            return;
        }
        ExtraTimeList.Builder list = replacement.getExtraTimesBuilder().setMerged(true);
        long shiftS = intent.getShiftS();
        for (ExtraTime entry : clipEntries(old, Math.max(intent.getEndS(), replacement.getEndS()) - shiftS)) {
            list.addEntries(entry);
            if (!entry.hasChainHash()
                    && Math.max(nowS, entry.getStartS() + shiftS) == replacement.getStartS()
                    && entry.getEndS() + shiftS == replacement.getEndS()) {
                list.setMerged(false);
            }
        }
    }

    /** Lists in {@code member} the extra time of another chain's {@code ending}, as far as that stays in {@code intent}. */
    static void adoptExtraTimes(Reservation.Builder member, Reservation ending, FeedIntent intent) {
        for (ExtraTime entry : clipEntries(ending, intent.getEndS() - intent.getShiftS())) {
            addForeignEntry(member.getExtraTimesBuilder(), ending, entry);
        }
    }

    /**
     * Returns the booked reservations of {@code after} that must list further extra time: they carry a part of it, and the reservation
     * that listed it in {@code before} has ended without passing it on.
     */
    static Collection<Reservation> listAdopters(FeedState before, FeedState after, long nowS) {
        Map<String, Reservation> afterById = Maps.uniqueIndex(after.reservations(), Reservation::getRequestId);
        List<Reservation> ended = clipSupersededTime(before.listBooked(), before.getIntent()).stream()
                .filter(holder -> !listEntries(holder).isEmpty()
                        && !Reservations.isUnreleased(afterById.getOrDefault(holder.getRequestId(), holder)))
                .toList();
        if (ended.isEmpty()) {
            return List.of();
        }
        Set<Long> listedHashes = new HashSet<>();
        after.listBooked()
                .forEach(booked -> listEntries(booked).forEach(entry -> listedHashes.add(getChainHash(booked, entry))));
        ListMultimap<String, Reservation> liveByLegId = Multimaps.index(after.listLive(nowS), Reservation::getLegId);
        long shiftS = after.getIntent().getShiftS();
        Map<String, Reservation> adoptersById = new LinkedHashMap<>();
        for (Reservation holder : ended) {
            String successorId =
                    afterById.getOrDefault(holder.getRequestId(), holder).getReplacedBy();
            for (ExtraTime entry : listEntries(holder)) {
                if (listedHashes.contains(getChainHash(holder, entry))
                        || !(successorId.isEmpty() || isInheritable(holder, entry, afterById.get(successorId)))) {
                    continue;
                }
                long startS = entry.getStartS() + shiftS;
                long endS = entry.getEndS() + shiftS;
                if (successorId.isEmpty() && holder.getStartS() <= startS && endS <= holder.getEndS()) {
                    continue;
                }
                RangeSet<Long> time = TreeRangeSet.create(List.of(Range.closedOpen(
                        startS, Math.max(startS, NamedPart.findEndS(before, holder, entry) + shiftS))));
                if (successorId.isEmpty()) {
                    time.remove(Range.closedOpen(holder.getStartS(), holder.getEndS()));
                }
                liveByLegId.get(holder.getLegId()).reversed().stream()
                        .filter(live ->
                                time.intersects(Range.closedOpen(Math.max(nowS, live.getStartS()), live.getEndS())))
                        .findFirst()
                        .ifPresent(live -> {
                            long maxEndS = Math.max(after.getIntent().getEndS(), live.getEndS());
                            ExtraTime moved = entry.toBuilder()
                                    .setStartS(time.span().lowerEndpoint() - shiftS)
                                    .setEndS(Math.min(maxEndS, time.span().upperEndpoint()) - shiftS)
                                    .build();
                            adoptersById.put(
                                    live.getRequestId(),
                                    addEntry(adoptersById.getOrDefault(live.getRequestId(), live), holder, moved));
                        });
            }
        }
        return adoptersById.values();
    }

    /** Returns whether {@code successor} would list {@code entry}, had {@code holder} adopted that before the replacement was planned. */
    private static boolean isInheritable(Reservation holder, ExtraTime entry, @Nullable Reservation successor) {
        return entry.hasChainHash()
                && successor != null
                && (!successor.getOriginalRequestId().isEmpty() || successor.getEndS() == holder.getEndS());
    }

    /** Returns {@code adopter} with {@code entry} of {@code holder}. */
    public static Reservation addEntry(Reservation adopter, Reservation holder, ExtraTime entry) {
        ExtraTimeList.Builder list =
                adopter.getExtraTimes().toBuilder().clearEntries().addAllEntries(listEntries(adopter));
        addForeignEntry(list, holder, entry);
        return adopter.toBuilder().setExtraTimes(list).build();
    }

    /** Returns whether the extra time of {@code named} may be a part of the overflow entry of {@code holder}. */
    static boolean mayBeInOverflow(Reservation holder, Reservation named) {
        ExtraTime own = findEntry(named, named);
        return own != null
                && listEntries(holder).stream()
                        .anyMatch(entry -> getChainHash(holder, entry) == OVERFLOW_HASH
                                && entry.getStartS() < own.getEndS()
                                && own.getStartS() < entry.getEndS());
    }

    private static void addForeignEntry(ExtraTimeList.Builder list, Reservation holder, ExtraTime entry) {
        long chainHash = list.getEntriesCount() < MAX_COUNT ? getChainHash(holder, entry) : OVERFLOW_HASH;
        for (ExtraTime.Builder listed : list.getEntriesBuilderList()) {
            if (chainHash == OVERFLOW_HASH && listed.hasChainHash() && listed.getChainHash() == OVERFLOW_HASH) {
                listed.setStartS(Math.min(listed.getStartS(), entry.getStartS()))
                        .setEndS(Math.max(listed.getEndS(), entry.getEndS()));
                return;
            }
        }
        list.addEntries(entry.toBuilder().setChainHash(chainHash));
    }

    /** Returns {@code booked}, which is by leg and start, without the extra time that the customer's replacement of an earlier part has covered or left behind. */
    static List<Reservation> clipSupersededTime(List<Reservation> booked, FeedIntent intent) {
        Map<String, Long> coveredEndsS = new HashMap<>();
        List<Reservation> clipped = new ArrayList<>();
        for (Reservation reservation : booked) {
            long coveredEndS = coveredEndsS.getOrDefault(reservation.getLegId(), intent.getStartS());
            coveredEndsS.put(reservation.getLegId(), Math.max(coveredEndS, reservation.getEndS()));
            clipped.add(
                    coveredEndS > reservation.getStartS() && isKnown(reservation)
                            ? clipStarts(reservation, coveredEndS - intent.getShiftS())
                            : reservation);
        }
        return clipped;
    }

    private static Reservation clipStarts(Reservation holder, long minStartS) {
        ExtraTimeList.Builder list = holder.getExtraTimes().toBuilder().clearEntries();
        listEntries(holder).stream()
                .filter(entry -> entry.getEndS() > minStartS)
                .forEach(entry -> list.addEntries(entry.toBuilder().setStartS(Math.max(minStartS, entry.getStartS()))));
        return holder.toBuilder().setExtraTimes(list).build();
    }

    /** Returns {@code member} without the extra time of the request ID of {@code named}. */
    static Reservation removeExtraTime(Reservation member, Reservation named) {
        ExtraTime entry = findEntry(member, named);
        Reservation.Builder result = member.toBuilder();
        if (entry != null) {
            result.getExtraTimesBuilder().removeEntries(listEntries(member).indexOf(entry));
        }
        return result.build();
    }

    /** Returns the extra time of the request ID of {@code named}, if {@code holder} lists it. */
    static @Nullable ExtraTime findEntry(Reservation holder, Reservation named) {
        long chainHash = computeChainHash(named);
        return listEntries(holder).stream()
                .filter(entry -> getChainHash(holder, entry) == chainHash)
                .findFirst()
                .orElse(null);
    }

    /** A reservation of format version 3 lacks the list, and was booked while {@code shift_s} was 0. */
    static List<ExtraTime> listEntries(Reservation reservation) {
        return !reservation.hasExtraTimes() && isKnown(reservation)
                ? List.of(ExtraTime.newBuilder()
                        .setStartS(reservation.getStartS())
                        .setEndS(reservation.getEndS())
                        .build())
                : reservation.getExtraTimes().getEntriesList();
    }

    /** Returns false for a reservation that never had extra time, and for the replacements that format version 3 has made. */
    static boolean isKnown(Reservation reservation) {
        return reservation.hasExtraTimes()
                || reservation.getRequest().hasExtendedRequestId()
                || (reservation.hasIntent()
                        && !reservation.getRequest().hasReplaces()
                        && reservation.getStartS()
                                > Math.max(reservation.getIntent().getStartS(), reservation.getArrivalMs() / 1000));
    }

    /** Extra time follows a later end, and an earlier one as far as the start moves too. Any further shortening cuts it. */
    public static long computeShiftS(long startChangeS, long endChangeS) {
        return Math.max(endChangeS, Math.min(0, startChangeS));
    }

    private static List<ExtraTime> clipEntries(Reservation holder, long maxEndS) {
        return listEntries(holder).stream()
                .filter(entry -> entry.getStartS() < maxEndS)
                .map(entry -> entry.toBuilder()
                        .setEndS(Math.min(maxEndS, entry.getEndS()))
                        .build())
                .toList();
    }

    private static long getChainHash(Reservation holder, ExtraTime entry) {
        return entry.hasChainHash() ? entry.getChainHash() : computeChainHash(holder);
    }

    private static long computeChainHash(Reservation reservation) {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(Reservations.getOriginalId(reservation))
                .asLong();
    }
}
