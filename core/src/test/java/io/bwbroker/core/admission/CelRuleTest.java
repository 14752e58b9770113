package io.bwbroker.core.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bwbroker.proto.AdmissionRule;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CelRuleTest {
    @Test
    void listsTheReferencedVariables() {
        assertEquals(Set.of(), compileRule("'mbps' != 'source'").getVariables());
        assertEquals(
                Set.of("links", "downstream", "mbps"),
                compileRule("links.all(link, link != downstream) || .mbps < 5").getVariables());
    }

    private static CelRule compileRule(String expression) {
        return CelRule.compile(AdmissionRule.newBuilder()
                .setName("r")
                .setExpression(expression)
                .build());
    }
}
