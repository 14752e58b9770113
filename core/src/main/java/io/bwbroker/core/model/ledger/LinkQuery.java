package io.bwbroker.core.model.ledger;

import com.google.common.collect.ImmutableSet;
import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.proto.Outage;
import java.util.Collections;

/** Selects the allocations on any of {@code linkIds} that start in {@code [minStartS, startsBeforeS)} and end after {@code endsAfterS}. */
@Immutable
public record LinkQuery(ImmutableSet<String> linkIds, long minStartS, long startsBeforeS, long endsAfterS) {
    /** Selects what {@link Disruptions#isAffected} accepts for {@code outage}, or for any of its {@code links}. */
    public static LinkQuery fromOutage(Outage outage) {
        return new LinkQuery(
                outage.getLinksCount() > 0
                        ? ImmutableSet.copyOf(outage.getLinksList())
                        : ImmutableSet.of(outage.getLink()),
                Long.MIN_VALUE,
                outage.getEndS(),
                outage.getStartS());
    }

    /** Returns the part of this query whose starts are in {@code [fromS, toS)}. */
    public LinkQuery limitStart(long fromS, long toS) {
        return new LinkQuery(linkIds, Math.max(minStartS, fromS), Math.min(startsBeforeS, toS), endsAfterS);
    }

    public LinkQuery limitEnd(long afterS) {
        return new LinkQuery(linkIds, minStartS, startsBeforeS, Math.max(endsAfterS, afterS));
    }

    public boolean matchesLoad(Load load) {
        return matchesInterval(load.startS(), load.endS()) && !Collections.disjoint(linkIds, load.links());
    }

    boolean matchesInterval(long startS, long endS) {
        return startS >= minStartS && startS < startsBeforeS && endS > endsAfterS;
    }
}
