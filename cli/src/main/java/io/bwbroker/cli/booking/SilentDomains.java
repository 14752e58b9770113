package io.bwbroker.cli.booking;

import com.google.common.collect.Sets;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.FederationClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
        List<String> causes = new ArrayList<>();
        List<String> silentDomains = new ArrayList<>();
        for (String domain : omitted) {
            federation
                    .findProbeRejection(domain)
                    .ifPresentOrElse(
                            rejection -> causes.add(
                                    "%s rejected the customer's token (%s), and may have feeds from a new or removed site. Replace its entry of customer_tokens in cluster.json, or delete that entry if the customer has never booked there"
                                            .formatted(domain, rejection.getMessage())),
                            () -> silentDomains.add(domain));
        }
        if (!silentDomains.isEmpty()) {
            causes.add(
                    "%s did not answer in time, and may have feeds from a new or removed site. Repeat this command, or remove a carrier that has left from cluster.json"
                            .formatted(String.join(", ", silentDomains)));
        }
        if (!causes.isEmpty()) {
            throw new CommandException("the result may be incomplete, because " + String.join(". Also, ", causes));
        }
    }
}
