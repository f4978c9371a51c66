package braid.control;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Kind;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.model.Dates;
import braid.model.Stamps;
import braid.raft.Eras;
import braid.replication.ReplicaStatus;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** The catalog's record of the {@link Eras} that forced recoveries of one shard have begun, oldest first. */
record Succession(List<Step> steps) {
    /** By shard. */
    static final Kind<Succession> KIND = new Kind<>("succession/", Succession.class);

    private static final Succession NONE = new Succession(List.of());

    /**
     * One recovery.
     *
     * @param term a term of its era
     * @param keptTerm the last term of the log that it kept
     * @param nodes those that it compared or gave up
     * @param leadMillis by how much stamps {@linkplain Dates led the clocks} then, or 0 if that is not known
     */
    record Step(long term, long keptTerm, List<Integer> nodes, long leadMillis) {}

    static Succession of(Catalog catalog, int shard) {
        return Objects.requireNonNullElse(catalog.get(KIND, shard), NONE);
    }

    /**
     * Returns whether a term's era was begun by an earlier release, and is of the last recovery that the catalog has of a
     * shard. Those releases recorded only the survivor.
     */
    static boolean isLastCounted(Catalog catalog, int shard, long term) {
        return Eras.isCounted(term)
                && lastSurvivor(catalog, shard)
                        .filter(node -> Eras.wasBegunOn(node, term))
                        .isPresent();
    }

    static Optional<Integer> lastSurvivor(Catalog catalog, int shard) {
        return catalog.all(Schema.RECOVERY, "").stream()
                .filter(each ->
                        each.recovery().shard() == shard && !each.recovery().isRestore())
                .max(Comparator.comparingInt(Forced::number))
                .map(Forced::survivor);
    }

    /** Returns a term of the present era, or 0 if none is recorded. */
    long term() {
        return steps.isEmpty() ? 0 : steps.get(steps.size() - 1).term;
    }

    /** Returns whether a term is of an era that has ended. */
    boolean hasEnded(long term) {
        return Eras.of(term) < Eras.of(term());
    }

    /** Returns whether a term is of an era that should be here, and is not. */
    boolean lacks(long term) {
        return Eras.of(term) != 0 && steps.stream().noneMatch(step -> Eras.of(step.term) == Eras.of(term));
    }

    /** Adds the era that a takeover has begun. */
    Succession then(long term, Schema.Takeover over, CatalogCopy catalog) {
        return then(
                term,
                over.lastTerm(),
                over.voters(),
                over.missing(),
                catalog.dates().leadMillis());
    }

    /** Adds a recovery, unless its era is no later than the present one. */
    Succession then(long term, long keptTerm, List<Integer> kept, List<Integer> missing) {
        return then(term, keptTerm, kept, missing, 0);
    }

    Succession then(long term, long keptTerm, List<Integer> kept, List<Integer> missing, long leadMillis) {
        Step step = new Step(
                term, keptTerm, Stream.concat(kept.stream(), missing.stream()).toList(), leadMillis);
        return Eras.of(term) <= Eras.of(Math.max(keptTerm, term()))
                ? this
                : new Succession(Stream.concat(steps.stream(), Stream.of(step)).toList());
    }

    /**
     * Returns whether a change of a term is later than the recovery that ended its era, so that no operator gave it up. Its
     * log took no part in later shifts of the dates.
     *
     * @param lagMillis for a term of a recovery, by how much the change's clock may have been behind the survivor's
     */
    boolean wasOutlivedBy(long term, long stamp, Dates dates, LongUnaryOperator lagMillis) {
        return endOf(term)
                .filter(step -> Eras.isDated(step.term)
                        && Stamps.toMillis(stamp) - Math.min(step.leadMillis, dates.leadAt(stamp))
                                > Eras.begunByMillis(step.term) - lagMillis.applyAsLong(step.term))
                .isPresent();
    }

    /** Returns whether the last recovery kept a log of a term's era that had come at least as far as that term. */
    boolean hasLastKept(long term) {
        long kept = steps.get(steps.size() - 1).keptTerm;
        return kept >= term && Eras.of(kept) == Eras.of(term);
    }

    /** Returns whether an earlier release has ended a term's era. Nothing says when, so any change may be later. */
    boolean hasEndedUndated(long term) {
        return endOf(term).filter(step -> Eras.isCounted(step.term)).isPresent();
    }

    /**
     * Returns whether an operator has chosen to do without a replica's log. That is not so if the log comes of a recovery
     * or a move that the later recoveries knew nothing of.
     */
    boolean hasGivenUp(ReplicaStatus replica) {
        return steps.stream()
                .filter(step -> Eras.of(step.term) > Eras.of(replica.lastTerm()))
                .anyMatch(step ->
                        hasGivenUp(step, replica.lastTerm(), replica.members().all()));
    }

    private boolean hasGivenUp(Step step, long lastTerm, Collection<Integer> members) {
        boolean isCounted = Eras.isCounted(lastTerm);
        boolean known = !lacks(lastTerm) || (isCounted && Eras.of(lastTerm) == Eras.of(step.keptTerm));
        return (lastTerm < step.keptTerm && (known || !isCounted))
                || (known && !Collections.disjoint(step.nodes, members));
    }

    private Optional<Step> endOf(long term) {
        return steps.stream().filter(step -> Eras.of(step.term) > Eras.of(term)).findFirst();
    }
}
