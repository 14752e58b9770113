package io.bwbroker.image;

import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import java.util.zip.CRC32C;
import org.graalvm.nativeimage.PinnedObject;
import org.graalvm.nativeimage.c.function.CFunction;

/** Checksums the log's sectors and record batches with the processor's instruction, as a JVM does. The builder would use lookup tables. */
@TargetClass(CRC32C.class)
final class Crc32cSubstitution {
    private static final class NativeFunctions {
        @CFunction(value = "update_crc32c", transition = CFunction.Transition.NO_TRANSITION)
        static native int updateChecksum(int checksum, long address, int length);
    }

    private Crc32cSubstitution() {}

    @Substitute
    static int updateDirectByteBuffer(int checksum, long address, int startIndex, int endIndex) {
        return NativeFunctions.updateChecksum(checksum, address + startIndex, endIndex - startIndex);
    }

    @Substitute
    static int updateBytes(int checksum, byte[] bytes, int startIndex, int endIndex) {
        try (PinnedObject pinned = PinnedObject.create(bytes)) {
            return updateDirectByteBuffer(
                    checksum, pinned.addressOfArrayElement(0).rawValue(), startIndex, endIndex);
        }
    }
}
