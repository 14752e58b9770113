package io.bwbroker.core.model.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A set of ID sequences. Each node stands for one prefix, and is compared by identity. */
final class PrefixTree {
    private final Map<String, PrefixTree> children = new HashMap<>(2);
    private boolean terminal;

    /** Returns the child of {@code node} for {@code id}, or null if no sequence has that prefix. */
    static @Nullable PrefixTree findChild(@Nullable PrefixTree node, String id) {
        return node == null ? null : node.children.get(id);
    }

    /** Returns whether the prefix of {@code node} is a whole sequence of the set. */
    static boolean isTerminal(@Nullable PrefixTree node) {
        return node != null && node.terminal;
    }

    void addSequence(List<String> ids) {
        PrefixTree node = this;
        for (String id : ids) {
            node = node.children.computeIfAbsent(id, _ -> new PrefixTree());
        }
        node.terminal = true;
    }

    boolean isEmpty() {
        return !terminal && children.isEmpty();
    }

    boolean containsSequence(List<String> ids) {
        PrefixTree node = this;
        for (String id : ids) {
            node = findChild(node, id);
        }
        return isTerminal(node);
    }
}
