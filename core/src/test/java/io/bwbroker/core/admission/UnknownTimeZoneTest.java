package io.bwbroker.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Terms;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnknownTimeZoneTest {
    @Test
    void storedZoneThatThisRuntimeLacksRefusesAttempts() {
        Terms terms = Terms.newBuilder()
                .setPricing(Pricing.newBuilder().setTimeZone("Europe/Added_Later"))
                .build();
        Topology topology = new Topology(Directory.newBuilder()
                .addDomains(DomainDescriptor.newBuilder()
                        .setId("d0")
                        .addSites("stadium")
                        .addSites("studio"))
                .build());
        Attempt attempt = Attempt.newBuilder()
                .setCustomer("jelvane")
                .setRequestId("r")
                .setSource("stadium")
                .setDestination("studio")
                .setMbps(1)
                .setEndS(3600)
                .addDomains("d0")
                .build();

        Verdict verdict = new AdmissionControl(
                        DomainConfig.newBuilder().setTerms(terms).build(), topology, linkId -> {
                            throw new AssertionError(linkId);
                        })
                .evaluateAttempt(LocalAttempt.parseStored(attempt.toByteString(), "d0"), 0, List.of());

        assertThat(((Verdict.Refused) verdict).refusal().getRule()).isEqualTo("time_zone");
    }
}
