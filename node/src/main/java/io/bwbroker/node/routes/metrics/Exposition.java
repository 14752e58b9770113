package io.bwbroker.node.routes.metrics;

import io.bwbroker.node.http.transport.Response;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjDoubleConsumer;

/** Collects metrics for the Prometheus client's text writer, which appends {@code _total} to a counter's name. */
final class Exposition {
    /** The samples of one metric. {@code labels} alternates between names and values. */
    record Family(ObjDoubleConsumer<Labels> sink) {
        void addSample(double value, String... labels) {
            sink.accept(Labels.of(labels), value);
        }

        void addSample(long value, String... labels) {
            addSample((double) value, labels);
        }

        void addFlag(boolean value, String... labels) {
            addSample(value ? 1 : 0, labels);
        }
    }

    private static final String PREFIX = "bwbroker_";

    private final List<MetricSnapshot.Builder<?>> builders = new ArrayList<>();

    Family addCounters(String name, String help) {
        CounterSnapshot.Builder builder =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        builders.add(builder);
        return new Family((labels, value) -> builder.dataPoint(
                CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
    }

    Family addGauges(String name, String help) {
        GaugeSnapshot.Builder builder =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        builders.add(builder);
        return new Family((labels, value) -> builder.dataPoint(
                GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    }

    /** {@code counts} are those of the single buckets, not cumulative. */
    void addHistogram(String name, String help, double[] upperBounds, long[] counts, double sum) {
        builders.add(HistogramSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, counts))
                        .sum(sum)
                        .build()));
    }

    Response toResponse() throws IOException {
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        builders.forEach(builder -> snapshots.metricSnapshot(builder.build()));
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, snapshots.build());
        return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }
}
