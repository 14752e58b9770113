package io.bwbroker.core.disruption;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Outage;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Has the origins of the affected reservations told about outages and their withdrawals, in a few sweeps at a time. */
final class OutageAnnouncer {
    /** So that a small outage need not wait for a large one. */
    private static final int MAX_RUNNING_COUNT = 4;

    private static final int MAX_OUTAGES_PER_SWEEP = 16;

    /** An empty {@code originId} stands for every origin. */
    @Immutable
    private record Task(Outage outage, String originId) {
        boolean isOver(long nowS) {
            return outage.hasWithdrawnAtS() || outage.getEndS() <= nowS;
        }

        boolean concerns(Hold hold) {
            return Disruptions.isAffected(hold.getAllocation(), outage)
                    && (originId.isEmpty()
                            || hold.getAllocation().getReservationId().startsWith(originId + '/'));
        }
    }

    /** One sweep over the live allocations, for several outages. */
    private final class Announcement {
        private final List<Task> tasks;
        private final Sweep<Hold> sweep = new Sweep<>(reader, this::startPass, this::sendNotices);

        Announcement(List<Task> tasks) {
            this.tasks = tasks;
            sweep.setCompletionListener(() -> tasks.stream()
                    .filter(task -> task.originId.isEmpty())
                    .forEach(task -> completionListener.accept(task.outage)));
        }

        /** A hold that is there now may commit later. Only a replacement's can follow, which {@link #announceToHold} covers. */
        private Sweep.PageReader<Hold> startPass() {
            ImmutableList<Task> all = ImmutableList.copyOf(tasks);
            state.getHolds().getHolds().stream()
                    .filter(hold -> concernsAny(all, hold))
                    .toList()
                    .forEach(this::sendNotices);
            long startS = all.stream()
                    .mapToLong(task -> task.outage.getStartS())
                    .min()
                    .orElseThrow();
            int maxCount = Math.ceilDiv(Sweep.PAGE_SIZE, all.size());
            return (history, cursor) -> history.listLiveHolds(cursor, startS, hold -> concernsAny(all, hold), maxCount);
        }

        private static boolean concernsAny(List<Task> tasks, Hold hold) {
            return tasks.stream().anyMatch(task -> task.concerns(hold));
        }

        private void sendNotices(Hold hold) {
            List<Task> current =
                    tasks.stream().filter(OutageAnnouncer.this::isCurrent).toList();
            if (current.isEmpty()) {
                sweep.cancel();
            }
            for (Task task : current) {
                if (task.concerns(hold)) {
                    LocalAttempt local = LocalAttempt.parseStored(hold.getAttempt(), state.getDomainId());
                    notices.new Notice(local, Disruptions.createDisruption(state.getDomainId(), task.outage), sweep)
                            .start();
                }
            }
        }
    }

    private final DomainState state;
    private final StoreReader reader;
    private final NoticeSender notices;
    private final LongSupplier timeMs;
    private final Consumer<Outage> completionListener;
    private final Set<Task> waitingTasks = new LinkedHashSet<>();
    /** The sources of the notices of {@link #announceToHold}, so that many evicted ones cause one sweep. */
    private final Map<Task, Announcement> fallbacksByTask = new HashMap<>();

    private int runningCount;

    /** {@code completionListener} receives each outage once every origin has recorded it. */
    OutageAnnouncer(
            DomainState state,
            StoreReader reader,
            NoticeSender notices,
            LongSupplier timeMs,
            Consumer<Outage> completionListener) {
        this.timeMs = timeMs;
        this.state = state;
        this.reader = reader;
        this.notices = notices;
        this.completionListener = completionListener;
    }

    /** An empty {@code originId} stands for every origin. */
    void announce(List<Outage> outages, String originId) {
        // An origin keeps a notice, so a deposed leader must not announce a change that is then lost.
        reader.log().runWhenAllDurable(() -> {
            outages.forEach(outage -> waitingTasks.add(new Task(outage, originId)));
            // A sweep opens a new entry, which would delay the announcement of the log position beyond the answer.
            reader.scheduler().enqueue(this::startWaitingTasks);
        });
    }

    /** Tells the origin of the new {@code hold} about the outages in force. The sweep runs only if a notice is evicted. */
    void announceToHold(Hold hold) {
        String reservationId = hold.getAllocation().getReservationId();
        List<Task> tasks = state.getConfig().getMessage().getOutagesList().stream()
                .filter(outage -> !outage.hasWithdrawnAtS() && Disruptions.isAffected(hold.getAllocation(), outage))
                .map(outage -> new Task(outage, reservationId.substring(0, reservationId.indexOf('/'))))
                .toList();
        if (!tasks.isEmpty()) {
            fallbacksByTask.keySet().removeIf(task -> !isCurrent(task));
            // A later leader withdraws the outage only for a hold that it has.
            reader.log()
                    .runWhenAllDurable(() -> tasks.forEach(task -> fallbacksByTask
                            .computeIfAbsent(task, _ -> new Announcement(List.of(task)))
                            .sendNotices(hold)));
        }
    }

    /** Outages that are in force or planned go first, and the others leave them a sweep. */
    private void startWaitingTasks() {
        Set<Outage> configured = Set.copyOf(state.getConfig().getMessage().getOutagesList());
        waitingTasks.removeIf(task -> !task.outage.hasWithdrawnAtS() && !configured.contains(task.outage));
        long nowS = timeMs.getAsLong() / 1000;
        while (!waitingTasks.isEmpty()) {
            boolean over = waitingTasks.stream().allMatch(task -> task.isOver(nowS));
            if (runningCount >= MAX_RUNNING_COUNT - (over ? 1 : 0)) {
                return;
            }
            List<Task> tasks = waitingTasks.stream()
                    .filter(task -> task.isOver(nowS) == over)
                    .limit(MAX_OUTAGES_PER_SWEEP)
                    .toList();
            tasks.forEach(waitingTasks::remove);
            runningCount++;
            Sweep<Hold> sweep = new Announcement(tasks).sweep;
            sweep.start();
            sweep.runWhenIdle(() -> {
                runningCount--;
                startWaitingTasks();
            });
        }
    }

    /** A withdrawal makes the notices of the declaration obsolete. */
    private boolean isCurrent(Task task) {
        return task.outage.hasWithdrawnAtS()
                || state.getConfig().getMessage().getOutagesList().contains(task.outage);
    }
}
