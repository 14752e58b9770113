package io.bwbroker.core.disruption;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.origin.DisruptionRecorder;
import io.bwbroker.core.signalling.SignalValidator;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Carries disruptions to the origins of their attempts, and repeats them until an origin answers that it has recorded them. */
public final class NoticeSender {
    private static final long MIN_INTERVAL_MS = 500;
    private static final long MAX_INTERVAL_MS = 4000;
    private static final long MAX_WRITTEN_OFF_INTERVAL_MS = 60_000;

    /** The unanswered notices of one queue. It limits the backlog in the domains, and the cost of an origin that is down. */
    private static final int WINDOW_SIZE = 512;

    /** 4,000 notices a second leave the domains time for their setups. */
    private static final long ROUND_INTERVAL_MS = 10;

    private static final int MAX_NOTICES_PER_ROUND = 40;

    private static final Comparator<Notice> SEND_ORDER =
            Comparator.<Notice>comparingInt(notice -> notice.sendCount).thenComparingLong(notice -> notice.startS);

    private record Key(ByteString attempt, long serial) {}

    /** Repetitions have a queue of their own, so that notices that get no answer delay no new one. */
    private record QueueKey(String origin, String neighbourId, boolean repeated) {}

    private static final class Notice {
        final Key key;
        final String origin;
        final String neighbourId;
        final long startS;
        final Disruption disruption;
        final Runnable onNoted;
        int sendCount;
        long dueMs;

        @Nullable
        NoticeQueue queue;

        Notice(LocalAttempt local, Disruption disruption, Runnable onNoted) {
            this.key = new Key(local.key(), disruption.getSerial());
            this.origin = local.attempt().getDomains(0);
            this.neighbourId = local.getUpstreamDomain();
            this.startS = local.attempt().getStartS();
            this.disruption = disruption;
            this.onNoted = onNoted;
        }
    }

    private static final class NoticeQueue {
        /** It may contain notices that have been answered or replaced. */
        final Queue<Notice> waiting = new PriorityQueue<>(SEND_ORDER);

        final Set<Notice> unanswered = new LinkedHashSet<>();
    }

    private final DomainState state;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final DisruptionRecorder origin;
    private final BooleanSupplier operating;
    private final Scheduler.PeriodicCheck timeoutCheck;
    private final Map<Key, Notice> notices = new HashMap<>();
    private final Map<QueueKey, NoticeQueue> queues = new LinkedHashMap<>();
    private boolean roundScheduled;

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
        this.timeoutCheck = scheduler.createPeriodicCheck(this::checkTimeouts);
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

    /** Returns how long to wait for the answer to a signal about {@code disruption} that repeats {@code sendCount} earlier ones. */
    static long getIntervalMs(Disruption disruption, int sendCount) {
        return Math.min(
                LongMath.saturatedMultiply(MIN_INTERVAL_MS, LongMath.saturatedPow(2, sendCount)),
                disruption.getWrittenOffDomain().isEmpty() ? MAX_INTERVAL_MS : MAX_WRITTEN_OFF_INTERVAL_MS);
    }

    boolean isOperating() {
        return operating.getAsBoolean();
    }

    /** Replaces an earlier notice of the same outage. */
    void addNotice(LocalAttempt local, Disruption disruption, Runnable onNoted) {
        Notice notice = new Notice(local, disruption, onNoted);
        removeNotice(notice.key);
        notices.put(notice.key, notice);
        enqueueNotice(notice);
        scheduleRound();
        timeoutCheck.ensureScheduled();
    }

    private void removeNotice(Key key) {
        Notice notice = notices.remove(key);
        if (notice != null && notice.queue != null) {
            notice.queue.unanswered.remove(notice);
        }
    }

    private void enqueueNotice(Notice notice) {
        notice.queue = queues.computeIfAbsent(
                new QueueKey(notice.origin, notice.neighbourId, notice.sendCount > 0), _ -> new NoticeQueue());
        notice.queue.waiting.add(notice);
    }

    private boolean checkTimeouts() {
        long nowMs = scheduler.getMonotonicMs();
        List<Notice> overdue = new ArrayList<>();
        for (NoticeQueue queue : queues.values()) {
            queue.unanswered.removeIf(notice -> notice.dueMs <= nowMs && overdue.add(notice));
        }
        overdue.forEach(this::enqueueNotice);
        queues.values().removeIf(queue -> queue.waiting.isEmpty() && queue.unanswered.isEmpty());
        scheduleRound();
        return !queues.isEmpty();
    }

    private void scheduleRound() {
        if (!roundScheduled && findNextQueue() != null) {
            roundScheduled = true;
            scheduler.schedule(ROUND_INTERVAL_MS, this::runRound);
        }
    }

    private void runRound() {
        for (int count = 0; count < MAX_NOTICES_PER_ROUND; count++) {
            NoticeQueue queue = findNextQueue();
            if (queue == null) {
                break;
            }
            Notice notice = queue.waiting.remove();
            if (notice.equals(notices.get(notice.key))) {
                notice.dueMs = scheduler.getMonotonicMs() + getIntervalMs(notice.disruption, notice.sendCount++);
                queue.unanswered.add(notice);
                relayNotice(LocalAttempt.parseStored(notice.key.attempt, state.getDomainId()), notice.disruption);
            }
        }
        roundScheduled = false;
        scheduleRound();
    }

    /** Returns the queue whose first notice is to be sent next, or null if none may be sent. */
    private @Nullable NoticeQueue findNextQueue() {
        return queues.values().stream()
                .filter(queue -> isOperating() && !queue.waiting.isEmpty() && queue.unanswered.size() < WINDOW_SIZE)
                .min(Comparator.comparing(queue -> queue.waiting.element(), SEND_ORDER))
                .orElse(null);
    }

    private void relayNotice(LocalAttempt local, Disruption disruption) {
        if (!local.isOrigin()) {
            sendSignal(local.getUpstreamDomain(), Signal.Type.DISRUPTED, local, disruption);
        } else if (isOperating()) {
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
            removeNotice(key);
            scheduleRound();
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
        LocalAttempt reporter =
                new LocalAttempt(DecodedAttempt.decodeTrusted(local.getAttemptKey(), index), local.context());
        return List.of("", reporter.getIngress(), reporter.getEgress()).contains(disruption.getLink());
    }
}
