package braid.placement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Emptied;
import braid.catalog.RangeMove;
import braid.catalog.RecoveredRanges;
import braid.catalog.Schema;
import braid.catalog.ShardNumbers;
import braid.host.Loop;
import braid.link.Futures;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.PartitionSet;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.Words;
import braid.peer.Leaders;
import braid.replication.Replicas;
import braid.shard.ShardProtocol.FixStart;
import braid.shard.move.MoveProtocol.ReadRemains;
import braid.shard.move.MoveProtocol.ReadRemainsThrough;
import braid.shard.move.MoveProtocol.Remains;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retires the shards that a {@link RangeMove} has ended, once retention has passed their end. They go together, and after
 * all earlier ones, so a shard has either all its predecessors or none. The catalog's leader takes them out of the map, and each
 * node deletes its replicas. A founding shard only leaves the map, since it keeps groups and intakes.
 */
public final class ShardRetirer {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRetirer.class);
    private static final long ROUNDS_OF_A_STAY = 10;
    private static final long DELETE_MICROS = 1_000_000;

    private final Loop loop;
    private final Leaders leaders;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Replicas replicas;
    private final long stayMicros;

    /** By move, since when this node has known it to be done. */
    private final Map<Integer, Long> doneSince = new HashMap<>();

    /** By move, what {@link #fixStarts} gave in the last round. */
    private final Map<Integer, Long> emptied = new HashMap<>();

    private boolean deleting;

    public ShardRetirer(
            Loop loop, Leaders leaders, CatalogCopy catalog, Editor editor, Replicas replicas, long stayMicros) {
        this.stayMicros = stayMicros;
        this.loop = loop;
        this.leaders = leaders;
        this.catalog = catalog;
        this.editor = editor;
        this.replicas = replicas;
    }

    public void start() {
        editor.whileLeading(stayMicros / ROUNDS_OF_A_STAY, this::round);
        replicas.neverRebuild(this::isRetired);
        loop.every(DELETE_MICROS, this::deleteRetired);
    }

    /** Removes the records that make nodes hold a shard. */
    static void forget(Draft draft, Catalog catalog, int shard) {
        draft.remove(Schema.HOLDING, shard);
        if (catalog.get(Schema.TAKEOVER, shard) != null) {
            draft.remove(Schema.TAKEOVER, shard);
        }
    }

    private CompletableFuture<?> round() {
        List<RangeMove> done = catalog.all(RangeMove.DONE, "");
        doneSince.keySet().retainAll(done.stream().map(RangeMove::id).collect(Collectors.toSet()));
        emptied.keySet().retainAll(doneSince.keySet());
        done.forEach(move -> doneSince.putIfAbsent(move.id(), loop.nowMicros()));
        return Futures.all(
                done.stream().filter(this::isDue).map(this::retireIfEmpty).toList());
    }

    private boolean isDue(RangeMove move) {
        return loop.nowMicros() - doneSince.getOrDefault(move.id(), loop.nowMicros()) >= stayMicros
                && move.ending().stream()
                        .allMatch(shard -> catalog.shardMap().before(shard).isEmpty());
    }

    private CompletableFuture<Void> retireIfEmpty(RangeMove move) {
        return hasRemains(move)
                .thenCompose(any -> any
                        ? completedFuture(null)
                        : fixStarts(move).thenCompose(emptiedAt -> {
                            // A round later, those who began just before this have passed the shards.
                            boolean isSettled = emptiedAt.equals(emptied.put(move.id(), emptiedAt));
                            return isSettled
                                    ? editor.edit(draft -> retire(draft, move, emptiedAt))
                                            .thenRun(() -> {})
                                    : completedFuture(null);
                        }));
    }

    /**
     * An empty shard is still evidence of losses. A cursor's epoch cannot be checked without it, and only it knows how many changes it
     * lost after its end, which Kafka offsets skip. So it stays until retention has passed its end in the other shards too.
     */
    private CompletableFuture<Boolean> hasRemains(RangeMove move) {
        List<ShardRange> ranges = catalog.shardMap().ranges();
        long end = ranges.stream()
                .filter(range -> move.ending().contains(range.shard()))
                .mapToLong(ShardRange::until)
                .reduce(Stamps.NONE, Math::max);
        return anyOf(move.ending().stream().map(shard -> leaders.call(new ReadRemains(shard))))
                .thenCompose(any -> any
                        ? completedFuture(true)
                        : anyOf(ranges.stream()
                                .filter(range -> range.since() < end)
                                .map(range -> leaders.call(new ReadRemainsThrough(range.shard(), end)))));
    }

    private static CompletableFuture<Boolean> anyOf(Stream<CompletableFuture<Remains>> answers) {
        return Futures.all(answers.toList()).thenApply(all -> all.stream().anyMatch(Remains::any));
    }

    /** Returns the stamp from which a reader that begins at the earliest passes over all that the ended shards have had. */
    private CompletableFuture<Long> fixStarts(RangeMove move) {
        return Futures.all(move.ending().stream()
                        .map(shard -> leaders.call(new FixStart(shard, PartitionSet.ALL))
                                .thenApply(fixed -> Math.max(fixed.stamp(), Emptied.of(catalog, shard))))
                        .toList())
                .thenApply(Collections::max);
    }

    private void retire(Draft draft, RangeMove move, long emptiedAt) {
        if (!move.equals(catalog.get(RangeMove.DONE, move.id())) || !isDue(move)) {
            return;
        }
        LOG.info("Retiring {}, of which retention has left nothing", Words.shards(move.ending()));
        List<Integer> deleted = new ArrayList<>();
        move.successors().forEach(next -> draft.put(Emptied.KIND, next.shard(), new Emptied(emptiedAt)));
        for (int shard : move.ending()) {
            if (catalog.get(Emptied.KIND, shard) != null) {
                draft.remove(Emptied.KIND, shard);
            }
            if (catalog.wasRecoveredSince(0, shard)) {
                draft.put(
                        RecoveredRanges.KIND,
                        shard,
                        requireNonNull(catalog.shardMap().range(shard)));
            }
            if (shard < catalog.foundingShards()) {
                draft.put(Schema.RANGE, shard, ShardRange.founding(shard).endedAt(Stamps.NONE));
            } else {
                draft.remove(Schema.RANGE, shard);
                forget(draft, catalog, shard);
                deleted.add(shard);
            }
        }
        draft.remove(RangeMove.DONE, move.id());
        draft.put(ShardNumbers.KIND, "", ShardNumbers.of(catalog).retiring(deleted));
    }

    /** The copy of the catalog is saved first, or a restart would bring the replica back empty. */
    private void deleteRetired() {
        List<Integer> due = replicas.shards().stream().filter(this::isRetired).toList();
        if (!deleting && !due.isEmpty()) {
            deleting = true;
            Futures.whenDone(
                    loop,
                    catalog.refresh()
                            .thenCompose(fresh -> catalog.save())
                            .thenRun(() -> due.stream().filter(this::isRetired).forEach(replicas::remove)),
                    deleted -> deleting = false,
                    refusal -> deleting = false);
        }
    }

    private boolean isRetired(int shard) {
        return catalog.holding(shard) == null && ShardNumbers.of(catalog).isRetired(shard);
    }
}
