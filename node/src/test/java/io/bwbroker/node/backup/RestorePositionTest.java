package io.bwbroker.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.raft.storage.LogPosition;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestorePositionTest {
    private static final Instant BACKUP_TIME = Instant.parse("2027-03-06T00:00:00Z");
    private static final BackupHeader HEADER = new BackupHeader("north", BACKUP_TIME.getEpochSecond(), 12);

    @Test
    void secondRestoreOfOneBackupStartsAfterTheFirst() {
        LogPosition first = RestorePosition.computePosition(HEADER, LogPosition.START, BACKUP_TIME.plusSeconds(60));
        LogPosition second = RestorePosition.computePosition(HEADER, LogPosition.START, BACKUP_TIME.plusSeconds(660));

        assertThat(first.term()).isGreaterThan(HEADER.term() + 1_000_000);
        assertThat(second.term() - first.term()).isEqualTo(600);
        assertThat(second.offset() - first.offset()).isGreaterThan(600_000_000L);
    }

    @Test
    void slowClockRepeatsNoKnownTermOrOffset() {
        LogPosition first = RestorePosition.computePosition(HEADER, LogPosition.START, BACKUP_TIME.plusSeconds(3600));
        for (LogPosition used : List.of(
                new LogPosition(first.offset(), first.term() + 7),
                new LogPosition(first.offset() + 50_000_000, first.term()))) {
            LogPosition second = RestorePosition.computePosition(HEADER, used, BACKUP_TIME);

            assertThat(second.term()).isGreaterThan(used.term());
            assertThat(second.offset()).isGreaterThan(used.offset());
        }
    }

    @Test
    void rejectsAClockThatGivesNoSafeTerm() {
        for (Instant now : List.of(BACKUP_TIME.minusSeconds(3600), Instant.parse("2100-01-01T00:00:00Z"))) {
            assertThatThrownBy(() -> RestorePosition.computePosition(HEADER, LogPosition.START, now))
                    .hasMessageContaining("correct the clock");
        }
    }
}
