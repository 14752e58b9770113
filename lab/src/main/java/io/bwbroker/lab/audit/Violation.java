package io.bwbroker.lab.audit;

/** {@code subject} is the reservation, link or domain that breaks the promise. */
public record Violation(Promise promise, String subject, String detail) {
    public enum Promise {
        CAPACITY("no link is overbooked"),
        DURABILITY("a confirmed reservation is committed in every domain"),
        HOLDS("every hold is resolved within 10 s"),
        CHARGES("one charge per domain if confirmed, none otherwise"),
        IDEMPOTENCE("a retry returns the original outcome");

        final String description;

        Promise(String description) {
            this.description = description;
        }
    }
}
