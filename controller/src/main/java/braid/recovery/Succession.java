package braid.recovery;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Kind;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.model.Stamps;
import braid.raft.Eras;
import braid.replication.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog's record of the {@link Eras} that forced recoveries of one shard have begun, oldest first. */
public record Succession(List<Step> steps) {
    /** By shard. */
    static final Kind<Succession> KIND = new Kind<>("succession/", Succession.class);

    static final Succession NONE = new Succession(List.of());

    /**
     * One recovery.
     *
     * @param term a term of its era
     * @param keptTerm the last term of the log that it kept
     * @param unusedNodes only release 0.5.0 reads it
     * @param unusedMillis only release 0.5.0 reads it
     * @param basis null if it is not known, as for the recoveries of releases up to 0.5.0
     */
    record Step(
            long term,
            long keptTerm,
            List<Integer> unusedNodes,
            long unusedMillis,
            @Nullable Basis basis) {}

    /**
     * What a recovery began with.
     *
     * @param safePoint the kept log is known to have been committed up to this stamp
     * @param epoch with {@code version}, how far the catalog had come
     * @param lastTable the highest id of a table in that catalog
     */
    record Basis(long safePoint, long epoch, long version, int lastTable) {
        /** The catalog must have the record of a shard's recovery, and not yet that of its own. */
        static Basis of(int shard, CatalogCopy catalog) {
            List<Catalog.Recovery> all = Catalog.Recovery.concerning(List.of(shard), catalog.recoveries());
            return new Basis(
                    shard == Catalog.SHARD || all.isEmpty()
                            ? Stamps.NONE
                            : all.get(all.size() - 1).keptIn(shard),
                    catalog.epoch(),
                    catalog.version(),
                    catalog.tables().keySet().stream()
                            .reduce(catalog.droppedTables().ids().tables().reduce(0, Math::max), Math::max));
        }
    }

    static Succession of(Catalog catalog, int shard) {
        return Objects.requireNonNullElse(catalog.get(KIND, shard), NONE);
    }

    /**
     * Returns whether a leader's term is of an era that the catalog has no record of. The cluster may yet overrule it, so it must
     * not move its shard, nor say which nodes have it.
     */
    public static boolean isUnrecorded(Catalog catalog, ReplicaStatus leader) {
        return leader.shard() != Catalog.SHARD && of(catalog, leader.shard()).lacks(leader.term());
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

    /** Adds an era of which only a term is known. */
    Succession then(long term) {
        return then(term, 0, null);
    }

    /** Adds the era that a takeover has begun. */
    Succession then(long term, Schema.Takeover over, CatalogCopy catalog) {
        return then(term, over.lastTerm(), Basis.of(over.shard(), catalog));
    }

    /** Adds a recovery, unless its era is no later than the present one. */
    Succession then(long term, long keptTerm, @Nullable Basis basis) {
        Step step = new Step(term, keptTerm, List.of(), 0, basis);
        return Eras.of(term) <= Eras.of(Math.max(keptTerm, term()))
                ? this
                : new Succession(Stream.concat(steps.stream(), Stream.of(step)).toList());
    }

    /**
     * Returns whether a left-out log's entries after the stamp that it shares with the present one were never committed. That is
     * proven if a later leader of its own era had committed others in their place before the recovery.
     */
    boolean rulesOutCommitsAfter(long shared, ReplicaStatus leftOut) {
        long era = Eras.of(term());
        for (int i = steps.size() - 1; i >= 0; i--) {
            Step step = steps.get(i);
            if (Eras.of(step.term) == era) { // The present log descends from the one that this step kept.
                era = Eras.of(step.keptTerm);
                if (era == Eras.of(leftOut.lastTerm())) {
                    return step.basis != null
                            && step.keptTerm > leftOut.lastTerm()
                            && shared > Stamps.NONE
                            && shared >= leftOut.commitStamp()
                            && shared < step.basis.safePoint;
                }
            }
        }
        return false;
    }

    /**
     * Returns the last of the catalog's stamps up to this one that tells a time. Those after a recovery's leap only count, until
     * the clocks have caught up.
     */
    long lastDatedThrough(long stamp) {
        long dated = stamp;
        for (int i = steps.size() - 1; i >= 0; i--) {
            Basis basis = steps.get(i).basis;
            if (basis != null && dated <= basis.version + CatalogRecovery.STAMP_LEAP + Stamps.ofMillis(1000)) {
                dated = Math.min(dated, basis.version);
            }
        }
        return dated;
    }

    /** Returns the version from which the catalog was recovered out of an epoch, or {@link Stamps#NONE}. */
    long versionKeptOf(long epoch) {
        return steps.stream()
                .flatMap(step -> Stream.ofNullable(step.basis))
                .filter(basis -> basis.epoch == epoch)
                .mapToLong(Basis::version)
                .min()
                .orElse(Stamps.NONE);
    }

    /**
     * Returns the id up to which a left-out log means the same tables as the catalog. A recovered catalog makes no table until every
     * shard has a leader, so it can reuse an id of that log only after the log was left out.
     */
    int lastTableKnownTo(long lastTerm) {
        return steps.stream()
                .filter(step -> lacks(lastTerm) || Eras.of(step.term) > Eras.of(lastTerm))
                .mapToInt(step -> step.basis == null ? 0 : step.basis.lastTable)
                .min()
                .orElse(0);
    }
}
