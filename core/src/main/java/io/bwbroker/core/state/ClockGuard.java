package io.bwbroker.core.state;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.BootClock;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.proto.TimeEvidence;
import java.util.Optional;

/**
 * Keeps wrong clocks from doing what cannot be undone. It compares the domain's time with the logged verified time plus
 * the monotonic time since, and moves the verified time and the pruning horizon. See journal/decisions/wrong-clocks.md.
 */
public final class ClockGuard {
    /** The difference up to which two times agree: those of two domains, or the domain's and the elapsed time. */
    public static final long MAX_SKEW_S = 300;

    /** The delay up to which a domain accepts its neighbour's time for an event, instead of its own. */
    public static final long MAX_SIGNAL_DELAY_S = 60;

    /** The most that a release's wait at its origin adds to that, and so the most that a neighbour gains by inventing one. */
    public static final int MAX_RELEASE_WAIT_S = 600;

    private static final long HORIZON_LAG_S = 86_400;
    private static final long MIN_HORIZON_LAG_S = 3_600;
    private static final long MAX_LARGE_RETRACTION_S = 30 * 86_400;

    private final DomainState state;
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final BrokerOptions options;
    /** The verified Unix time minus the monotonic time. */
    private long offsetMs;

    private boolean neighbourAgreed;

    /** The verified time lacks no downtime, so clocks that are ahead of it are wrong. */
    private boolean continuous;

    public ClockGuard(
            DomainState state,
            LeaderLog log,
            Scheduler scheduler,
            BrokerEnvironment environment,
            BrokerOptions options) {
        this.state = state;
        this.log = log;
        this.scheduler = scheduler;
        this.environment = environment;
        this.options = options;
    }

    /** Called once, when the state is bootstrapped. */
    public void start() {
        StateHeader header = state.getHeader();
        long verifiedS = Math.max(
                header.getVerifiedTimeS(), header.getHorizonS() == 0 ? 0 : header.getHorizonS() + HORIZON_LAG_S);
        offsetMs = (verifiedS == 0 ? environment.getDomainTimeMs() : verifiedS * 1000) - scheduler.getMonotonicMs();
        BootClock logged = header.getTimeEvidence().getBootClock();
        Optional<BootClock> current = environment
                .readBootClock()
                .filter(clock -> clock.getId().equals(logged.getId()) && clock.getTimeMs() >= logged.getTimeMs());
        current.ifPresent(clock -> offsetMs += clock.getTimeMs() - logged.getTimeMs());
        continuous = current.isPresent()
                || header.getTimeEvidence().getClocksAhead()
                || environment.getDomainTimeMs() - getVerifiedMs() <= MAX_SKEW_S * 1000;
        environment.setVerifiedClock(this::getVerifiedMs);
        boolean urgent = verifiedS == 0 || isHorizonInTheWay(environment.getDomainTimeMs() / 1000);
        scheduler.schedule(urgent ? 0 : options.horizonIntervalMs(), this::updateLoggedTimes);
    }

    /** Records a commit across a border, for which both domains' times had to agree. */
    public void recordAgreement() {
        neighbourAgreed = true;
    }

    /** Returns the time before which load is past. Only a majority of the clocks may declare that. */
    public long getPastEndS() {
        long timeS = environment.getMajorityTimeMs().orElse(0) / 1000;
        long verifiedS = getVerifiedMs() / 1000;
        return timeS - verifiedS <= MAX_SKEW_S ? timeS : verifiedS;
    }

    /** Returns the time before which a listing takes load for past. Unlike {@link #getPastEndS}, it believes the clocks after a downtime of unknown length. */
    public long getListingTimeS() {
        long timeS = environment.getDomainTimeMs() / 1000;
        long verifiedS = getVerifiedMs() / 1000;
        return continuous && timeS - verifiedS > MAX_SKEW_S ? verifiedS : timeS;
    }

    /** Returns {@code claimedS} if it may be the present, by the clocks or by elapsed time, and else the domain's time. */
    public long boundEventTimeS(long claimedS) {
        return boundTimeS(claimedS, MAX_SIGNAL_DELAY_S);
    }

    /** As {@link #boundEventTimeS}, for a release that is said to have waited {@code waitS} at its origin. */
    public long boundReleaseTimeS(long claimedS, int waitS) {
        return boundTimeS(claimedS, MAX_SIGNAL_DELAY_S + Math.clamp(waitS, 0, MAX_RELEASE_WAIT_S));
    }

    private long boundTimeS(long claimedS, long maxDelayS) {
        long timeS = environment.getDomainTimeMs() / 1000;
        long verifiedS = getVerifiedMs() / 1000;
        long otherS = Math.abs(timeS - verifiedS) <= MAX_SKEW_S ? timeS : verifiedS;
        boolean plausible = claimedS >= Math.min(timeS, otherS) - maxDelayS
                && claimedS <= Math.max(timeS, otherS) + MAX_SIGNAL_DELAY_S;
        return plausible ? claimedS : timeS;
    }

    /**
     * Makes up for downtime at once if the domain's clocks agree with a neighbour's verified time. Unlike its clocks, that time cannot
     * have stepped together with this domain's.
     */
    public void recordNeighbourTime(long neighbourVerifiedS) {
        environment.getMajorityTimeMs().ifPresent(timeMs -> {
            long leadMs = timeMs - getVerifiedMs();
            if (leadMs > MAX_SKEW_S * 1000
                    && neighbourVerifiedS >= timeMs / 1000 - MAX_SKEW_S
                    && neighbourVerifiedS <= timeMs / 1000 + MAX_SKEW_S) {
                offsetMs += leadMs;
                appendVerifiedTime(timeMs);
            }
        });
    }

    public long getVerifiedMs() {
        return offsetMs + scheduler.getMonotonicMs();
    }

    private void updateLoggedTimes() {
        environment.getMajorityTimeMs().ifPresent(timeMs -> {
            long leadMs = timeMs - getVerifiedMs();
            if (Math.abs(leadMs) <= MAX_SKEW_S * 1000) {
                offsetMs += leadMs;
            } else {
                // Downtime looks like a step of the clocks, so it is made up only while a neighbour shares their time.
                offsetMs += neighbourAgreed ? Math.clamp(leadMs, 0, options.horizonIntervalMs()) : 0;
                environment.logEvent(
                        "clock_unverified", "", "the clocks differ from elapsed time by " + leadMs + " ms");
            }
            neighbourAgreed = false;
            long verifiedS = getVerifiedMs() / 1000;
            appendVerifiedTime(timeMs);
            long horizonS = Math.max(0, Math.min(timeMs / 1000, verifiedS) - HORIZON_LAG_S);
            if (horizonS > state.getHeader().getHorizonS() || isHorizonInTheWay(timeMs / 1000)) {
                log.append(LogRecord.newBuilder().setHorizonS(horizonS));
            }
        });
        scheduler.schedule(options.horizonIntervalMs(), this::updateLoggedTimes);
    }

    private void appendVerifiedTime(long majorityTimeMs) {
        boolean clocksAhead = majorityTimeMs - getVerifiedMs() > MAX_SKEW_S * 1000;
        continuous |= !clocksAhead;
        LogRecord.Builder record = LogRecord.newBuilder().setVerifiedTimeS(getVerifiedMs() / 1000);
        if (continuous) {
            TimeEvidence.Builder evidence = record.getTimeEvidenceBuilder().setClocksAhead(clocksAhead);
            environment.readBootClock().ifPresent(evidence::setBootClock);
        }
        log.append(record);
    }

    /** A retraction reloads allocations, so clocks that are years behind must not bring back more than the heap holds. */
    private boolean isHorizonInTheWay(long timeS) {
        StateHeader header = state.getHeader();
        long retractionS = header.getHorizonS() - (timeS - MIN_HORIZON_LAG_S);
        return retractionS > 0
                && (retractionS <= MAX_LARGE_RETRACTION_S || header.getChargeCount() <= options.maxLiveReservations());
    }
}
