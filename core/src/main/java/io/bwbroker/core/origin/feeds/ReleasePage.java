package io.bwbroker.core.origin.feeds;

import com.google.common.collect.Lists;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.PendingRelease;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.List;

/** Stores reservations as {@code RELEASING}, as many as fit one turn of the state thread and one log entry. */
public final class ReleasePage {
    /** A page ends with the row that reaches this size. */
    public static final int TARGET_BYTES = 512 << 10;

    private final Feeds feeds;
    private final LeaderLog log;
    private final List<Reservation> releasing = new ArrayList<>();
    private long byteCount;

    public ReleasePage(Feeds feeds, LeaderLog log) {
        this.feeds = feeds;
        this.log = log;
    }

    public static PendingRelease.Builder createPendingRelease(List<Reservation> booked) {
        // The backups come first, so that the later pages need not list them in each part of the primary.
        return PendingRelease.newBuilder()
                .addAllRequestIds(Lists.transform(
                        booked.size() > Sweep.PAGE_SIZE ? booked.reversed() : booked, Reservation::getRequestId));
    }

    public boolean isFull() {
        return releasing.size() >= Sweep.PAGE_SIZE || byteCount >= TARGET_BYTES;
    }

    /** The caller starts their releases. */
    public List<Reservation> listReleasing() {
        return releasing;
    }

    /** Leaves what does not fit as a pending release of the feed in {@code editor}, which the caller stores in the same entry. */
    public void appendReleases(FeedEditor editor, PendingRelease release) {
        List<String> requestIds = release.getRequestIdsList();
        int index = 0;
        for (; index < requestIds.size() && !isFull(); index++) {
            Reservation booked = feeds.findReservation(editor.getCustomer(), requestIds.get(index));
            if (booked != null && Reservations.isBooked(booked)) {
                Reservation row = editor.addFinalLists(beginRelease(booked, release));
                if (release.getChangesIntent()) {
                    editor.addRelease(row);
                } else {
                    editor.putReservation(row);
                }
                log.append(LogRecord.newBuilder().addRelatedReservations(row));
                releasing.add(row);
                byteCount += row.getSerializedSize();
            }
        }
        if (index < requestIds.size()) {
            editor.addPendingRelease(release.toBuilder()
                    .clearRequestIds()
                    .addAllRequestIds(requestIds.subList(index, requestIds.size()))
                    .build());
        }
    }

    private Reservation beginRelease(Reservation booked, PendingRelease release) {
        // As for a replacement, so that the duration of the commit does not change the cost that the limits have
        // admitted.
        long releasedAtS =
                release.hasGroupRelease() ? release.getGroupRelease().getArrivalMs() / 1000 : feeds.getNowS();
        Reservation.Builder row = release.hasReleasedAtS()
                ? ReleaseCredits.beginAfterWait(log, booked, release.getReleasedAtS(), feeds.getNowS())
                : ReleaseCredits.begin(log, booked, releasedAtS);
        if (release.hasGroupRelease()) {
            row.setGroupRelease(
                    release.getGroupRelease().toBuilder().setCreditMicros(Reservations.sumCreditsMicros(row)));
        }
        return row.build();
    }
}
