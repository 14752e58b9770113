package io.bwbroker.node.http.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnSchedulerTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final TurnScheduler scheduler = new TurnScheduler(channel.eventLoop());

    @Test
    void callersAlternateWhateverTheirConnectionCount() {
        List<String> order = new ArrayList<>();
        for (String connection : List.of("a1", "a2", "a3", "b1", "b2", "c1")) {
            scheduler.queueTurn(connection.charAt(0), () -> order.add(connection));
        }

        for (int iteration = 0; iteration < 10; iteration++) {
            channel.runScheduledPendingTasks();
        }

        assertThat(order).containsExactly("a1", "b1", "c1", "a2", "b2", "a3");
    }
}
