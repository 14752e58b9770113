package io.bwbroker.cli.gateway;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Longs;
import io.bwbroker.cli.gateway.Answer.Rejection;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The last event of each origin, written as {@code 12.d01~7.d02}. It needs no state of the gateway, so any gateway accepts it. */
record EventCursor(ImmutableSortedMap<String, Long> seqsByOrigin) {
    static final String START = "0";

    static EventCursor parseCursor(String text) {
        Map<String, Long> seqsByOrigin = new HashMap<>();
        for (String part : Splitter.on('~').split(text.equals(START) ? "" : text)) {
            int separatorIndex = part.indexOf('.');
            Long seq = separatorIndex < 0 ? null : Longs.tryParse(part.substring(0, separatorIndex));
            if (seq != null && seq >= 0) {
                seqsByOrigin.put(part.substring(separatorIndex + 1), seq);
            } else if (!text.equals(START)) {
                throw new Rejection(400, "after must be 0, or the next of an earlier page of a gateway");
            }
        }
        return new EventCursor(ImmutableSortedMap.copyOf(seqsByOrigin));
    }

    /** Returns a cursor that precedes every event from now on. */
    static EventCursor createCurrent(Collection<Origin> origins) {
        EventCursor cursor = parseCursor(START);
        for (Origin origin : origins) {
            cursor = cursor.withSeq(origin.getId(), origin.getLastSeq());
        }
        return cursor;
    }

    long getSeq(Origin origin) {
        return seqsByOrigin.getOrDefault(origin.getId(), 0L);
    }

    EventCursor withSeq(String originId, long seq) {
        Map<String, Long> changed = new TreeMap<>(seqsByOrigin);
        changed.put(originId, seq);
        changed.remove(originId, 0L);
        return new EventCursor(ImmutableSortedMap.copyOf(changed));
    }

    String format() {
        return seqsByOrigin.isEmpty()
                ? START
                : seqsByOrigin.entrySet().stream()
                        .map(entry -> entry.getValue() + "." + entry.getKey())
                        .collect(Collectors.joining("~"));
    }
}
