package io.bwbroker.lab.load;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.lab.load.CallMix.FeedState;
import io.bwbroker.lab.load.CallMix.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Creates the calls of a {@link CallMix}. It books the feeds that they change beforehand, so that the mix does not
 * depend on how fast the cluster answers. Not thread-safe.
 */
final class MixGenerator implements Supplier<LoadCall> {
    private static final int PREPARATION_CONCURRENCY = 1_000;

    private final CallMix mix;
    private final FeedGenerator feeds;
    private final Queue<LoadCall> bookedFeeds = new ArrayDeque<>();
    private final Queue<LoadCall> protectedFeeds = new ArrayDeque<>();
    private long callIndex;

    MixGenerator(CallMix mix, FeedGenerator feeds) {
        this.mix = mix;
        this.feeds = feeds;
    }

    /** Books the feeds for {@code maxCallCount} calls. */
    void prepareFeeds(LoadClient client, long maxCallCount, Consumer<String> progressListener)
            throws InterruptedException {
        bookedFeeds.addAll(createProtectableFeeds(mix.countFeeds(FeedState.BOOKED, maxCallCount)));
        protectedFeeds.addAll(createProtectableFeeds(mix.countFeeds(FeedState.PROTECTED, maxCallCount)));
        List<LoadCall> setups = new ArrayList<>(bookedFeeds);
        setups.addAll(protectedFeeds);
        confirmCalls(client, setups, progressListener);
        confirmCalls(
                client, protectedFeeds.stream().map(Step.ADD_BACKUP::createCall).toList(), progressListener);
    }

    private List<LoadCall> createProtectableFeeds(long feedCount) {
        return Stream.generate(feeds)
                .limit(feedCount)
                .map(feed -> feed.addField("\"protectable\":true"))
                .toList();
    }

    private static void confirmCalls(LoadClient client, List<LoadCall> calls, Consumer<String> progressListener)
            throws InterruptedException {
        Iterator<LoadCall> iterator = calls.iterator();
        LoadReport report = new LoadRun(client, iterator::next, _ -> {}, progressListener)
                .runClosedLoop(calls.size(), PREPARATION_CONCURRENCY);
        if (report.confirmedCount() < calls.size()) {
            throw new CommandException("only " + report.confirmedCount() + " of " + calls.size()
                    + " calls that prepare the feeds of --mix were confirmed: refusals=" + report.refusals()
                    + " errors=" + report.errors());
        }
    }

    @Override
    public LoadCall get() {
        Step step = mix.getStep(callIndex++);
        return step.createCall(
                switch (step.feedState) {
                    case NEW -> feeds.get();
                    case BOOKED -> bookedFeeds.remove();
                    case PROTECTED -> protectedFeeds.remove();
                });
    }
}
