package braid.audit.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** How often each promise was put to the test, and how it was broken. */
public final class Verdict {
    private static final int EXAMPLES = 8;

    private static final class Tally {
        final List<String> examples = new ArrayList<>();
        long checked;
        long broken;
    }

    private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);
    private final List<String> figures = new ArrayList<>();

    Verdict() {}

    boolean expect(Promise promise, boolean holds, Supplier<String> otherwise) {
        Tally tally = tallies.computeIfAbsent(promise, unused -> new Tally());
        tally.checked++;
        if (!holds && tally.broken++ < EXAMPLES) {
            tally.examples.add(otherwise.get());
        }
        return holds;
    }

    void note(String figure) {
        figures.add(figure);
    }

    public Set<Promise> broken() {
        Set<Promise> broken = EnumSet.noneOf(Promise.class);
        tallies.forEach((promise, tally) -> {
            if (tally.broken > 0) {
                broken.add(promise);
            }
        });
        return broken;
    }

    /** Returns the promises on which the record has nothing to say. */
    public Set<Promise> unchecked() {
        Set<Promise> unchecked = EnumSet.allOf(Promise.class);
        unchecked.removeAll(tallies.keySet());
        return unchecked;
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>(figures);
        tallies.forEach((promise, tally) -> {
            String outcome = tally.broken > 0 ? "BROKEN " + tally.broken : "kept";
            lines.add("%-14s %,11d checks  %s".formatted(outcome, tally.checked, promise.text));
            tally.examples.forEach(example -> lines.add("    " + example));
        });
        return String.join("\n", lines);
    }
}
