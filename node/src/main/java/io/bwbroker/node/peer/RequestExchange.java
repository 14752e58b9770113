package io.bwbroker.node.peer;

import com.google.protobuf.ByteString;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The requests and responses of one session. Messages are sent one after another in chunks, one chunk per iteration
 * of the event loop and only when the socket has accepted the previous one, so signals pass between the chunks.
 */
final class RequestExchange {
    /** The requests that one side may have unanswered. Further ones wait at the sender. */
    static final int MAX_ACTIVE_REQUESTS = 4;

    private static final int MAX_WAITING_REQUESTS = 256;
    private static final int CHUNK_BYTES = 32 << 10;
    private static final int CHUNK_HEADER_BYTES = Integer.BYTES + 1;
    private static final long RESPONSE_TIMEOUT_S = 120;

    private record Message(FrameType type, int requestId, ByteString content) {}

    private record OutgoingRequest(ByteString request, CompletableFuture<ByteString> response) {}

    private final String domainId;
    private final PeerConnection connection;
    private final Function<ByteString, CompletableFuture<ByteString>> requestHandler;
    private final Queue<OutgoingRequest> waitingCalls = new ArrayDeque<>();
    private final Map<Integer, OutgoingRequest> activeCalls = new HashMap<>();
    /** The head is being sent. */
    private final Queue<Message> outgoingMessages = new ArrayDeque<>();

    private ByteString incomingContent = ByteString.EMPTY;
    private int unansweredRequestCount;
    private int nextRequestId;

    /** {@code requestHandler} reports a failure through its result, and does not throw. */
    RequestExchange(
            String domainId,
            PeerConnection connection,
            Function<ByteString, CompletableFuture<ByteString>> requestHandler) {
        this.domainId = domainId;
        this.connection = connection;
        this.requestHandler = requestHandler;
    }

    CompletableFuture<ByteString> sendRequest(ByteString request) {
        if (request.size() > Neighbours.MAX_REQUEST_BYTES) {
            return CompletableFuture.failedFuture(createSizeError("request", request));
        }
        if (waitingCalls.size() >= MAX_WAITING_REQUESTS) {
            return CompletableFuture.failedFuture(
                    new IOException(MAX_WAITING_REQUESTS + " requests already wait for " + domainId));
        }
        OutgoingRequest call = new OutgoingRequest(request, new CompletableFuture<>());
        waitingCalls.add(call);
        startWaitingCalls();
        return call.response();
    }

    void handleChunk(FrameType type, ByteBuffer payload) throws ProtocolException {
        FrameDecoder.checkLength(type, payload, CHUNK_HEADER_BYTES);
        int requestId = payload.getInt();
        boolean isLast = payload.get() != 0;
        if (incomingContent.size() + payload.remaining() > Neighbours.MAX_REQUEST_BYTES) {
            throw new ProtocolException(type + " exceeds the limit of " + Neighbours.MAX_REQUEST_BYTES + " bytes");
        }
        incomingContent = incomingContent.concat(ByteString.copyFrom(payload));
        if (isLast) {
            Message message = new Message(type, requestId, incomingContent);
            incomingContent = ByteString.EMPTY;
            if (type == FrameType.REQUEST) {
                handleRequest(message);
            } else {
                handleResponse(message);
            }
        }
    }

    /** Fails every call that has no response yet. The connection is closed already. */
    void failCalls() {
        List<OutgoingRequest> calls = new ArrayList<>(activeCalls.values());
        calls.addAll(waitingCalls);
        activeCalls.clear();
        waitingCalls.clear();
        for (OutgoingRequest call : calls) {
            call.response().completeExceptionally(new IOException("the session with " + domainId + " ended"));
        }
    }

    private void startWaitingCalls() {
        while (activeCalls.size() < MAX_ACTIVE_REQUESTS && !waitingCalls.isEmpty()) {
            OutgoingRequest call = waitingCalls.remove();
            int requestId = nextRequestId++;
            activeCalls.put(requestId, call);
            // Ending the session, rather than only the call, keeps both sides' counts of active requests equal.
            Future<?> timeout = connection
                    .getChannel()
                    .eventLoop()
                    .schedule(connection::close, RESPONSE_TIMEOUT_S, TimeUnit.SECONDS);
            call.response().whenComplete((_, _) -> timeout.cancel(false));
            sendMessage(new Message(FrameType.REQUEST, requestId, call.request()));
        }
    }

    private void handleRequest(Message request) throws ProtocolException {
        if (++unansweredRequestCount > MAX_ACTIVE_REQUESTS) {
            throw new ProtocolException("more than " + MAX_ACTIVE_REQUESTS + " requests are unanswered");
        }
        requestHandler
                .apply(request.content())
                .thenApply(content -> {
                    if (content.size() > Neighbours.MAX_REQUEST_BYTES) {
                        throw createSizeError("response", content);
                    }
                    return new Message(FrameType.RESPONSE, request.requestId(), content);
                })
                .exceptionally(failure -> createFailure(request.requestId(), failure))
                .thenAcceptAsync(this::sendMessage, connection.getChannel().eventLoop());
    }

    private static Message createFailure(int requestId, Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        String text = UntrustedText.sanitize(String.valueOf(cause.getMessage()));
        return new Message(FrameType.FAILURE, requestId, ByteString.copyFromUtf8(text));
    }

    private static IllegalArgumentException createSizeError(String kind, ByteString content) {
        return new IllegalArgumentException(
                kind + " of " + content.size() + " bytes exceeds the limit of " + Neighbours.MAX_REQUEST_BYTES);
    }

    private void handleResponse(Message response) throws ProtocolException {
        OutgoingRequest call = activeCalls.remove(response.requestId());
        if (call == null) {
            throw new ProtocolException(response.type() + " for unknown request " + response.requestId());
        }
        startWaitingCalls();
        if (response.type() == FrameType.RESPONSE) {
            call.response().complete(response.content());
        } else {
            String text = UntrustedText.sanitize(response.content().toStringUtf8());
            call.response().completeExceptionally(new IOException(domainId + " rejected the request: " + text));
        }
    }

    private void sendMessage(Message message) {
        outgoingMessages.add(message);
        if (outgoingMessages.size() == 1) {
            sendChunk(0);
        }
    }

    private void sendChunk(int offset) {
        Message message = outgoingMessages.element();
        int end = Math.min(offset + CHUNK_BYTES, message.content().size());
        boolean isLast = end == message.content().size();
        if (isLast && message.type() != FrameType.REQUEST) {
            unansweredRequestCount--;
        }
        ByteBuffer chunk = ByteBuffer.allocate(CHUNK_HEADER_BYTES + end - offset)
                .putInt(message.requestId())
                .put((byte) (isLast ? 1 : 0));
        message.content().substring(offset, end).copyTo(chunk);
        connection.sendFrame(message.type(), chunk.flip());
        connection.runAfterWrites(isLast ? this::sendNextMessage : () -> sendChunk(end));
    }

    private void sendNextMessage() {
        outgoingMessages.remove();
        if (!outgoingMessages.isEmpty()) {
            sendChunk(0);
        }
    }
}
