package io.bwbroker.cli.booking;

import com.google.common.collect.Sets;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.FederationClient;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;

/** A carrier without a known site may yet be an origin. A command about all feeds does its work at the others, and then fails. */
public final class SilentDomains {
    private SilentDomains() {}

    /** Throws unless, within {@code timeout}, each domain that the command has omitted answers that it is no origin. */
    public static void requireAnswers(FederationClient federation, Duration timeout) {
        Set<String> includedOrigins = federation.listOrigins();
        Set<String> omitted = new TreeSet<>(federation.awaitSilentDomains(timeout));
        omitted.addAll(Sets.difference(federation.listOrigins(), includedOrigins));
        if (!omitted.isEmpty()) {
            throw new CommandException(
                    "the result may be incomplete, because %s did not answer in time, and may have feeds from a new or removed site. Repeat this command, or remove a carrier that has left from cluster.json"
                            .formatted(String.join(", ", omitted)));
        }
    }
}
