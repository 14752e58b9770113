package io.bwbroker.core.signalling;

import io.bwbroker.proto.Evidence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The neighbours that have a session with this leader, and their latest evidence. */
public final class SessionTable {
    private final Set<String> connectedIds = new TreeSet<>();
    private final Set<String> heardIds = new TreeSet<>();
    private final Map<String, Evidence> evidenceByNeighbour = new HashMap<>();
    private final FeatureLevels featureLevels = new FeatureLevels();

    public FeatureLevels getFeatureLevels() {
        return featureLevels;
    }

    public List<String> listConnected() {
        return List.copyOf(connectedIds);
    }

    public boolean isConnected(String neighbourId) {
        return connectedIds.contains(neighbourId);
    }

    public void setConnected(String neighbourId, boolean connected) {
        if (connected) {
            connectedIds.add(neighbourId);
        } else {
            connectedIds.remove(neighbourId);
        }
    }

    /** Returns the latest evidence of {@code neighbourId} without its records, or the empty one. */
    public Evidence getEvidence(String neighbourId) {
        return evidenceByNeighbour.getOrDefault(neighbourId, Evidence.getDefaultInstance());
    }

    public void setEvidence(String neighbourId, Evidence evidence) {
        featureLevels.setLevel(neighbourId, evidence.getFeatureLevel());
        evidenceByNeighbour.put(
                neighbourId,
                evidence.toBuilder().clearRecords().clearDeferredRecords().build());
    }

    /** Returns whether this leader has examined the evidence of {@code neighbourId}, and has appended what follows from it. */
    public boolean isHeard(String neighbourId) {
        return heardIds.contains(neighbourId);
    }

    public void markHeard(String neighbourId) {
        heardIds.add(neighbourId);
    }
}
