package io.bwbroker.core.model.calendar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * A node of a B+ tree that maps times to changes in load. An inner node has the sum and the greatest prefix sum of each child,
 * so that a peak query takes O(log n). A change takes 16 bytes, in arrays that are at most a few elements too long.
 */
final class ChangeTree {
    private static final int MAX_SIZE = 48;
    private static final int GROWTH = 4;
    private static final long[] NO_VALUES = {};
    private static final ChangeTree[] NO_CHILDREN = {};

    /** The load at the present position of a query, and the greatest load before it. */
    static final class Cursor {
        long load;
        long peak = Long.MIN_VALUE;
    }

    private final boolean leaf;
    /** Ascending. In an inner node, a lower bound of each child's times. */
    private long[] changeTimesS = NO_VALUES;
    /** The change at each time, or the sum of each child. */
    private long[] sums = NO_VALUES;
    /** Of each child, the greatest sum of the changes before one of its times. */
    private long[] peaks = NO_VALUES;

    private ChangeTree[] children = NO_CHILDREN;
    private int size;
    /** Whether the parent's sum and peak for this node are outdated. */
    private boolean dirty = true;

    ChangeTree(boolean leaf) {
        this.leaf = leaf;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Returns whether a node that is being built has all its elements. It keeps space for a few more. */
    boolean isFilled() {
        return size == MAX_SIZE - GROWTH;
    }

    /** Adds the latest change to a leaf that is being built. */
    void appendChange(long timeS, long change) {
        if (size == changeTimesS.length) {
            changeTimesS = Arrays.copyOf(changeTimesS, MAX_SIZE - GROWTH);
            sums = Arrays.copyOf(sums, changeTimesS.length);
        }
        changeTimesS[size] = timeS;
        sums[size++] = change;
    }

    /** Returns the root above {@code nodes}, which are of one level and in ascending order. */
    static ChangeTree joinNodes(List<ChangeTree> nodes) {
        if (nodes.size() == 1) {
            return nodes.getFirst();
        }
        List<ChangeTree> parents = new ArrayList<>();
        for (ChangeTree node : nodes) {
            if (parents.isEmpty() || parents.getLast().isFilled()) {
                parents.add(new ChangeTree(false));
            }
            parents.getLast().insertChild(parents.getLast().size, node);
        }
        return joinNodes(parents);
    }

    /** Call {@link #updateSums} on the result. */
    ChangeTree copy() {
        ChangeTree copy = new ChangeTree(leaf);
        copy.size = size;
        copy.changeTimesS = changeTimesS.clone();
        copy.sums = sums.clone();
        if (!leaf) {
            copy.peaks = peaks.clone();
            copy.children = children.clone();
            for (int index = 0; index < size; index++) {
                copy.children[index] = children[index].copy();
            }
        }
        return copy;
    }

    long sumChanges() {
        return Arrays.stream(sums, 0, size).sum();
    }

    /** Adds a change to the tree that has this root, and returns the new root. Call {@link #updateSums} before a query. */
    ChangeTree addChange(long timeS, long change) {
        addToSubtree(timeS, change);
        if (size > MAX_SIZE) {
            ChangeTree root = new ChangeTree(false);
            root.insertChild(0, this);
            root.insertChild(1, splitOffUpperHalf());
            return root;
        }
        return !leaf && size == 1 ? children[0] : size == 0 ? new ChangeTree(true) : this;
    }

    /** Returns the leaf with the earliest time, which {@link #getFirstTimeS} and {@link #getFirstChange} describe. */
    ChangeTree findFirstLeaf() {
        return leaf ? this : children[0].findFirstLeaf();
    }

    long getFirstTimeS() {
        return changeTimesS[0];
    }

    long getFirstChange() {
        return sums[0];
    }

    /** Updates the sums and peaks of the children that have changed. */
    void updateSums() {
        for (int index = 0; !leaf && index < size; index++) {
            ChangeTree child = children[index];
            if (child.dirty) {
                child.updateSums();
                long sum = 0;
                long peak = 0;
                for (int childIndex = 0; childIndex < child.size; childIndex++) {
                    peak = Math.max(peak, child.leaf ? sum : sum + child.peaks[childIndex]);
                    sum += child.sums[childIndex];
                }
                sums[index] = sum;
                peaks[index] = peak;
                child.dirty = false;
            }
        }
    }

    /** Moves {@code cursor} over the changes before {@code endS}. All times of this node are below {@code boundS}. */
    void advanceCursor(Cursor cursor, long startS, long endS, long boundS) {
        for (int index = 0; index < size && changeTimesS[index] < endS; index++) {
            long nextS = leaf ? changeTimesS[index] + 1 : index + 1 < size ? changeTimesS[index + 1] : boundS;
            if (nextS - 1 <= startS) {
                cursor.load += sums[index];
            } else if (changeTimesS[index] > startS && nextS <= endS) {
                cursor.peak = Math.max(cursor.peak, leaf ? cursor.load : cursor.load + peaks[index]);
                cursor.load += sums[index];
            } else {
                children[index].advanceCursor(cursor, startS, endS, nextS);
            }
        }
    }

    /** Returns the nearest time after {@code timeS} if {@code step} is 1, or before it if it is -1. */
    OptionalLong findNearestTimeS(long timeS, int step) {
        for (int index = Math.max(0, findFloorIndex(timeS)); index >= 0 && index < size; index += step) {
            OptionalLong nearestS = !leaf
                    ? children[index].findNearestTimeS(timeS, step)
                    : Long.compare(changeTimesS[index], timeS) == step
                            ? OptionalLong.of(changeTimesS[index])
                            : OptionalLong.empty();
            if (nearestS.isPresent()) {
                return nearestS;
            }
        }
        return OptionalLong.empty();
    }

    private void addToSubtree(long timeS, long change) {
        dirty = true;
        int index = findFloorIndex(timeS);
        if (!leaf) {
            index = Math.max(0, index);
            changeTimesS[index] = Math.min(changeTimesS[index], timeS);
            children[index].addToSubtree(timeS, change);
            rebalanceChild(index);
        } else if (index < 0 || changeTimesS[index] != timeS) {
            moveTail(index + 1, 1);
            changeTimesS[index + 1] = timeS;
            sums[index + 1] = change;
        } else {
            sums[index] += change;
            if (sums[index] == 0) {
                moveTail(index + 1, -1);
            }
        }
    }

    /** Returns the index of the last time up to {@code timeS}, or -1. A binary search mispredicts more branches, and waits for each cache line in turn. */
    private int findFloorIndex(long timeS) {
        int count = 0;
        while (count < size && changeTimesS[count] <= timeS) {
            count++;
        }
        return count - 1;
    }

    private void rebalanceChild(int index) {
        int childSize = children[index].size;
        int leftIndex = Math.max(0, index - 1);
        if (childSize > MAX_SIZE) {
            insertChild(index + 1, children[index].splitOffUpperHalf());
        } else if (childSize == 0) {
            moveTail(index + 1, -1);
        } else if (childSize < MAX_SIZE / 4
                && size > 1
                && children[leftIndex].size + children[leftIndex + 1].size <= MAX_SIZE) {
            children[leftIndex].appendElements(children[leftIndex + 1], 0);
            moveTail(leftIndex + 2, -1);
        }
    }

    private ChangeTree splitOffUpperHalf() {
        ChangeTree upper = new ChangeTree(leaf);
        upper.appendElements(this, size / 2);
        setSize(size / 2);
        return upper;
    }

    private void insertChild(int index, ChangeTree child) {
        moveTail(index, 1);
        changeTimesS[index] = child.changeTimesS[0];
        children[index] = child;
    }

    private void appendElements(ChangeTree source, int sourceIndex) {
        int index = size;
        setSize(size + source.size - sourceIndex);
        copyElements(source, sourceIndex, index, size - index);
        dirty = true;
    }

    /** Moves the elements from {@code index} on by {@code distance}, which is 1 or -1. */
    private void moveTail(int index, int distance) {
        int count = size - index;
        setSize(Math.max(size, size + distance));
        copyElements(this, index, index + distance, count);
        setSize(index + distance + count);
    }

    private void copyElements(ChangeTree source, int sourceIndex, int index, int count) {
        System.arraycopy(source.changeTimesS, sourceIndex, changeTimesS, index, count);
        System.arraycopy(source.sums, sourceIndex, sums, index, count);
        if (!leaf) {
            System.arraycopy(source.peaks, sourceIndex, peaks, index, count);
            System.arraycopy(source.children, sourceIndex, children, index, count);
        }
    }

    private void setSize(int newSize) {
        size = newSize;
        if (size > changeTimesS.length || size + 2 * GROWTH < changeTimesS.length) {
            changeTimesS = Arrays.copyOf(changeTimesS, size + GROWTH);
            sums = Arrays.copyOf(sums, changeTimesS.length);
            if (!leaf) {
                peaks = Arrays.copyOf(peaks, changeTimesS.length);
                children = Arrays.copyOf(children, changeTimesS.length);
            }
        }
    }
}
