package io.bwbroker.core.model.codec;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Shares the strings of the names in attempts, so that a setup neither allocates nor hashes them. A slot holds the last name that
 * mapped to it, which bounds the memory. Strings are immutable, so any thread may call it: a race only causes a miss.
 */
final class NameCache {
    private static final @Nullable String[] NAMES = new String[4096];

    private NameCache() {}

    /** The bytes are ASCII. */
    static String getName(byte[] bytes, int offset, int length) {
        int hash = 0;
        for (int index = offset; index < offset + length; index++) {
            hash = 31 * hash + bytes[index];
        }
        int slot = (hash ^ (hash >>> 12)) & (NAMES.length - 1);
        String name = NAMES[slot];
        if (name == null || !hasBytes(name, bytes, offset, length)) {
            name = new String(bytes, offset, length, StandardCharsets.ISO_8859_1);
            NAMES[slot] = name;
        }
        return name;
    }

    static boolean hasBytes(String name, byte[] bytes, int offset, int length) {
        if (name.length() != length) {
            return false;
        }
        for (int index = 0; index < length; index++) {
            if (name.charAt(index) != bytes[offset + index]) {
                return false;
            }
        }
        return true;
    }
}
