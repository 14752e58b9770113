package io.bwbroker.core.model.routing;

/** Limits the work of route searches, which is exponential in the worst case. A step is the inspection of one arc. */
public final class SearchBudget {
    /** A search ended without a result, so a route may exist. */
    public static final class ExceededException extends Exception {
        private static final long serialVersionUID = 1;

        ExceededException(String message) {
            super(message);
        }
    }

    private final long maxStepCount;
    private long stepCount;

    public SearchBudget(long maxStepCount) {
        this.maxStepCount = maxStepCount;
    }

    public long getStepCount() {
        return stepCount;
    }

    void addSteps(int count) throws ExceededException {
        stepCount += count;
        if (stepCount > maxStepCount) {
            throw new ExceededException("the next route was not found within " + maxStepCount + " steps");
        }
    }
}
