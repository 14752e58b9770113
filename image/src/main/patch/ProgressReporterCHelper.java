package com.oracle.svm.hosted;

/** Replaces the builder's class of this name, which loads a library from a GraalVM installation for its progress report. */
public final class ProgressReporterCHelper {
    private ProgressReporterCHelper() {}

    /** -1 means unknown. */
    public static long getPeakRSS() {
        return -1;
    }

    public static int getTerminalWindowColumnsClamped() {
        return 120;
    }
}
