package io.bwbroker.core.model.calendar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * Load as a step function of time. Intervals are half-open. Additions wait in a buffer until a query needs them, so that
 * a node with cold caches walks the tree once for many of them. See journal/decisions/compact-calendars.md.
 */
public final class Calendar {
    private static final int MAX_BUFFERED_COUNT = 1024;
    private static final int VALUES_PER_ADDITION = 3;

    /** Collects all changes after a horizon in linear time. The load ends at 0, so they also determine the load at the horizon. */
    public static final class Builder {
        private final List<ChangeTree> leaves = new ArrayList<>(List.of(new ChangeTree(true)));

        /** {@code timeS} is later than that of every earlier call, and {@code change} is not 0. */
        public void appendChange(long timeS, long change) {
            if (leaves.getLast().isFilled()) {
                leaves.add(new ChangeTree(true));
            }
            leaves.getLast().appendChange(timeS, change);
        }

        ChangeTree buildTree() {
            return ChangeTree.joinNodes(leaves);
        }
    }

    private ChangeTree tree = new ChangeTree(true);
    private long horizonS = Long.MIN_VALUE;
    private long loadAtHorizon;
    /** The start, end and load of each addition that is not in the tree. */
    private long[] buffer = {};

    private int bufferLength;
    private long peakBound;

    /** Adds {@code load}, which is negative to remove an earlier addition. */
    public void add(long startS, long endS, long load) {
        if (load == 0) {
            return;
        }
        if (bufferLength == MAX_BUFFERED_COUNT * VALUES_PER_ADDITION) {
            applyBuffer();
        } else if (bufferLength == buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(VALUES_PER_ADDITION, 2 * bufferLength));
        }
        buffer[bufferLength++] = startS;
        buffer[bufferLength++] = endS;
        buffer[bufferLength++] = load;
        peakBound += Math.max(0, load);
    }

    /** Returns a load that no time exceeds, in constant time. */
    public long getPeakBound() {
        return peakBound;
    }

    /** Returns the greatest load in a non-empty interval. Time before the horizon has the load at the horizon. */
    public long getPeak(long startS, long endS) {
        applyBuffer();
        return findPeakInTree(startS, endS);
    }

    /** Returns when the load changes next after {@code timeS} if {@code step} is 1, or last before it if it is -1. */
    OptionalLong findNearestChangeS(long timeS, int step) {
        applyBuffer();
        return tree.findNearestTimeS(timeS, step);
    }

    /** Forgets the shape of the load before {@code newHorizonS}, and frees the buffer. */
    public void prune(long newHorizonS) {
        applyBuffer();
        buffer = new long[0];
        horizonS = Math.max(horizonS, newHorizonS);
        for (ChangeTree first = tree.findFirstLeaf();
                !first.isEmpty() && first.getFirstTimeS() <= horizonS;
                first = tree.findFirstLeaf()) {
            loadAtHorizon += first.getFirstChange();
            tree = tree.addChange(first.getFirstTimeS(), -first.getFirstChange());
        }
        tree.updateSums();
    }

    /** Removes all load, and the horizon. */
    public void clear() {
        tree = new ChangeTree(true);
        horizonS = Long.MIN_VALUE;
        loadAtHorizon = 0;
        bufferLength = 0;
        peakBound = 0;
    }

    /** Replaces all load with a tree of a {@link Builder}. */
    void setTree(ChangeTree newTree, long newHorizonS) {
        clear();
        tree = newTree;
        horizonS = newHorizonS;
        tree.updateSums();
        loadAtHorizon = -tree.sumChanges();
        peakBound = findPeakInTree(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    private void applyBuffer() {
        if (bufferLength > 0) {
            long startLoad = 0;
            for (int index = 0; index < bufferLength; index += VALUES_PER_ADDITION) {
                // The feeds of a kickoff share their start, so a run of them changes it once.
                startLoad += buffer[index + 2];
                int nextIndex = index + VALUES_PER_ADDITION;
                if (nextIndex == bufferLength || buffer[nextIndex] != buffer[index]) {
                    addChange(buffer[index], startLoad);
                    startLoad = 0;
                }
                addChange(buffer[index + 1], -buffer[index + 2]);
            }
            bufferLength = 0;
            tree.updateSums();
            peakBound = findPeakInTree(Long.MIN_VALUE, Long.MAX_VALUE);
        }
    }

    private void addChange(long timeS, long change) {
        if (timeS <= horizonS) {
            loadAtHorizon += change;
        } else if (change != 0) {
            tree = tree.addChange(timeS, change);
        }
    }

    private long findPeakInTree(long startS, long endS) {
        ChangeTree.Cursor cursor = new ChangeTree.Cursor();
        tree.advanceCursor(cursor, startS, endS, Long.MAX_VALUE);
        return loadAtHorizon + Math.max(cursor.peak, cursor.load);
    }
}
