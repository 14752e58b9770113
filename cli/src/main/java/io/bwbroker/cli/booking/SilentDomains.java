package io.bwbroker.cli.booking;

import com.google.common.collect.Sets;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.RejectedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A command about all feeds does its work at the origins that answer, and then reports the domains that it has omitted. */
public final class SilentDomains {
    private SilentDomains() {}

    /** Throws if an origin was omitted, or unless each domain without a known site answers within {@code timeout} that it is no origin. */
    public static void requireAnswers(FederationClient federation, Duration timeout) {
        requireAnswers(federation, timeout, _ -> false);
    }

    /**
     * As {@link #requireAnswers}, for a command about unfinished feeds. Those start at present sites, so a silent domain to which no directory
     * gives a site only causes a warning.
     */
    static void requireOrigins(FederationClient federation, Consumer<String> warningListener) {
        requireAnswers(federation, Duration.ZERO, domain -> {
            boolean lacksSites = federation.completeDirectory().sites().stream()
                    .noneMatch(site -> site.domain().equals(domain));
            if (lacksSites) {
                warningListener.accept(
                        domain + " did not answer, and was skipped because no carrier knows a site of it");
            }
            return lacksSites;
        });
    }

    private static void requireAnswers(FederationClient federation, Duration timeout, Predicate<String> isSkipped) {
        Set<String> includedOrigins = federation.listOrigins();
        List<String> causes = new ArrayList<>();
        Set<String> silentDomains = new TreeSet<>(federation.listOmittedOrigins());
        for (String domain : federation.awaitSilentDomains(timeout)) {
            Optional<RejectedException> rejection = federation.findProbeRejection(domain);
            if (rejection.isPresent()) {
                causes.add(
                        "%s rejected the customer's token (%s), and may have feeds from a new or removed site. Replace its entry of customer_tokens in cluster.json, or delete that entry if the customer has never booked there"
                                .formatted(domain, rejection.get().getMessage()));
            } else if (!silentDomains.contains(domain) && !isSkipped.test(domain)) {
                silentDomains.add(domain);
            }
        }
        // These have answered after the work was done.
        federation.awaitSilentDomains(Duration.ZERO);
        silentDomains.addAll(Sets.difference(federation.listOrigins(), includedOrigins));
        if (!silentDomains.isEmpty()) {
            causes.add(
                    "%s did not answer in time, and may have further feeds. Repeat this command, or remove a carrier that has left from cluster.json"
                            .formatted(String.join(", ", silentDomains)));
        }
        if (!causes.isEmpty()) {
            throw new CommandException("the result may be incomplete, because " + String.join(". Also, ", causes));
        }
    }
}
