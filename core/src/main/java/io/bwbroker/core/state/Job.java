package io.bwbroker.core.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Work on a number of elements that a caller has chosen, as steps that run in pages. The first page runs at once, so a small job
 * never yields. The {@link Scheduler} runs one further page of one job in each turn of the state thread. See
 * journal/decisions/bounded-turns.md.
 */
public sealed class Job permits Draft {
    /** The most elements in one page. */
    public static final int PAGE_SIZE = 16;

    /** A page other than the first also ends after this time, because an element can be large, or the processor starved. */
    static final long MAX_PAGE_MS = 5;

    private record Step(Runnable action, boolean isElement) {}

    private final Scheduler scheduler;
    private final Deque<Step> steps = new ArrayDeque<>();
    /** What the running step has added, which precedes {@link #steps}. */
    private final List<Step> addedSteps = new ArrayList<>();

    private final BooleanSupplier isNeeded;
    private Object owner = this;
    private Runnable completion = () -> {};
    private boolean hasYielded;

    /** The job is dropped once {@code isNeeded} returns false, which is checked before each page but the first. */
    public Job(Scheduler scheduler, BooleanSupplier isNeeded) {
        this.scheduler = scheduler;
        this.isNeeded = isNeeded;
    }

    /** The jobs of equal owners run in order, and the owners in round robin. By default each job is its own owner. */
    public final void setOwner(Object newOwner) {
        owner = newOwner;
    }

    /** Adds a step that does not count toward the page's size. What a step adds runs before the steps that follow it. */
    public final void addStep(Runnable action) {
        addedSteps.add(new Step(action, false));
    }

    /** Adds a step for each of the present {@code elements}. */
    public final <T> void addSteps(Collection<? extends T> elements, Consumer<T> action) {
        for (T element : elements) {
            addedSteps.add(new Step(() -> action.accept(element), true));
        }
    }

    /** Runs the first page. {@code newCompletion} runs in the turn of the last step. */
    public final void start(Runnable newCompletion) {
        completion = newCompletion;
        runPage();
    }

    /** Called by a step: drops the remaining steps and the completion. */
    public final void cancel() {
        steps.clear();
        addedSteps.clear();
        completion = () -> {};
    }

    final Object getOwner() {
        return owner;
    }

    final boolean isNeeded() {
        return isNeeded.getAsBoolean();
    }

    /** Runs a page other than the first, and returns whether another remains. */
    boolean resume() {
        return isNeeded() && runPage();
    }

    /** Returns whether another page remains. */
    final boolean runPage() {
        if (!runSteps(PAGE_SIZE)) {
            completion.run();
            return false;
        }
        if (!hasYielded) {
            hasYielded = true;
            scheduler.addJob(this);
        }
        return true;
    }

    /** Returns whether a step remains. */
    boolean runSteps(int maxElementCount) {
        long deadlineMs = hasYielded ? scheduler.getMonotonicMs() + MAX_PAGE_MS : 0;
        int elementCount = 0;
        for (Step step = peekStep(); step != null; step = peekStep()) {
            if (step.isElement && elementCount++ == maxElementCount) {
                return true;
            }
            steps.removeFirst().action.run();
            if (hasYielded && scheduler.getMonotonicMs() >= deadlineMs) {
                return peekStep() != null;
            }
        }
        return false;
    }

    private @Nullable Step peekStep() {
        while (!addedSteps.isEmpty()) {
            steps.addFirst(addedSteps.removeLast());
        }
        return steps.peekFirst();
    }
}
