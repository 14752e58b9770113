package io.bwbroker.lab.audit;

import io.bwbroker.lab.audit.Violation.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts all violations and keeps the first few of each promise. Thread-safe. */
final class ViolationLog {
    private static final int MAX_EXAMPLES_PER_PROMISE = 20;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final List<Violation> examples = new ArrayList<>();

    void add(Promise promise, String subject, String detail) {
        add(new Violation(promise, subject, detail));
    }

    synchronized void add(Violation violation) {
        if (counts.merge(violation.promise(), 1L, Long::sum) <= MAX_EXAMPLES_PER_PROMISE) {
            examples.add(violation);
        }
    }

    synchronized Map<Promise, Long> getCounts() {
        return new EnumMap<>(counts);
    }

    synchronized List<Violation> listExamples() {
        return examples.stream()
                .sorted(Comparator.comparing(Violation::promise).thenComparing(Violation::subject))
                .toList();
    }
}
