package io.bwbroker.core.admission;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.types.CelKind;
import dev.cel.common.types.CelType;
import io.bwbroker.core.model.names.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time and memory of a CEL expression without running it. A unit is about one evaluated node, and every value
 * also costs its size. It needs no types, so it also protects the type checker, whose types can double as values do.
 * See journal/decisions/rule-cost.md.
 */
final class CelCost {
    private static final ValueBound ID = ValueBound.ofText(RegexCost.WILDCARD.repeat(Identifiers.MAX_NAME_LENGTH));
    /** The longest text of a number, timestamp or duration. */
    private static final int MAX_SCALAR_TEXT_LENGTH = 32;

    private static final int MAX_BYTES_PER_CHARACTER = 3;
    private static final int ITERATION_COST = 4;
    /** Covers parsing text, looking up a time zone, and the exception of a call that fails. */
    private static final int FALLIBLE_CALL_COST = 20;

    /** The further cost of an overflow, a division by zero, a missing element or a failed conversion. */
    private static final int VALUE_ERROR_COST = 50;

    /** The cost of a call that finds no overload for a dynamically typed argument. */
    private static final int TYPE_ERROR_COST = 300;

    private static final Set<String> PARTIAL_FUNCTIONS = Set.of(
            "_+_", "_-_", "-_", "_*_", "_/_", "_%_", "_[_]", "int", "uint", "double", "bool", "timestamp", "duration");

    private static final Set<String> INFALLIBLE_FUNCTIONS = Set.of(
            "_==_",
            "_!=_",
            "_<_",
            "_<=_",
            "_>_",
            "_>=_",
            "_&&_",
            "_||_",
            "!_",
            "_?_:_",
            "_+_",
            "@in",
            "@not_strictly_false",
            "size",
            "startsWith",
            "endsWith",
            "contains");

    private final double limit;
    private final @Nullable CelAbstractSyntaxTree checkedAst;
    private double cost;

    private CelCost(double limit, @Nullable CelAbstractSyntaxTree checkedAst) {
        this.checkedAst = checkedAst;
        this.limit = limit;
    }

    /** Returns the greatest cost on a path of {@code domainCount} domains, or some value above {@code limit}. If {@code ast} is type-checked, that includes the errors that a logical operator can absorb. */
    static double estimateCost(CelAbstractSyntaxTree ast, int domainCount, double limit) {
        Map<String, ValueBound> variables = new HashMap<>();
        CelRule.VARIABLE_TYPES.forEach((name, type) -> variables.put(
                name,
                switch (type.kind()) {
                    case STRING -> ID;
                    case LIST -> ValueBound.ofContainer(domainCount, ID);
                    default -> ValueBound.SCALAR;
                }));
        CelCost estimator = new CelCost(limit, ast.isChecked() ? ast : null);
        estimator.visitNode(ast.getExpr(), new Scope(variables, variables, 1));
        return estimator.cost;
    }

    /** {@code repeatCount} is how often the enclosing macros evaluate a node. */
    private record Scope(Map<String, ValueBound> globals, Map<String, ValueBound> variables, double repeatCount) {
        /** CEL resolves a name with a leading dot outside the macros. Other unknown names are types or errors. */
        ValueBound findVariable(String name) {
            return name.startsWith(".")
                    ? globals.getOrDefault(name.substring(1), ValueBound.SCALAR)
                            .merge(variables.getOrDefault(name.substring(1), ValueBound.SCALAR))
                    : variables.getOrDefault(name, ValueBound.SCALAR);
        }

        Scope withVariable(String name, ValueBound bound, double iterationCount) {
            Map<String, ValueBound> inner = new HashMap<>(variables);
            inner.put(name, bound);
            return new Scope(globals, inner, repeatCount * iterationCount);
        }
    }

    private ValueBound visitNode(CelExpr node, Scope scope) {
        if (cost > limit) {
            return ValueBound.SCALAR;
        }
        ValueBound bound = switch (node.getKind()) {
            case NOT_SET -> ValueBound.SCALAR;
            case CONSTANT -> boundConstant(node.constant());
            case IDENT -> scope.findVariable(node.ident().name());
            case SELECT -> {
                addCost(FALLIBLE_CALL_COST, scope);
                yield visitNode(node.select().operand(), scope).getElementOrScalar();
            }
            case CALL -> visitCall(node.call(), scope);
            case LIST -> visitElements(node.list().elements(), scope);
            case MAP -> {
                List<CelExpr> parts = new ArrayList<>();
                node.map().entries().forEach(entry -> parts.addAll(List.of(entry.key(), entry.value())));
                yield visitElements(parts, scope);
            }
            case STRUCT -> {
                // No message type is declared, and a well-known one such as Any can unpack to any value.
                addCost(Double.POSITIVE_INFINITY, scope);
                yield ValueBound.SCALAR;
            }
            case COMPREHENSION -> visitMacro(node.comprehension(), scope);
        };
        addCost(1 + bound.getDeepSize() / 4, scope);
        return bound;
    }

    private static ValueBound boundConstant(CelConstant constant) {
        return switch (constant.getKind()) {
            case STRING_VALUE -> ValueBound.ofText(constant.stringValue());
            case BYTES_VALUE -> ValueBound.ofUnknownText(constant.bytesValue().size());
            default -> ValueBound.SCALAR;
        };
    }

    private ValueBound visitElements(List<CelExpr> elements, Scope scope) {
        ValueBound bound = ValueBound.SCALAR;
        for (CelExpr element : elements) {
            bound = bound.merge(visitNode(element, scope));
        }
        return ValueBound.ofContainer(elements.size(), bound);
    }

    private ValueBound visitCall(CelExpr.CelCall call, Scope scope) {
        List<ValueBound> arguments = new ArrayList<>();
        call.target().ifPresent(target -> arguments.add(visitNode(target, scope)));
        call.args().forEach(argument -> arguments.add(visitNode(argument, scope)));
        ValueBound first = arguments.isEmpty() ? ValueBound.SCALAR : arguments.getFirst();
        ValueBound last = arguments.isEmpty() ? ValueBound.SCALAR : arguments.getLast();
        String function = call.function().replaceFirst("^\\.", "");
        addCost(INFALLIBLE_FUNCTIONS.contains(function) ? 0 : FALLIBLE_CALL_COST, scope);
        addCost(checkedAst == null ? 0 : estimateErrorCost(function, call, checkedAst), scope);
        if (function.equals("contains")) {
            addCost(first.length() * last.length() / 256, scope);
        } else if (function.equals("matches")) {
            addCost(estimateMatchCost(first, last), scope);
        }
        return switch (function) {
            case "_+_" -> first.concatenate(last);
            case "_?_:_" -> arguments.get(1).merge(last);
            case "_[_]" -> first.getElementOrScalar();
            // The type of a type is as large as the type of its value.
            case "dyn", "type" -> first;
            case "string" -> ValueBound.ofUnknownText(Math.max(first.length(), MAX_SCALAR_TEXT_LENGTH));
            case "bytes" -> ValueBound.ofUnknownText(MAX_BYTES_PER_CHARACTER * first.length());
            default -> ValueBound.SCALAR;
        };
    }

    private static int estimateErrorCost(String function, CelExpr.CelCall call, CelAbstractSyntaxTree ast) {
        List<CelExpr> arguments =
                Stream.concat(call.target().stream(), call.args().stream()).toList();
        Set<CelKind> kinds = arguments.stream()
                .map(argument -> ast.getType(argument.id()).map(CelType::kind).orElse(CelKind.DYN))
                .collect(Collectors.toSet());
        if (kinds.contains(CelKind.DYN)) {
            return TYPE_ERROR_COST;
        }
        boolean concatenates = function.equals("_+_")
                && (kinds.contains(CelKind.STRING) || kinds.contains(CelKind.BYTES) || kinds.contains(CelKind.LIST));
        return PARTIAL_FUNCTIONS.contains(function) && !concatenates ? VALUE_ERROR_COST : 0;
    }

    private static double estimateMatchCost(ValueBound subject, ValueBound pattern) {
        Set<String> texts = pattern.texts();
        return texts == null
                ? Double.POSITIVE_INFINITY
                : texts.stream()
                        .mapToDouble(text -> RegexCost.estimateCost(text, subject.length()))
                        .max()
                        .orElse(0);
    }

    /** Only the macro itself can name its accumulator, and each iteration appends at most one element to it. */
    private ValueBound visitMacro(CelExpr.CelComprehension macro, Scope scope) {
        ValueBound range = visitNode(macro.iterRange(), scope);
        double iterationCount = Math.max(1, range.length());
        Scope loop = scope.withVariable(macro.accuVar(), visitNode(macro.accuInit(), scope), 1)
                .withVariable(macro.iterVar(), range.getElementOrScalar(), iterationCount);
        addCost(ITERATION_COST, loop);
        visitNode(macro.loopCondition(), loop);
        ValueBound element = visitNode(macro.loopStep(), loop).element();
        ValueBound accumulator = element == null ? ValueBound.SCALAR : ValueBound.ofContainer(iterationCount, element);
        return visitNode(macro.result(), scope.withVariable(macro.accuVar(), accumulator, 1));
    }

    private void addCost(double units, Scope scope) {
        cost += units * scope.repeatCount;
    }
}
