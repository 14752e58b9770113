package io.bwbroker.core.disruption;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.origin.DisruptionRecorder;
import io.bwbroker.core.signalling.SignalValidator;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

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

        /** {@code source} finds the notice again. */
        Notice(LocalAttempt local, Disruption disruption, Sweep<?> source) {
            super(local);
            this.disruption = disruption;
            this.source = source;
        }

        /** {@code replacementId} is {@code Signal.replaced_by}. */
        void onNoted(String replacementId) {}

        /** Replaces an earlier notice of the same outage, and does nothing if an equal one is under way. */
        final void start() {
            Notice earlier = notices.get(getKey());
            if (earlier == null || !earlier.disruption.equals(disruption)) {
                if (earlier != null) {
                    earlier.cancel();
                }
                notices.put(getKey(), this);
                scheduler.getOutbox().add(this);
            }
        }

        @Override
        protected final String getNeighbourId() {
            return local.getUpstreamDomain();
        }

        @Override
        protected final void send() {
            relayNotice(local, disruption);
        }

        @Override
        protected final List<String> getDomains() {
            return super.getDomains().subList(0, local.index() + 1);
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
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final DisruptionRecorder origin;
    private final BooleanSupplier recording;
    private final OutageVerifier verifier;

    private final Map<NoticeKey, Notice> notices = new HashMap<>();

    /** The origin records nothing while {@code recording} is false. An owner answers {@code VERIFY} only while {@code admitting}. */
    public NoticeSender(
            DomainState state,
            StoreReader reader,
            BrokerEnvironment environment,
            DisruptionRecorder origin,
            BooleanSupplier recording,
            BooleanSupplier admitting) {
        this.state = state;
        this.scheduler = reader.scheduler();
        this.environment = environment;
        this.origin = origin;
        this.recording = recording;
        this.verifier = new OutageVerifier(state, reader, environment, admitting, this::relayNotice);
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
                || !fitsPath(local, signal.getDisruptions(0), fromUpstream ? local.index() : local.index() + 1)) {
            environment.logEvent(
                    "signal_rejected",
                    "",
                    signal.getType() + " from " + neighbourId + ": the disruption does not fit the path");
        } else if (signal.getType() == Signal.Type.VERIFY) {
            verifier.relayQuery(local, signal.getDisruptions(0));
        } else if (fromUpstream) {
            relayAnswer(local, signal.getDisruptions(0), signal.getReplacedBy());
        } else {
            relayNotice(local, signal.getDisruptions(0));
        }
    }

    void relayNotice(LocalAttempt local, Disruption disruption) {
        if (!local.isOrigin()) {
            environment.sendSignal(
                    local.getUpstreamDomain(),
                    createSignal(Signal.Type.DISRUPTED, local, disruption).build());
        } else if (recording.getAsBoolean()) {
            origin.recordDisruption(local, disruption, replacementId -> {
                verifier.onNoticeRecorded(local, disruption);
                relayAnswer(local, disruption, replacementId);
            });
        }
    }

    private void relayAnswer(LocalAttempt local, Disruption disruption, String replacementId) {
        if (!disruption.getDomain().equals(state.getDomainId())) {
            environment.sendSignal(
                    local.getDownstreamDomain(),
                    createSignal(Signal.Type.NOTED, local, disruption)
                            .setReplacedBy(replacementId)
                            .build());
            return;
        }
        NoticeKey key = new NoticeKey(local, disruption);
        Notice notice = notices.get(key);
        if (notice != null && notice.disruption.equals(disruption)) {
            notices.remove(key);
            notice.complete();
            scheduler.enqueue(() -> notice.onNoted(replacementId));
        }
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
