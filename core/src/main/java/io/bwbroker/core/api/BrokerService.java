package io.bwbroker.core.api;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls of customers and operators. The caller has authenticated them and calls on the state thread. Each callback
 * runs exactly once, on that thread, within about 5 s and possibly before the method returns. It must not throw or
 * call the broker. The broker validates all values, request IDs included.
 */
public interface BrokerService {
    /** Replies when the outcome is final, or with an {@code UNDECIDED} or {@code COMMITTING} reservation after 5 s. */
    void reserve(String customer, String requestId, ReservationRequest request, Consumer<Reply<Reservation>> callback);

    void getReservation(String customer, String requestId, Consumer<Reply<Reservation>> callback);

    /** Fails with {@code NOT_FOUND} unless this leader has recently begun the setup. */
    void traceSetup(String customer, String requestId, Consumer<Reply<SetupTrace>> callback);

    /** Replies with a {@code RELEASED} reservation, or after 5 s with one that has {@code release_pending} set. */
    default void release(String customer, String requestId, Consumer<Reply<Reservation>> callback) {
        release(customer, requestId, 0, callback);
    }

    /** The release dates from {@code waitedMs} ago, when its call arrived at the node. */
    void release(String customer, String requestId, long waitedMs, Consumer<Reply<Reservation>> callback);

    /** Keeps the time of a {@link #release} that the node has shed, or of a {@link #releaseFeed} if {@code isFeed}, for its repetition. */
    void recordShedRelease(String customer, String requestId, boolean isFeed);

    /** Replies with what {@link #reserve} would give now: the phase is {@code CONFIRMED} or {@code REFUSED}. */
    void quote(String customer, ReservationRequest request, Consumer<Reply<Reservation>> callback);

    /** Replies with a {@code RELEASING} reservation that has the credits of a release at this time. It changes nothing. */
    void quoteRelease(String customer, String requestId, Consumer<Reply<Reservation>> callback);

    /** Confirms all of {@code requests}, which are by request ID, and of {@code revisions}, which are by feed ID, or none. Replies as {@link #reserve} does. */
    void reserveGroup(
            String customer,
            String groupId,
            Map<String, ReservationRequest> requests,
            Map<String, FeedRevision> revisions,
            Consumer<Reply<GroupStatus>> callback);

    default void reserveGroup(
            String customer,
            String groupId,
            Map<String, ReservationRequest> requests,
            Consumer<Reply<GroupStatus>> callback) {
        reserveGroup(customer, groupId, requests, Map.of(), callback);
    }

    /** Here and in the other calls about a feed, {@code feedId} may be the request ID of any of its confirmed reservations. */
    void getFeed(String customer, String feedId, Consumer<Reply<FeedStatus>> callback);

    /** Replies as {@link #reserveGroup} does for a group of this one revision. */
    void reviseFeed(
            String customer,
            String feedId,
            String revisionId,
            FeedRevision revision,
            Consumer<Reply<GroupStatus>> callback);

    void getRevision(String customer, String feedId, String revisionId, Consumer<Reply<GroupStatus>> callback);

    /** Replies with the revised intent, and the quotes of the new reservations up to the first that is refused. */
    void quoteRevision(String customer, String feedId, FeedRevision revision, Consumer<Reply<FeedStatus>> callback);

    /** Replies once every reservation is released, or with {@code RELEASING} ones after 5 s. */
    default void releaseFeed(String customer, String feedId, Consumer<Reply<FeedStatus>> callback) {
        releaseFeed(customer, feedId, 0, callback);
    }

    /** The release dates from {@code waitedMs} ago, when its call arrived at the node. */
    void releaseFeed(String customer, String feedId, long waitedMs, Consumer<Reply<FeedStatus>> callback);

    /** As {@link #quoteRelease}, for each booked reservation of a feed. */
    void quoteFeedRelease(String customer, String feedId, Consumer<Reply<FeedStatus>> callback);

    void getGroup(String customer, String groupId, Consumer<Reply<GroupStatus>> callback);

    /** Replies with the new configuration once it is durable. {@code actor} is the ID of the caller's credential. */
    void changeConfig(String actor, ConfigChange change, Consumer<Reply<DomainConfig>> callback);

    /** Replies with the events after {@code afterSeq} of a customer, or of the operators if {@code feed} is empty. It waits for one, for at most 3 s. */
    void listEvents(String feed, long afterSeq, long waitMs, Consumer<Reply<List<Event>>> callback);

    /** Accepts {@code outage}, which has a link or a risk group and no serial, whatever is booked. */
    void putOutage(String actor, Outage outage, Consumer<Reply<Outage>> callback);

    void getOutage(String id, Consumer<Reply<Outage>> callback);

    void withdrawOutage(String actor, String id, Consumer<Reply<Boolean>> callback);

    /** Replies once every domain has released the reservation, or with an incomplete termination after 5 s. */
    void terminate(String actor, String reservationId, String reason, Consumer<Reply<Termination>> callback);

    /** Ends the holds and allocations that depend on a neighbour that is not connected. After 5 s the result is incomplete. */
    void writeOff(String actor, String neighbourId, String reason, Consumer<Reply<WriteOffResult>> callback);

    /** Replies with the progress of the recovery from a restore or a rollback. */
    void getRecovery(Consumer<Reply<RecoveryReport>> callback);

    /** Ends the suspension that follows a restore or a rollback. It fails if something is missing that {@code options} do not give up. */
    void resumeAdmission(String actor, ResumeOptions options, Consumer<Reply<RecoveryReport>> callback);

    /**
     * Adds those of {@code secrets} that the domain lacks, and replies once the last of those is active. It fails if a secret of a lost state
     * stays missing, unless {@code abandonsMissing}.
     */
    void addSecrets(
            String actor, List<Secret> secrets, boolean abandonsMissing, Consumer<Reply<SecretReport>> callback);

    void getWitnesses(Consumer<Reply<WitnessReport>> callback);

    /** Restricts the witnesses to {@code neighbourIds}, unless that is empty. The reply does not wait for the change. */
    void pinWitnesses(List<String> neighbourIds, Consumer<Reply<WitnessReport>> callback);

    /** Records that the operator has stored a backup with the state of {@code timeMs}. */
    void recordBackup(long timeMs, Consumer<Reply<WitnessReport>> callback);

    /** Returns null unless this node leads. It may have been deposed. */
    @Nullable
    WitnessReport findLocalWitnessReport();

    /** Replicates a document of at most 256 KiB, replacing any of the same name. Replies once it is durable. */
    void storeDocument(String name, ByteString content, Consumer<Reply<Boolean>> callback);

    /**
     * Performs a linearizable read. {@code query} runs at once and must copy what it returns; the reply follows when
     * all that it saw is durable. A store snapshot that is opened inside {@code callback} is linearizable too.
     */
    <T> void read(Function<DomainView, T> query, Consumer<Reply<T>> callback);

    /**
     * As {@link #read}, for a listing of reservations: also waits briefly for the commits of {@code customer} that an earlier
     * leader may have confirmed. Replies with the domain's time in milliseconds.
     */
    void awaitReservationListing(String customer, Consumer<Reply<Long>> callback);

    /** Returns this node's current state, on any role and without a barrier, for authentication and metrics. */
    DomainView getLocalView();
}
