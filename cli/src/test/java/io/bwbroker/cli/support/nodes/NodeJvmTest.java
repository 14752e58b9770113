package io.bwbroker.cli.support.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class NodeJvmTest {
    @Test
    void compilesEagerlyOnlyInALargeFederation() {
        Installation installation = new Installation(Path.of("/opt/bwbroker"));
        Path configFile = Path.of("node.json");

        assertThat(new NodeJvm(installation, 40).createCommand(configFile))
                .contains("-XX:Tier0InvokeNotifyFreqLog=4")
                .doesNotContain("-XX:-AOTReplayTraining");
        assertThat(new NodeJvm(installation, 39).createCommand(configFile))
                .contains("-XX:-AOTReplayTraining")
                .doesNotContain("-XX:Tier0InvokeNotifyFreqLog=4");
    }

    @Test
    void requestsTransparentHugePagesOnlyOnLinux() {
        assertThat(NodeJvm.listSharedMachineFlags(true)).contains("-XX:+UseTransparentHugePages");
        assertThat(NodeJvm.listSharedMachineFlags(false)).noneMatch(flag -> flag.contains("HugePages"));
    }
}
