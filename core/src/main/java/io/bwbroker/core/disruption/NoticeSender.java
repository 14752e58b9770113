package io.bwbroker.core.disruption;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.OutageList;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.reroutes.DisruptionRecorder;
import io.bwbroker.core.signalling.SignalValidator;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.SignalBatches;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.PathMarker;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries disruptions to the origins of their attempts, and repeats them until an origin answers that it has recorded them. */
public final class NoticeSender {
    record NoticeKey(ByteString attempt, String domainId, long serial) {
        NoticeKey(LocalAttempt local, Disruption disruption) {
            this(local.key(), disruption.getDomain(), disruption.getSerial());
        }
    }

    /** Tells the origin of an attempt about a disruption. */
    class Notice extends Outbox.AttemptEntry {
        final Disruption disruption;
        private final Sweep<?> source;

        /** Whether the origin has recorded the outage that has replaced this withdrawn one. */
        private boolean successorNoted;

        /** {@code source} finds the notice again. */
        Notice(LocalAttempt local, Disruption disruption, Sweep<?> source) {
            super(local);
            this.disruption = disruption;
            this.source = source;
        }

        /** {@code replacementId} is {@code Signal.replaced_by}. */
        void onNoted(String replacementId) {}

        /** The origin waits for the outcome of the request or, unless {@code requestPending}, of a change. The notice goes on. */
        void onDeferred(boolean requestPending) {}

        /** Ends the notice, because the origin has answered. */
        final void markAnswered() {
            notices.remove(getKey());
            complete();
        }

        /** Replaces an earlier notice of the same outage. If an equal one has stalled, the work that follows from that is started again. */
        final void start() {
            Notice earlier = notices.get(getKey());
            if (earlier == null) {
                notices.put(getKey(), this);
                scheduler.getOutbox().add(this);
            } else if (!earlier.disruption.equals(disruption) || earlier.source != source) {
                notices.put(getKey(), this);
                scheduler.getOutbox().replace(earlier, this);
            } else if (earlier.hasStalled()) {
                // In a task of its own, so that it does not fill the window of the sweep.
                scheduler.enqueue(() -> earlier.onStalled());
            }
        }

        @Override
        protected final String getNeighbourId() {
            return local.getUpstreamDomain();
        }

        @Override
        protected final void send() {
            Disruption successor = successorNoted ? null : findSuccessor(local, disruption);
            if (successor != null) {
                // The origin would otherwise report the feed as restored between the two notices.
                reader.log().runWhenAllDurable(() -> relayNotice(local, successor));
                return;
            }
            if (!Disruptions.isTermination(disruption)) {
                relayOutageCopy(local, disruption);
            }
            relayNotice(local, disruption);
        }

        /** The origin answers no new outage while it releases, and the {@code RELEASE} has collected it here. */
        @Override
        protected final void repeatAfterTimeout() {
            AttemptRecord attemptRecord =
                    Disruptions.isTermination(disruption) || !reader.isAttemptRecordResident(local)
                            ? null
                            : reader.log().findAttemptRecord(local);
            if (attemptRecord != null && attemptRecord.hasReleasedAtS()) {
                notices.remove(getKey());
                cancel();
            } else {
                send();
            }
        }

        @Override
        protected final List<String> getDomains() {
            // The origin answers a termination only when the whole path has released.
            return Disruptions.isTermination(disruption)
                    ? super.getDomains()
                    : super.getDomains().subList(0, local.index() + 1);
        }

        @Override
        protected final Sweep<?> getSource() {
            return source;
        }

        @Override
        protected final void onEvicted() {
            notices.remove(getKey());
        }

        private NoticeKey getKey() {
            return new NoticeKey(local, disruption);
        }
    }

    private final DomainState state;
    private final StoreReader reader;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final DisruptionRecorder origin;
    private final BooleanSupplier recording;
    private final OutageVerifier verifier;
    private final SignalBatches receivedNotices;
    /** The outages of this origin's future reservations. They yield to the other notices and to customers' calls. */
    private final SignalBatches futureNotices;

    private final Map<NoticeKey, Notice> notices = new HashMap<>();
    private final RelayedOutages relayedOutages = new RelayedOutages();
    private BiPredicate<LocalAttempt, Disruption> settledWithoutUpstream = (_, _) -> false;

    /** The origin records nothing while {@code recording} is false. An owner answers {@code VERIFY} only while {@code admitting}. */
    public NoticeSender(
            DomainState state,
            StoreReader reader,
            BrokerEnvironment environment,
            DisruptionRecorder origin,
            BooleanSupplier recording,
            BooleanSupplier admitting) {
        this.state = state;
        this.reader = reader;
        this.scheduler = reader.scheduler();
        this.environment = environment;
        this.origin = origin;
        this.recording = recording;
        this.receivedNotices = new SignalBatches(reader);
        this.futureNotices = new SignalBatches(reader, scheduler.getBackgroundShare()::scaleLimit);
        this.verifier = new OutageVerifier(state, reader, environment, admitting, this::relayNotice);
    }

    /** This domain answers the termination of an attempt that passes {@code check} in place of the origin. */
    void setSettlementCheck(BiPredicate<LocalAttempt, Disruption> check) {
        settledWithoutUpstream = check;
    }

    public RelayedOutages getRelayedOutages() {
        return relayedOutages;
    }

    /** Called when any domain has recovered, because its outages or this origin's copies of them may be out of date. */
    public void verifyOutages() {
        verifier.startPass();
    }

    /** Handles {@code DISRUPTED}, {@code NOTED} and {@code VERIFY}. */
    public void onSignal(String neighbourId, Signal signal) {
        LocalAttempt local = LocalAttempt.parse(signal.getAttempt(), state.getDomainId());
        boolean fromUpstream = signal.getType() != Signal.Type.DISRUPTED;
        if (local == null
                || signal.getDisruptionsCount() != 1
                || !(signal.getReplacedBy().isEmpty() || Identifiers.isValidRequestId(signal.getReplacedBy()))
                || !neighbourId.equals(fromUpstream ? local.getUpstreamDomain() : local.getDownstreamDomain())
                || !fitsPath(local, signal.getDisruptions(0), getMinIndex(local, signal))) {
            environment.logEvent(
                    "signal_rejected",
                    "",
                    signal.getType() + " from " + neighbourId + ": the disruption does not fit the path");
        } else if (signal.getType() == Signal.Type.VERIFY) {
            verifier.relayQuery(local, signal.getDisruptions(0));
        } else if (fromUpstream
                && local.attempt()
                                .getDomainsList()
                                .indexOf(signal.getDisruptions(0).getDomain())
                        < local.index()) {
            relayOutageCopy(local, signal.getDisruptions(0));
        } else if (!fromUpstream
                && Disruptions.isTermination(signal.getDisruptions(0))
                && settledWithoutUpstream.test(local, signal.getDisruptions(0))) {
            reader.log().runWhenAllDurable(() -> relayAnswer(local, signal.getDisruptions(0), ""));
        } else if (fromUpstream) {
            relayAnswer(local, signal.getDisruptions(0), signal.getReplacedBy());
        } else if (local.isOrigin()) {
            queueNotice(local, signal);
        } else {
            relayNotice(local, signal.getDisruptions(0));
        }
    }

    /**
     * Runs {@code relay} after the waiting notices of the sender of {@code marker}, if this domain is the end of its path. A marker that
     * overtook them would have them repeated, and would free the sender's window for further ones.
     */
    public void runAfterNotices(PathMarker marker, Runnable relay) {
        List<String> domains = marker.getDomainsList();
        if (domains.indexOf(state.getDomainId()) < domains.size() - 1) {
            relay.run();
        } else {
            futureNotices.handleAfterWaiting(
                    key -> key instanceof Signal notice
                            && domains.indexOf(notice.getDisruptions(0).getDomain()) == 0,
                    domains,
                    relay);
        }
    }

    /** The reservation is read first, because work that follows a read would not count toward its batch. */
    private void queueNotice(LocalAttempt local, Signal signal) {
        Disruption disruption = signal.getDisruptions(0);
        boolean isFuture = !Disruptions.isTermination(disruption)
                && local.attempt().getStartS()
                        >= environment.getDomainTimeMs() / 1000 + Disruptions.IMMINENT_DURATION_S;
        reader.runWhenResident(
                StoreKeys.createReservationKey(
                        local.getCustomer(), local.attempt().getRequestId()),
                () -> (isFuture ? futureNotices : receivedNotices)
                        .handleSignal(local.getCustomer(), signal, () -> relayNotice(local, disruption)));
    }

    /** Returns the first index of the path at which the domain of the disruption in {@code signal} may be. */
    private static int getMinIndex(LocalAttempt local, Signal signal) {
        if (signal.getType() == Signal.Type.DISRUPTED) {
            return local.index() + 1;
        }
        return signal.getType() == Signal.Type.NOTED && !Disruptions.isTermination(signal.getDisruptions(0))
                ? 0
                : local.index();
    }

    /** A write-off is credited without the origin, so the last domain keeps the outages too. Nobody answers the copy. */
    private void relayOutageCopy(LocalAttempt local, Disruption outage) {
        if (!local.isLast()) {
            environment.sendSignal(
                    local.getDownstreamDomain(),
                    createSignal(Signal.Type.NOTED, local, outage).build());
        } else if (!local.isOrigin() && !reader.log().isBacklogFull()) {
            reader.runWhenResident(local.getAttemptRecordKey(), () -> storeOutageCopy(local, outage));
        }
    }

    private void storeOutageCopy(LocalAttempt local, Disruption outage) {
        AttemptRecord attemptRecord = reader.log().findAttemptRecord(local);
        if (attemptRecord == null || !attemptRecord.hasHold() || attemptRecord.hasReleasedAtS()) {
            return;
        }
        List<Disruption> copies = new OutageList(
                        attemptRecord.getOutageCopiesList(),
                        local.attempt().getStartS(),
                        local.attempt().getEndS())
                .applyNotice(outage, environment.getDomainTimeMs() / 1000);
        if (copies != null && !copies.equals(attemptRecord.getOutageCopiesList())) {
            reader.log()
                    .append(LogRecord.newBuilder()
                            .setUpdatedAttemptRecord(attemptRecord.toBuilder()
                                    .clearOutageCopies()
                                    .addAllOutageCopies(copies)));
        }
    }

    void runWhenMigrated(Runnable action) {
        origin.runWhenMigrated(action);
    }

    /** The origin ignores a notice until its feeds are migrated, because it would deposit the settings of an incomplete feed. */
    void relayNotice(LocalAttempt local, Disruption disruption) {
        if (!local.isOrigin()) {
            if (!Disruptions.isTermination(disruption)
                    && !disruption.getDomain().equals(local.getDomain())) {
                relayedOutages.addNotice(local, disruption);
            }
            environment.sendSignal(
                    local.getUpstreamDomain(),
                    createSignal(Signal.Type.DISRUPTED, local, disruption).build());
        } else if (recording.getAsBoolean() && state.getHeaderView().getFeedsReplayed()) {
            Runnable onDeferred = () -> relayAnswer(
                    local,
                    disruption.toBuilder()
                            .clearEndS()
                            .setDeferred(true)
                            .setUnconfirmed(origin.isPending(local))
                            .build(),
                    "");
            origin.recordDisruption(local, disruption, onDeferred, replacementId -> {
                verifier.onNoticeRecorded(local, disruption);
                relayAnswer(local, disruption, replacementId);
            });
        }
    }

    private void relayAnswer(LocalAttempt local, Disruption disruption, String replacementId) {
        if (!disruption.getDomain().equals(state.getDomainId())) {
            if (!disruption.getDeferred()) {
                relayedOutages.removeNotice(local, disruption);
            }
            environment.sendSignal(
                    local.getDownstreamDomain(),
                    createSignal(Signal.Type.NOTED, local, disruption)
                            .setReplacedBy(replacementId)
                            .build());
            return;
        }
        if (disruption.getDeferred()) {
            deferNotices(local, disruption);
            return;
        }
        resumeWithdrawals(local, disruption);
        NoticeKey key = new NoticeKey(local, disruption);
        Notice notice = notices.get(key);
        if (notice != null && notice.disruption.equals(disruption)) {
            notice.markAnswered();
            scheduler.enqueue(() -> notice.onNoted(replacementId));
        }
    }

    /** The answer also covers the withdrawals that send {@code disruption} as their successor. */
    private void deferNotices(LocalAttempt local, Disruption disruption) {
        Stream.concat(
                        Stream.of(disruption.getSerial()),
                        streamOtherVersions(disruption).map(Outage::getSerial))
                .map(serial -> notices.get(new NoticeKey(local.key(), state.getDomainId(), serial)))
                .filter(Objects::nonNull)
                .forEach(notice -> {
                    notice.markDeferred();
                    notice.onDeferred(disruption.getUnconfirmed());
                });
    }

    /** Returns the outage that a {@code PUT} has declared in place of {@code disruption}, if that affects {@code local}. */
    private @Nullable Disruption findSuccessor(LocalAttempt local, Disruption disruption) {
        return streamOtherVersions(disruption)
                .filter(outage -> !outage.hasWithdrawnAtS())
                .map(outage -> Disruptions.createDisruption(state.getDomainId(), outage))
                .filter(successor -> fitsPath(local, successor, local.index())
                        && Disruptions.overlaps(
                                successor,
                                local.attempt().getStartS(),
                                local.attempt().getEndS()))
                .findFirst()
                .orElse(null);
    }

    /** Sends the withdrawals that have waited for the origin to record {@code successor}. */
    private void resumeWithdrawals(LocalAttempt local, Disruption successor) {
        for (Outage outage : streamOtherVersions(successor).toList()) {
            Notice withdrawal = notices.get(new NoticeKey(local.key(), state.getDomainId(), outage.getSerial()));
            if (withdrawal != null
                    && !withdrawal.successorNoted
                    && successor.equals(findSuccessor(local, withdrawal.disruption))) {
                withdrawal.successorNoted = true;
                scheduler.enqueue(withdrawal::send);
            }
        }
    }

    /** Returns the outages of this domain's other declarations with the ID of {@code disruption}. */
    private Stream<Outage> streamOtherVersions(Disruption disruption) {
        List<Outage> outages = state.getConfig().getMessage().getOutagesList();
        return outages.stream()
                .filter(own -> own.getSerial() == disruption.getSerial()
                        && own.getLink().equals(disruption.getLink()))
                .flatMap(own -> outages.stream()
                        .filter(other -> other.getId().equals(own.getId())
                                && Disruptions.getDeclarationSerial(other) != Disruptions.getDeclarationSerial(own)));
    }

    static Signal.Builder createSignal(Signal.Type type, LocalAttempt local, Disruption disruption) {
        return Signal.newBuilder().setType(type).setAttempt(local.key()).addDisruptions(disruption);
    }

    /** Returns whether the domain of {@code disruption} is at {@code minIndex} or further down the path, beside its link. */
    private static boolean fitsPath(LocalAttempt local, Disruption disruption, int minIndex) {
        int index = local.attempt().getDomainsList().indexOf(disruption.getDomain());
        if (index < minIndex || !SignalValidator.isValidDisruption(disruption)) {
            return false;
        }
        LocalAttempt reporter =
                new LocalAttempt(DecodedAttempt.decodeTrusted(local.getAttemptKey(), index), local.context());
        return List.of("", reporter.getIngress(), reporter.getEgress()).contains(disruption.getLink());
    }
}
