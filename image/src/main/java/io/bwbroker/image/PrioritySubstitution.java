package io.bwbroker.image;

import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import org.graalvm.nativeimage.c.function.CFunction;

/** Lets the state thread change its nice value, for which Java has no call. */
@TargetClass(className = "io.bwbroker.node.StateThreadPriority")
final class PrioritySubstitution {
    private static final class NativeFunctions {
        @CFunction("change_nice_value")
        static native int changeNiceValue(int change);
    }

    private PrioritySubstitution() {}

    @Substitute
    static boolean changeNiceValue(int change) {
        return NativeFunctions.changeNiceValue(change) == 0;
    }
}
