package braid.shard;

import braid.model.Stamps;
import braid.raft.Entry;
import braid.shard.StepFunction.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which history a replica's log is of: the random id of each of its terms, with the stamp after which that term began. A term has
 * one leader, so two logs that have the same id are equal as far as both go in that term. No clock has a part in that.
 */
public record TermIds(List<Step> terms, long lastStamp) {
    /** Covers the whole log, applied or not. */
    public static TermIds of(Shard shard) {
        StepFunction terms = new StepFunction(shard.marks().epochs.steps());
        long last = shard.closedStamp();
        for (Entry entry : shard.replica().unapplied()) {
            if (entry.termStart() != null) {
                terms.add(new Step(last, entry.termStart().id()));
            }
            last = entry.stamp();
        }
        return new TermIds(terms.steps(), last);
    }

    /** Returns the stamp through which two logs are proven to be equal, or {@link Stamps#NONE}. */
    public long sharedWith(TermIds other) {
        Set<Step> theirs = new HashSet<>(other.terms);
        return terms.stream()
                .filter(term -> term.after() >= Stamps.NONE) // The step before stands for old terms that had no ids.
                .filter(theirs::contains)
                .reduce((earlier, later) -> later)
                .map(last -> Math.min(endOf(last), other.endOf(last)))
                .orElse(Stamps.NONE);
    }

    /** Returns the last stamp that this log has of the term with an id, or {@link Stamps#NONE}. */
    long endOfTerm(int id) {
        return terms.stream()
                .filter(term -> term.after() >= Stamps.NONE && term.value() == id)
                .mapToLong(this::endOf)
                .findFirst()
                .orElse(Stamps.NONE);
    }

    private long endOf(Step term) {
        return Math.min(lastStamp, new StepFunction(terms).endOfStepAt(term.after() + 1));
    }
}
