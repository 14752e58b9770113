package io.bwbroker.lab.bench;

import static io.bwbroker.lab.bench.BenchCommand.requireRange;

import io.bwbroker.cli.support.session.RetryPolicy;
import picocli.CommandLine.Option;

/** The command-line form of {@link RetryPolicy}. */
final class RetryOptions {
    private static final int MAX_TIME_MS = 600_000;

    @Option(names = "--any-node", description = "Send each request to a random node of the origin, not to its leader.")
    private boolean anyNode;

    @Option(names = "--no-retry-429", description = "Count a 429 as shed instead of repeating the request.")
    private boolean shedOverload;

    @Option(
            names = "--max-retry-delay-ms",
            paramLabel = "MS",
            description = "Wait at most this long for a Retry-After. Default: ${DEFAULT-VALUE}.")
    private int maxRetryDelayMs = RetryPolicy.DEFAULT.maxRetryDelayMs();

    @Option(
            names = "--silence-timeout-ms",
            paramLabel = "MS",
            description = "Resend to another node when one answers nothing for this long. Default: ${DEFAULT-VALUE}.")
    private int silenceTimeoutMs = RetryPolicy.DEFAULT.silenceTimeoutMs();

    @Option(
            names = "--client-timeout-ms",
            arity = "2",
            paramLabel = "MS",
            description = "Cancel and repeat each request after a random timeout between these two values.")
    private int[] clientTimeoutsMs = {0, 0};

    @Option(
            names = "--duplicate-percent",
            paramLabel = "PERCENT",
            description = "Send this share of the requests to every node of the origin at once.")
    private double duplicatePercent;

    @Option(
            names = "--deadline-ms",
            paramLabel = "MS",
            description = "Count a call without a final answer as failed after this long. Default: ${DEFAULT-VALUE}.")
    private int deadlineMs = RetryPolicy.DEFAULT.deadlineMs();

    RetryPolicy createPolicy() {
        requireRange("--deadline-ms", deadlineMs, 1, 86_400_000);
        requireRange("--max-retry-delay-ms", maxRetryDelayMs, 0, MAX_TIME_MS);
        requireRange("--silence-timeout-ms", silenceTimeoutMs, 100, MAX_TIME_MS);
        requireRange("--client-timeout-ms", clientTimeoutsMs[0], 0, MAX_TIME_MS);
        requireRange("the second value of --client-timeout-ms", clientTimeoutsMs[1], clientTimeoutsMs[0], MAX_TIME_MS);
        requireRange("--duplicate-percent", duplicatePercent, 0, 100);
        return new RetryPolicy(
                anyNode,
                !shedOverload,
                maxRetryDelayMs,
                silenceTimeoutMs,
                clientTimeoutsMs[0],
                clientTimeoutsMs[1],
                duplicatePercent,
                0,
                deadlineMs);
    }
}
