package io.bwbroker.node.reconcile;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.bwbroker.proto.reconcile.ReconcileMessage;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Hands the initiator's requests to the responder's session, whose message of the same step becomes the response. */
final class ResponderChannel implements Session.Channel {
    /** Below the transport's response timeout, which would close the connection that also carries signalling. */
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(100);

    private record Request(ReconcileMessage message, CompletableFuture<ByteString> response) {}

    private final long sessionId;
    private final BlockingQueue<Request> requests = new ArrayBlockingQueue<>(1);

    @GuardedBy("this")
    private @Nullable String endReason;

    private volatile boolean complete;

    ResponderChannel(long sessionId) {
        this.sessionId = sessionId;
    }

    long getSessionId() {
        return sessionId;
    }

    /** Returns whether the last step was answered, after which the initiator may begin its next session at once. */
    boolean isComplete() {
        return complete;
    }

    synchronized CompletableFuture<ByteString> submitRequest(ReconcileMessage message) {
        CompletableFuture<ByteString> response = new CompletableFuture<>();
        if (endReason != null) {
            response.complete(Messages.encodeError(sessionId, endReason));
        } else if (!requests.offer(new Request(message, response))) {
            response.complete(Messages.encodeError(sessionId, "the previous request is unanswered"));
        }
        return response.completeOnTimeout(
                Messages.encodeError(sessionId, "a step took over " + STEP_TIMEOUT.toSeconds() + " s"),
                STEP_TIMEOUT.toSeconds(),
                TimeUnit.SECONDS);
    }

    @Override
    public ReconcileMessage exchangeMessages(ReconcileMessage.Builder message) {
        Request request = pollRequest();
        if (request == null) {
            throw new ReconciliationException("the initiator sent nothing for " + STEP_TIMEOUT.toSeconds() + " s");
        }
        complete = message.hasStored();
        // A party discloses its message only in exchange for the other's.
        request.response()
                .complete(
                        request.message().getStepCase() == message.getStepCase()
                                ? Messages.encodeMessage(sessionId, message)
                                : Messages.encodeError(sessionId, "expected step=" + message.getStepCase()));
        return request.message();
    }

    private @Nullable Request pollRequest() {
        try {
            return requests.poll(STEP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return null;
        }
    }

    /** Answers the waiting request and all later ones with {@code reason}. The session ends at its next exchange. */
    synchronized void close(String reason) {
        if (endReason != null) {
            return;
        }
        endReason = reason;
        Request request = requests.poll();
        if (request != null) {
            request.response().complete(Messages.encodeError(sessionId, reason));
        }
        requests.add(new Request(ReconcileMessage.newBuilder().setError(reason).build(), new CompletableFuture<>()));
    }
}
