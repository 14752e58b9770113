package io.bwbroker.simulation.federation;

import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The sessions and signals between leaders. A signal reaches any node of its destination that believes that it leads,
 * and session events lag behind their causes.
 */
public final class SignalNetwork {
    private record Direction(String from, String to) {}

    private final Federation federation;
    private final Scheduler scheduler;
    private final Set<Direction> cuts = new HashSet<>();
    private final Map<Direction, Long> delaysUs = new HashMap<>();
    private Predicate<Envelope> interceptor = envelope -> false;
    private Predicate<Envelope> borderInterceptor = envelope -> false;
    private Predicate<Envelope> markerInterceptor = envelope -> false;
    private Predicate<Envelope> traceInterceptor = envelope -> false;
    private UnaryOperator<Envelope> borderRewriter = UnaryOperator.identity();
    private final Map<String, Long> busyUntilUsByDomain = new HashMap<>();
    private final Map<String, Long> processingTimesUsByDomain = new HashMap<>();
    private boolean sessionUpdateScheduled;

    SignalNetwork(Federation federation) {
        this.federation = federation;
        this.scheduler = federation.getScheduler();
    }

    /** {@code newInterceptor} sees each signal that is sent, and returns true to drop it. */
    public void setInterceptor(Predicate<Envelope> newInterceptor) {
        interceptor = newInterceptor;
    }

    /** As {@link #setInterceptor}, for border messages. */
    public void setBorderInterceptor(Predicate<Envelope> newInterceptor) {
        borderInterceptor = newInterceptor;
    }

    /** As {@link #setInterceptor}, for markers. */
    public void setMarkerInterceptor(Predicate<Envelope> newInterceptor) {
        markerInterceptor = newInterceptor;
    }

    /** As {@link #setInterceptor}, for the queries and answers of traces. */
    public void setTraceInterceptor(Predicate<Envelope> newInterceptor) {
        traceInterceptor = newInterceptor;
    }

    /** {@code newRewriter} replaces each border message on its way. The interceptor does not see those. */
    public void setBorderRewriter(UnaryOperator<Envelope> newRewriter) {
        borderRewriter = newRewriter;
    }

    /** Makes every domain slow: it handles one signal at a time, in order of arrival, and each takes {@code timeUs}. */
    public void setProcessingTimeUs(long timeUs) {
        federation.getSpec().listDomainIds().forEach(domainId -> setProcessingTimeUs(domainId, timeUs));
    }

    public void setProcessingTimeUs(String domainId, long timeUs) {
        processingTimesUsByDomain.put(domainId, timeUs);
    }

    /** Replaces {@link Conditions#hopDelayUs} for one border. */
    public void setDelayUs(String firstId, String secondId, long delayUs) {
        delaysUs.put(new Direction(firstId, secondId), delayUs);
        delaysUs.put(new Direction(secondId, firstId), delayUs);
    }

    long getDelayUs(String from, String to) {
        long defaultUs = federation.getConditions().hopDelayUs();
        return delaysUs.isEmpty() ? defaultUs : delaysUs.getOrDefault(new Direction(from, to), defaultUs);
    }

    public void setCut(String from, String to, boolean cut) {
        if (cut ? cuts.add(new Direction(from, to)) : cuts.remove(new Direction(from, to))) {
            federation.trace("%s -> %s cut=%s", from, to, cut);
            federation.getFaults().recordChange(cut, from, to);
            scheduleSessionUpdate();
        }
    }

    void heal() {
        cuts.forEach(cut -> federation.getFaults().recordChange(false, cut.from, cut.to));
        cuts.clear();
        scheduleSessionUpdate();
    }

    void sendSignal(SimulatedNode sender, String to, Signal signal) {
        Envelope envelope = new Envelope(sender.getDomain().getId(), to, signal);
        if (!signal.getBorderMessage().isEmpty()) {
            sendBorderMessage(sender, envelope);
            return;
        }
        federation.trace("%s sends %s", sender, envelope);
        scheduler.addToTrace(signal.getAttempt().hashCode() + signal.getTypeValue());
        if (!signal.hasMarker() && !signal.hasTrace()) {
            federation.runCheck(() -> federation.getObserver().onSignalSent(sender, envelope));
        }
        Conditions conditions = federation.getConditions();
        if ((signal.hasTrace() ? traceInterceptor : signal.hasMarker() ? markerInterceptor : interceptor)
                .test(envelope)) {
            federation.getFaults().recordFault(envelope.from(), to);
            return;
        }
        if (!sender.sessions.containsKey(to) || isCut(envelope.from(), to)) {
            return;
        }
        do {
            boolean late = scheduler.drawBoolean(conditions.longDelayProbability());
            long delayUs = late
                    ? scheduler.drawDurationUs(10_000, 10_000_000)
                    : conditions.addJitter(getDelayUs(envelope.from(), to), scheduler);
            boolean lost = scheduler.drawBoolean(conditions.lossProbability());
            if (late || lost) {
                federation.getFaults().recordFault(envelope.from(), to);
            }
            if (!lost) {
                scheduler.schedule(delayUs, () -> deliverInTurn(envelope));
            }
        } while (scheduler.drawBoolean(conditions.duplicationProbability()));
    }

    /** A session delivers evidence before its signals. It loses a message that is not repeated only by ending. */
    private void sendBorderMessage(SimulatedNode sender, Envelope envelope) {
        federation.trace("%s sends %s", sender, envelope);
        Conditions conditions = federation.getConditions();
        BorderMessage message = envelope.parseBorderMessage();
        boolean repeated = !message.hasEvidence() && !message.hasSignedPosition() && !message.hasRecoveredOrigins();
        SimulatedDomain destination = federation.getDomain(envelope.to());
        if ((repeated && scheduler.drawBoolean(conditions.lossProbability()))
                || borderInterceptor.test(envelope)
                || destination == null
                || !sender.sessions.containsKey(envelope.to())) {
            return;
        }
        scheduler.schedule(getDelayUs(envelope.from(), envelope.to()), () -> {
            if (!isCut(envelope.from(), envelope.to())) {
                destination.listLeaders().forEach(leader -> deliver(borderRewriter.apply(envelope), leader));
            } else if (!repeated) {
                sender.sessions.replace(envelope.to(), "broken");
                scheduleSessionUpdate();
            }
        });
    }

    private void deliverInTurn(Envelope envelope) {
        long processingTimeUs = processingTimesUsByDomain.getOrDefault(envelope.to(), 0L);
        if (processingTimeUs == 0) {
            deliver(envelope);
            return;
        }
        long nowUs = scheduler.getTimeUs();
        long endUs = Math.max(nowUs, busyUntilUsByDomain.getOrDefault(envelope.to(), nowUs)) + processingTimeUs;
        busyUntilUsByDomain.put(envelope.to(), endUs);
        scheduler.schedule(endUs - nowUs, () -> deliver(envelope));
    }

    private void deliver(Envelope envelope) {
        SimulatedDomain destination = federation.getDomain(envelope.to());
        List<SimulatedNode> leaders = destination == null ? List.of() : destination.listLeaders();
        if (!leaders.isEmpty() && !isCut(envelope.from(), envelope.to())) {
            deliver(envelope, federation.isScripted() ? leaders.getLast() : scheduler.drawElement(leaders));
        }
    }

    /** Hands {@code envelope} to {@code receiver} at once, whatever the state of the network. */
    public void deliver(Envelope envelope, SimulatedNode receiver) {
        receiver.execute(() -> {
            if (receiver.isLeader()) {
                federation.trace("%s receives %s", receiver, envelope);
                federation.getObserver().onSignalReceived(receiver, envelope);
                receiver.getBroker().onSignal(envelope.from(), envelope.signal());
            }
        });
    }

    void scheduleSessionUpdate() {
        if (!sessionUpdateScheduled) {
            sessionUpdateScheduled = true;
            scheduler.schedule(federation.isScripted() ? 0 : scheduler.drawDurationUs(500, 500_000), () -> {
                sessionUpdateScheduled = false;
                federation.listDomains().stream()
                        .flatMap(domain -> domain.listLeaders().stream())
                        .filter(node -> !node.isPaused())
                        .forEach(node -> node.execute(() -> updateSessions(node)));
            });
        }
    }

    private void updateSessions(SimulatedNode node) {
        String domainId = node.getDomain().getId();
        for (String neighbourId : federation.getSpec().getNeighbours(domainId)) {
            String peer = isCut(domainId, neighbourId) || isCut(neighbourId, domainId) ? null : findPeer(neighbourId);
            if (Objects.equals(peer, node.sessions.get(neighbourId))) {
                continue;
            }
            federation.trace("%s has session=%s with %s", node, peer, neighbourId);
            if (peer == null) {
                node.sessions.remove(neighbourId);
                node.getBroker().onNeighbourDisconnected(neighbourId);
            } else {
                node.sessions.put(neighbourId, peer);
                node.getBroker().onNeighbourConnected(neighbourId);
            }
        }
    }

    private String findPeer(String domainId) {
        SimulatedDomain domain = federation.getDomain(domainId);
        if (domain == null) {
            return "test";
        }
        List<SimulatedNode> leaders = domain.listLeaders();
        return leaders.isEmpty() || leaders.getLast().isPaused()
                ? null
                : "term " + leaders.getLast().getLeaderTerm();
    }

    private boolean isCut(String from, String to) {
        return !cuts.isEmpty() && cuts.contains(new Direction(from, to));
    }
}
