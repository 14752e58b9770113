package io.bwbroker.cli.carrier;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Poller;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.RejectedException;
import io.bwbroker.node.config.MembershipJson;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.raft.replica.Membership;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import picocli.CommandLine.Option;

/** A picocli mixin that waits for the steps of a change of the members. The domain takes them by itself. */
final class MemberChange {
    private static final long POLL_INTERVAL_MS = 100;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for each step. Default: ${DEFAULT-VALUE}.")
    private int timeoutS = 300;

    /** Returns the leader's membership. */
    Membership fetchMembership(Carrier carrier) {
        if (timeoutS < 1) {
            throw new CommandException("--timeout must be at least 1, but is " + timeoutS);
        }
        return MembershipJson.readMembership(
                JsonReader.parse(carrier.call("GET", "members", null).toString()));
    }

    /** Returns the first membership of a leader that satisfies {@code condition}. */
    Membership awaitMembership(Carrier carrier, String description, Predicate<Membership> condition)
            throws InterruptedException {
        try (OperatorClient operator = carrier.openOperator()) {
            return new Poller(Duration.ofSeconds(timeoutS), POLL_INTERVAL_MS)
                    .pollValue(() -> findMembership(operator).filter(condition), Optional::isPresent)
                    .orElseThrow(() -> new CommandException("timeout after " + timeoutS + " s until " + description
                            + "; the domain continues the change, so repeat the command"));
        }
    }

    /** Returns empty while the domain has no leader. */
    private static Optional<Membership> findMembership(OperatorClient operator) {
        try {
            return Optional.of(MembershipJson.readMembership(JsonReader.parse(
                    operator.call("GET", "/v1/domain/members", null).toString())));
        } catch (RejectedException rejection) {
            throw rejection;
        } catch (BrokerException _) {
            return Optional.empty();
        }
    }
}
