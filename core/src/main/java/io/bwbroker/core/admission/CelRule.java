package io.bwbroker.core.admission;

import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
import dev.cel.common.CelVarDecl;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.CelType;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import io.bwbroker.core.api.Limits;
import io.bwbroker.proto.AdmissionRule;
import io.bwbroker.proto.Attempt;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A compiled admission rule. A domain without rules never loads this class, or CEL. */
final class CelRule {
    static final Map<String, CelType> VARIABLE_TYPES = Map.ofEntries(
            Map.entry("mbps", SimpleType.INT),
            Map.entry("duration_s", SimpleType.INT),
            Map.entry("start", SimpleType.TIMESTAMP),
            Map.entry("end", SimpleType.TIMESTAMP),
            Map.entry("customer", SimpleType.STRING),
            Map.entry("origin", SimpleType.STRING),
            Map.entry("upstream", SimpleType.STRING),
            Map.entry("downstream", SimpleType.STRING),
            Map.entry("source", SimpleType.STRING),
            Map.entry("destination", SimpleType.STRING),
            Map.entry("domains", ListType.create(SimpleType.STRING)),
            Map.entry("links", ListType.create(SimpleType.STRING)));
    private static final Cel CEL = CelFactory.standardCelBuilder()
            .setOptions(CelOptions.current()
                    .maxExpressionCodePointSize(4096)
                    .comprehensionMaxIterations(1000)
                    .maxRegexProgramSize(1000)
                    .build())
            .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
            .addVarDeclarations(VARIABLE_TYPES.entrySet().stream()
                    .map(entry -> CelVarDecl.newVarDeclaration(entry.getKey(), entry.getValue()))
                    .toList())
            .setResultType(SimpleType.BOOL)
            .build();

    /** A rule before type checking, which is only safe once its cost is known to be small. */
    record Parsed(String name, CelAbstractSyntaxTree ast) {
        double estimateCost(int domainCount, double limit) {
            return CelCost.estimateCost(ast, domainCount, limit);
        }

        /** Throws {@link IllegalArgumentException} unless the expression is well typed and boolean. */
        CelRule compile() {
            try {
                return new CelRule(this, CEL.check(ast).getAst());
            } catch (CelException e) {
                throw new IllegalArgumentException(e.getMessage(), e);
            }
        }
    }

    private final Parsed source;
    private final CelAbstractSyntaxTree checkedAst;
    private final CelRuntime.Program program;
    private final Set<String> variables;
    private final @Nullable LinkTests linkTests;
    /** Of the route, the rule reads at most the number of domains or links. */
    private final boolean readsOnlyPathLength;

    private CelRule(Parsed source, CelAbstractSyntaxTree ast) throws CelException {
        this.source = source;
        this.checkedAst = ast;
        this.program = CEL.createProgram(ast);
        this.variables = CelNavigableAst.fromAst(ast)
                .getRoot()
                .allNodes()
                .filter(node -> node.getKind() == CelExpr.ExprKind.Kind.IDENT)
                .map(CelRule::getDeterminingVariable)
                .filter(VARIABLE_TYPES::containsKey)
                .collect(Collectors.toUnmodifiableSet());
        this.linkTests = variables.contains("links") ? LinkTests.extractTests(CEL, ast) : null;
        this.readsOnlyPathLength = CelNavigableAst.fromAst(ast)
                .getRoot()
                .allNodes()
                .filter(node -> node.getKind() == CelExpr.ExprKind.Kind.IDENT)
                .allMatch(node -> switch (getDeterminingVariable(node)) {
                    case "domains" -> isCounted(node);
                    case "links", "upstream", "downstream" -> false;
                    default -> true;
                });
    }

    /** Throws {@link IllegalArgumentException} for a syntax error. */
    static Parsed parse(AdmissionRule rule) {
        try {
            return new Parsed(rule.getName(), CEL.parse(rule.getExpression()).getAst());
        } catch (CelException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    String getName() {
        return source.name;
    }

    double estimateCost(int domainCount, double limit) {
        return source.estimateCost(domainCount, limit);
    }

    double estimateCostWithErrors(int domainCount, double limit) {
        return CelCost.estimateCost(checkedAst, domainCount, limit);
    }

    /** Returns a description of a literal on which the rule's evaluation fails, or null. */
    @Nullable
    String findInvalidLiteral() {
        return CelLiterals.findInvalidLiteral(CEL, source.ast);
    }

    boolean readsPath() {
        return variables.contains("domains") || variables.contains("links");
    }

    /** Returns the names of the request variables that determine the result of the expression. */
    Set<String> getVariables() {
        return variables;
    }

    /** Returns true only if replacing the link {@code firstId} by {@code secondId} in a path never changes the result. */
    boolean areEquivalentLinks(String firstId, String secondId) {
        return linkTests != null && linkTests.areEquivalent(firstId, secondId);
    }

    /** Returns why the rule refuses, or null if it admits. A rule that cannot be evaluated refuses. */
    @Nullable
    String findViolation(LocalAttempt local) {
        return findViolation(
                local, local.attempt().getDomainsList(), local.attempt().getLinksList());
    }

    /** Returns true only if the rule refuses {@code local} on every path with at least as many domains. It spends at most {@code maxCost}. */
    boolean refusesLongerPaths(LocalAttempt local, double maxCost) {
        return readsOnlyPathLength
                && estimateCost(Limits.MAX_PATH_DOMAINS, maxCost) * Limits.MAX_PATH_DOMAINS <= maxCost
                && IntStream.rangeClosed(local.getDomainCount(), Limits.MAX_PATH_DOMAINS)
                        .allMatch(count ->
                                findViolation(local, Collections.nCopies(count, ""), Collections.nCopies(count - 1, ""))
                                        != null);
    }

    private @Nullable String findViolation(LocalAttempt local, List<String> domains, List<String> links) {
        Attempt attempt = local.attempt();
        try {
            Object result = program.eval(Map.ofEntries(
                    Map.entry("mbps", attempt.getMbps()),
                    Map.entry("duration_s", attempt.getEndS() - attempt.getStartS()),
                    Map.entry("start", Instant.ofEpochSecond(attempt.getStartS())),
                    Map.entry("end", Instant.ofEpochSecond(attempt.getEndS())),
                    Map.entry("customer", attempt.getCustomer()),
                    Map.entry("origin", attempt.getDomains(0)),
                    Map.entry("upstream", local.getUpstreamDomain()),
                    Map.entry("downstream", local.getDownstreamDomain()),
                    Map.entry("source", attempt.getSource()),
                    Map.entry("destination", attempt.getDestination()),
                    Map.entry("domains", List.copyOf(domains)),
                    Map.entry("links", List.copyOf(links))));
            return result instanceof Boolean admitted && admitted ? null : "does not admit the request";
        } catch (CelEvaluationException e) {
            return "could not be evaluated: " + e.getErrorCode();
        }
    }

    /** The number of links follows from the domains, so {@code size(links)} is the same on all parallel links. */
    private static String getDeterminingVariable(CelNavigableExpr identifier) {
        String name = identifier.expr().ident().name().replaceFirst("^\\.", "");
        return isCounted(identifier) && name.equals("links") ? "domains" : name;
    }

    private static boolean isCounted(CelNavigableExpr identifier) {
        return identifier
                .parent()
                .filter(parent -> parent.expr().callOrDefault().function().equals("size"))
                .isPresent();
    }
}
