package io.bwbroker.core.disruption;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.origin.DisruptionRecorder;
import io.bwbroker.core.signalling.SignalValidator;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Signal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Carries disruptions to the origins of their attempts, and repeats them until an origin answers that it has recorded them. */
public final class NoticeSender {
    private static final long MIN_INTERVAL_MS = 500;
    private static final long MAX_INTERVAL_MS = 4000;
    private static final long MAX_WRITTEN_OFF_INTERVAL_MS = 60_000;

    /** Leaves room in the sessions and on the state thread for the setups that run meanwhile. */
    private static final int MAX_NOTICES_PER_CHECK = 1000;

    private record Key(ByteString attempt, long serial) {}

    private static final class Notice {
        final LocalAttempt local;
        final Disruption disruption;
        final Runnable onSend;
        final Runnable onNoted;
        long dueMs = Long.MIN_VALUE;
        long intervalMs = MIN_INTERVAL_MS;

        Notice(LocalAttempt local, Disruption disruption, Runnable onSend, Runnable onNoted) {
            this.local = local;
            this.disruption = disruption;
            this.onSend = onSend;
            this.onNoted = onNoted;
        }
    }

    private final DomainState state;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final DisruptionRecorder origin;
    private final BooleanSupplier operating;
    private final Scheduler.PeriodicCheck sendCheck;
    private final Map<Key, Notice> notices = new LinkedHashMap<>();

    /** Nothing is sent or recorded while {@code operating} is false. */
    public NoticeSender(
            DomainState state,
            Scheduler scheduler,
            BrokerEnvironment environment,
            DisruptionRecorder origin,
            BooleanSupplier operating) {
        this.state = state;
        this.scheduler = scheduler;
        this.environment = environment;
        this.origin = origin;
        this.operating = operating;
        this.sendCheck = scheduler.createPeriodicCheck(this::sendDueNotices);
    }

    /** Handles {@code DISRUPTED} and {@code NOTED}. */
    public void onSignal(String neighbourId, Signal signal) {
        LocalAttempt local = LocalAttempt.parse(signal.getAttempt(), state.getDomainId());
        boolean noted = signal.getType() == Signal.Type.NOTED;
        if (local == null
                || signal.getDisruptionsCount() != 1
                || !neighbourId.equals(noted ? local.getUpstreamDomain() : local.getDownstreamDomain())
                || !fitsPath(local, signal.getDisruptions(0), noted ? local.index() : local.index() + 1)) {
            environment.logEvent(
                    "signal_rejected",
                    "",
                    signal.getType() + " from " + neighbourId + ": the disruption does not fit the path");
        } else if (noted) {
            relayAnswer(local, signal.getDisruptions(0));
        } else {
            relayNotice(local, signal.getDisruptions(0));
        }
    }

    /** Replaces an earlier notice of the same outage. {@code onSend} runs with each transmission. */
    void addNotice(LocalAttempt local, Disruption disruption, Runnable onSend, Runnable onNoted) {
        notices.put(new Key(local.key(), disruption.getSerial()), new Notice(local, disruption, onSend, onNoted));
        sendCheck.ensureScheduled();
    }

    private boolean sendDueNotices() {
        long nowMs = scheduler.getMonotonicMs();
        if (operating.getAsBoolean()) {
            for (Notice notice : notices.values().stream()
                    .filter(notice -> notice.dueMs <= nowMs)
                    .limit(MAX_NOTICES_PER_CHECK)
                    .toList()) {
                notice.dueMs = nowMs + notice.intervalMs;
                notice.intervalMs = Math.min(
                        2 * notice.intervalMs,
                        notice.disruption.getWrittenOffDomain().isEmpty()
                                ? MAX_INTERVAL_MS
                                : MAX_WRITTEN_OFF_INTERVAL_MS);
                relayNotice(notice.local, notice.disruption);
                notice.onSend.run();
            }
        }
        return !notices.isEmpty();
    }

    private void relayNotice(LocalAttempt local, Disruption disruption) {
        if (!local.isOrigin()) {
            sendSignal(local.getUpstreamDomain(), Signal.Type.DISRUPTED, local, disruption);
        } else if (operating.getAsBoolean()) {
            origin.recordDisruption(local, disruption, () -> relayAnswer(local, disruption));
        }
    }

    private void relayAnswer(LocalAttempt local, Disruption disruption) {
        if (!disruption.getDomain().equals(state.getDomainId())) {
            sendSignal(local.getDownstreamDomain(), Signal.Type.NOTED, local, disruption);
            return;
        }
        Key key = new Key(local.key(), disruption.getSerial());
        Notice notice = notices.get(key);
        if (notice != null && notice.disruption.equals(disruption)) {
            notices.remove(key);
            scheduler.enqueue(notice.onNoted);
        }
    }

    private void sendSignal(String neighbourId, Signal.Type type, LocalAttempt local, Disruption disruption) {
        environment.sendSignal(
                neighbourId,
                Signal.newBuilder()
                        .setType(type)
                        .setAttempt(local.key())
                        .addDisruptions(disruption)
                        .build());
    }

    /** Returns whether the domain of {@code disruption} is at {@code minIndex} or further down the path, beside its link. */
    private static boolean fitsPath(LocalAttempt local, Disruption disruption, int minIndex) {
        int index = local.attempt().getDomainsList().indexOf(disruption.getDomain());
        if (index < minIndex || !SignalValidator.isValidDisruption(disruption)) {
            return false;
        }
        LocalAttempt reporter = new LocalAttempt(local.key(), local.attempt(), index, local.context());
        return List.of("", reporter.getIngress(), reporter.getEgress()).contains(disruption.getLink());
    }
}
