package io.bwbroker.lab.chaos;

import io.bwbroker.lab.audit.AuditReport;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * @param problems why the scenario failed or was skipped
 * @param audit null if the scenario ended early
 */
record ScenarioResult(
        String scenario,
        Status status,
        double elapsedS,
        Map<String, Object> figures,
        List<String> problems,
        @Nullable AuditReport audit) {
    enum Status {
        PASSED,
        FAILED,
        SKIPPED
    }

    void print(PrintWriter output) {
        output.printf(Locale.ROOT, "%-7s %s (%.0f s)%n", status, scenario, elapsedS);
        if (!figures.isEmpty()) {
            output.println(figures.entrySet().stream()
                    .map(figure -> figure.getKey() + "=" + figure.getValue())
                    .collect(Collectors.joining(" ", "        ", "")));
        }
        problems.forEach(problem -> output.println("        " + problem));
        if (audit != null && !audit.isClean()) {
            audit.print(output);
        }
        output.flush();
    }
}
