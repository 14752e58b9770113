package io.bwbroker.lab.load;

import com.google.common.collect.Maps;
import io.bwbroker.cli.support.session.NodeResponse;
import io.bwbroker.lab.load.LoadReport.Percentiles;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Collects the outcomes and latencies of one run. Thread-safe. */
final class LoadStatistics {
    private final long startNanos;
    private final Histogram latencyMicros = new Histogram(3);
    private final Histogram shedLatencyMicros = new Histogram(2);
    private final Histogram lagMicros = new Histogram(2);
    private final List<SecondCounts> seconds = new ArrayList<>();
    private final Map<String, Long> refusals = new TreeMap<>();
    private final Map<String, Long> refusalRules = new TreeMap<>();
    private final Map<String, Long> errors = new TreeMap<>();
    private final Map<LoadCall.Kind, KindCounts> kinds = new EnumMap<>(LoadCall.Kind.class);
    private long sentCount;
    private long finishedCount;
    private long otherCount;
    private long abandonedCount;
    private long lastAnswerNanos;

    private static final class SecondCounts {
        final Histogram latencyMicros = new Histogram(2);
        long confirmed;
        long refused;
        long shed;
        long failed;
    }

    private static final class KindCounts {
        final Histogram latencyMicros = new Histogram(2);
        long refused;

        LoadReport.KindReport createReport() {
            return new LoadReport.KindReport(
                    latencyMicros.getTotalCount(), refused, Percentiles.summarizeHistogram(latencyMicros));
        }
    }

    LoadStatistics(long startNanos) {
        this.startNanos = startNanos;
        lastAnswerNanos = startNanos;
    }

    synchronized void recordCall() {
        sentCount++;
    }

    synchronized void recordLag(long lagNanos) {
        lagMicros.recordValue(Math.max(lagNanos, 0) / 1_000);
    }

    synchronized void recordAnswer(long scheduledNanos, Answer answer) {
        SecondCounts second = getSecond((int) ((scheduledNanos - startNanos) / 1_000_000_000));
        long micros = Math.max(answer.receivedNanos() - scheduledNanos, 0) / 1_000;
        int status = answer.status();
        boolean isTimed = answer.call().kind().isBooking();
        KindCounts kind = kinds.computeIfAbsent(answer.call().kind(), _ -> new KindCounts());
        kind.latencyMicros.recordValue(micros);
        kind.refused += answer.isRefused() || answer.isRefusedQuote() ? 1 : 0;
        if (answer.isConfirmed()) {
            second.confirmed++;
        } else if (answer.isRefused()) {
            second.refused++;
            refusals.merge(answer.getRefusalReason(), 1L, Long::sum);
            String rule = answer.getRefusalRule();
            if (!rule.isEmpty()) {
                refusalRules.merge(rule, 1L, Long::sum);
            }
        } else if (status == 429) {
            second.shed++;
            shedLatencyMicros.recordValue(micros);
            isTimed = false;
        } else if (status == 200 || status == NodeResponse.ABANDONED) {
            otherCount++;
            abandonedCount += status == NodeResponse.ABANDONED ? 1 : 0;
            isTimed = false;
        } else {
            second.failed++;
            String cause = status == NodeResponse.TIMED_OUT ? "no final answer" : "HTTP " + status;
            errors.merge(answer.call().kind().method + " " + cause, 1L, Long::sum);
        }
        if (isTimed) {
            latencyMicros.recordValue(micros);
            second.latencyMicros.recordValue(micros);
        }
        lastAnswerNanos = Math.max(lastAnswerNanos, answer.receivedNanos());
        finishedCount++;
    }

    private SecondCounts getSecond(int index) {
        while (seconds.size() <= index) {
            seconds.add(new SecondCounts());
        }
        return seconds.get(index);
    }

    synchronized long countOpenCalls() {
        return sentCount - finishedCount;
    }

    private long sumSeconds(ToLongFunction<SecondCounts> count) {
        return seconds.stream().mapToLong(count).sum();
    }

    synchronized String describeProgress() {
        return String.format(
                Locale.ROOT,
                "%3d s  sent %d  confirmed %d  refused %d%s  open %d  p99 %.1f ms",
                (System.nanoTime() - startNanos) / 1_000_000_000,
                sentCount,
                sumSeconds(second -> second.confirmed),
                sumSeconds(second -> second.refused),
                refusals.isEmpty() ? "" : " " + refusals + " " + refusalRules,
                countOpenCalls(),
                latencyMicros.getValueAtPercentile(99) / 1e3);
    }

    synchronized LoadReport createReport(LoadClient.RetryCounts retries) {
        double elapsedS = (lastAnswerNanos - startNanos) / 1e9;
        long confirmedCount = sumSeconds(second -> second.confirmed);
        long successCount = confirmedCount + otherCount - abandonedCount;
        return new LoadReport(
                elapsedS,
                sentCount,
                confirmedCount,
                sumSeconds(second -> second.refused),
                sumSeconds(second -> second.shed),
                otherCount,
                new TreeMap<>(refusals),
                new TreeMap<>(refusalRules),
                new TreeMap<>(errors),
                retries,
                successCount == 0 ? 0 : successCount / elapsedS,
                Percentiles.summarizeHistogram(latencyMicros),
                Percentiles.summarizeHistogram(shedLatencyMicros),
                Percentiles.summarizeHistogram(lagMicros),
                IntStream.range(0, seconds.size())
                        .mapToObj(index -> summarizeSecond(index, seconds.get(index)))
                        .toList(),
                new TreeMap<>(Maps.transformValues(kinds, KindCounts::createReport)));
    }

    private static LoadReport.Second summarizeSecond(int index, SecondCounts counts) {
        return new LoadReport.Second(
                index,
                counts.confirmed,
                counts.refused,
                counts.shed,
                counts.failed,
                Percentiles.summarizeHistogram(counts.latencyMicros));
    }
}
