package io.bwbroker.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.MachineResources;
import io.bwbroker.cli.support.nodes.Placement;
import io.bwbroker.lab.topology.Preset;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MachineResourcesTest {
    @Test
    void returnsDisjointPortRangesAlthoughNoNodeListens() {
        Federation federation = Preset.SMALL.generateFederation();
        int portCount = Placement.PORTS_PER_NODE * federation.getNodeCount();

        assertThat(IntStream.range(0, 30)
                        .map(_ -> MachineResources.findFreeBasePort(federation))
                        .flatMap(basePort -> IntStream.range(basePort, basePort + portCount)))
                .doesNotHaveDuplicates();
    }
}
