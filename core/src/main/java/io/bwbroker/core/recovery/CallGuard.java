package io.bwbroker.core.recovery;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Reservation;

/** Decides which calls may pass while the domain has or may have lost data. */
public final class CallGuard {

    private final DomainState state;
    private final LeaderLog log;
    private final StartupGate gate;
    private final DomainRecovery recovery;
    /** From then on every open reservation has its operation, which customers' calls rely on. */
    private boolean operationsStarted;

    CallGuard(DomainState state, LeaderLog log, StartupGate gate, DomainRecovery recovery) {
        this.state = state;
        this.log = log;
        this.gate = gate;
        this.recovery = recovery;
    }

    /** Returns whether the open reservations may be resumed. The caller then does so. */
    boolean startOperations() {
        operationsStarted |= !gate.isClosed() && !recovery.isCollecting();
        return operationsStarted;
    }

    /** Returns whether the state is complete, so that the domain may act on its own initiative. */
    public boolean isOperating() {
        return operationsStarted && !recovery.isSuspended();
    }

    /** Returns whether no neighbour can return a reservation that this domain lacks. */
    public boolean isComplete() {
        return isOperating() && !recovery.isActive();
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

    /** @throws InvalidInputException while the domain may lack the reservation that a customer asks about */
    public void checkRecovered() {
        if (recovery.isRecovering() || recovery.hasLostConfig()) {
            throw createSuspensionError();
        }
    }

    /** @throws InvalidInputException while the domain is suspended */
    public void checkAdmitting() {
        if (recovery.isSuspended()) {
            throw createSuspensionError();
        }
    }

    /** As {@link #isOperating}, but also true if only conflicts remain. A termination may be what resolves one. */
    public boolean hasCollected() {
        return operationsStarted && !recovery.isCollecting();
    }

    /** As {@link #checkAdmitting}, but passes once the neighbours have sent everything. */
    public void checkCollected() {
        if (recovery.isSuspended() && !hasCollected()) {
            throw createSuspensionError();
        }
    }

    /** As {@link #checkRecovered}, but a call about a decided request passes once the neighbours have sent everything. */
    public void checkReservation(String customer, String requestId) {
        if (recovery.isActive()) {
            checkDecided(customer, requestId, recovery.isRecovering());
        }
    }

    /** As {@link #checkAdmitting}, with the same exception as {@link #checkReservation}. */
    public void checkRequest(String customer, String requestId) {
        if (recovery.isActive()) {
            checkDecided(customer, requestId, recovery.isSuspended());
        }
    }

    private void checkDecided(String customer, String requestId, boolean suspended) {
        checkConfigCurrent();
        checkCollected();
        Reservation reservation = log.findReservation(StoreKeys.createReservationKey(customer, requestId));
        if (reservation != null && reservation.getPhase() != Reservation.Phase.UNDECIDED) {
            return;
        }
        if (suspended) {
            throw createSuspensionError();
        }
        if (reservation == null ? recovery.isDeferred(customer, requestId) : mayBeRecovered(reservation)) {
            throw new InvalidInputException(
                    Reply.Kind.UNAVAILABLE,
                    "",
                    state.getDomainId() + " has lost the outcome of " + requestId + ", and has not recovered it yet");
        }
    }

    /** Returns whether a neighbour may yet return a commit of {@code undecided}, or of a member of its group. */
    boolean mayBeRecovered(Reservation undecided) {
        return recovery.isActive()
                && undecided.getArrivalMs() <= state.getHeaderView().getIncarnation()
                && !recovery.listPendingNeighbours().isEmpty();
    }

    private InvalidInputException createSuspensionError() {
        return new InvalidInputException(Reply.Kind.UNAVAILABLE, "", describeSuspension());
    }

    public String describeSuspension() {
        return state.getDomainId()
                + (gate.isClosed()
                        ? " has restarted, and serves nothing until a neighbour vouches for its data or its operator runs `carrier resume`"
                        : recovery.isRecovering()
                                ? " admits nothing until it has recovered lost data (suspended-after-restore)"
                                : " has recovered lost data, and admits nothing until its operator runs `carrier resume` (suspended-after-restore)");
    }
}
