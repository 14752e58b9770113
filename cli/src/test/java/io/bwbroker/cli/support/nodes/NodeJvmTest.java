package io.bwbroker.cli.support.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeJvmTest {
    @Test
    void requestsTransparentHugePagesOnlyOnLinux() {
        assertThat(NodeJvm.listSharedMachineFlags(true)).contains("-XX:+UseTransparentHugePages");
        assertThat(NodeJvm.listSharedMachineFlags(false)).noneMatch(flag -> flag.contains("HugePages"));
    }
}
