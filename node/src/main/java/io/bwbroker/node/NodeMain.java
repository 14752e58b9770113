package io.bwbroker.node;

import io.bwbroker.node.config.NodeConfigFile;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/** Runs one node in the foreground until it receives SIGTERM or SIGINT. */
public final class NodeMain {
    private static final int START_FAILURE_EXIT_CODE = 2;
    private static final int FATAL_ERROR_EXIT_CODE = 3;

    private NodeMain() {}

    /** Returns only after the node has stopped, because {@code bwbroker node} then exits. */
    public static void main(String[] arguments) throws InterruptedException {
        run(arguments, NodePlatform.SYSTEM);
    }

    public static void run(String[] arguments, NodePlatform platform) throws InterruptedException {
        // The JDK ignores a record's TTL and caches for 30 s, but a peer may restart at another address under its name.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> stopOnFatalError(failure));
        // Netty looks up its thread-local state in every iteration of the event loop, which this class makes a field
        // access.
        Thread stateThread = new FastThreadLocalThread(() -> runNode(arguments, platform), "state");
        stateThread.start();
        stateThread.join();
    }

    private static void runNode(String[] arguments, NodePlatform platform) {
        Node node;
        try {
            if (arguments.length != 1) {
                throw new IllegalArgumentException("expected one argument, the node's configuration file");
            }
            node = new Node(
                    NodeConfigFile.read(Path.of(arguments[0])),
                    System.getProperties(),
                    platform,
                    NodeMain::stopOnFatalError);
            node.start();
        } catch (IOException | RuntimeException failure) {
            System.err.println("error: " + Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
            LoggerFactory.getLogger(NodeMain.class).debug("The node did not start", failure);
            System.exit(START_FAILURE_EXIT_CODE);
            return;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(node::stop, "shutdown"));
        node.run();
    }

    /** A node that cannot be sure of its state must not answer again, so nothing is flushed or handed over. */
    private static void stopOnFatalError(Throwable failure) {
        try {
            LoggerFactory.getLogger(NodeMain.class).error("event=fatal_error", failure);
        } finally {
            Runtime.getRuntime().halt(FATAL_ERROR_EXIT_CODE);
        }
    }
}
