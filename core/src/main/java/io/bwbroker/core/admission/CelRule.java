package io.bwbroker.core.admission;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelException;
import dev.cel.common.CelOptions;
import dev.cel.common.CelVarDecl;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.types.CelType;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import io.bwbroker.core.InvalidInputException;
import io.bwbroker.proto.AdmissionRule;
import io.bwbroker.proto.Attempt;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A compiled admission rule. Only this class refers to CEL, so a domain without rules never loads that library. */
public final class CelRule {
    private static final Map<String, CelType> VARIABLE_TYPES = Map.ofEntries(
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
    /** Lets any thread compile a rule before the state thread needs it. */
    private static final Cache<AdmissionRule, CelRule> COMPILED_RULES =
            CacheBuilder.newBuilder().maximumSize(256).build();

    private final CelRuntime.Program program;

    private final Set<String> variables;

    private CelRule(CelAbstractSyntaxTree ast) throws CelException {
        this.program = CEL.createProgram(ast);
        this.variables = CelNavigableAst.fromAst(ast)
                .getRoot()
                .allNodes()
                .filter(node -> node.getKind() == CelExpr.ExprKind.Kind.IDENT)
                .map(node -> node.expr().ident().name())
                .filter(VARIABLE_TYPES::containsKey)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Throws {@link InvalidInputException} unless the expression is well typed and boolean. */
    public static CelRule compile(AdmissionRule rule) {
        return COMPILED_RULES.asMap().computeIfAbsent(rule, _ -> {
            try {
                return new CelRule(CEL.compile(rule.getExpression()).getAst());
            } catch (CelException e) {
                throw new InvalidInputException(
                        "admission.rules", "rule " + rule.getName() + " is invalid: " + e.getMessage());
            }
        });
    }

    /** Returns the names of the request variables that the expression references. Its result depends on no other. */
    public Set<String> getVariables() {
        return variables;
    }

    /** Returns why the rule refuses, or null if it admits. A rule that cannot be evaluated refuses. */
    @Nullable
    String findObjection(LocalAttempt local) {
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
                    Map.entry("domains", List.copyOf(attempt.getDomainsList())),
                    Map.entry("links", List.copyOf(attempt.getLinksList()))));
            return result instanceof Boolean admitted && admitted ? null : "does not admit the request";
        } catch (CelEvaluationException e) {
            return "could not be evaluated: " + e.getErrorCode();
        }
    }
}
