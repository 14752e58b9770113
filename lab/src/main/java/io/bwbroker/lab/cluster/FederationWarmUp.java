package io.bwbroker.lab.cluster;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.lab.load.LoadCall;
import io.bwbroker.lab.load.LoadClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * Sends quotes through a federation that has just started. They hold and record nothing, but have each leader compile its
 * HTTP, signalling and replication code before the first burst. See journal/decisions/cold-start.md.
 */
public final class FederationWarmUp {
    /** Fewer cold nodes do not saturate a machine. */
    private static final int MIN_STARTED_NODE_COUNT = 30;

    private static final int ROUND_COUNT = 20;
    private static final int QUOTES_PER_SITE_DOMAIN = 2;
    private static final RetryPolicy POLICY = new RetryPolicy(false, false, 100, 2000, 0, 0, 0, 0, 5000);

    private FederationWarmUp() {}

    /** Call it once every domain serves. */
    public static void warmUp(LocalCluster cluster, int startedCount) throws InterruptedException {
        if (startedCount >= MIN_STARTED_NODE_COUNT) {
            sendQuotes(cluster.getDirectory().path(), cluster.getManifest());
        }
    }

    /** Does nothing unless there are two sites and a customer with a token in every domain. */
    private static void sendQuotes(Path directory, ClusterManifest manifest) throws InterruptedException {
        List<String> sites = manifest.domains().stream()
                .flatMap(domain -> domain.sites().stream())
                .toList();
        Optional<String> customer = new Connection(directory, null)
                .listCustomers().stream()
                        .filter(name -> manifest.domains().stream()
                                .allMatch(domain -> domain.customerTokens().containsKey(name)))
                        .findFirst();
        if (sites.size() < 2 || customer.isEmpty()) {
            return;
        }
        Random random = new Random(1);
        try (LoadClient client = new LoadClient(new Connection(directory, customer.get()), POLICY, null)) {
            client.awaitConnections();
            for (int round = 0; round < ROUND_COUNT; round++) {
                List<LoadCall> calls = new ArrayList<>();
                for (ClusterManifest.Domain domain : manifest.domains()) {
                    // A quote is replicated only at its origin. The barrier of a read does the same for a transit
                    // domain.
                    calls.add(new LoadCall(LoadCall.Kind.GET, domain.id(), "warm-up", ""));
                    for (int i = 0;
                            i < QUOTES_PER_SITE_DOMAIN && !domain.sites().isEmpty();
                            i++) {
                        String body = "{\"source\":\"" + domain.sites().getFirst() + "\",\"destination\":\""
                                + sites.get(random.nextInt(sites.size())) + "\",\"mbps\":1,\"duration_s\":60}";
                        calls.add(new LoadCall(LoadCall.Kind.QUOTE, domain.id(), "", body));
                    }
                }
                client.sendCalls(calls);
            }
        }
    }
}
