package io.bwbroker.simulation.scenario;

import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Estimates the heap that a broker retains, without its store. */
final class RetainedSize {
    private static final int OBJECT_BYTES = 32;

    private record Reference(Object target, String fieldName) {}

    private RetainedSize() {}

    /** Returns the bytes by the nearest collection or array field through which they are reached. */
    static Map<String, Long> measureBytes(Object root) {
        Map<String, Long> bytesByField = new TreeMap<>();
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Reference> queue = new ArrayDeque<>();
        queue.add(new Reference(root, ""));
        while (!queue.isEmpty()) {
            Reference next = queue.remove();
            Object target = next.target;
            if (target == null || !visited.add(target) || isExternal(target.getClass())) {
                continue;
            }
            long byteCount = OBJECT_BYTES;
            switch (target) {
                case MessageLite message -> byteCount += message.getSerializedSize();
                case ByteString bytes -> byteCount += bytes.size();
                case String text -> byteCount += text.length();
                case Object[] elements -> {
                    for (Object element : elements) {
                        queue.add(new Reference(element, next.fieldName));
                    }
                }
                case Collection<?> elements -> queue.add(new Reference(elements.toArray(), next.fieldName));
                case Multimap<?, ?> map -> queue.add(new Reference(map.asMap(), next.fieldName));
                case Map<?, ?> map -> {
                    queue.add(new Reference(map.keySet().toArray(), next.fieldName));
                    queue.add(new Reference(map.values().toArray(), next.fieldName));
                }
                default -> {
                    byteCount += target.getClass().isArray() ? Array.getLength(target) : 0;
                    addFields(next, queue);
                }
            }
            bytesByField.merge(next.fieldName, byteCount, Long::sum);
        }
        return bytesByField;
    }

    private static boolean isExternal(Class<?> type) {
        return type.getName().startsWith("io.bwbroker.simulation.");
    }

    private static void addFields(Reference owner, Deque<Reference> queue) {
        for (Class<?> type = owner.target.getClass(); !type.getModule().isNamed(); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
                    field.setAccessible(true);
                    try {
                        Object value = field.get(owner.target);
                        boolean isContainer =
                                value instanceof Collection || value instanceof Map || value instanceof Object[];
                        queue.add(new Reference(
                                value, isContainer ? type.getSimpleName() + "." + field.getName() : owner.fieldName));
                    } catch (IllegalAccessException e) {
                        throw new LinkageError("cannot read field=" + field, e);
                    }
                }
            }
        }
    }
}
