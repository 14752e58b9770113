package io.bwbroker.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When {@link LeaderLog#readRows} needs a barrier of its own. */
class ReadRowsTest {
    private static final String CUSTOMER = "customer";

    private final MemoryStore store = new MemoryStore();
    private final LeaderLog log = new LeaderLog(1, new DomainState("a", store, _ -> {}), store, () -> 1);
    private final List<Boolean> results = new ArrayList<>();

    @Test
    void durableRowNeedsNoBarrierBesideOtherPendingRows() {
        appendGroup("read");
        completeEntry();
        appendGroup("other");

        readGroup(/* proposedCount= */ 0, "read");

        assertThat(results).containsExactly(true);
    }

    @Test
    void pendingRowNeedsABarrier() {
        appendGroup("other");
        completeEntry();
        appendGroup("read");

        readGroup(/* proposedCount= */ 0, "read");

        assertResultFollowsNextEntry();
    }

    @Test
    void openReservationNeedsABarrier() {
        appendGroup("other");
        completeEntry();
        log.append(LogRecord.newBuilder()
                .setReservation(Reservation.newBuilder().setCustomer(CUSTOMER).setRequestId("read")));

        log.readRows(
                /* proposedCount= */ 0,
                () -> log.findReservation(StoreKeys.createReservationKey(CUSTOMER, "read")) != null,
                results::add);

        assertResultFollowsNextEntry();
    }

    /** Another leader may have been elected after the entry had reached a majority. */
    @Test
    void entryThatWasProposedBeforeTheCallIsNoBarrier() {
        appendGroup("read");
        log.pollEntry();
        long proposedCount = log.getProposedCount();
        log.completeOldestEntry();

        readGroup(proposedCount, "read");

        assertResultFollowsNextEntry();
    }

    private void appendGroup(String groupId) {
        log.append(LogRecord.newBuilder()
                .setGroup(Group.newBuilder().setCustomer(CUSTOMER).setGroupId(groupId)));
    }

    private void readGroup(long proposedCount, String groupId) {
        log.readRows(
                proposedCount, () -> log.findGroup(StoreKeys.createGroupKey(CUSTOMER, groupId)) != null, results::add);
    }

    private void completeEntry() {
        log.pollEntry();
        log.completeOldestEntry();
    }

    private void assertResultFollowsNextEntry() {
        assertThat(results).isEmpty();
        completeEntry();
        assertThat(results).containsExactly(true);
    }
}
