package io.bwbroker.core.signalling;

import java.util.HashMap;
import java.util.Map;

/** The feature level that each neighbour has last announced to this leader. A feature is off toward a neighbour below its level. */
public final class FeatureLevels {
    /** The level of this release. The previous release announces none, which reads as 0. */
    public static final int CURRENT = 1;

    private final Map<String, Integer> levelsByNeighbour = new HashMap<>();

    public void setLevel(String neighbourId, int level) {
        levelsByNeighbour.put(neighbourId, level);
    }

    /** Returns false until {@code neighbourId} has announced its level, which the first message of a session does. */
    public boolean hasLevel(String neighbourId, int minLevel) {
        return levelsByNeighbour.getOrDefault(neighbourId, 0) >= minLevel;
    }
}
