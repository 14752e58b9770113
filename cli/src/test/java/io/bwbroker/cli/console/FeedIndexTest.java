package io.bwbroker.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.console.FeedIndex.Announcement;
import io.bwbroker.cli.console.FeedIndex.Page;
import io.bwbroker.cli.console.FeedIndex.Search;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FeedIndexTest {
    private final List<FeedSummary> feeds =
            IntStream.range(0, 80_000).mapToObj(FeedIndexTest::createSummary).toList();

    @Test
    void returnsOnePageOfTheMatchesNewestFirst() {
        Page page = selectPage(" STADIUM-4 transit ", "active", 1);

        assertThat(page.matchCount()).isEqualTo(8_000);
        assertThat(page.feeds())
                .hasSize(50)
                .first()
                .extracting(FeedSummary::feedId)
                .isEqualTo("r79494");
        assertThat(selectPage("", "", Integer.MAX_VALUE).feeds().getLast().feedId())
                .isEqualTo("r0");
    }

    @Test
    void announcesImpairedFeedsThatTheSearchExcludes() {
        Page page = selectPage("absent", "", 3);

        assertThat(page.feeds()).isEmpty();
        assertThat(page.announcements()).containsExactly(new Announcement("impaired", 40_000, feeds.get(1)));
    }

    @Test
    void quotedValueIsOneWord() {
        assertThat(FeedIndex.parseWords(" match:\"Leeds v York, 19:45\" d1 note:\"a \"\"b\"\" c\""))
                .containsExactly("match:leeds v york, 19:45", "d1", "note:a \"b\" c");
    }

    @Test
    void labelSummaryNamesPendingRequestsWithoutCountingThem() {
        FeedIndex.LabelSummary summary = FeedIndex.summarizeFeeds(
                List.of(createSummary(0), createSummary(1, "pending", null), createSummary(2, "refused", null)),
                Map.of());

        assertThat(summary.feeds()).extracting(FeedSummary::feedId).containsExactly("r0");
        assertThat(summary.pendingFeedIds()).containsExactly("r1");
    }

    private Page selectPage(String text, String status, int pageIndex) {
        return FeedIndex.selectPage(
                feeds, new Search(text, status, Instant.MIN, Instant.MAX, false), pageIndex, Map.of());
    }

    private static FeedSummary createSummary(int index) {
        return createSummary(index, index % 2 == 0 ? "active" : "impaired", 1L);
    }

    private static FeedSummary createSummary(int index, String status, @Nullable Long netMicros) {
        Instant time = Instant.ofEpochSecond(index);
        String source = "stadium-" + index % 10;
        return new FeedSummary(
                "d1",
                "r" + index,
                null,
                null,
                status,
                true,
                source,
                "studio",
                6000,
                time,
                time,
                netMicros,
                Map.of(),
                List.of(),
                time,
                source + " transit");
    }
}
