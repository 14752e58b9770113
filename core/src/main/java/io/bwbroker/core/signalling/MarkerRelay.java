package io.bwbroker.core.signalling;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.NeighbourBudget;
import io.bwbroker.core.state.PathDistances;
import io.bwbroker.core.state.PathMonitor;
import io.bwbroker.proto.PathMarker;
import io.bwbroker.proto.Signal;
import java.util.List;

/**
 * Sends and relays the markers of {@link PathMonitor}. A marker waits wherever a signal may: for the store in both directions, and for the
 * log at its sender and on its way back. It turns back early at a border without a session, or with a neighbour of the previous release.
 */
final class MarkerRelay implements PathMonitor.Transport {
    private static final int MIN_FEATURE_LEVEL = 1;
    /** The heap of a waiting marker, for each of its domains. */
    private static final int BYTES_PER_DOMAIN = 256;

    private final String domainId;
    private final LeaderLog log;
    private final BrokerEnvironment environment;
    private final SignalSender sender;
    private final FeatureLevels featureLevels;
    private final SignalPrefetcher prefetcher;
    private final PathMonitor monitor;
    private final NeighbourBudget budget = new NeighbourBudget(NeighbourBudget.MAX_SIGNAL_BYTES);

    MarkerRelay(
            String domainId,
            LeaderLog log,
            BrokerEnvironment environment,
            SignalSender sender,
            FeatureLevels featureLevels,
            SignalPrefetcher prefetcher,
            PathMonitor monitor) {
        this.domainId = domainId;
        this.log = log;
        this.environment = environment;
        this.sender = sender;
        this.featureLevels = featureLevels;
        this.prefetcher = prefetcher;
        this.monitor = monitor;
    }

    @Override
    public boolean acceptsMarkers(String neighbourId) {
        return sender.isConnected(neighbourId) && featureLevels.hasLevel(neighbourId, MIN_FEATURE_LEVEL);
    }

    @Override
    public int getBorderDistanceMs(String neighbourId) {
        return environment.getBorderDistanceMs(neighbourId);
    }

    @Override
    public void sendMarker(List<String> path, long sentMs) {
        PathMarker marker = PathMarker.newBuilder()
                .addDomains(domainId)
                .addAllDomains(path)
                .setSentMs(sentMs)
                .build();
        log.runWhenAllDurable(() -> sendToNeighbour(path.getFirst(), marker));
    }

    /** Drops {@code marker} if too many of {@code neighbourId} are waiting. Its sender repeats it. */
    void onMarker(String neighbourId, PathMarker marker) {
        List<String> domains = marker.getDomainsList();
        int index = domains.indexOf(domainId);
        int senderIndex = marker.getReturning() ? index + 1 : index - 1;
        if (index < 0
                || senderIndex < 0
                || senderIndex != domains.indexOf(neighbourId)
                || domains.size() > Limits.MAX_PATH_DOMAINS
                || !domains.stream().allMatch(Identifiers::isValidName)) {
            sender.logRejection(null, "a marker from " + neighbourId + ": the sender is not at that index of its path");
            return;
        }
        // Its evidence may have been lost, and markers that never return leave the neighbour only its backstop.
        if (!featureLevels.hasLevel(neighbourId, MIN_FEATURE_LEVEL)) {
            featureLevels.setLevel(neighbourId, MIN_FEATURE_LEVEL);
        }
        long byteCount = (long) BYTES_PER_DOMAIN * domains.size();
        if (budget.hasCapacity(neighbourId, byteCount)) {
            budget.addBytes(neighbourId, byteCount);
            prefetcher.runAfterPending(
                    () -> relayMarker(marker, index, () -> budget.addBytes(neighbourId, -byteCount)));
        }
    }

    private void relayMarker(PathMarker marker, int index, Runnable onRelayed) {
        List<String> domains = marker.getDomainsList();
        if (!marker.getReturning() && index + 1 < domains.size() && acceptsMarkers(domains.get(index + 1))) {
            onRelayed.run();
            String nextId = domains.get(index + 1);
            int distanceMs = Math.clamp(
                    (long) marker.getOnwardDistanceMs() + getBorderDistanceMs(nextId),
                    0,
                    PathDistances.MAX_DISTANCE_MS);
            sendToNeighbour(
                    nextId, marker.toBuilder().setOnwardDistanceMs(distanceMs).build());
        } else if (index == 0) {
            onRelayed.run();
            monitor.getDistances().recordDistance(domains, marker.getOnwardDistanceMs(), marker.getReachedEnd());
            monitor.onMarkerReturned(domains.subList(1, domains.size()), marker.getSentMs(), marker.getReachedEnd());
        } else {
            log.runWhenAllDurable(() -> {
                onRelayed.run();
                sendToNeighbour(
                        domains.get(index - 1),
                        marker.getReturning()
                                ? marker
                                : marker.toBuilder()
                                        .setReturning(true)
                                        .setReachedEnd(index + 1 == domains.size())
                                        .build());
            });
        }
    }

    private void sendToNeighbour(String neighbourId, PathMarker marker) {
        if (acceptsMarkers(neighbourId)) {
            environment.sendSignal(
                    neighbourId, Signal.newBuilder().setMarker(marker).build());
        }
    }
}
