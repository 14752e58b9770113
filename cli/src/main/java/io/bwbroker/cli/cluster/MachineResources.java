package io.bwbroker.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.bwbroker.cli.CommandException;
import io.bwbroker.cli.topology.Federation;
import io.bwbroker.node.config.NodeConfig.Member;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;

/** Checks that this machine has the ports and the memory for the nodes that are about to start. */
public final class MachineResources {
    /** The lowest port that Linux assigns to outgoing connections by default. */
    static final int FIRST_EPHEMERAL_PORT = 32_768;

    private static final int FIRST_AUTOMATIC_PORT = 20_000;
    private static final int MAX_PORT_SEARCH_ATTEMPTS = 100;

    private MachineResources() {}

    /** Returns a base port at which the nodes of {@code federation} can listen now. */
    public static int findFreeBasePort(Federation federation) {
        int portCount = Placement.PORTS_PER_NODE * federation.getNodeCount();
        for (int attempt = 1; ; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(FIRST_AUTOMATIC_PORT, FIRST_EPHEMERAL_PORT - portCount);
            try {
                Placement.createLocal(basePort)
                        .assignAddresses(federation)
                        .values()
                        .forEach(MachineResources::checkPorts);
                return basePort;
            } catch (CommandException failure) {
                if (attempt == MAX_PORT_SEARCH_ATTEMPTS) {
                    throw failure;
                }
            }
        }
    }

    static void checkPorts(List<Member> members) {
        for (Member member : members) {
            for (int port : List.of(member.apiPort(), member.peerPort())) {
                try (ServerSocket socket = new ServerSocket()) {
                    socket.setReuseAddress(true);
                    socket.bind(new InetSocketAddress(member.host(), port));
                } catch (IOException failure) {
                    throw new CommandException(
                            "node %s cannot listen on port %d of %s: %s. Free the port, or create the cluster with another --base-port"
                                    .formatted(member.id(), port, member.host(), failure.getMessage()),
                            failure);
                }
            }
        }
    }

    static void checkMemory(int startingNodeCount, int runningNodeCount) throws IOException {
        long availableBytes = Math.min(
                readAvailableBytes(), readMemoryLimitBytes() - runningNodeCount * NodeJvm.EXPECTED_RESIDENT_BYTES);
        long requiredBytes = startingNodeCount * NodeJvm.EXPECTED_RESIDENT_BYTES;
        if (startingNodeCount > 0 && requiredBytes > availableBytes) {
            throw new CommandException(String.format(
                    Locale.ROOT,
                    "not enough memory: %d nodes need about %,d MiB, but this machine or its cgroup has %,d MiB available."
                            + " Use a smaller topology, such as --preset small, or pass --skip-memory-check",
                    startingNodeCount,
                    requiredBytes >> 20,
                    Math.max(0, availableBytes) >> 20));
        }
    }

    /** Returns the limit of this process's cgroup, or the machine's memory if that is lower. */
    static long readMemoryLimitBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    private static long readAvailableBytes() throws IOException {
        if (!NodeProcesses.IS_LINUX) {
            return Long.MAX_VALUE;
        }
        return Files.readAllLines(Path.of("/proc/meminfo")).stream()
                .filter(line -> line.startsWith("MemAvailable:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }
}
