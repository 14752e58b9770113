package io.bwbroker.core.migration;

import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a migration needs of the origin's feeds on the state thread. */
public interface FeedStore {
    boolean isIndexed();

    void checkIndexed();

    long getNowS();

    @Nullable
    Reservation findReservation(String customer, @Nullable String requestId);

    List<Reservation> listReservations(String customer, Collection<String> requestIds);

    @Nullable
    Reservation findReplaced(Reservation member);

    @Nullable
    Group findReleaseGroup(String customer, String requestId);

    @Nullable
    Feed findRow(String customer, String feedId);

    /** Returns the last replacement that the origin has made of {@code first}, even a released one, or else {@code first}. */
    Reservation findLastVersion(Reservation first);

    FeedState getFeed(Reservation member);

    LogRecord.Builder createRecord(FeedState feed, Event cause);
}
