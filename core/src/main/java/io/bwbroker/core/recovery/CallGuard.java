package io.bwbroker.core.recovery;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.calendar.LinkCalendar;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingBorders;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Reservation;
import java.util.stream.Stream;

/** Decides which calls may pass while the domain has or may have lost data. */
public final class CallGuard {

    private final DomainState state;
    private final LeaderLog log;
    private final StartupGate gate;
    private final NeighbourDirectory neighbours;
    private final DomainRecovery recovery;
    private final PendingBorders pendingBorders;
    /** From then on every open reservation has its operation, which customers' calls rely on. */
    private boolean operationsStarted;

    CallGuard(
            DomainState state,
            LeaderLog log,
            StartupGate gate,
            NeighbourDirectory neighbours,
            DomainRecovery recovery) {
        this.state = state;
        this.log = log;
        this.gate = gate;
        this.neighbours = neighbours;
        this.recovery = recovery;
        pendingBorders = new PendingBorders(state, log);
    }

    /** Returns whether the open reservations may be resumed. The caller then does so. */
    boolean startOperations() {
        operationsStarted |= gate.isResolvingHolds() && recovery.getPhase() != RecoveryPhase.COLLECTING;
        return operationsStarted;
    }

    /** Returns false for every {@code phase} until the open reservations are resumed. A closed gate permits only {@code COLLECTED}. */
    public boolean hasReached(RecoveryPhase phase) {
        return operationsStarted
                && !recovery.getPhase().precedes(phase)
                && !(gate.isClosed() && RecoveryPhase.COLLECTED.precedes(phase));
    }

    public StartupGate getGate() {
        return gate;
    }

    /** @throws InvalidInputException while a customer's token may be one that the lost configuration had revoked */
    public void checkConfigCurrent() {
        if (recovery.hasLostConfig()) {
            throw createSuspensionError();
        }
    }

    /** @throws InvalidInputException before {@code minPhase} */
    public void checkPhase(RecoveryPhase minPhase) {
        if (!hasReached(minPhase)) {
            throw createSuspensionError();
        }
    }

    /** @throws InvalidInputException while the domain is suspended. A closed gate is no suspension. */
    public void checkNotSuspended() {
        if (recovery.isSuspended()) {
            throw createSuspensionError();
        }
    }

    /** @throws InvalidInputException if {@code change} removes capacity or a border that a record may need which this domain lacks */
    public void checkConfigChange(ConfigChange change) {
        if (change.hasPutDescriptor()) {
            checkImport(change.getPutDescriptor());
        }
        boolean mayContradictRecord = switch (change.getChangeCase()) {
            case UPDATE_LINK ->
                change.getUpdateLink().hasCapacityMbps()
                        && mayLackLoad(change.getUpdateLink().getId());
            case REMOVE_LINK -> mayLackLoad(change.getRemoveLink());
            case REMOVE_SITE -> mayLackLoad(change.getRemoveSite());
            case REMOVE_DESCRIPTOR ->
                recovery.getNeighbours().contains(change.getRemoveDescriptor()) && !hasReached(RecoveryPhase.RECOVERED);
            case SET_CAPACITY -> {
                LinkCalendar calendar = state.getLinks()
                        .getCalendars()
                        .get(change.getSetCapacity().getId());
                yield calendar != null
                        && change.getSetCapacity().getCapacityMbps() < calendar.getCapacityMbps()
                        && awaitsRecordsOfLink(change.getSetCapacity().getId());
            }
            case PUT_MAINTENANCE_WINDOW ->
                awaitsRecordsOfLink(change.getPutMaintenanceWindow().getLink());
            default -> false;
        };
        if (mayContradictRecord) {
            throw new InvalidInputException(
                    Reply.Kind.UNAVAILABLE,
                    "",
                    state.getDomainId()
                            + " may lack reservations that this change would contradict; see GET /v1/domain/recovery");
        }
    }

    /** Only neighbours have sessions, so closing a border would give up the records or the evidence beyond it without a trace. */
    private void checkImport(DomainDescriptor descriptor) {
        String neighbourId = descriptor.getId();
        boolean isAwaited = (recovery.isSuspended() && recovery.awaitsCompleteScan(neighbourId))
                || gate.listAwaitedNeighbours().contains(neighbourId);
        if (isAwaited && neighbours.closesBorder(descriptor)) {
            throw new InvalidInputException(
                    Reply.Kind.UNAVAILABLE,
                    "",
                    state.getDomainId() + " may lack reservations that only " + neighbourId
                            + " has, and this descriptor closes their border; ask " + neighbourId
                            + " to add a link to " + state.getDomainId()
                            + " until GET /v1/domain/recovery shows it as recovered");
        }
    }

    /**
     * Returns whether a neighbour that can use {@code linkId} has yet to send its records or evidence, or a deferred record needs it. One that is down counts only for its
     * own links, because the operator must be able to cut the others before a forced resume sells them.
     */
    private boolean awaitsRecordsOfLink(String linkId) {
        return recovery.listBlockedLinks().contains(linkId)
                || Stream.concat(
                                recovery.listUnscannedNeighbours().stream(),
                                gate.listAwaitedNeighbours().stream().filter(id -> !gate.hasEvidence(id)))
                        .anyMatch(id -> neighbours.canUseLink(id, linkId));
    }

    private boolean mayLackLoad(String linkId) {
        return !recovery.isLinkIdReused(linkId)
                && (!hasReached(RecoveryPhase.RECOVERED)
                        || recovery.getDepth() < NeighbourScan.FULL_DEPTH
                        || recovery.listBlockedLinks().contains(linkId));
    }

    /** @throws InvalidInputException if the request is not decided here: before {@code minPhase}, or while its outcome may return */
    public void checkRequest(String customer, String requestId, RecoveryPhase minPhase) {
        if (hasReached(RecoveryPhase.COMPLETE)) {
            return;
        }
        Reservation reservation = log.findReservation(StoreKeys.createReservationKey(customer, requestId));
        if (reservation != null && reservation.getPhase() != Reservation.Phase.UNDECIDED) {
            return;
        }
        checkPhase(minPhase);
        // A call that books the request asks the last domain of its path for a lost attempt. Any other cannot.
        boolean isBooking = minPhase == RecoveryPhase.ADMITTING;
        if (reservation == null
                ? recovery.isDeferred(customer, requestId)
                        || awaitsDepositedRequest(customer, requestId)
                        || (!isBooking && !pendingBorders.isEmpty())
                : mayBeRecovered(reservation)) {
            throw new InvalidInputException(
                    Reply.Kind.UNAVAILABLE,
                    "",
                    state.getDomainId() + " may have lost the outcome of " + requestId
                            + ", and has not recovered it yet");
        }
    }

    /** @throws InvalidInputException while a conflict keeps a reservation out of the feed of {@code requestId}, or a neighbour may yet return that feed */
    public void checkFeed(String customer, String requestId) {
        if (hasReached(RecoveryPhase.COMPLETE)) {
            return;
        }
        Reservation named = log.findReservation(StoreKeys.createReservationKey(customer, requestId));
        Feed row = log.find(StoreKeys.createFeedKey(customer, requestId), Feed.parser());
        boolean isUnknown =
                named == null && (row == null || row.getSubstituteRequestId().isEmpty());
        if (recovery.isDeferred(customer, requestId)
                || (isUnknown && (!pendingBorders.isEmpty() || awaitsDepositedRequest(customer, requestId)))
                || recovery.isFeedDeferred(customer, named == null ? requestId : Reservations.getFeedId(named))) {
            throw new InvalidInputException(
                    Reply.Kind.UNAVAILABLE,
                    "",
                    state.getDomainId() + " has not yet recovered every reservation of the feed of " + requestId);
        }
    }

    /** Returns whether a deposit shows that {@code requestId} was used, and a neighbour may yet return its commit. */
    private boolean awaitsDepositedRequest(String customer, String requestId) {
        return !recovery.listPendingNeighbours().isEmpty()
                && Stream.of(
                                StoreKeys.createReservationKey(customer, requestId),
                                StoreKeys.createFeedKey(customer, requestId))
                        .anyMatch(key -> Deposits.getRow(log::find, key).getDepositId() != 0);
    }

    /** Returns whether a neighbour may yet return a commit of {@code undecided}, or of a member of its group. */
    boolean mayBeRecovered(Reservation undecided) {
        return undecided.getArrivalMs() <= state.getHeaderView().getIncarnation()
                && !recovery.listPendingNeighbours().isEmpty();
    }

    private InvalidInputException createSuspensionError() {
        return new InvalidInputException(Reply.Kind.UNAVAILABLE, "", describeSuspension());
    }

    public String describeSuspension() {
        return state.getDomainId()
                + (gate.isClosed()
                        ? " has restarted, and serves nothing until each neighbour in " + gate.listAwaitedNeighbours()
                                + " attests its data or its operator runs `carrier resume`"
                        : recovery.getPhase().precedes(RecoveryPhase.RECOVERED)
                                ? " admits nothing until it has recovered lost data (suspended-after-restore)"
                                : " has recovered lost data, and admits nothing until its operator runs `carrier resume` (suspended-after-restore)");
    }
}
