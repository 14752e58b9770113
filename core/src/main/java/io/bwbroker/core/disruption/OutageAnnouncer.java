package io.bwbroker.core.disruption;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.LinkQuery;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.core.state.SweepQueue;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Outage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Has the origins of the affected reservations told about outages and their withdrawals. Across all outages, the running reservations go
 * first, and the others follow by their start.
 */
final class OutageAnnouncer {
    /** An empty {@code originId} stands for every origin. */
    @Immutable
    private record Task(Outage outage, String originId) {
        boolean concernsOrigin(Hold hold) {
            return originId.isEmpty() || hold.getAllocation().getReservationId().startsWith(originId + '/');
        }
    }

    /** The sweeps of one task. The running reservations have their own, so that an evicted notice does not wait for all the others. */
    private final class Announcement {
        private final Task task;
        private final long imminentEndS = getNowS() + Disruptions.IMMINENT_DURATION_S;
        private final boolean isImminent;
        private final List<Part> parts;

        Announcement(Task task) {
            this.task = task;
            LinkQuery query = LinkQuery.fromOutage(task.outage);
            isImminent = task.outage.getStartS() < imminentEndS && !isOver();
            if (isImminent && imminentEndS < task.outage.getEndS()) {
                parts = List.of(
                        new Part(query.limitStart(Long.MIN_VALUE, imminentEndS), /* urgent= */ true),
                        new Part(query.limitStart(imminentEndS, Long.MAX_VALUE), /* urgent= */ false));
            } else {
                parts = List.of(new Part(query, isImminent));
            }
        }

        /** The allocations of one range of starts. */
        private final class Part {
            private final LinkQuery query;
            private final Sweep<Hold> sweep = new Sweep<>(reader, this::startPass, this::visitHold);
            private long lastStartS;
            private boolean complete;

            Part(LinkQuery query, boolean urgent) {
                this.query = query;
                sweep.joinQueue(queue, () -> urgent ? SweepQueue.URGENT : getPriority());
                sweep.setCompletionListener(() -> {
                    complete = true;
                    if (task.originId.isEmpty() && parts.stream().allMatch(part -> part.complete)) {
                        completionListener.accept(task.outage);
                    }
                });
            }

            /** An ended outage, and a withdrawal that is only repeated, cause no reroute and prevent none. */
            private long getPriority() {
                return task.outage.getEndS() <= getNowS() || (isOver() && !task.originId.isEmpty())
                        ? Long.MAX_VALUE
                        : Math.max(lastStartS, task.outage.getStartS());
            }

            /** A hold that is there now may commit later. Only a replacement's can follow, which {@link #announceToHold} covers. */
            private Sweep.PageReader<Hold> startPass() {
                LinkQuery passQuery = query;
                lastStartS = passQuery.minStartS();
                state.getHolds().getLoggedHolds().stream()
                        .filter(hold -> passQuery.matchesLoad(hold.getLoad()))
                        .map(LoggedHold::toHold)
                        .toList()
                        .forEach(this::sendNotice);
                return (history, cursor) -> history.listLinkHolds(cursor, passQuery, Sweep.PAGE_SIZE);
            }

            private void visitHold(Hold hold) {
                lastStartS = hold.getAllocation().getStartS();
                sendNotice(hold);
            }

            private void sendNotice(Hold hold) {
                if (!isCurrent(task)) {
                    sweep.cancel();
                } else if (task.concernsOrigin(hold)) {
                    LocalAttempt local = LocalAttempt.parseStored(hold.getAttempt(), state.getDomainId());
                    notices.new Notice(local, Disruptions.createDisruption(state.getDomainId(), task.outage), sweep)
                            .start();
                }
            }
        }

        void start() {
            if (isImminent && task.originId.isEmpty()) {
                runningReroutes.addOutage(parts.getFirst().query.limitEnd(getNowS()));
            }
            parts.forEach(part -> part.sweep.start());
        }

        /** {@code hold} is affected by the outage. */
        void sendNotice(Hold hold) {
            (hold.getAllocation().getStartS() < imminentEndS ? parts.getFirst() : parts.getLast()).sendNotice(hold);
        }

        private boolean isOver() {
            return task.outage.hasWithdrawnAtS() || task.outage.getEndS() <= getNowS();
        }
    }

    private final DomainState state;
    private final StoreReader reader;
    private final NoticeSender notices;
    private final LongSupplier timeMs;
    private final Consumer<Outage> completionListener;
    private final RunningReroutes runningReroutes;
    private final SweepQueue queue;
    /** Until their sweeps are idle, so that a repeated task adds no further sweep. */
    private final Map<Task, Announcement> announcementsByTask = new HashMap<>();
    /** The sources of the notices of {@link #announceToHold}, so that many evicted ones cause one sweep. */
    private final Map<Task, Announcement> fallbacksByTask = new HashMap<>();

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
        this.runningReroutes = new RunningReroutes(reader);
        this.queue = new SweepQueue(reader.scheduler(), runningReroutes);
    }

    /** An empty {@code originId} stands for every origin. */
    void announce(List<Outage> outages, String originId) {
        // An origin keeps a notice, so a deposed leader must not announce a change that is then lost.
        // A sweep opens a new entry, which would delay the announcement of the log position beyond the answer.
        reader.log()
                .runWhenAllDurable(() -> reader.scheduler()
                        .enqueue(() -> outages.forEach(outage -> startTask(new Task(outage, originId)))));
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
                            .computeIfAbsent(task, Announcement::new)
                            .sendNotice(hold)));
        }
    }

    private void startTask(Task task) {
        Announcement running = announcementsByTask.get(task);
        if (running != null) {
            running.start();
        } else if (isCurrent(task)) {
            Announcement announcement = new Announcement(task);
            announcementsByTask.put(task, announcement);
            announcement.start();
            Sweep<Hold> last = announcement.parts.getLast().sweep;
            announcement
                    .parts
                    .getFirst()
                    .sweep
                    .runWhenIdle(() -> last.runWhenIdle(() -> announcementsByTask.remove(task)));
        }
    }

    /** A withdrawal makes the notices of the declaration obsolete. */
    private boolean isCurrent(Task task) {
        return task.outage.hasWithdrawnAtS()
                || state.getConfig().getMessage().getOutagesList().contains(task.outage);
    }

    private long getNowS() {
        return timeMs.getAsLong() / 1000;
    }
}
