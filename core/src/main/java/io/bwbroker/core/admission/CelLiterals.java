package io.bwbroker.core.admission;

import dev.cel.bundle.Cel;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelValidationException;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.runtime.CelEvaluationException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the string literals on which a function of a rule always fails, such as a misspelt time zone. */
final class CelLiterals {
    /** {@code expression} fails unless the variable {@code customer} is {@code expected}. */
    private record Check(String expression, String expected) {}

    private static final Check TIME_ZONE =
            new Check("timestamp(0).getHours(customer) >= 0", "an IANA time zone or a UTC offset");

    private CelLiterals() {}

    /** Returns a description of the first invalid literal, or null. */
    static @Nullable String findInvalidLiteral(Cel cel, CelAbstractSyntaxTree ast) {
        List<CelExpr> nodes = CelNavigableAst.fromAst(ast)
                .getRoot()
                .allNodes()
                .map(CelNavigableExpr::expr)
                .toList();
        for (CelExpr node : nodes) {
            List<CelExpr> arguments = node.callOrDefault().args();
            Check check = arguments.isEmpty() ? null : findCheck(node.call().function());
            if (check != null) {
                for (String literal :
                        streamLiterals(arguments.getLast(), nodes).distinct().toList()) {
                    if (!isValid(cel, check, literal)) {
                        return "\"" + literal + "\" in " + node.call().function() + "() is not " + check.expected;
                    }
                }
            }
        }
        return null;
    }

    private static @Nullable Check findCheck(String function) {
        return switch (function) {
            case "duration" -> new Check("duration(customer) == duration('1s')", "a duration such as 90m");
            case "timestamp" -> new Check("timestamp(customer) == timestamp(0)", "an RFC 3339 time");
            case "matches" -> new Check("''.matches(customer)", "an RE2 pattern within the size limit");
            default -> function.startsWith("get") ? TIME_ZONE : null;
        };
    }

    /** Returns the literals that {@code value} may evaluate to. The macros among {@code nodes} define its variables. */
    private static Stream<String> streamLiterals(CelExpr value, List<CelExpr> nodes) {
        if (value.constantOrDefault().getKind() == CelConstant.Kind.STRING_VALUE) {
            return Stream.of(value.constant().stringValue());
        }
        if (value.getKind() == CelExpr.ExprKind.Kind.IDENT) {
            List<CelExpr> macros = nodes.stream()
                    .filter(node -> node.comprehensionOrDefault()
                            .iterVar()
                            .equals(value.ident().name()))
                    .toList();
            // A macro iterates over the keys of a map, and a name that several macros define is ambiguous.
            return macros.size() == 1
                    ? macros.getFirst().comprehension().iterRange().listOrDefault().elements().stream()
                            .flatMap(element -> streamLiterals(element, List.of()))
                    : Stream.empty();
        }
        List<CelExpr> arguments = value.callOrDefault().args();
        Stream<CelExpr> alternatives = switch (value.callOrDefault().function()) {
            case "_?_:_" -> arguments.stream().skip(1);
            case "_[_]" ->
                arguments.getFirst().mapOrDefault().entries().stream().map(CelExpr.CelMap.Entry::value);
            default -> Stream.empty();
        };
        return alternatives.flatMap(alternative -> streamLiterals(alternative, nodes));
    }

    private static boolean isValid(Cel cel, Check check, String literal) {
        try {
            cel.createProgram(cel.compile(check.expression).getAst()).eval(Map.of("customer", literal));
            return true;
        } catch (CelValidationException e) {
            throw new IllegalStateException("expression=" + check.expression + " does not compile", e);
        } catch (CelEvaluationException e) {
            return false;
        }
    }
}
