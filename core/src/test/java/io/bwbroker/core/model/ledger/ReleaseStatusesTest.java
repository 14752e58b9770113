package io.bwbroker.core.model.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.ReleaseStatus;
import java.io.IOException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReleaseStatusesTest {
    /** Field 3 (tag 18) is the release time. Fields 5 (28), 71 (b804) and 75 (d804) are the flags pending, presumed and deferred. */
    @ParameterizedTest
    @CsvSource({
        "'', UNRELEASED",
        "1800, SETTLED",
        "18642801, PENDING",
        "18642801d80401, DEFERRED",
        "1864d80401, SETTLED",
        "1864b80401, PRESUMED",
        "1864b80401d80401, PRESUMED"
    })
    void readsRecordsOfFormatVersions1To4(String hex, ReleaseStatus expectedStatus) throws IOException {
        assertThat(ReleaseStatuses.getStatus(parseRecord(hex))).isEqualTo(expectedStatus);
    }

    @Test
    void transitionReplacesTheStoredFlags() throws IOException {
        assertThat(ReleaseStatuses.settleCredit(parseRecord("18642801d80401")).build())
                .isEqualTo(AttemptRecord.newBuilder()
                        .setReleasedAtS(100)
                        .setReleaseStatus(ReleaseStatus.SETTLED)
                        .build());
    }

    @Test
    void rejectsASecondCredit() throws IOException {
        AttemptRecord settled = parseRecord("1864");

        assertThatIllegalStateException()
                .isThrownBy(() -> ReleaseStatuses.presumeCredit(settled))
                .withMessage("releaseStatus=SETTLED cannot change to PRESUMED");
    }

    private static AttemptRecord parseRecord(String hex) throws IOException {
        return AttemptRecord.parseFrom(HexFormat.of().parseHex(hex));
    }
}
