package io.bwbroker.cli.booking.schedule;

import com.google.common.base.CharMatcher;
import io.bwbroker.cli.booking.schedule.Row.Display;
import io.bwbroker.cli.booking.schedule.Row.Value;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The number format of a workbook's cell: up to four sections, for positive numbers, negative ones, zero and text. */
record CellFormat(List<Section> sections) {
    /** Spreadsheets keep 15 digits, and store 2.97 as 2.9700000000000002. */
    private static final MathContext PRECISION = new MathContext(15);

    /** What has no group is padding, a colour or a locale. */
    private static final Pattern TOKEN = Pattern.compile(
            "\"(?<quoted>[^\"]*)\"|\\\\(?<escaped>.)|[_*].|\\[\\$(?<currency>[^]-]*)[^]]*]"
                    + "|\\[(?<operator>[<>=]{1,2})(?<bound>-?\\d*\\.?\\d+)]"
                    + "|(?<code>\\[(?:h+|m+|s+)]|general|am/pm|a/p|e[+-]|[0#?.,%@/dmyhs;])|\\[[^]]*]|(?<plain>.)",
            Pattern.CASE_INSENSITIVE);

    private static final CharMatcher PLACEHOLDER = CharMatcher.anyOf("0#?@");
    private static final Pattern SCALING_COMMAS = Pattern.compile("(?<=[0#?.]),++(?![0#?])");

    /**
     * @param codes a character for each lower-case code, in which {@code [} stands for an elapsed time
     * @param literals the text before each of {@code codes}, and that after the last
     */
    record Section(
            String codes, List<String> literals, @Nullable Predicate<BigDecimal> condition) {
        boolean isTime() {
            return codes.matches("[^0#]*[dmyhs\\[].*");
        }

        /** Keeps all digits, and the leading zeros and the text of the format, since they can be part of an ID or be a unit. */
        Value formatNumber(BigDecimal number) {
            int firstIndex = PLACEHOLDER.indexIn(codes);
            if (firstIndex < 0) {
                String text = String.join("", literals);
                return Value.create(text.isBlank() ? formatDigits(number) : text);
            }
            if (number.signum() < 0) {
                return Value.create(formatDigits(number));
            }
            String suffix = joinText(PLACEHOLDER.lastIndexIn(codes) + 1, codes.length());
            int scalingCount = SCALING_COMMAS
                    .matcher(codes)
                    .results()
                    .mapToInt(commas -> commas.group().length())
                    .sum();
            if (scalingCount > 0 && suffix.isBlank()) {
                return new Value(formatDigits(number), Display.MISLEADING);
            }
            String digits = formatDigits(number.movePointRight((codes.contains("%") ? 2 : 0) - 3 * scalingCount));
            boolean fractionOrExponent = codes.matches(".*[0#?][/e].*") && !suffix.contains("/");
            return Value.create(joinText(0, firstIndex)
                    + (fractionOrExponent ? digits : fillPlaceholders(digits, firstIndex))
                    + suffix);
        }

        /** Distributes the integer part of {@code digits} from the right. A space or an apostrophe among them only groups thousands. */
        private String fillPlaceholders(String digits, int firstIndex) {
            StringBuilder text = new StringBuilder(digits);
            int position = digits.contains(".") ? digits.indexOf('.') : digits.length();
            for (int index = PLACEHOLDER.lastIndexIn(codes.replaceFirst("\\..*", "")); index >= firstIndex; index--) {
                if (position == 0 && codes.charAt(index) == '0') {
                    text.insert(0, '0');
                } else if (position > 0 && PLACEHOLDER.matches(codes.charAt(index))) {
                    position--;
                }
                if (index > firstIndex && !literals.get(index).matches("[\\p{Z}'\u2019]")) {
                    text.insert(position, literals.get(index));
                }
            }
            return text.toString();
        }

        /** Returns the text from before the code at {@code startIndex} to before that at {@code endIndex}. */
        private String joinText(int startIndex, int endIndex) {
            StringBuilder text = new StringBuilder(literals.get(startIndex));
            for (int index = startIndex; index < endIndex; index++) {
                text.append(CharMatcher.anyOf("%/").retainFrom(codes.substring(index, index + 1)))
                        .append(literals.get(index + 1));
            }
            return text.toString();
        }
    }

    static CellFormat parseFormat(String formatCode) {
        List<Section> sections = new ArrayList<>();
        StringBuilder codes = new StringBuilder();
        List<String> literals = new ArrayList<>(List.of(""));
        Predicate<BigDecimal> condition = null;
        Matcher token = TOKEN.matcher(formatCode);
        while (token.find()) {
            String code = token.group("code");
            if (token.group("operator") != null) {
                condition = createCondition(token.group("operator"), new BigDecimal(token.group("bound")));
            } else if (code == null || (code.matches("(?i)[dmyhs]") && PLACEHOLDER.matchesAnyOf(codes))) {
                literals.add(literals.removeLast()
                        + Stream.of("quoted", "escaped", "currency", "plain", "code")
                                .map(token::group)
                                .filter(Objects::nonNull)
                                .findFirst()
                                .orElse(""));
            } else if (code.equals(";")) {
                sections.add(new Section(codes.toString(), literals, condition));
                codes.setLength(0);
                literals = new ArrayList<>(List.of(""));
                condition = null;
            } else {
                codes.append(
                        code.equalsIgnoreCase("general")
                                ? '#'
                                : code.toLowerCase(Locale.ROOT).charAt(0));
                literals.add("");
            }
        }
        sections.add(new Section(codes.toString(), literals, condition));
        return new CellFormat(sections);
    }

    Section selectSection(BigDecimal number) {
        Section first = sections.getFirst();
        // Without a condition, the further sections only decorate a negative number or zero.
        if (first.condition == null && !first.codes.isEmpty()) {
            return first;
        }
        for (int index = 0; index < sections.size(); index++) {
            Section section = sections.get(index);
            boolean matchesSign = index == 0
                    ? number.signum() > 0 || sections.size() < 3
                    : index > 1
                            || number.signum() < 0
                            || sections.size() < 3
                            || sections.get(2).codes.contains("@");
            if (section.condition == null ? matchesSign : section.condition.test(number)) {
                return section;
            }
        }
        return new Section("", List.of(""), null);
    }

    String formatText(String text) {
        Section last = sections.getLast();
        return last.codes.equals("@") && !text.isEmpty() ? String.join(text, last.literals) : text;
    }

    /** {@code operator} is a comparison such as {@code >=} or {@code <>}. */
    static Predicate<BigDecimal> createCondition(String operator, BigDecimal bound) {
        return number -> operator.indexOf("<=>".charAt(number.subtract(bound).signum() + 1)) >= 0;
    }

    private static String formatDigits(BigDecimal number) {
        return number.round(PRECISION).stripTrailingZeros().toPlainString();
    }
}
