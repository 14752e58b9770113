package io.bwbroker.core.admission;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on the values of a CEL expression.
 *
 * @param length the characters of a string, the bytes of a byte string, or the entries of a list or map
 * @param element bounds the elements of a list, or the keys and values of a map; null for other values
 * @param texts the possible values of a string, with {@link RegexCost#WILDCARD} for each character of a request; null
 *     if they are unknown
 */
record ValueBound(
        double length,
        @Nullable ValueBound element,
        @Nullable Set<String> texts) {
    static final ValueBound SCALAR = new ValueBound(0, null, Set.of());

    private static final int CHARACTERS_PER_UNIT = 32;
    private static final int MAX_TEXT_COUNT = 64;
    private static final int MAX_TEXT_LENGTH = 4096;

    static ValueBound ofText(String text) {
        return new ValueBound(text.length(), null, Set.of(text));
    }

    static ValueBound ofUnknownText(double length) {
        return new ValueBound(length, null, null);
    }

    static ValueBound ofContainer(double length, ValueBound element) {
        return new ValueBound(length, element, Set.of());
    }

    /** An empty container counts as having one element, because the type checker visits its element type. */
    double getDeepSize() {
        return 1 + (element == null ? length / CHARACTERS_PER_UNIT : Math.max(1, length) * element.getDeepSize());
    }

    ValueBound getElementOrScalar() {
        return element == null ? SCALAR : element;
    }

    /** Bounds a value that is within this bound or within {@code other}. */
    ValueBound merge(ValueBound other) {
        return new ValueBound(
                Math.max(length, other.length),
                mergeElements(other),
                texts == null || other.texts == null || texts.size() + other.texts.size() > MAX_TEXT_COUNT
                        ? null
                        : Set.copyOf(Sets.union(texts, other.texts)));
    }

    ValueBound concatenate(ValueBound other) {
        double totalLength = length + other.length;
        if (texts == null
                || other.texts == null
                || texts.size() * other.texts.size() > MAX_TEXT_COUNT
                || totalLength > MAX_TEXT_LENGTH) {
            return new ValueBound(totalLength, mergeElements(other), null);
        }
        return new ValueBound(
                totalLength,
                mergeElements(other),
                Sets.cartesianProduct(texts, other.texts).stream()
                        .map(parts -> String.join("", parts))
                        .collect(Collectors.toUnmodifiableSet()));
    }

    private @Nullable ValueBound mergeElements(ValueBound other) {
        return element == null ? other.element : element.merge(other.getElementOrScalar());
    }
}
