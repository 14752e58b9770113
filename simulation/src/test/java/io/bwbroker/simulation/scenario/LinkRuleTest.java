package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission rules on the path, among thousands of routes. */
class LinkRuleTest {
    /** Four signals of 1 ms, and at most three commits of 2 ms. */
    private static final long MAX_ATTEMPT_MS = 10;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'direct' in links",
                "'in3' in links && 'out5' in links && mbps < 10",
                "links.all(link, link.startsWith('in'))",
                "links.exists(link, link.matches('^sat-'))",
                "links[0] in ['out1', 'out2']",
                "links == ['direct']"
            })
    void ruleThatNoRouteMeetsIsReported(String expression) {
        assertThat(reserveWithRule(expression, 70).getRefusal())
                .returns(Refusal.Reason.POLICY, Refusal::getReason)
                .returns("path-rule", Refusal::getRule);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'in3' in links && 'out5' in links",
                "links == ['in3', 'out5']",
                "links[0].endsWith('n3') && links[1].contains('t5')",
                "links.all(link, link.matches('n3|t5'))",
                "links.all(link, link in ['in3', 'out5'])",
                "!links.exists(link, 'in3' != link && link != 'out5')"
            })
    void onlyRouteThatMeetsTheRuleIsFound(String expression) {
        assertThat(reserveWithRule(expression, 7).getPathList()).containsExactly("in3", "out5");
    }

    /** Such a rule excludes one of the 49 routes at a time, in random order. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "links[0] + links[1] == 'in3out5'",
                "links.all(link, 'in3 out5'.contains(link))",
                "links.map(link, link + '!') == ['in3!', 'out5!']",
                "['in3', 'out5'].all(name, name in links)",
                "[links].all(list, list == ['in3', 'out5'])"
            })
    void onlyRouteThatMeetsARuleWithoutAnalysisIsFound(String expression) {
        Scenario scenario = startWithRule(createParallelLinks(7), "z", expression);
        ClientCall<Reservation> call = scenario.reserve("feed", createRequest());
        scenario.federation.getScheduler().runUntil(call::isAnswered, 49 * MAX_ATTEMPT_MS);

        assertThat(call.getValue().getPathList()).containsExactly("in3", "out5");
        assertThat(scenario.listSent("d0", "m", Signal.Type.HOLD))
                .extracting(hold -> Attempt.parseFrom(hold.getAttempt()).getLinksList())
                .doesNotHaveDuplicates()
                .hasSizeBetween(1, 49);
    }

    /** Only a search of all 4,900 routes could show that none meets this rule. */
    @Test
    void ruleThatCannotBeAnalysedEndsInATimeoutThatNamesIt() {
        Reservation refused = reserveUntilFinal(createParallelLinks(70), "links[0] + links[1] == 'direct'");

        assertThat(refused.getRefusal().getReason()).isEqualTo(Refusal.Reason.TIMEOUT);
        assertThat(refused.getEarlierRefusalsList())
                .extracting(Refusal::getRule)
                .containsOnly("path-rule");
    }

    @ParameterizedTest
    @CsvSource({"d0, size(domains) <= 3", "m, links.size() < 3 || mbps < 10", "z, size(links) == 1"})
    void limitOnTheLengthIsReported(String domainId, String expression) {
        assertThat(reserveInMesh(domainId, expression).getRefusal())
                .returns(Refusal.Reason.POLICY, Refusal::getReason)
                .returns("path-rule", Refusal::getRule);
    }

    @ParameterizedTest
    @CsvSource({
        "z, size(domains) == 5, 5",
        "t0, size(domains) < 4, 4",
        "m, size(domains) < 4 || 't3' in domains, 4",
        "m, size(domains) < 4 || upstream == 't3', 4"
    })
    void routeThatMeetsARuleOnTheLengthIsFound(String domainId, String expression, int expectedDomainCount) {
        assertThat(reserveInMesh(domainId, expression))
                .returns(Reservation.Phase.CONFIRMED, Reservation::getPhase)
                .returns(expectedDomainCount, Reservation::getHopsCount);
    }

    /** Each of 13,699 routes leads from d0 through some of seven meshed domains, and then through m to z. */
    private static Reservation reserveInMesh(String domainId, String expression) {
        FederationSpec spec =
                new FederationSpec().addDomain("d0", 1).addDomain("m", 1).addDomain("z", 1);
        for (int index = 0; index < 7; index++) {
            String id = "t" + index;
            spec.addDomain(id, 1).addLink("in" + index, id, "d0", 10_000).addLink("out" + index, id, "m", 10_000);
            for (int other = 0; other < index; other++) {
                spec.addLink(id + "t" + other, id, "t" + other, 10_000);
            }
        }
        return reserveFeed(spec.addLink("mz", "m", "z", 10_000), domainId, expression);
    }

    private static Reservation reserveWithRule(String expression, int linkCount) {
        return reserveFeed(createParallelLinks(linkCount), "z", expression);
    }

    private static FederationSpec createParallelLinks(int linkCount) {
        FederationSpec spec =
                new FederationSpec().addDomain("d0", 1).addDomain("m", 1).addDomain("z", 1);
        for (int index = 0; index < linkCount; index++) {
            spec.addLink("in" + index, "m", "d0", 10_000).addLink("out" + index, "m", "z", 10_000);
        }
        return spec;
    }

    /** Requires the answer within 100 ms, in which only a few routes can be tried. */
    private static Reservation reserveFeed(FederationSpec spec, String domainId, String expression) {
        return startWithRule(spec, domainId, expression)
                .reserve("feed", createRequest())
                .getValue();
    }

    private static Reservation reserveUntilFinal(FederationSpec spec, String expression) {
        Scenario scenario = startWithRule(spec, "z", expression);
        ClientCall<Reservation> call;
        do {
            call = scenario.reserve("feed", createRequest());
            scenario.federation.getScheduler().runUntil(call::isAnswered, 7_000);
        } while (call.getValue().getPhase() == Reservation.Phase.UNDECIDED);
        return call.getValue();
    }

    private static Scenario startWithRule(FederationSpec spec, String domainId, String expression) {
        spec.editTerms(domainId)
                .getAdmissionBuilder()
                .addRulesBuilder()
                .setName("path-rule")
                .setExpression(expression);
        return new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
    }
}
