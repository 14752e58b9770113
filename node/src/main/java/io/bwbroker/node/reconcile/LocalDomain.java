package io.bwbroker.node.reconcile;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.Reply;
import io.bwbroker.node.peer.Neighbours;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.raft.storage.ReplicaStore;
import io.bwbroker.raft.storage.StoreSnapshot;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The parts of a node that a reconciliation uses. The methods that are declared here block, and must not be called on
 * the state thread.
 *
 * @param fatalErrorHandler receives any exception that the broker throws, and must stop the node
 */
public record LocalDomain(
        String id,
        Executor stateThread,
        BrokerService broker,
        ReplicaStore store,
        Neighbours neighbours,
        NodeIdentity identity,
        Consumer<Throwable> fatalErrorHandler) {
    record LedgerSnapshot(StoreSnapshot rows, Directory directory, long timeMs) implements AutoCloseable {
        DomainDescriptor getDescriptor(String domainId) {
            return directory.getDomainsList().stream()
                    .filter(descriptor -> descriptor.getId().equals(domainId))
                    .findFirst()
                    .orElseThrow(() -> new ReconciliationException("the directory has no domain " + domainId));
        }

        @Override
        public void close() {
            rows.close();
        }
    }

    /** Returns a snapshot with every record that was durable before this call. */
    LedgerSnapshot openSnapshot() {
        return this.<Map.Entry<Directory, Long>, LedgerSnapshot>callBroker(
                callback -> broker.read(view -> Map.entry(view.getConfig().getDirectory(), view.getTimeMs()), callback),
                view -> new LedgerSnapshot(store.openSnapshot(), view.getKey(), view.getValue()));
    }

    void storeDocument(String name, ByteString content) {
        this.<Boolean, Boolean>callBroker(callback -> broker.storeDocument(name, content, callback), stored -> stored);
    }

    ByteString sendRequest(String neighbourId, ByteString request) {
        try {
            return CompletableFuture.supplyAsync(() -> neighbours.sendRequest(neighbourId, request), stateThread)
                    .thenCompose(response -> response)
                    .join();
        } catch (CompletionException failure) {
            throw new ReconciliationException("domain " + neighbourId + " is unreachable: " + failure.getCause());
        }
    }

    /** {@code onSuccess} runs inside the broker's callback. */
    private <T, R> R callBroker(Consumer<Consumer<Reply<T>>> invocation, Function<T, R> onSuccess) {
        CompletableFuture<Reply<T>> reply = new CompletableFuture<>();
        CompletableFuture<R> result = reply.thenApply(value -> switch (value) {
            case Reply.Success<T> success -> onSuccess.apply(success.value());
            case Reply.Failure<T> failure -> throw new ReconciliationException(failure.detail());
        });
        stateThread.execute(() -> {
            try {
                invocation.accept(reply::complete);
            } catch (RuntimeException | Error violation) {
                fatalErrorHandler.accept(violation);
                reply.completeExceptionally(violation);
            }
        });
        try {
            return result.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
