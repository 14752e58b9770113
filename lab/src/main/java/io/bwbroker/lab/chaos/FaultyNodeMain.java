package io.bwbroker.lab.chaos;

import io.bwbroker.core.api.NodeSettings;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.node.NodeMain;
import io.bwbroker.node.NodePlatform;
import io.bwbroker.node.peer.Neighbours;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Runs a node with the faults that a firewall cannot cause inside a TLS connection or for one process: lost, repeated and
 * delayed signals, and a wrong clock. The properties {@code bwbroker.test.*} set them. See journal/decisions/fault-scenarios.md.
 */
public record FaultyNodeMain(
        long signalDelayMs, long signalLossPercent, long signalDuplicatePercent, long clockOffsetMs)
        implements NodePlatform {
    public static void main(String[] arguments) throws InterruptedException {
        NodeSettings settings = new NodeSettings(System.getProperties());
        NodeMain.run(
                arguments,
                new FaultyNodeMain(
                        settings.readLong("test.signalDelayMs", 0),
                        settings.readLong("test.signalLossPercent", 0),
                        settings.readLong("test.signalDuplicatePercent", 0),
                        settings.readLong("test.clockOffsetMs", 0)));
    }

    @Override
    public long getLocalTimeMs() {
        return System.currentTimeMillis() + clockOffsetMs;
    }

    @Override
    public void sendSignal(
            Neighbours neighbours, ScheduledExecutorService stateThread, String domainId, PeerSignal signal) {
        for (int copyCount = drawCopyCount(); copyCount > 0; copyCount--) {
            if (signalDelayMs == 0) {
                neighbours.sendPeerSignal(domainId, signal);
            } else {
                stateThread.schedule(
                        () -> neighbours.sendPeerSignal(domainId, signal), signalDelayMs, TimeUnit.MILLISECONDS);
            }
        }
    }

    private int drawCopyCount() {
        int percentile = ThreadLocalRandom.current().nextInt(100);
        if (percentile < signalLossPercent) {
            return 0;
        }
        return percentile < signalLossPercent + signalDuplicatePercent ? 2 : 1;
    }
}
