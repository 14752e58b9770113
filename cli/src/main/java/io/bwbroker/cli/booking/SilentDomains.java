package io.bwbroker.cli.booking;

import io.bwbroker.client.FederationClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;

/** A carrier without a known site stops no command when it is down. It may yet be an origin, so a command about all feeds names it. */
public final class SilentDomains {
    private SilentDomains() {}

    public static void printWarning(FederationClient federation, Duration timeout, PrintWriter errors) {
        List<String> domains = federation.awaitSilentDomains(timeout);
        if (!domains.isEmpty()) {
            errors.println(
                    "warning: no answer from %s. No site is known there, but any feed from a new or removed site is omitted"
                            .formatted(String.join(", ", domains)));
        }
    }
}
