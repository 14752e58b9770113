package io.bwbroker.core.admission;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Bounds the cost of CEL's {@code matches} from the text of its pattern. RE2/J expands nested repetitions before CEL can
 * check the size of the program, so compiling the pattern to find out is not safe.
 */
final class RegexCost {
    /** Stands for any character of an ID, or for none. As a repetition count it is the most expensive one. */
    static final String WILDCARD = "9";

    private static final Pattern REPETITION = Pattern.compile("\\{(?:[0-9]+,)?([0-9]+),?}");
    /** A repetition after one of these repeats one character, unless the pattern has a quotation. */
    private static final Pattern CHARACTER_END = Pattern.compile("[A-Za-z0-8.\\]]");

    private static final Pattern CASE_FOLDING = Pattern.compile("\\(\\?[a-zU9-]*[i9]");
    private static final Pattern NON_ASCII = Pattern.compile("[^\\p{ASCII}]|\\\\[xpP9]");
    private static final Pattern UNICODE_CLASS = Pattern.compile("\\\\[pP9]");
    private static final int UNICODE_CLASS_COST = 500;

    private RegexCost() {}

    /** Returns the cost of compiling {@code pattern} and of searching {@code subjectLength} characters. */
    static double estimateCost(String pattern, double subjectLength) {
        // RE2/J folds a range one code point at a time, and never finishes for some. IDs are ASCII.
        if (CASE_FOLDING.matcher(pattern).find() && NON_ASCII.matcher(pattern).find()) {
            return Double.POSITIVE_INFINITY;
        }
        return estimateProgramSize(pattern) * (2 + subjectLength / 8)
                + (double) UNICODE_CLASS_COST
                        * UNICODE_CLASS.matcher(pattern).results().count();
    }

    /** A repetition of anything but one character is taken to repeat all of the pattern before it. */
    private static double estimateProgramSize(String pattern) {
        boolean mayQuote = pattern.contains("\\Q") || pattern.contains("\\" + WILDCARD);
        double size = 1;
        int index = 0;
        for (Matcher repetition = REPETITION.matcher(pattern); repetition.find(); index = repetition.end()) {
            String prefix = pattern.substring(Math.max(index, repetition.start() - 1), repetition.start());
            double count = Double.parseDouble(repetition.group(1)) + 1;
            size += repetition.start() - index;
            size = !mayQuote && CHARACTER_END.matcher(prefix).matches() ? size + 2 * count : (size + 1) * count;
        }
        return size + pattern.length() - index;
    }
}
