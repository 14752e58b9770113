package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.schedule.Row.Display;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A rule of a worksheet's conditional formatting that strikes text through. It evaluates the usual formulas, which compare a cell
 * with a constant. Any other makes the cells of its {@code ranges} uncertain.
 *
 * @param formula as for the first cell of the first of {@code ranges}
 */
record StrikeRule(List<List<CellPosition>> ranges, String formula) {
    private static final String REFERENCE = "(?<reference>\\$?[A-Z]{1,3}\\$?\\d{1,7})";
    private static final String NUMBER = "-?\\d{1,20}(?:\\.\\d{1,20})?";
    private static final Pattern COMPARISON = Pattern.compile(
            REFERENCE + "(?: *(?<operator>[<>=]{1,2}) *(?:\"(?<text>[^\"]*)\"|(?<flag>TRUE|FALSE)(?:\\(\\))?|(?<number>"
                    + NUMBER + ")))?");
    private static final Pattern SEARCH = Pattern.compile(
            "(?:NOT\\(ISERROR\\(|ISNUMBER\\()?SEARCH\\(\\(?\"(?<text>[^\"*?~]*)\"\\)?, *\\(?" + REFERENCE + "\\)+");
    private static final Pattern JUNCTION = Pattern.compile("(AND|OR)\\(([^()]*)\\)");
    private static final Map<String, String> OPERATORS_BY_NAME = Map.of(
            "equal",
            "=",
            "notEqual",
            "<>",
            "lessThan",
            "<",
            "lessThanOrEqual",
            "<=",
            "greaterThan",
            ">",
            "greaterThanOrEqual",
            ">=");

    /** Excel stores a rule that refers to another sheet in an extension, with its own style and other element names. */
    static List<StrikeRule> readRules(XmlElement worksheet, XmlElement styleSheet) {
        List<XmlElement> styles = styleSheet.getChild("dxfs").children();
        Stream<XmlElement> extensions = worksheet.getChild("extLst").children().stream()
                .map(extension -> extension.getChild("conditionalFormattings"));
        List<StrikeRule> rules = new ArrayList<>();
        for (XmlElement formatting : Stream.concat(Stream.of(worksheet), extensions)
                .flatMap(parent -> parent.streamChildren("conditionalFormatting"))
                .toList()) {
            String ranges = (formatting.getAttribute("sqref")
                            + formatting.getChild("sqref").text())
                    .strip();
            for (XmlElement rule : formatting.streamChildren("cfRule").toList()) {
                boolean shared = !rule.getAttribute("dxfId").isEmpty() && rule.getNumber("dxfId") < styles.size();
                XmlElement style = shared ? styles.get(rule.getNumber("dxfId")) : rule.getChild("dxf");
                if (WorkbookCells.isStruck(style.getChild("font"))) {
                    rules.add(new StrikeRule(
                            Stream.of(ranges.split(" +"))
                                    .map(CellPosition::parseCorners)
                                    .toList(),
                            createFormula(
                                    rule, ranges.replaceFirst("[: ].*", "").replace("$", ""))));
                }
            }
        }
        return rules;
    }

    /** Marks the non-empty cells of {@code row} that this rule strikes through, or may. */
    void markCells(Row row, Map<Long, Row> rowsByNumber) {
        for (int index = 0; index < row.values().size(); index++) {
            var position = new CellPosition(index, row.number());
            if (!row.getCell(index).isEmpty() && containsCell(position)) {
                Optional<Boolean> struck =
                        evaluateFormula(formula, reference -> findCell(reference, position, rowsByNumber));
                if (struck.orElse(true)) {
                    row.values()
                            .set(
                                    index,
                                    new Row.Value(
                                            row.getCell(index),
                                            struck.isPresent() ? Display.STRUCK : Display.MAYBE_STRUCK));
                }
            }
        }
    }

    private static String createFormula(XmlElement rule, String firstCell) {
        String formula = (rule.getChild("formula").text() + rule.getChild("f").text())
                .strip()
                .replaceFirst("^=", "");
        return rule.getAttribute("type").equals("cellIs")
                ? firstCell + OPERATORS_BY_NAME.getOrDefault(rule.getAttribute("operator"), "?") + formula
                : formula;
    }

    private boolean containsCell(CellPosition cell) {
        return ranges.stream()
                .anyMatch(corners -> corners.getFirst().columnIndex() <= cell.columnIndex()
                        && cell.columnIndex() <= corners.getLast().columnIndex()
                        && corners.getFirst().rowNumber() <= cell.rowNumber()
                        && cell.rowNumber() <= corners.getLast().rowNumber());
    }

    /** Returns the text that {@code reference} names when the rule is applied at {@code position}, or nothing outside the table. */
    private Optional<String> findCell(String reference, CellPosition position, Map<Long, Row> rowsByNumber) {
        CellPosition anchor = ranges.getFirst().getFirst();
        CellPosition named = CellPosition.parseReference(reference.replace("$", ""));
        int columnIndex =
                named.columnIndex() + (reference.startsWith("$") ? 0 : position.columnIndex() - anchor.columnIndex());
        long rowNumber =
                named.rowNumber() + (reference.lastIndexOf('$') > 0 ? 0 : position.rowNumber() - anchor.rowNumber());
        return Optional.ofNullable(rowsByNumber.get(rowNumber))
                .filter(row -> columnIndex >= 0 && columnIndex < row.values().size())
                .map(row -> row.getCell(columnIndex));
    }

    /** Returns nothing if the result is unknown. */
    private static Optional<Boolean> evaluateFormula(String formula, Function<String, Optional<String>> findCell) {
        Matcher junction = JUNCTION.matcher(formula);
        if (junction.matches()) {
            boolean decisive = junction.group(1).equals("OR");
            List<Optional<Boolean>> operands = Stream.of(junction.group(2).split(","))
                    .map(operand -> evaluateFormula(operand.strip(), findCell))
                    .toList();
            return operands.contains(Optional.<Boolean>empty())
                    ? Optional.empty()
                    : Optional.of(operands.contains(Optional.of(decisive)) == decisive);
        }
        Matcher search = SEARCH.matcher(formula);
        if (search.matches()) {
            return findCell.apply(search.group("reference"))
                    .map(cell -> cell.toLowerCase(Locale.ROOT)
                            .contains(search.group("text").toLowerCase(Locale.ROOT)));
        }
        Matcher comparison = COMPARISON.matcher(formula);
        return comparison.matches()
                ? findCell.apply(comparison.group("reference")).flatMap(cell -> compareCell(cell, comparison))
                : Optional.empty();
    }

    private static Optional<Boolean> compareCell(String cell, Matcher comparison) {
        String operator = comparison.group("operator");
        if (operator == null) {
            return Optional.of(cell.matches("true|1")).filter(set -> set || cell.matches("|false|0"));
        }
        if (comparison.group("number") != null) {
            return Optional.of(cell.isEmpty() ? "0" : cell)
                    .filter(number -> number.matches(NUMBER))
                    .map(number -> CellFormat.createCondition(operator, new BigDecimal(comparison.group("number")))
                            .test(new BigDecimal(number)));
        }
        String constant = comparison.group(comparison.group("text") != null ? "text" : "flag");
        return Optional.of(cell.equalsIgnoreCase(constant) == operator.equals("="))
                .filter(_ -> operator.matches("=|<>"));
    }
}
