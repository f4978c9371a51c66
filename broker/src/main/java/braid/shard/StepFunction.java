package braid.shard;

import java.util.ArrayList;
import java.util.List;

/** A number that changes at some of a log's stamps, and is 0 before the first. */
public final class StepFunction {
    /** The value for the stamps above {@code after}, up to and including the next step's. */
    public record Step(long after, long value) {}

    private static final Step NOTHING = new Step(Long.MIN_VALUE, 0);

    private final List<Step> steps;

    public StepFunction(List<Step> steps) {
        this.steps = new ArrayList<>(steps);
    }

    public List<Step> steps() {
        return List.copyOf(steps);
    }

    public Step last() {
        return at(Long.MAX_VALUE);
    }

    /** Returns the step that holds for a stamp. */
    public Step at(long stamp) {
        int index = indexAt(stamp);
        return index < 0 ? NOTHING : steps.get(index);
    }

    /** Returns the last stamp that has the same step as this one. */
    public long endOfStepAt(long stamp) {
        int next = indexAt(stamp) + 1;
        return next < steps.size() ? steps.get(next).after : Long.MAX_VALUE;
    }

    /** Returns the steps that hold for the stamps from one to another. */
    public List<Step> between(long from, long through) {
        return List.copyOf(steps.subList(Math.max(0, indexAt(from)), indexAt(through) + 1));
    }

    /** Adds a step, unless it is not the newest. */
    public void add(Step step) {
        if (step.after > last().after) {
            steps.add(step);
        }
    }

    /** Forgets old steps that end at or below a stamp, but keeps the last so many. */
    void forgetThrough(long stamp, int kept) {
        steps.subList(0, Math.max(0, Math.min(indexAt(stamp), steps.size() - kept)))
                .clear();
    }

    /** Searches from the end, where nearly every question lies. */
    private int indexAt(long stamp) {
        int index = steps.size() - 1;
        while (index >= 0 && steps.get(index).after >= stamp) {
            index--;
        }
        return index;
    }
}
