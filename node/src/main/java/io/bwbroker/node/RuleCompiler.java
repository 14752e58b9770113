package io.bwbroker.node;

import io.bwbroker.core.admission.RuleSet;
import io.bwbroker.proto.Admission;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Compiles admission rules on a worker thread. Only the state thread calls it. */
final class RuleCompiler {
    private final Executor worker;
    private volatile @Nullable Admission latestAdmission;

    RuleCompiler(Executor worker) {
        this.worker = worker;
    }

    /** Returns whether the rules of {@code admission} are compiled, and has them compiled if not. */
    @SuppressWarnings("ReferenceEquality") // RuleSet also identifies rules by reference.
    boolean prepareRules(Admission admission) {
        if (RuleSet.isCompiled(admission)) {
            return true;
        }
        if (admission != latestAdmission) {
            latestAdmission = admission;
            worker.execute(() -> {
                // A node that replays many changes of the terms compiles only the last.
                if (admission == latestAdmission) {
                    RuleSet.compile(admission);
                }
            });
        }
        return false;
    }
}
