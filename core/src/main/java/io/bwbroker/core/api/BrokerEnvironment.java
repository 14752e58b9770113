package io.bwbroker.core.api;

import io.bwbroker.proto.Admission;
import io.bwbroker.proto.BootClock;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Signal;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The clocks, randomness and network of a broker. No method may call back into the broker. */
public interface BrokerEnvironment {
    /** Returns milliseconds since an arbitrary, non-negative origin. The value never decreases. */
    long getMonotonicMs();

    /** Returns the latest Unix time that a majority of the domain's clocks has reached, if a majority is known. */
    OptionalLong getMajorityTimeMs();

    /** {@code verifiedClock} returns the verified Unix time, which decides between disagreeing clocks while a node is down. */
    default void setVerifiedClock(LongSupplier verifiedClock) {}

    /** Returns the clock that measures time across a restart of this process, if the machine has one. */
    default Optional<BootClock> readBootClock() {
        return Optional.empty();
    }

    /** Returns this node's own Unix time. */
    long getLocalTimeMs();

    /** Returns the time that the broker acts on. One wrong clock does not affect it while a majority is known. */
    default long getDomainTimeMs() {
        OptionalLong majorityTimeMs = getMajorityTimeMs();
        return majorityTimeMs.isPresent() ? majorityTimeMs.getAsLong() : getLocalTimeMs();
    }

    /** Returns how long this leader collects records for an entry, which grows with the load on its machine. */
    default int getPacingDelayMs() {
        return 0;
    }

    /** Returns the best level that a majority of the domain's nodes has. */
    default DiskSpace getDiskSpace() {
        return DiskSpace.SUFFICIENT;
    }

    /** Returns the network's round trip to the leader of {@code neighbourId} without any queueing, or 0 if that is unknown. */
    default int getBorderDistanceMs(String neighbourId) {
        return 0;
    }

    /** Returns the source of routing and backoff choices. */
    RandomGenerator getRandom();

    /** Returns 64 unpredictable bits for a key. */
    long createSecret();

    /** Sends to the leader of a neighbour. The signal may be lost, repeated or reordered. */
    void sendSignal(String domainId, Signal signal);

    /** An environment with a {@code SignalCodec} passes {@code signal} on without building the message. */
    default void sendSignal(String domainId, PeerSignal signal) {
        sendSignal(domainId, signal.toMessage());
    }

    /** Reports a durable configuration, on every node: after a restore and after each change. */
    void onConfigDurable(DomainConfig config);

    /**
     * Returns whether the rules of {@code admission} can be used now, and otherwise has them compiled on another thread.
     * An environment without threads returns true, and the first request compiles them.
     */
    default boolean prepareRules(Admission admission) {
        return true;
    }

    default DescriptorSigner getDescriptorSigner() {
        return DescriptorSigner.NONE;
    }

    /** Runs {@code work}, which reads only immutable values, on another thread if there is one, and then {@code onResult} on the state thread. */
    default <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
        onResult.accept(work.get());
    }

    /** Reports something that an operator may want in the log, such as a refusal or a stalled hold. */
    void logEvent(String event, String reservationId, String detail);

    /** Returns whether {@link #logEvent} is also called for every commit and confirmation. */
    default boolean isDebugLogEnabled() {
        return false;
    }
}
