package io.bwbroker.core.model.feed;

import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedLeg;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Bounds the intent that a receipt carries. A feed can have 1,023 backups, and the receipts of each restore its own leg. */
public final class ReducedIntents {
    private static final int MAX_WHOLE_BYTES = 1024;

    private ReducedIntents() {}

    /** Returns {@code intent} for the receipt of a reservation of the leg {@code legId}. A small one stays whole. */
    public static FeedIntent reduceIntent(FeedIntent whole, String legId) {
        FeedIntent intent = whole.toBuilder().clearSegments().build();
        if (intent.getSerializedSize() <= MAX_WHOLE_BYTES) {
            return intent;
        }
        Collection<FeedLeg> legs = intent.getBackupsMap().values();
        FeedLeg.Builder common = FeedLeg.newBuilder();
        findCommonValue(legs, FeedLeg::getSource).ifPresent(common::setSource);
        findCommonValue(legs, FeedLeg::getDestination).ifPresent(common::setDestination);
        findCommonValue(legs, FeedLeg::getMbps).ifPresent(common::setMbps);
        FeedIntent.Builder reduced = FeedIntent.newBuilder().setCommonBackup(common);
        copyPrimary(intent, reduced);
        if (intent.containsBackups(legId)) {
            reduced.putBackups(legId, intent.getBackupsOrThrow(legId));
        }
        return reduced.build();
    }

    /** Sets in {@code intent} all that {@code source}, a result of {@link #reduceIntent} for {@code legId}, determines. */
    static void applyIntent(FeedIntent source, String legId, FeedIntent.Builder intent) {
        if (!source.hasCommonBackup()) {
            intent.clear().mergeFrom(source);
            return;
        }
        copyPrimary(source, intent);
        for (String otherId : List.copyOf(intent.getBackupsMap().keySet())) {
            applyCommonValues(source.getCommonBackup(), otherId, intent);
        }
        intent.removeBackups(legId).putAllBackups(source.getBackupsMap());
    }

    /** Also copies the interval. */
    static void copyPrimary(FeedIntent source, FeedIntent.Builder intent) {
        intent.setPrimary(source.getPrimary())
                .setStartS(source.getStartS())
                .setEndS(source.getEndS())
                .setShiftS(source.getShiftS())
                .setStartShiftS(source.getStartShiftS())
                .setMovedS(source.getMovedS());
    }

    static void applyCommonValues(FeedLeg common, String legId, FeedIntent.Builder intent) {
        FeedLeg.Builder leg = intent.getBackupsOrThrow(legId).toBuilder().mergeFrom(common);
        if (leg.getSource().isEmpty()) {
            leg.clearSource();
        }
        if (leg.getDestination().isEmpty()) {
            leg.clearDestination();
        }
        if (leg.getMbps() == 0) {
            leg.clearMbps();
        }
        intent.putBackups(legId, leg.build());
    }

    private static <T> Optional<T> findCommonValue(Collection<FeedLeg> legs, Function<FeedLeg, T> getValue) {
        return legs.stream()
                .findFirst()
                .map(getValue)
                .filter(first -> legs.stream().map(getValue).allMatch(first::equals));
    }
}
