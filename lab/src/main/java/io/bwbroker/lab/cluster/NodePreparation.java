package io.bwbroker.lab.cluster;

import io.bwbroker.cli.support.nodes.Installation;
import io.bwbroker.cli.support.nodes.NodeImage;
import java.io.IOException;
import java.nio.file.Files;

/** Creates what a large federation needs to start and run quickly: the native image, or else the JVMs' AOT cache. */
public final class NodePreparation {
    private NodePreparation() {}

    /** A failure costs only speed, so it is a warning. */
    public static void prepareNodes(int nodeCount) throws InterruptedException {
        Installation installation = Installation.locateCurrent();
        if (NodeImage.isPreferred(nodeCount) && provideImage(installation)) {
            return;
        }
        if (nodeCount < NodeImage.MIN_LARGE_NODE_COUNT || Files.exists(installation.getAotCacheFile())) {
            return;
        }
        System.err.println("Creating the nodes' AOT cache, once for this installation.");
        try {
            AotTraining.createCache(installation);
        } catch (IOException | RuntimeException failure) {
            System.err.println("warning: the nodes start without an AOT cache: " + failure);
        }
    }

    /** Returns whether the image exists afterwards. */
    private static boolean provideImage(Installation installation) throws InterruptedException {
        ImageCompiler compiler = new ImageCompiler(installation);
        if (compiler.shouldRunAutomatically()) {
            try {
                compiler.compileImage();
            } catch (IOException | RuntimeException failure) {
                System.err.println("warning: the nodes run as JVMs, which needs more CPU: " + failure.getMessage());
            }
        }
        return Files.exists(NodeImage.getExecutable(installation));
    }
}
