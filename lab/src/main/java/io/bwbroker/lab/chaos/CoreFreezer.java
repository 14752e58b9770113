package io.bwbroker.lab.chaos;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Joiner;
import io.bwbroker.cli.support.nodes.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Imitates a busy host, which takes cores from a virtual machine for 5 to 50 ms at a time. The guest cannot move a thread
 * off such a core, as it would off a busy one, so each freeze stops one core's share of the nodes with SIGSTOP.
 */
final class CoreFreezer implements AutoCloseable {
    private static final int MIN_FREEZE_MS = 5;
    private static final int MAX_FREEZE_MS = 50;

    /** 2.5 of 32 cores. */
    private static final double FROZEN_FRACTION = 2.5 / 32;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final List<Long> runningPids = new ArrayList<>();
    private final Random random;
    private final int nodesPerCore;
    private final double meanIntervalMs;
    private final Process shell;
    private final PrintWriter commands;

    CoreFreezer(LocalCluster cluster, long seed) throws IOException {
        cluster.findProcesses(cluster.listNodes()).values().forEach(process -> runningPids.add(process.pid()));
        random = new Random(seed);
        nodesPerCore = Math.ceilDiv(runningPids.size(), Runtime.getRuntime().availableProcessors());
        meanIntervalMs = (MIN_FREEZE_MS + MAX_FREEZE_MS) / 2.0 * nodesPerCore / (FROZEN_FRACTION * runningPids.size());
        // The shell's kill starts no process, and its trap resumes the nodes even if this JVM is killed.
        shell = new ProcessBuilder("sh")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        commands = new PrintWriter(shell.outputWriter(), true);
        commands.println("trap '' HUP INT TERM; trap '" + formatCommand("CONT", runningPids) + "' EXIT");
        timer.execute(this::freezeCore);
    }

    private void freezeCore() {
        Collections.shuffle(runningPids, random);
        List<Long> pids = List.copyOf(runningPids.subList(0, Math.min(nodesPerCore, runningPids.size())));
        runningPids.removeAll(pids);
        commands.println(formatCommand("STOP", pids));
        timer.schedule(
                () -> {
                    commands.println(formatCommand("CONT", pids));
                    runningPids.addAll(pids);
                },
                random.nextInt(MIN_FREEZE_MS, MAX_FREEZE_MS + 1),
                MILLISECONDS);
        timer.schedule(this::freezeCore, Math.round(random.nextExponential() * meanIntervalMs * 1000), MICROSECONDS);
    }

    private static String formatCommand(String signal, List<Long> pids) {
        return "kill -s " + signal + " " + Joiner.on(' ').join(pids);
    }

    /** Returns once every node runs again. */
    @Override
    public void close() {
        timer.shutdownNow();
        commands.close();
        shell.onExit().join();
    }
}
