package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission rules on the IDs of links, among many parallel ones. */
class LinkRuleTest {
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
                "!links.exists(link, 'in3' != link && link != 'out5')",
                "links[0] + links[1] == 'in3out5'",
                "links.all(link, 'in3 out5'.contains(link))",
                "links.map(link, link + '!') == ['in3!', 'out5!']",
                "['in3', 'out5'].all(name, name in links)",
                "[links].all(list, list == ['in3', 'out5'])"
            })
    void onlyRouteThatMeetsTheRuleIsFound(String expression) {
        assertThat(reserveWithRule(expression, 7).getPathList()).containsExactly("in3", "out5");
    }

    private static Reservation reserveWithRule(String expression, int linkCount) {
        FederationSpec spec =
                new FederationSpec().addDomain("d0", 1).addDomain("m", 1).addDomain("z", 1);
        for (int index = 0; index < linkCount; index++) {
            spec.addLink("in" + index, "m", "d0", 10_000).addLink("out" + index, "m", "z", 10_000);
        }
        spec.editTerms("z")
                .getAdmissionBuilder()
                .addRulesBuilder()
                .setName("path-rule")
                .setExpression(expression);
        return new Scenario(spec, BrokerOptions.DEFAULT, Set.of())
                .reserve("feed", createRequest())
                .getValue();
    }
}
