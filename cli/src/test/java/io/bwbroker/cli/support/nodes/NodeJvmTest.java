package io.bwbroker.cli.support.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeJvmTest {
    private static List<String> listHosts(String prefix, int nodeCount, int hostCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> prefix + index % hostCount)
                .toList();
    }

    @Test
    void entryIntervalFollowsTheNodesPerCoreOfOneMachine() {
        assertThat(NodeJvm.computeEntryIntervalMs(listHosts("127.1.1.", 240, 240), 32))
                .isEqualTo(15);
        assertThat(NodeJvm.computeEntryIntervalMs(listHosts("127.1.1.", 18, 18), 32))
                .isEqualTo(1);
        assertThat(NodeJvm.computeEntryIntervalMs(listHosts("127.1.1.", 240, 240), 2))
                .isEqualTo(15);
        assertThat(NodeJvm.computeEntryIntervalMs(listHosts("10.0.0.", 240, 15), 8))
                .isEqualTo(4);
    }

    @Test
    void requestsTransparentHugePagesOnlyOnLinux() {
        assertThat(NodeJvm.listSharedMachineFlags(true)).contains("-XX:+UseTransparentHugePages");
        assertThat(NodeJvm.listSharedMachineFlags(false)).noneMatch(flag -> flag.contains("HugePages"));
    }
}
