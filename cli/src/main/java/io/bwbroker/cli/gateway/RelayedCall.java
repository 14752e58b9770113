package io.bwbroker.cli.gateway;

import io.bwbroker.cli.support.session.DomainSession;
import io.bwbroker.cli.support.session.NodeResponse;
import io.bwbroker.cli.support.session.OpenCall;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.client.OutcomeUnknownException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A call to an origin. It is repeated only while no node leads or answers; the gateway's client repeats it after a 202 or a 429. */
final class RelayedCall extends OpenCall {
    /** Between the 6 s in which a live node answers and the 8 s after which the Java client gives up on the gateway. */
    private static final Duration TIMEOUT = Duration.ofSeconds(7);

    /** A request to a follower gets the whole timeout too, or every poll and every distant setup would be sent several times. */
    static final RetryPolicy POLICY = RetryPolicy.createSingleTimeout((int) TIMEOUT.toMillis());

    private final CompletableFuture<NodeResponse> result = new CompletableFuture<>();
    private int lastStatus;

    RelayedCall(String method, String target, byte[] body) {
        super(method, target, body);
    }

    /** The result completes on the session's event loop, with {@link OutcomeUnknownException} after the timeout. */
    CompletableFuture<NodeResponse> start(String domainId, DomainSession session) {
        Future<?> timer = session.getEventLoop()
                .schedule(() -> failAfterTimeout(domainId, session), TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        result.whenComplete((_, _) -> timer.cancel(false));
        session.submitCall(this);
        return result;
    }

    private void failAfterTimeout(String domainId, DomainSession session) {
        cancel();
        String lastAnswer = lastStatus == 0 ? "" : "last status " + lastStatus + "; ";
        result.completeExceptionally(new OutcomeUnknownException(
                "domain %s gave no final answer in %d s (%s%s)"
                        .formatted(domainId, TIMEOUT.toSeconds(), lastAnswer, session.describeNodes()),
                null));
    }

    @Override
    protected boolean isFinalStatus(int status) {
        return status == 202 || status == 429 || super.isFinalStatus(status);
    }

    @Override
    protected void recordResponse(NodeResponse response) {
        if (response.status() != NodeResponse.TIMED_OUT) {
            lastStatus = response.status();
        }
    }

    @Override
    protected void handleFinalResponse(NodeResponse response) {
        if (response.status() != NodeResponse.TIMED_OUT) {
            result.complete(response);
        }
    }
}
