package io.bwbroker.lab.chaos;

/** Ends a scenario before its audit. */
final class ScenarioException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ScenarioResult.Status status;

    private ScenarioException(ScenarioResult.Status status, String message) {
        super(message);
        this.status = status;
    }

    static ScenarioException createFailure(String message) {
        return new ScenarioException(ScenarioResult.Status.FAILED, message);
    }

    /** This machine or topology cannot provide the fault. */
    static ScenarioException createSkip(String reason) {
        return new ScenarioException(ScenarioResult.Status.SKIPPED, reason);
    }

    ScenarioResult.Status getStatus() {
        return status;
    }
}
