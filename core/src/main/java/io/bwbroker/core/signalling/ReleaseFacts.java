package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import java.util.ArrayList;
import java.util.List;

/** Determines the time and the disruptions from which this domain credits a release. */
record ReleaseFacts(DomainState state, LeaderLog log, ClockGuard clockGuard, BrokerEnvironment environment) {
    /** The time of a write-off is in the upstream ledgers, so no delay changes it. A reconciliation reports the claimed disruption. */
    long selectReleaseTimeS(LocalAttempt local, Hold hold, Signal signal) {
        long claimedS = signal.getReleasedAtS();
        if (local.isOrigin()) {
            return claimedS;
        }
        long boundedS = clockGuard.boundReleaseTimeS(claimedS, signal.getReleaseWaitS());
        boolean fixed = signal.getDisruptionsList().stream().anyMatch(Disruptions::isWriteOff)
                && (claimedS >= local.getEndS()
                        || claimsCrossedRelease(local, signal)
                        || Disruptions.affectInterval(signal.getDisruptionsList(), local.getStartS(), local.getEndS()));
        if (boundedS == claimedS || (fixed && claimedS >= hold.getBillingTimeS() && claimedS < boundedS)) {
            return claimedS;
        }
        environment.logEvent(
                "release_time_replaced",
                local.getReservationId(),
                "released_at from " + local.getUpstreamDomain() + " differs by " + (claimedS - boundedS) + " s");
        return boundedS;
    }

    /** A release that a replacement or a group carries out has the time of that request, and has waited at the origin for its confirmation. */
    int selectWaitS(LocalAttempt local, Signal signal) {
        long elapsedS = local.isOrigin() ? environment.getDomainTimeMs() / 1000 - signal.getReleasedAtS() : 0;
        return Math.clamp(Math.max(signal.getReleaseWaitS(), elapsedS), 0, ClockGuard.MAX_RELEASE_WAIT_S);
    }

    /** Returns whether {@code signal} is a plain release of unused time, whose write-off only fixes its time. Feature level 0 sends those. */
    static boolean claimsCrossedRelease(LocalAttempt local, Signal signal) {
        return !local.isOrigin()
                && signal.getReleasedAtS() < local.getEndS()
                && signal.getReplacementAttempt().isEmpty()
                && signal.getDisruptionsCount() > 0
                && signal.getDisruptionsList().stream()
                        .allMatch(known -> Disruptions.isWriteOffAfter(known, local.getEndS()));
    }

    /** Returns the disruptions of {@code signal}, and those of this domain whose notices it may have overtaken. */
    List<Disruption> collectDisruptions(LocalAttempt local, AttemptRecord released, Signal signal, boolean terminable) {
        List<Disruption> disruptions = listKnownDisruptions(local, released, signal, released.getReleasedAtS());
        // A replacement that the origin has confirmed precedes the termination.
        Termination termination = !terminable || !signal.getReplacementAttempt().isEmpty()
                ? null
                : log.findTermination(local.getReservationId());
        if (termination != null && termination.getAttempt().equals(local.key())) {
            disruptions.add(termination.getDisruption());
        }
        return disruptions;
    }

    /** As {@link #collectDisruptions}, for a {@code signal} that follows the release. */
    List<Disruption> collectLateDisruptions(LocalAttempt local, AttemptRecord released, Signal signal) {
        // An outage can follow the release within its second. The downstream domains may have credited without it.
        boolean forwarded = !ReleaseStatuses.isDeferred(released);
        return listKnownDisruptions(local, released, signal, released.getReleasedAtS() - (forwarded ? 1 : 0));
    }

    private List<Disruption> listKnownDisruptions(
            LocalAttempt local, AttemptRecord released, Signal signal, long maxDeclaredAtS) {
        List<Disruption> disruptions = new ArrayList<>(Disruptions.listDisruptions(signal));
        if (!signal.hasReplacementAttempt()
                && !signal.getCreditDeferred()
                && disruptions.stream().anyMatch(Disruptions::isTermination)) {
            disruptions.addAll(released.getOutageCopiesList());
        }
        Allocation allocation = released.getHold().getAllocation();
        for (Outage outage : state.getConfig().getMessage().getOutagesList()) {
            if (outage.getDeclaredAtS() <= maxDeclaredAtS && Disruptions.isAffected(allocation, outage)) {
                Disruption own = Disruptions.boundStart(
                        Disruptions.createDisruption(local.getDomain(), outage),
                        outage.getDeclaredAtS() > 0 ? outage.getDeclaredAtS() : released.getReleasedAtS());
                if (Disruptions.overlaps(own, allocation.getStartS(), allocation.getEndS())) {
                    disruptions.add(own);
                }
            }
        }
        return disruptions;
    }

    /** Returns the outages that this domain has withdrawn before {@code releasedAtS}, and of which an origin may not know that yet. */
    List<Disruption> listWithdrawals(long releasedAtS) {
        return state.getConfig().getMessage().getOutagesList().stream()
                .filter(outage -> outage.hasWithdrawnAtS() && outage.getWithdrawnAtS() < releasedAtS)
                .map(outage -> Disruptions.createDisruption(state.getDomainId(), outage))
                .toList();
    }
}
