package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.Installation;
import io.bwbroker.lab.topology.Preset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * The scenarios in which every node of a domain returns to an earlier state. The audit then requires that the domain
 * has recovered all later allocations, charges, releases and request IDs from its neighbours.
 */
final class DomainDataLoss {
    private static final int LOST_FEED_COUNT = 200;

    private final ScenarioRun run;
    private final MixedWorkload workload;
    private final String domain;
    private final List<Node> nodes;

    /** Starts the load. */
    DomainDataLoss(ScenarioRun run, Function<TrafficProfile, String> domainSelector) throws InterruptedException {
        this.run = run;
        workload = run.startLoad();
        domain = domainSelector.apply(workload.getProfile());
        nodes = run.faults.listNodes(domain);
        run.addFigure("domain", domain);
        run.awaitConfirmations(domain, LOST_FEED_COUNT / 4);
    }

    /** Returns the small preset with {@code nodeCount} nodes in each domain. */
    static Federation createFederation(int nodeCount) {
        Federation preset = Preset.SMALL.generateFederation();
        List<Federation.Domain> domains = preset.domains().stream()
                .map(domain -> new Federation.Domain(domain.id(), nodeCount, domain.terms()))
                .toList();
        return new Federation(preset.currency(), preset.customers(), domains, preset.links(), preset.sites());
    }

    void restoreBackup() throws IOException, InterruptedException {
        Path backupFile = run.cluster.getDirectory().path().resolve("chaos.backup");
        runCarrierCommand("backup", backupFile.toString());
        run.awaitConfirmations(domain, LOST_FEED_COUNT);
        run.recordDataLoss();
        run.faults.killNodes(nodes);
        runCarrierCommand("restore", backupFile.toString(), "--replace-data");
        resumeDomain();
    }

    /** Copies the paused nodes' disks, as a snapshot of their volumes would. */
    void rollBackDisks() throws IOException, InterruptedException {
        List<DataDirectory> disks = nodes.stream().map(DataDirectory::new).toList();
        run.faults.pauseNodes(nodes);
        for (DataDirectory disk : disks) {
            disk.saveCopy();
        }
        run.healFaults();
        run.awaitConfirmations(domain, LOST_FEED_COUNT);
        run.recordDataLoss();
        run.faults.killNodes(nodes);
        for (DataDirectory disk : disks) {
            disk.restoreCopy();
        }
        resumeDomain();
    }

    /** {@code carrier resume} fails until the domain has heard all of its neighbours. */
    private void resumeDomain() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        run.faults.restoreNodes();
        run.faults.awaitReady(nodes);
        run.healFaults();
        AtomicReference<String> lastError = new AtomicReference<>("");
        boolean hasResumed = Polling.tryWaitUntil(Polling.TIMEOUT, () -> {
            try {
                runCarrierCommand("resume");
                return true;
            } catch (IOException failure) {
                lastError.set(String.valueOf(failure.getMessage()));
                return false;
            }
        });
        if (!hasResumed) {
            throw ScenarioException.createFailure("domain " + domain + " does not resume: " + lastError.get());
        }
        run.addFigure("recovery_ms", Polling.measureElapsedMs(startNanos));
        run.awaitConfirmations(domain, LOST_FEED_COUNT / 4);
        run.finishLoad();
    }

    private void runCarrierCommand(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Installation.locateCurrent().home().resolve("bin/bwbroker").toString(), "carrier"));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--dir", run.cluster.getDirectory().path().toString(), "--domain", domain));
        SystemTools.runTool("", command.toArray(String[]::new));
    }
}
