package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.client.BrokerException;
import io.bwbroker.lab.audit.AuditReport;
import io.bwbroker.lab.chaos.ScenarioResult.Status;
import io.bwbroker.lab.cluster.FederationWarmUp;
import io.bwbroker.lab.cluster.NodePreparation;
import io.bwbroker.lab.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs a scenario with its audit, and undoes its faults however it ends. A null rate suits the cluster's size. */
record ScenarioRunner(@Nullable Double ratePerS, long seed, Duration warmUpTime, boolean usesNodeCommandFlags) {
    private static final int RATE_PER_DOMAIN = 50;
    private static final int RATE_PER_CORE = 100;
    private static final int CORES_PER_FULL_RATE = 8;

    /** Keeps the cluster's directory, with the logs and the history, if the scenario fails. */
    ScenarioResult runOnNewCluster(Scenario scenario, Federation federation) throws IOException, InterruptedException {
        NodePreparation.prepareNodes(federation.getNodeCount());
        try (TemporaryCluster temporary = new TemporaryCluster(federation)) {
            boolean failed = true;
            try {
                FederationWarmUp.warmUp(
                        temporary.getCluster(), temporary.getCluster().startAll());
                ScenarioResult result = runScenario(scenario, temporary.getCluster());
                failed = result.status() == Status.FAILED;
                return result;
            } finally {
                if (failed) {
                    temporary.keepFiles();
                }
            }
        }
    }

    /** Starts the cluster if necessary, and leaves it running. */
    ScenarioResult runOnExistingCluster(Scenario scenario, Path directory) throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.open(directory)) {
            FederationWarmUp.warmUp(cluster, cluster.startAll());
            ScenarioResult result = runScenario(scenario, cluster);
            FederationWarmUp.warmUp(cluster, cluster.startAll());
            return result;
        }
    }

    private ScenarioResult runScenario(Scenario scenario, LocalCluster cluster)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Path directory = cluster.getDirectory().path();
        Path historyFile = directory.resolve("chaos-" + scenario.name() + ".ndjson");
        try (ScenarioRun run = new ScenarioRun(cluster, historyFile, chooseRate(cluster), seed, warmUpTime)) {
            Thread cleanupHook = new Thread(() -> undoFaultsAtExit(run.faults));
            Runtime.getRuntime().addShutdownHook(cleanupHook);
            AuditReport audit = null;
            Status status = Status.FAILED;
            try {
                if (usesNodeCommandFlags) {
                    run.faults.restartWithNodeCommandFlags();
                    FederationWarmUp.warmUp(cluster, cluster.listNodes().size());
                }
                scenario.script().execute(run);
                audit = run.auditHistory();
                status = run.getProblems().isEmpty() ? Status.PASSED : Status.FAILED;
            } catch (ScenarioException | CommandException | BrokerException failure) {
                if (failure instanceof ScenarioException ending
                        && run.getProblems().isEmpty()) {
                    status = ending.getStatus();
                }
                run.getProblems().add(String.valueOf(failure.getMessage()));
                if (status == Status.FAILED) {
                    run.getProblems().addAll(run.describeUnavailableDomains());
                }
            } finally {
                run.faults.undoFaults();
                Runtime.getRuntime().removeShutdownHook(cleanupHook);
            }
            if (status == Status.FAILED) {
                run.getProblems().add("the logs and the client history are in " + directory);
            } else {
                Files.delete(historyFile);
            }
            double elapsedS = Polling.measureElapsedMs(startNanos) / 1e3;
            return new ScenarioResult(scenario.name(), status, elapsedS, run.getFigures(), run.getProblems(), audit);
        }
    }

    /** 3,000/s for 60 domains on 32 cores. On a few cores, the idle nodes already take most of the CPU. */
    private double chooseRate(LocalCluster cluster) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        double machineRate = RATE_PER_CORE * coreCount * Math.min(1.0, (double) coreCount / CORES_PER_FULL_RATE);
        return ratePerS != null
                ? ratePerS
                : Math.min(RATE_PER_DOMAIN * cluster.getManifest().domains().size(), machineRate);
    }

    private static void undoFaultsAtExit(FaultInjector faults) {
        try {
            faults.undoFaults();
        } catch (IOException | InterruptedException failure) {
            throw new IllegalStateException("cannot undo the injected faults", failure);
        }
    }
}
