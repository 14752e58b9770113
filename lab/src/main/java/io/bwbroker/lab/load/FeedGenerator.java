package io.bwbroker.lab.load;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.lab.topology.Workload;
import io.bwbroker.node.json.Timestamps;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAdjusters;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates reservation calls for feeds. Request IDs are unique across runs, whatever the seed. Not thread-safe. */
public final class FeedGenerator implements Supplier<LoadCall> {
    private static final int KICKOFF_STEP_MINUTES = 15;
    /** Saturday 12:00 to Sunday 20:00. */
    private static final int KICKOFF_STEP_COUNT = 32 * 4;

    private final Map<String, String> originsBySite = new TreeMap<>();
    private final List<String> sources;
    private final List<String> destinations;
    private final Workload workload;
    private final Options options;
    private final SplittableRandom random;
    private final String requestIdPrefix = createRequestIdPrefix();
    private final Instant firstKickoff = LocalDate.now(ZoneOffset.UTC)
            .with(TemporalAdjusters.next(DayOfWeek.SATURDAY))
            .atTime(12, 0)
            .toInstant(ZoneOffset.UTC);
    private long callCount;

    /**
     * @param uniform choose all sites equally often, instead of by their skewed popularity
     * @param bandwidthScale multiplies each feed's bandwidth
     * @param start the start of every feed; null for the time of the request
     * @param weekendCount if positive, the feeds start during that many future weekends instead
     * @param distinctTimes the feeds start at any second of those weeks, so that few share a point of a calendar
     */
    public record Options(
            long seed,
            boolean uniform,
            double bandwidthScale,
            @Nullable Instant start,
            int weekendCount,
            boolean distinctTimes) {
        public Options(long seed, boolean uniform, double bandwidthScale, @Nullable Instant start, int weekendCount) {
            this(seed, uniform, bandwidthScale, start, weekendCount, false);
        }

        public static Options createDefault(long seed) {
            return new Options(seed, false, 1, null, 0);
        }
    }

    public FeedGenerator(ClusterManifest manifest, Options options) {
        manifest.domains().forEach(domain -> domain.sites().forEach(site -> originsBySite.put(site, domain.id())));
        if (originsBySite.size() < 2) {
            throw new CommandException(
                    "a workload needs at least 2 sites, but the cluster has " + originsBySite.size());
        }
        List<String> stadiums = listSites("stadium-");
        List<String> studios = listSites("studio-");
        boolean hasRoles = !stadiums.isEmpty() && !studios.isEmpty();
        sources = hasRoles ? stadiums : listSites("");
        destinations = hasRoles ? studios : sources;
        workload = new Workload(sources, destinations, options.seed());
        random = new SplittableRandom(options.seed()).split();
        this.options = options;
    }

    /** Returns a prefix that no other generator, in this or another process, has. */
    public static String createRequestIdPrefix() {
        return Long.toUnsignedString(ThreadLocalRandom.current().nextLong(), Character.MAX_RADIX) + "-";
    }

    private List<String> listSites(String prefix) {
        return originsBySite.keySet().stream()
                .filter(site -> site.startsWith(prefix))
                .toList();
    }

    @Override
    public LoadCall get() {
        Workload.Feed feed = workload.nextFeed();
        String source = options.uniform() ? drawSite(sources) : feed.source();
        String destination = options.uniform() ? drawSite(destinations) : feed.destination();
        while (destination.equals(source)) {
            destination = drawSite(destinations);
        }
        Instant start = options.weekendCount() > 0 ? drawWeekendKickoff() : options.start();
        String body = "{\"source\":\"" + source + "\",\"destination\":\"" + destination + "\",\"mbps\":"
                + Math.max(1, Math.round(feed.mbps() * options.bandwidthScale())) + ",\"duration_s\":"
                + feed.durationS()
                + (start == null ? "" : ",\"start\":\"" + Timestamps.formatTime(start.getEpochSecond()) + "\"") + "}";
        callCount++;
        return LoadCall.createReservation(
                Objects.requireNonNull(originsBySite.get(source)), requestIdPrefix + callCount, body);
    }

    private String drawSite(List<String> sites) {
        return sites.get(random.nextInt(sites.size()));
    }

    private Instant drawWeekendKickoff() {
        if (options.distinctTimes()) {
            return firstKickoff.plusSeconds(
                    random.nextLong(Duration.ofDays(7L * options.weekendCount()).toSeconds()));
        }
        return firstKickoff
                .plus(Duration.ofDays(7L * random.nextInt(options.weekendCount())))
                .plus(Duration.ofMinutes((long) KICKOFF_STEP_MINUTES * random.nextInt(KICKOFF_STEP_COUNT)));
    }
}
