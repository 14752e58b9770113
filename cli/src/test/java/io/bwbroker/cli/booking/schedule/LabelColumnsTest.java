package io.bwbroker.cli.booking.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LabelColumnsTest {
    private static final String TEXT = """
            request_id,source,destination,gbps,start,end,match,venue
            cam-1,stadium,studio,6,2027-03-06T19:00:00Z,2027-03-06T21:00:00Z,m01,Köln
            """;

    @ParameterizedTest
    @CsvSource({"UTF-8, match venue", "UTF-16, match venue", "windows-1252, match"})
    void takesNoLabelFromUndecodableText(String charset, String expectedNames) throws IOException {
        Table table = CsvFile.readTable(Path.of("schedule.csv"), TEXT.getBytes(Charset.forName(charset)), Map.of());

        LabelColumns columns = new LabelColumns(table, List.of("match", "venue"), null);

        assertThat(columns.getNames()).containsExactly(expectedNames.split(" "));
    }
}
