package io.bwbroker.core.disruption;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.disruption.NoticeSender.NoticeKey;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.proto.Disruption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The outage notices that this leader has relayed upstream, and whose answers have not passed. Their owners repeat them. */
public final class RelayedOutages {
    /** The notices on a silent path are repeated, and so stay among the latest. */
    private static final int MAX_COUNT = 1024;

    private record Entry(LocalAttempt local, long startS, long endS) {}

    private final SequencedMap<NoticeKey, Entry> entries = new LinkedHashMap<>();

    void addNotice(LocalAttempt local, Disruption outage) {
        if (local.isCanonical()) {
            entries.putLast(new NoticeKey(local, outage), new Entry(local, outage.getStartS(), outage.getEndS()));
            if (entries.size() > MAX_COUNT) {
                entries.pollFirstEntry();
            }
        }
    }

    void removeNotice(LocalAttempt local, Disruption outage) {
        entries.remove(new NoticeKey(local, outage));
    }

    /** Returns the attempts for which an origin would credit an outage if it received the notice at {@code nowS}. */
    public List<LocalAttempt> listAttempts(long nowS) {
        return entries.values().stream()
                .filter(entry -> Disruptions.overlaps(
                        Disruptions.boundStart(
                                Disruption.newBuilder()
                                        .setStartS(entry.startS)
                                        .setEndS(entry.endS)
                                        .build(),
                                nowS),
                        entry.local.getStartS(),
                        entry.local.getEndS()))
                .map(Entry::local)
                .toList();
    }
}
