package io.bwbroker.core.admission;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.cel.bundle.Cel;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelException;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The comparisons with string literals that are all that a rule does with the elements of {@code links}. */
final class LinkTests {
    private static final String LINKS = "links";
    private static final int MAX_CACHED_LINK_COUNT = 4096;

    private final Cel cel;
    private final List<Predicate<String>> tests = new ArrayList<>();
    private final LoadingCache<String, BitSet> resultsByLinkId =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_LINK_COUNT).build(CacheLoader.from(this::runTests));

    private LinkTests(Cel cel) {
        this.cel = cel;
    }

    /** Returns null if {@code ast} uses a link's ID in any other way. */
    static @Nullable LinkTests extractTests(Cel cel, CelAbstractSyntaxTree ast) throws CelException {
        List<CelNavigableExpr> nodes =
                CelNavigableAst.fromAst(ast).getRoot().allNodes().toList();
        Set<String> elementNames = new HashSet<>();
        for (CelNavigableExpr node : nodes) {
            CelExpr.CelComprehension macro = node.expr().comprehensionOrDefault();
            if (macro.iterVar().equals(LINKS)) {
                return null;
            } else if (getName(macro.iterRange()).equals(LINKS)) {
                elementNames.add(macro.iterVar());
            }
        }
        LinkTests result = new LinkTests(cel);
        for (CelNavigableExpr node : nodes) {
            String name = getName(node.expr());
            if (name.equals(LINKS)
                    ? !result.addListUse(node)
                    : elementNames.contains(name) && !result.addElementUse(node)) {
                return null;
            }
        }
        return result;
    }

    /** Returns whether the rule's result stays the same if {@code secondId} replaces {@code firstId} in a path. */
    boolean areEquivalent(String firstId, String secondId) {
        return resultsByLinkId.getUnchecked(firstId).equals(resultsByLinkId.getUnchecked(secondId));
    }

    private BitSet runTests(String linkId) {
        BitSet results = new BitSet();
        for (int index = 0; index < tests.size(); index++) {
            results.set(index, tests.get(index).test(linkId));
        }
        return results;
    }

    private boolean addListUse(CelNavigableExpr list) throws CelException {
        CelNavigableExpr parent = list.parent().orElseThrow();
        if (parent.getKind() == CelExpr.ExprKind.Kind.COMPREHENSION) {
            return parent.expr().comprehension().iterRange().id() == list.expr().id();
        }
        CelExpr.CelCall call = parent.expr().callOrDefault();
        return switch (call.function()) {
            case "size" -> true;
            case "_[_]" -> call.args().getFirst().id() == list.expr().id() && addElementUse(parent);
            case "@in" -> addTest(call.args().getFirst(), String::equals);
            case "_==_", "_!=_" -> addEqualityTests(getOtherOperand(call, list));
            default -> false;
        };
    }

    private boolean addElementUse(CelNavigableExpr element) throws CelException {
        CelExpr.CelCall call = element.parent().orElse(element).expr().callOrDefault();
        return switch (call.function()) {
            case "_==_", "_!=_" -> addTest(getOtherOperand(call, element), String::equals);
            case "@in" -> addEqualityTests(call.args().getLast());
            case "startsWith" -> addTest(call.args().getLast(), String::startsWith);
            case "endsWith" -> addTest(call.args().getLast(), String::endsWith);
            case "contains" -> addTest(call.args().getLast(), String::contains);
            case "matches" -> {
                CelRuntime.Program program = cel.createProgram(
                        cel.compile("source.matches(customer)").getAst());
                yield addTest(call.args().getLast(), (linkId, pattern) -> matchesPattern(program, linkId, pattern));
            }
            default -> false;
        };
    }

    private boolean addEqualityTests(CelExpr list) {
        return list.getKind() == CelExpr.ExprKind.Kind.LIST
                && list.list().elements().stream().allMatch(literal -> addTest(literal, String::equals));
    }

    /** {@code test} receives a link's ID and the value of {@code literal}. Returns false unless that is a string literal. */
    private boolean addTest(CelExpr literal, BiPredicate<String, String> test) {
        return literal.constantOrDefault().getKind() == CelConstant.Kind.STRING_VALUE
                && tests.add(linkId -> test.test(linkId, literal.constant().stringValue()));
    }

    private static boolean matchesPattern(CelRuntime.Program program, String linkId, String pattern) {
        try {
            return program.eval(Map.of("source", linkId, "customer", pattern)) instanceof Boolean matches && matches;
        } catch (CelEvaluationException _) {
            // An invalid pattern fails for every link alike.
            return false;
        }
    }

    private static CelExpr getOtherOperand(CelExpr.CelCall call, CelNavigableExpr operand) {
        return call.args().getFirst().id() == operand.expr().id()
                ? call.args().getLast()
                : call.args().getFirst();
    }

    /** Returns an empty string unless {@code expression} is an identifier. */
    private static String getName(CelExpr expression) {
        return expression.identOrDefault().name().replaceFirst("^\\.", "");
    }
}
