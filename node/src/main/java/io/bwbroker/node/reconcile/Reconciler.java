package io.bwbroker.node.reconcile;

import static io.bwbroker.node.reconcile.ReconciliationException.checkMessage;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.node.peer.Neighbours;
import io.bwbroker.proto.reconcile.Proposal;
import io.bwbroker.proto.reconcile.ReconcileMessage;
import io.bwbroker.proto.reconcile.SignedStatement;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and admits reconciliations with neighbours (docs/carrier/reconciliation.md). Thread-safe; no method blocks. */
public final class Reconciler implements Neighbours.RequestHandler {
    /** Each session has a thread, a store snapshot and up to about 20 MiB of entries. */
    static final int MAX_SESSION_COUNT = 4;
    /** Each session costs scans and a permanent document, so a neighbour gets a burst and then one per interval. */
    static final int SESSION_BURST_COUNT = 120;

    private static final long SESSION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

    private record Outgoing(Proposal proposal, CompletableFuture<SignedStatement> result) {}

    /** {@code quotaFullNanos} is the time at which the neighbour has its whole burst again. */
    private record Incoming(ResponderChannel channel, CompletableFuture<?> result, long quotaFullNanos) {}

    private final LocalDomain domain;
    private final Executor worker;
    private final Semaphore sessionPermits = new Semaphore(MAX_SESSION_COUNT);

    @GuardedBy("this")
    private final Map<String, Outgoing> outgoingByNeighbour = new HashMap<>();

    @GuardedBy("this")
    private final Map<String, Incoming> incomingByNeighbour = new HashMap<>();

    /** {@code worker} decodes the neighbours' requests. */
    public Reconciler(LocalDomain domain, Executor worker) {
        this.domain = domain;
        this.worker = worker;
    }

    /**
     * Reconciles with the responder of {@code proposal}, or joins the latest reconciliation with it if that has the
     * same ID and period and has not failed. The result completes on any thread.
     *
     * @throws ReconciliationException if the node is too busy to start it
     */
    public synchronized CompletableFuture<SignedStatement> reconcile(Proposal proposal) {
        String neighbourId = proposal.getResponder();
        Outgoing latest = outgoingByNeighbour.get(neighbourId);
        if (latest != null
                && !latest.result().isCompletedExceptionally()
                && isRepetition(proposal, latest.proposal())) {
            return latest.result();
        }
        if (latest != null && !latest.result().isDone()) {
            throw new ReconciliationException("another reconciliation with " + neighbourId + " is running");
        }
        long sessionId = ThreadLocalRandom.current().nextLong();
        CompletableFuture<SignedStatement> result = startSession(
                new Border(proposal, true),
                message -> Messages.decodeMessage(
                        domain.sendRequest(neighbourId, Messages.encodeMessage(sessionId, message))),
                reason -> domain.stateThread()
                        .execute(() ->
                                domain.neighbours().sendRequest(neighbourId, Messages.encodeError(sessionId, reason))));
        outgoingByNeighbour.put(neighbourId, new Outgoing(proposal, result));
        return result;
    }

    private static boolean isRepetition(Proposal proposal, Proposal earlier) {
        return proposal.toBuilder()
                .setCreatedAtS(earlier.getCreatedAtS())
                .build()
                .equals(earlier);
    }

    @Override
    public CompletableFuture<ByteString> handleRequest(String neighbourId, ByteString request) {
        return CompletableFuture.supplyAsync(() -> routeRequest(neighbourId, request), worker)
                .thenCompose(response -> response);
    }

    private CompletableFuture<ByteString> routeRequest(String neighbourId, ByteString request) {
        try {
            ReconcileMessage message = Messages.decodeMessage(request);
            return getChannel(neighbourId, message).submitRequest(message);
        } catch (ReconciliationException refusal) {
            return CompletableFuture.completedFuture(Messages.encodeError(0, String.valueOf(refusal.getMessage())));
        }
    }

    private synchronized ResponderChannel getChannel(String neighbourId, ReconcileMessage message) {
        Incoming latest = incomingByNeighbour.get(neighbourId);
        if (latest != null && latest.channel().getSessionId() == message.getSessionId()) {
            return latest.channel();
        }
        checkMessage(message.hasProposal(), "the session is unknown; the leader may have changed");
        checkProposal(neighbourId, message.getProposal());
        if (latest != null && !latest.result().isDone() && !latest.channel().isComplete()) {
            latest.channel().close("the session was replaced");
            throw new ReconciliationException("the previous reconciliation is still ending");
        }
        long nowNanos = System.nanoTime();
        long usedNanos = latest == null ? 0 : Math.max(0, latest.quotaFullNanos() - nowNanos);
        if (usedNanos > (SESSION_BURST_COUNT - 1) * SESSION_INTERVAL_NANOS) {
            throw new ReconciliationException("too many reconciliations were requested; the limit is one per 10 s");
        }
        ResponderChannel channel = new ResponderChannel(message.getSessionId());
        CompletableFuture<?> result = startSession(new Border(message.getProposal(), false), channel, channel::close);
        incomingByNeighbour.put(
                neighbourId, new Incoming(channel, result, nowNanos + usedNanos + SESSION_INTERVAL_NANOS));
        return channel;
    }

    private void checkProposal(String neighbourId, Proposal proposal) {
        checkMessage(
                proposal.getInitiator().equals(neighbourId)
                        && proposal.getResponder().equals(domain.id()),
                "the proposal is not between " + neighbourId + " and " + domain.id());
        checkMessage(Identifiers.isValidName(proposal.getId()), "the proposal has an invalid ID");
        checkMessage(
                isValidTime(proposal.getFromS())
                        && isValidTime(proposal.getToS())
                        && isValidTime(proposal.getCreatedAtS()),
                "the proposal has a time out of range");
    }

    private static boolean isValidTime(long timeS) {
        return timeS >= Instant.MIN.getEpochSecond() && timeS <= Instant.MAX.getEpochSecond();
    }

    /** {@code onFailure} receives a reason that may be shown to the neighbour. */
    private CompletableFuture<SignedStatement> startSession(
            Border border, Session.Channel channel, Consumer<String> onFailure) {
        if (!sessionPermits.tryAcquire()) {
            throw new ReconciliationException(
                    "domain " + domain.id() + " is already running " + MAX_SESSION_COUNT + " reconciliations");
        }
        CompletableFuture<SignedStatement> result = new CompletableFuture<>();
        Thread.ofPlatform().daemon().name("reconciliation").start(() -> {
            try {
                result.complete(runSession(new Session(domain, border, channel)));
            } catch (RuntimeException | Error failure) {
                boolean expected = failure instanceof ReconciliationException;
                String reason = expected ? String.valueOf(failure.getMessage()) : "internal error in " + domain.id();
                LOG.warn(
                        "event=reconciliation_failed neighbour={} detail=\"{}\"",
                        border.getNeighbourId(),
                        reason,
                        expected ? null : failure);
                result.completeExceptionally(failure);
                onFailure.accept(reason);
            }
        });
        return result;
    }

    private SignedStatement runSession(Session session) {
        try {
            return session.run();
        } finally {
            sessionPermits.release();
        }
    }
}
