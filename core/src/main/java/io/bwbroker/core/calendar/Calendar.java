package io.bwbroker.core.calendar;

import org.jspecify.annotations.Nullable;

/**
 * Load as a step function of time. It is an AVL tree of the changes in load, in which each node knows the sum and the
 * greatest prefix sum of its subtree, so that an update and a peak query take O(log n). Intervals are half-open.
 */
public final class Calendar {
    private static final class Node {
        final long timeS;
        long change;
        long sum;
        long maxPrefixSum;
        int height;

        @Nullable
        Node left;

        @Nullable
        Node right;

        Node(long timeS, long change) {
            this.timeS = timeS;
            this.change = change;
        }
    }

    private @Nullable Node root;
    private long horizonS = Long.MIN_VALUE;
    private long loadAtHorizon;

    /** Adds {@code load}, which is negative to remove an earlier addition. */
    public void add(long startS, long endS, long load) {
        addChange(startS, load);
        addChange(endS, -load);
    }

    /** Returns the greatest load in a non-empty interval. Time before the horizon has the load at the horizon. */
    public long getPeak(long startS, long endS) {
        long load = loadAtHorizon;
        Node split = root;
        while (split != null && (split.timeS <= startS || split.timeS >= endS)) {
            if (split.timeS <= startS) {
                load += getSum(split.left) + split.change;
                split = split.right;
            } else {
                split = split.left;
            }
        }
        if (split == null) {
            return load;
        }
        long loadAtSplit = load + getSum(split.left) + split.change;
        return Math.max(getPeakFrom(split.left, startS, load), getPeakUntil(split.right, endS, loadAtSplit));
    }

    /** Forgets the shape of the load before {@code newHorizonS}. */
    public void prune(long newHorizonS) {
        horizonS = Math.max(horizonS, newHorizonS);
        while (root != null) {
            Node first = findFirst(root);
            if (first.timeS > horizonS) {
                return;
            }
            loadAtHorizon += first.change;
            root = removeFirst(root);
        }
    }

    /** Removes all load, and the horizon. */
    public void clear() {
        root = null;
        horizonS = Long.MIN_VALUE;
        loadAtHorizon = 0;
    }

    private void addChange(long timeS, long change) {
        if (timeS <= horizonS) {
            loadAtHorizon += change;
        } else if (change != 0) {
            root = addChange(root, timeS, change);
        }
    }

    /** Returns the peak from {@code startS} to the end of the subtree. {@code load} is the load before the subtree. */
    private static long getPeakFrom(@Nullable Node subtree, long startS, long load) {
        long peak = Long.MIN_VALUE;
        for (Node node = subtree; node != null; ) {
            long loadAtNode = load + getSum(node.left) + node.change;
            if (node.timeS <= startS) {
                load = loadAtNode;
                node = node.right;
            } else {
                peak = Math.max(peak, loadAtNode + getMaxPrefixSum(node.right));
                node = node.left;
            }
        }
        return Math.max(peak, load);
    }

    /** Returns the peak from just before the subtree, where the load is {@code load}, until {@code endS}. */
    private static long getPeakUntil(@Nullable Node subtree, long endS, long load) {
        long peak = load;
        for (Node node = subtree; node != null; ) {
            if (node.timeS >= endS) {
                node = node.left;
            } else {
                peak = Math.max(peak, load + getMaxPrefixSum(node.left));
                load += getSum(node.left) + node.change;
                peak = Math.max(peak, load);
                node = node.right;
            }
        }
        return peak;
    }

    private static @Nullable Node addChange(@Nullable Node node, long timeS, long change) {
        if (node == null) {
            return updateNode(new Node(timeS, change));
        }
        if (timeS < node.timeS) {
            node.left = addChange(node.left, timeS, change);
        } else if (timeS > node.timeS) {
            node.right = addChange(node.right, timeS, change);
        } else {
            node.change += change;
            if (node.change == 0) {
                return removeRoot(node);
            }
        }
        return rebalanceNode(node);
    }

    private static @Nullable Node removeRoot(Node node) {
        if (node.right == null) {
            return node.left;
        }
        Node successor = findFirst(node.right);
        successor.right = removeFirst(node.right);
        successor.left = node.left;
        return rebalanceNode(successor);
    }

    private static Node findFirst(Node node) {
        return node.left == null ? node : findFirst(node.left);
    }

    private static @Nullable Node removeFirst(Node node) {
        if (node.left == null) {
            return node.right;
        }
        node.left = removeFirst(node.left);
        return rebalanceNode(node);
    }

    private static Node rebalanceNode(Node node) {
        Node left = node.left;
        Node right = node.right;
        if (left != null && left.height > getHeight(right) + 1) {
            boolean inner = getHeight(left.right) > getHeight(left.left);
            return rotateRight(node, inner && left.right != null ? rotateLeft(left, left.right) : left);
        }
        if (right != null && right.height > getHeight(left) + 1) {
            boolean inner = getHeight(right.left) > getHeight(right.right);
            return rotateLeft(node, inner && right.left != null ? rotateRight(right, right.left) : right);
        }
        return updateNode(node);
    }

    private static Node rotateRight(Node node, Node left) {
        node.left = left.right;
        left.right = updateNode(node);
        return updateNode(left);
    }

    private static Node rotateLeft(Node node, Node right) {
        node.right = right.left;
        right.left = updateNode(node);
        return updateNode(right);
    }

    private static Node updateNode(Node node) {
        long sumThroughNode = getSum(node.left) + node.change;
        node.sum = sumThroughNode + getSum(node.right);
        node.maxPrefixSum = Math.max(getMaxPrefixSum(node.left), sumThroughNode + getMaxPrefixSum(node.right));
        node.height = 1 + Math.max(getHeight(node.left), getHeight(node.right));
        return node;
    }

    private static long getSum(@Nullable Node node) {
        return node == null ? 0 : node.sum;
    }

    /** The empty prefix counts, so the result is never negative. */
    private static long getMaxPrefixSum(@Nullable Node node) {
        return node == null ? 0 : node.maxPrefixSum;
    }

    private static int getHeight(@Nullable Node node) {
        return node == null ? 0 : node.height;
    }
}
