package io.bwbroker.core.origin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An origin's credits and its use of them, as a tree of the prefixes of its routes. */
final class RouteCredits {
    /** The first domains of one or more routes. */
    static final class Prefix {
        private final @Nullable Prefix parent;
        private final Map<String, Prefix> children = new HashMap<>();
        private int credit = Integer.MAX_VALUE;
        private int activeCount;

        private Prefix(@Nullable Prefix parent) {
            this.parent = parent;
        }

        void addActiveCount(int change) {
            for (Prefix prefix = this; prefix != null; prefix = prefix.parent) {
                prefix.activeCount += change;
            }
        }

        /** Also forgets the prefixes that no request uses, which bounds the tree. */
        private void clearCredits() {
            credit = Integer.MAX_VALUE;
            children.values().removeIf(child -> child.activeCount == 0);
            children.values().forEach(Prefix::clearCredits);
        }
    }

    private final Prefix root = new Prefix(null);

    /** Replaces all credits. */
    void setCredits(Map<List<String>, Integer> creditsByPrefix) {
        root.clearCredits();
        creditsByPrefix.forEach((domains, credit) -> getPrefix(domains).credit = credit);
    }

    /** The result stays in the tree for as long as its active count is positive. */
    Prefix getPrefix(List<String> domains) {
        Prefix prefix = root;
        for (String domain : domains) {
            Prefix parent = prefix;
            prefix = parent.children.computeIfAbsent(domain, _ -> new Prefix(parent));
        }
        return prefix;
    }

    /** Returns whether every prefix of the route through {@code domains} has unused credit. */
    boolean hasCredit(List<String> domains) {
        Prefix prefix = root;
        for (String domain : domains) {
            prefix = prefix.children.get(domain);
            if (prefix == null) {
                return true;
            }
            if (prefix.activeCount >= prefix.credit) {
                return false;
            }
        }
        return true;
    }
}
