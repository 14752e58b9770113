package io.bwbroker.core.recovery;

import io.bwbroker.core.signalling.FeatureLevels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The neighbours that have a session with this leader, and those whose evidence it has examined. */
public final class SessionTable {
    private final Set<String> connectedIds = new TreeSet<>();
    private final Set<String> heardIds = new TreeSet<>();
    private final Set<String> depositKeeperIds = new TreeSet<>();

    /** The latest {@code Evidence.receiver_link_ids} of each neighbour. */
    private final Map<String, Set<String>> ownLinkIdsByNeighbour = new HashMap<>();

    /** The latest {@code Evidence.sender_link_ids} of each neighbour. */
    private final Map<String, Set<String>> claimedLinkIdsByNeighbour = new HashMap<>();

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

    void setConnected(String neighbourId, boolean connected) {
        if (connected) {
            connectedIds.add(neighbourId);
        } else {
            connectedIds.remove(neighbourId);
        }
    }

    /** Returns whether {@code neighbourId} is connected, and its latest evidence has shown that it keeps deposits. */
    boolean keepsDeposits(String neighbourId) {
        return isConnected(neighbourId) && depositKeeperIds.contains(neighbourId);
    }

    void setKeepsDeposits(String neighbourId, boolean keepsDeposits) {
        if (keepsDeposits) {
            depositKeeperIds.add(neighbourId);
        } else {
            depositKeeperIds.remove(neighbourId);
        }
    }

    void setReportedOwnLinks(String neighbourId, List<String> linkIds) {
        ownLinkIdsByNeighbour.put(neighbourId, Set.copyOf(linkIds));
    }

    /** Returns whether the directory of {@code neighbourId} assigns {@code linkId} to this domain. */
    boolean hasReportedOwnLink(String neighbourId, String linkId) {
        return ownLinkIdsByNeighbour.getOrDefault(neighbourId, Set.of()).contains(linkId);
    }

    void setClaimedLinks(String neighbourId, List<String> linkIds) {
        claimedLinkIdsByNeighbour.put(neighbourId, Set.copyOf(linkIds));
    }

    boolean hasClaimedLink(String neighbourId, String linkId) {
        return claimedLinkIdsByNeighbour.getOrDefault(neighbourId, Set.of()).contains(linkId);
    }

    boolean isHeard(String neighbourId) {
        return heardIds.contains(neighbourId);
    }

    void markHeard(String neighbourId) {
        heardIds.add(neighbourId);
    }

    List<String> listHeard() {
        return List.copyOf(heardIds);
    }
}
