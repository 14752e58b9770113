package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Refusal;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the handlers of one term of leadership share. They are all discarded with it. */
public record LeaderContext(
        String domainId,
        int term,
        DomainState state,
        LeaderLog log,
        KeyValueStore store,
        Scheduler scheduler,
        ClockGuard clockGuard,
        BrokerEnvironment environment,
        BrokerOptions options) {
    public long getNowMs() {
        return scheduler.getNowMs();
    }

    public long getTimeMs() {
        return environment.getDomainTimeMs();
    }

    public ActiveConfig getConfig() {
        return state.getConfig();
    }

    /** Runs {@code task} once {@code key} is cached, unless leadership is lost first. */
    public void prefetch(ByteString key, Runnable task) {
        store.prefetch(key, () -> scheduler.schedule(0, task));
    }

    /** As {@link #prefetch}, but runs {@code task} at once if {@code key} is cached. */
    public void runWhenResident(ByteString key, Runnable task) {
        if (store.isResident(key)) {
            task.run();
        } else {
            prefetch(key, task);
        }
    }

    /** Runs {@code query} off the state thread, on a store that has every record appended so far. It is a linearizable read. */
    public <T> void readHistory(Function<History, T> query, Consumer<T> onResult) {
        log.getOpenEntry()
                .afterCommit(() -> store.readInBackground(
                        view -> query.apply(new History(view)),
                        result -> scheduler.schedule(0, () -> onResult.accept(result))));
    }

    public DecisionFactory getDecisions() {
        return new DecisionFactory(state, environment);
    }

    public Decision.Builder createDecision(String reservationId, String attemptId, @Nullable Refusal refusal) {
        return getDecisions().createDecision(reservationId, attemptId, refusal);
    }
}
