package io.bwbroker.cli.support.nodes;

import com.sun.management.OperatingSystemMXBean;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.node.config.NodeConfig.Member;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;

/** Checks that this machine has the ports and the memory for the nodes that are about to start. */
public final class MachineResources {
    /** The lowest port that Linux assigns to outgoing connections by default. */
    public static final int FIRST_EPHEMERAL_PORT = 32_768;

    private static final int FIRST_AUTOMATIC_PORT = 20_000;
    private static final int MAX_PORT_SEARCH_ATTEMPTS = 1000;
    private static final int PORT_BLOCK_SIZE = 32;

    /** A UDP socket on the first port of a block is a machine-wide lock that leaves the TCP port to the nodes. */
    private static final List<DatagramSocket> PORT_BLOCK_LOCKS = new ArrayList<>();

    private MachineResources() {}

    /**
     * Returns a base port at which the nodes of {@code federation} can listen now. Until this JVM exits, no other call
     * on this machine returns overlapping ports, even while those nodes are down.
     */
    public static synchronized int findFreeBasePort(Federation federation) {
        int blockCount = Math.ceilDiv(Placement.PORTS_PER_NODE * federation.getNodeCount(), PORT_BLOCK_SIZE);
        int totalBlockCount = (FIRST_EPHEMERAL_PORT - FIRST_AUTOMATIC_PORT) / PORT_BLOCK_SIZE;
        for (int attempt = 1; ; attempt++) {
            int basePort = FIRST_AUTOMATIC_PORT
                    + PORT_BLOCK_SIZE * ThreadLocalRandom.current().nextInt(totalBlockCount - blockCount);
            List<DatagramSocket> locks = new ArrayList<>();
            try {
                for (int block = 0; block < blockCount; block++) {
                    locks.add(new DatagramSocket(basePort + block * PORT_BLOCK_SIZE, InetAddress.getLoopbackAddress()));
                }
                Placement.createLocal(basePort)
                        .assignAddresses(federation)
                        .values()
                        .forEach(MachineResources::checkPorts);
                PORT_BLOCK_LOCKS.addAll(locks);
                return basePort;
            } catch (SocketException | CommandException failure) {
                locks.forEach(DatagramSocket::close);
                if (attempt == MAX_PORT_SEARCH_ATTEMPTS) {
                    throw new CommandException(
                            "found no free ports for %d nodes from port %d in %d attempts: %s"
                                    .formatted(
                                            federation.getNodeCount(),
                                            FIRST_AUTOMATIC_PORT,
                                            attempt,
                                            failure.getMessage()),
                            failure);
                }
            }
        }
    }

    public static void checkPorts(List<Member> members) {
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

    public static void checkMemory(int startingNodeCount, int runningNodeCount) throws IOException {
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
    public static long readMemoryLimitBytes() {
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
