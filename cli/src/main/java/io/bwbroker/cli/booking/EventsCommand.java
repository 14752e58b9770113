package io.bwbroker.cli.booking;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Throwables;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.client.AllocationEvent;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Event;
import io.bwbroker.client.EventFeed;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "events", description = "Prints a customer's or an operator's events, in order for each domain.")
public final class EventsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID", arity = "0..1", description = "Only the events of this feed or request ID.")
    private @Nullable String id;

    @Mixin
    private Connection connection = new Connection();

    @Option(names = "--follow", description = "Keep printing new events until interrupted.")
    private boolean follow;

    @Option(
            names = "--cursor",
            paramLabel = "FILE",
            description = "Resume after the events that earlier runs have recorded in FILE.")
    private @Nullable Path cursorPath;

    @Option(
            names = "--operator",
            description = "Print the carrier's allocations. The default without a customer token.")
    private boolean operator;

    @Option(names = "--domain", paramLabel = "ID", split = ",", description = "Only these domains.")
    private List<String> domainIds = new ArrayList<>();

    @Option(names = "--json", description = "Print one JSON object a line.")
    private boolean json;

    @Spec
    private CommandSpec command = CommandSpec.create();

    private final Map<String, Predicate<Object>> filtersByDomain = new HashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (id != null
                && (id.contains("/") || operator || connection.listCustomers().isEmpty())) {
            throw new CommandException(
                    "ID must be a plain request ID, and needs a customer token; --domain selects its origin");
        }
        CursorFile cursors = new CursorFile(cursorPath);
        Map<String, EventFeed<?>> feedsByDomain = new TreeMap<>();
        if (operator || connection.listCustomers().isEmpty()) {
            SortedMap<String, OperatorClient> operators = connection.openOperators();
            try {
                operators.forEach((domain, client) -> feedsByDomain.put(domain, client.getEvents()));
                printFeeds(feedsByDomain, "", cursors);
            } finally {
                operators.values().forEach(OperatorClient::close);
            }
        } else {
            try (FederationClient federation = connection.openFederation()) {
                (domainIds.isEmpty() ? federation.listOrigins() : domainIds)
                        .forEach(origin -> feedsByDomain.put(
                                origin, federation.getClient(origin).getEvents()));
                if (id != null) {
                    String rowId = id;
                    feedsByDomain
                            .keySet()
                            .forEach(origin ->
                                    filtersByDomain.put(origin, createFilter(federation.getClient(origin), rowId)));
                }
                printFeeds(feedsByDomain, "/" + connection.getCustomer(), cursors);
            }
        }
        return 0;
    }

    /** Matches the events of the feed or request {@code id}, and of the feeds that a sync has booked for that row. */
    private static Predicate<Object> createFilter(BrokerClient origin, String id) {
        Map<String, Boolean> matchesByFeedId = new HashMap<>(Map.of(id, true));
        return event -> event instanceof Event change
                && (id.equals(change.requestId())
                        || matchesByFeedId.computeIfAbsent(
                                change.feedId(), feedId -> RowFeeds.isRetryOfRow(origin, feedId, id)));
    }

    private void printFeeds(Map<String, EventFeed<?>> feedsByDomain, String cursorSuffix, CursorFile cursors)
            throws InterruptedException {
        if (feedsByDomain.isEmpty() || !feedsByDomain.keySet().containsAll(domainIds)) {
            throw new CommandException("cluster.json has no token that matches --operator and --domain");
        }
        feedsByDomain.keySet().removeIf(domain -> !domainIds.isEmpty() && !domainIds.contains(domain));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            CompletionService<Boolean> tasks = new ExecutorCompletionService<>(executor);
            feedsByDomain.forEach((domain, feed) ->
                    tasks.submit(() -> printFeed(domain, feed, domain + cursorSuffix, cursors), true));
            for (int index = 0; index < feedsByDomain.size(); index++) {
                tasks.take().get();
            }
        } catch (ExecutionException failure) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(failure.getCause()));
            throw new IllegalStateException(failure);
        } finally {
            executor.shutdownNow();
        }
    }

    private <T> void printFeed(String domain, EventFeed<T> feed, String sharedKey, CursorFile cursors) {
        // A run with an ID prints only some events, so it must not advance the cursor of the others.
        String cursorKey = id == null ? sharedKey : sharedKey + "/" + id;
        long lastSeq = Math.max(cursors.getSeq(sharedKey), cursors.getSeq(cursorKey));
        Consumer<EventFeed.Page<T>> consumer = page -> {
            printEvents(
                    domain,
                    page.events().stream()
                            .filter(filtersByDomain.getOrDefault(domain, _ -> true))
                            .toList());
            cursors.storeSeq(cursorKey, page.next());
        };
        if (follow) {
            feed.follow(
                    lastSeq,
                    consumer,
                    failure ->
                            command.commandLine().getErr().println("warning: still trying; " + failure.getMessage()));
        } else {
            feed.readPages(lastSeq, consumer);
        }
    }

    /** Throws if the output is closed, so that the cursor does not pass events that nobody has read. */
    private synchronized void printEvents(String domain, List<?> events) {
        PrintWriter output = command.commandLine().getOut();
        for (Object event : events) {
            output.println(
                    json ? formatJson(domain, event) : Formats.escapeControlCharacters(describeEvent(domain, event)));
        }
        if (output.checkError() || System.out.checkError()) {
            throw new CommandException("cannot write to standard output");
        }
    }

    private static String formatClause(String prefix, @Nullable String value) {
        return value == null ? "" : prefix + value;
    }

    /** {@code domain} has always named the sender of the event, so the carrier that caused it gets another name. */
    private static String formatJson(String domain, Object event) {
        ObjectNode document = Json.MAPPER.<ObjectNode>valueToTree(event).put("domain", domain);
        if (event instanceof Event change && change.domain() != null) {
            document.put("cause_domain", change.domain());
        }
        return document.toString();
    }

    private static String describeEvent(String domain, Object event) {
        return switch (event) {
            case Event change ->
                "%s %s #%s %s %s".formatted(change.time(), domain, change.seq(), change.type(), change.requestId())
                        + formatClause(", feed ", change.requestId().equals(change.feedId()) ? null : change.feedId())
                        + formatClause(": ", change.cause())
                        + formatClause(" in ", change.domain())
                        + formatClause(" on link ", change.link());
            case AllocationEvent change ->
                "%s %s #%s %s %s, %s Gbps, %s -> %s, %s to %s"
                        .formatted(
                                change.time(),
                                domain,
                                change.seq(),
                                change.type(),
                                change.reservationId(),
                                Formats.formatGbps(change.mbps()),
                                Objects.toString(change.ingress(), "?"),
                                Objects.toString(change.egress(), "?"),
                                change.start(),
                                change.end());
            default -> throw new IllegalArgumentException("event has the unknown " + event.getClass());
        };
    }
}
