package io.bwbroker.core.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.core.admission.RuleSet.Violation;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.AdmissionRule;
import io.bwbroker.proto.Attempt;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleSetTest {
    private static final String ALL_PAIRS = "domains.all(d, links.all(l, l != d))";

    @Test
    void acceptsOrdinaryRulesTogether() {
        RuleSet rules = compileRules(List.of(
                "upstream == '' || downstream == '' || mbps <= 8000",
                "start.getHours('Europe/Madrid') >= 0 && end - start < duration('6h')",
                "source.matches('^[a-z]{3,8}-[0-9]{3}$') && !destination.matches('(?i)^' + customer + '-.*')",
                "['^x.*', '^sta'].exists(pattern, source.matches(pattern))",
                "domains.all(d, d.matches('^d[0-9]+$'))",
                "mbps <= {'jelvane': 8000, 'rival': 100}[customer]",
                "size(links.map(l, origin + '/' + l).filter(l, l.contains('x'))) == 0",
                "domains.exists_one(d, d == origin)",
                ALL_PAIRS,
                IntStream.range(0, 200)
                        .mapToObj(i -> "'customer-" + i + "'")
                        .collect(Collectors.joining(",", "!(customer in [", "])"))));
        rules.checkValid();
        assertThat(rules.findViolation(createAttempt(8))).isNull();
    }

    @Test
    void rejectsExpensiveRulesAndRefusesByNameIfOneIsStored() {
        String digits = "[0,1,2,3,4,5,6,7,8,9]";
        for (String expression : List.of(
                "size([customer]" + ".map(s, s + s)".repeat(40) + "[0]) > 0",
                "size([b'x']" + ".map(s, s + s)".repeat(40) + "[0]) > 0",
                "size([domains]" + ".map(s, s + s)".repeat(40) + "[0]) > 0",
                "size([dyn(mbps > 5 ? customer : '')]" + ".map(s, string(bytes(s + s)))".repeat(40) + "[0]) > 0",
                "size([{'k': customer}]" + ".map(m, {'k': m.k + m['k']})".repeat(40) + ") > 0",
                "size(['x']" + ".map(s, google.protobuf.StringValue{value: s + s})".repeat(40) + ") > 0",
                "size([1]" + ".map(s, [s, s])".repeat(40) + ") > 0",
                "size([]" + ".map(s, {s: s})".repeat(40) + ") > 0",
                "size([1]" + ".map(s, {type(s): type(s)})".repeat(40) + ") > 0",
                "mbps != 7 || " + "[customer].all(s, " + "[s + s].all(s, ".repeat(20) + "s != ''" + ")".repeat(21),
                (digits + ".all(i, ").repeat(5) + "true" + ")".repeat(5),
                "source.matches('((a{1000}){1000}){1000}')",
                "source.matches(r'a{999}\\Q\\E{999}\\Q\\E{999}')",
                "source.matches('(a{100}){' + customer + '}')",
                "source.matches('(a{100})' + upstream + '{100}')",
                "source.matches(string(b'((a{1000}){1000}){1000}'))",
                "source.matches(r'(?i)[\\x{1c80}-\\x{1c88}]')")) {
            RuleSet rules = compileRules(List.of("mbps > 0", expression));
            assertThatThrownBy(rules::checkValid, expression)
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining("rule r1 is too expensive");
            assertThat(rules.findViolation(createAttempt(3)))
                    .isEqualTo(new Violation("r1", "is invalid or too expensive to evaluate", Set.of()));
        }
    }

    @Test
    void rejectsLiteralsOnWhichAFunctionFails() {
        Map.of(
                        "start.getHours('Europe/Madird') >= 6",
                        "\"Europe/Madird\" in getHours() is not an IANA time zone",
                        "end.getDayOfWeek(mbps > 5 ? 'UTC' : 'Mars') > 0",
                        "\"Mars\" in getDayOfWeek()",
                        "start.getHours({'d0': 'UTC', 'd1': '+25:00'}[origin]) > 0",
                        "\"+25:00\" in getHours()",
                        "['UTC', 'Asia/Tokio'].all(zone, start.getHours(zone) > 0)",
                        "\"Asia/Tokio\" in getHours()",
                        "end - start < duration('6 hours')",
                        "\"6 hours\" in duration()",
                        "start > timestamp('2027-03-06')",
                        "\"2027-03-06\" in timestamp()",
                        "source.matches('*a')",
                        "\"*a\" in matches()")
                .forEach((expression, expected) -> assertThatThrownBy(
                                compileRules(List.of(expression))::checkValid, expression)
                        .isInstanceOf(InvalidInputException.class)
                        .hasMessageContaining("rule r0 is invalid: " + expected));
        compileRules(List.of("start.getHours('-08:00') >= 0 && start > timestamp('2027-03-06T00:00:00Z')"))
                .checkValid();
    }

    @Test
    void storedRuleWithAnInvalidLiteralAdmitsWhatDoesNotReachIt() {
        assertThat(compileRules(List.of("mbps <= 8000 || start.getHours('Europe/Madird') >= 6"))
                        .findViolation(createAttempt(3)))
                .isNull();
    }

    @Test
    void hidesTheAccumulatorOfAMacro() {
        assertThatThrownBy(compileRules(List.of("size([1, 2].map(i, __result__ + __result__)) > 0"))::checkValid)
                .hasMessageContaining("undeclared reference to '__result__'");
    }

    @Test
    void sharesTheBudgetAmongAllRules() {
        compileRules(Collections.nCopies(32, "start.getHours('Europe/Madrid') >= 6 || mbps <= 8000"))
                .checkValid();
        assertThatThrownBy(compileRules(Collections.nCopies(32, ALL_PAIRS))::checkValid)
                .hasMessageContaining("is too expensive");
    }

    @Test
    void refusesAPathThatIsTooLongForItsRules() {
        RuleSet rules = compileRules(List.of("mbps > 0", ALL_PAIRS));
        assertThat(rules.findViolation(createAttempt(16))).isNull();
        assertThat(rules.findViolation(createAttempt(64))).satisfies(violation -> {
            assertThat(violation.rule()).isEqualTo("r1");
            assertThat(violation.detail()).contains("too expensive for a path of more than");
        });
        assertThat(compileRules(List.of("domains.all(d, d != 'x')")).findViolation(createAttempt(64)))
                .isNull();
    }

    @Test
    void survivesTheDeepestExpressions() {
        for (String expression : List.of(
                "1" + "+1".repeat(2000) + ">0",
                "(".repeat(2000) + "true" + ")".repeat(2000),
                "dyn(1)" + ".a".repeat(2000))) {
            assertThatThrownBy(compileRules(List.of(expression))::checkValid).hasMessageContaining("rule r0");
        }
    }

    @Test
    void namesTheVariablesOfTheRuleThatRefuses() {
        assertThat(compileRules(List.of("'mbps' != 'source'", "links.all(l, l == downstream) || .mbps < 5"))
                        .findViolation(createAttempt(3)))
                .isEqualTo(new Violation("r1", "does not admit the request", Set.of("links", "downstream", "mbps")));
    }

    private static RuleSet compileRules(List<String> expressions) {
        Admission.Builder admission = Admission.newBuilder();
        for (String expression : expressions) {
            admission.addRules(AdmissionRule.newBuilder()
                    .setName("r" + admission.getRulesCount())
                    .setExpression(expression));
        }
        return RuleSet.compile(admission.build());
    }

    private static LocalAttempt createAttempt(int domainCount) {
        Attempt attempt = Attempt.newBuilder()
                .setCustomer("jelvane")
                .setRequestId("r")
                .setSource("stadium-001")
                .setDestination("studio-01")
                .setMbps(6000)
                .setEndS(3600)
                .addAllDomains(
                        IntStream.range(0, domainCount).mapToObj(i -> "d" + i).toList())
                .addAllLinks(
                        IntStream.range(1, domainCount).mapToObj(i -> "l" + i).toList())
                .build();
        return LocalAttempt.parseStored(attempt.toByteString(), "d1");
    }

    @ParameterizedTest
    @CsvSource({"dyn(x) < customer, 100", "x / (mbps - mbps) > 0, 130", "x + 9223372036854775807 > 0, 400"})
    void rejectsNewRuleThatAbsorbsManyErrors(String failingCondition, int count) {
        String expression = Collections.nCopies(count, 1) + ".all(x, " + failingCondition + " || true)";
        RuleSet rules = RuleSet.compile(Admission.newBuilder()
                .addRules(AdmissionRule.newBuilder().setName("r").setExpression(expression))
                .build());

        assertThatThrownBy(rules::checkValid).hasMessageContaining("calls on dyn values fail");
    }
}
