package io.bwbroker.node.peer;

import static io.bwbroker.node.peer.NeighbourConnection.NO_TERM;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.NeighbourListener;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.node.security.PeerName;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.proto.Signal;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** All neighbours of this domain. One timer serves them all, and runs only while this node leads. */
final class NeighbourSessions implements Neighbours {
    static final long TICK_INTERVAL_MS = 500;

    private final Connector connector;
    private final Map<String, NeighbourDomain> domains = new HashMap<>();
    private final List<NeighbourDomain> unflushedDomains = new ArrayList<>();
    private Collection<NeighbourDomain> sortedDomains = List.of();

    /** Of the former neighbours. Nothing new depends on those, so their states are not reported. */
    private Map<String, Long> sessionEndTimesS = Map.of();

    private @Nullable NeighbourListener listener;
    private RequestHandler requestHandler =
            (_, _) -> CompletableFuture.failedFuture(new IOException("this node accepts no requests"));
    private @Nullable Future<?> tickTimer;
    private int leaderTerm = NO_TERM;

    NeighbourSessions(Connector connector) {
        this.connector = connector;
    }

    static CompletableFuture<ByteString> createNoSessionFailure(String domainId) {
        return CompletableFuture.failedFuture(new IOException("there is no session with " + domainId));
    }

    @Override
    public void sendSignal(String domainId, Signal signal) {
        sendPeerSignal(domainId, new PeerSignal.Message(signal));
    }

    @Override
    public void sendPeerSignal(String domainId, PeerSignal signal) {
        NeighbourDomain domain = domains.get(domainId);
        if (domain != null && domain.queueSignal(signal)) {
            unflushedDomains.add(domain);
        }
    }

    @Override
    public void flush() {
        if (!unflushedDomains.isEmpty()) {
            unflushedDomains.forEach(NeighbourDomain::flush);
            unflushedDomains.clear();
        }
    }

    @Override
    public CompletableFuture<ByteString> sendRequest(String domainId, ByteString request) {
        NeighbourDomain domain = domains.get(domainId);
        return domain == null ? createNoSessionFailure(domainId) : domain.sendRequest(request);
    }

    @Override
    public void setRequestHandler(RequestHandler handler) {
        requestHandler = handler;
    }

    @Override
    public int getDistanceMs(String domainId) {
        NeighbourDomain domain = domains.get(domainId);
        return domain == null ? 0 : domain.getDistanceMs();
    }

    @Override
    public Map<String, Boolean> getConnectionStates() {
        Map<String, Boolean> states = new TreeMap<>();
        if (leaderTerm != NO_TERM) {
            domains.forEach((domainId, domain) -> states.put(domainId, domain.hasSession()));
            states.keySet().removeAll(sessionEndTimesS.keySet());
        }
        return states;
    }

    /** Returns the neighbours in the order of their IDs. */
    Collection<NeighbourDomain> getSortedDomains() {
        return sortedDomains;
    }

    RequestHandler getRequestHandler() {
        return requestHandler;
    }

    void setListener(NeighbourListener listener) {
        this.listener = listener;
    }

    NeighbourListener getListener() {
        return Objects.requireNonNull(listener, "setNeighbourListener must precede leadership");
    }

    @Nullable
    PeerEndpoint findEndpoint(PeerName name) {
        NeighbourDomain domain = domains.get(name.domain());
        return domain == null ? null : domain.findEndpoint(name.node());
    }

    /** {@code newSessionEndTimesS} has those of {@code nodesByDomainId} that are former neighbours. */
    void setNeighbours(Map<String, List<NodeAddress>> nodesByDomainId, Map<String, Long> newSessionEndTimesS) {
        sessionEndTimesS = newSessionEndTimesS;
        for (String domainId : nodesByDomainId.keySet()) {
            domains.computeIfAbsent(domainId, _ -> new NeighbourDomain(domainId, connector, this));
        }
        domains.forEach((domainId, domain) -> domain.setNodes(nodesByDomainId.getOrDefault(domainId, List.of())));
        domains.keySet().retainAll(nodesByDomainId.keySet());
        sortedDomains = List.copyOf(new TreeMap<>(domains).values());
    }

    /** Closes the sessions that end by {@code nowS}. */
    void removeFormerNeighbours(long nowS) {
        sessionEndTimesS.forEach((domainId, endS) -> {
            NeighbourDomain domain = endS <= nowS ? domains.get(domainId) : null;
            if (domain != null) {
                domain.setNodes(List.of());
                domains.remove(domainId);
                sortedDomains = List.copyOf(new TreeMap<>(domains).values());
            }
        });
    }

    /** {@code term} is {@code NO_TERM} if this node does not lead. */
    void setLeaderTerm(int term) {
        if (term == leaderTerm) {
            return;
        }
        leaderTerm = term;
        if (tickTimer != null) {
            tickTimer.cancel(false);
        }
        tickTimer = term == NO_TERM ? null : scheduleTick();
        domains.values().forEach(NeighbourDomain::announceLeaderTerm);
    }

    int getLeaderTerm() {
        return leaderTerm;
    }

    /**
     * Ticks fall on multiples of the interval in wall-clock time, so that a leader sends its heartbeats and receives
     * those of its neighbours in about one wake-up. The delay is at least half an interval, whatever the clock does.
     */
    private Future<?> scheduleTick() {
        long minDelayMs = TICK_INTERVAL_MS / 2;
        long delayMs = minDelayMs + Math.floorMod(-(System.currentTimeMillis() + minDelayMs), TICK_INTERVAL_MS);
        return connector.getEventLoop().schedule(this::checkSessions, delayMs, TimeUnit.MILLISECONDS);
    }

    private void checkSessions() {
        tickTimer = scheduleTick();
        domains.values().forEach(NeighbourDomain::checkSession);
    }
}
