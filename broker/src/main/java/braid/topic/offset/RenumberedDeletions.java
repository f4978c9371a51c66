package braid.topic.offset;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog.Recovery;
import braid.catalog.DeletedRecords;
import braid.link.Futures;
import braid.model.Stamps;
import braid.protocol.Numbering;
import braid.shard.ShardProtocol.ReadTermEnds;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds the deleted records to which a recovery has given new offsets. A survivor keeps the end of its log, though it cannot know
 * whether that was committed. Those records count as deleted only as far as the ids of its terms prove them to be the same ones.
 */
record RenumberedDeletions(StreamCounts counts, EraStarts known, List<Recovery> recoveries, DeletedRecords deleted) {
    /** Takes the recoveries that began the numbering's eras. The stream's start is asked for only if one of them cut the deleted records. */
    CompletableFuture<Numbering> addTo(
            Numbering numbering, List<Recovery> ofEras, Supplier<CompletableFuture<Long>> trimmedThrough) {
        long offset = deleted.offsetIn(counts.stream());
        int era = (int) numbering.bases().stream().filter(base -> base < offset).count();
        long count = offset - (era == 0 ? numbering.first() : numbering.bases().get(era - 1));
        int cutting = era;
        while (cutting < ofEras.size() && numbering.eras().get(cutting) >= count) {
            cutting++;
        }
        if (offset == 0 || cutting == ofEras.size()) {
            return completedFuture(numbering);
        }
        return keptUnchangedBy(ofEras.get(cutting), trimmedThrough).thenApply(same -> {
            long below = numbering.offsetAt(Numbering.positionAt(Math.min(count, same), numbering.gaps()));
            return numbering.withDeletedBelow(below > offset ? below : 0);
        });
    }

    /** Returns how many changes the stream still has as it had them before a recovery, or 0 if those are all trimmed. */
    private CompletableFuture<Long> keptUnchangedBy(
            Recovery recovery, Supplier<CompletableFuture<Long>> trimmedThrough) {
        int index = Math.max(0, indexOf(recovery));
        return known.unchangedBy(index, counts.feed(), counts.stream(), recoveries, () -> unchangedThrough(index))
                .thenCompose(stamp -> trimmedThrough
                        .get()
                        .thenCompose(start -> stamp <= start
                                ? completedFuture(0L)
                                : known.get(
                                        counts.feed(),
                                        counts.stream(),
                                        stamp,
                                        recoveries,
                                        () -> counts.through(stamp))));
    }

    /** An era's recovery has other stamps than the catalog's, but the same shard and jump. */
    private int indexOf(Recovery ofEra) {
        return IntStream.range(0, recoveries.size())
                .filter(at -> recoveries.get(at).shard() == ofEra.shard()
                        && recoveries.get(at).shift() == ofEra.shift())
                .findFirst()
                .orElse(-1);
    }

    private CompletableFuture<Long> unchangedThrough(int recovery) {
        var shards = counts.partitionsIn(counts.map()).keySet();
        return Futures.all(deleted.logs().stream()
                        .filter(log -> log.beforeRecovery() <= recovery
                                && shards.contains(log.shard())
                                && recoveries.get(recovery).concerns(log.shard()))
                        .map(this::sharedWith)
                        .toList())
                .thenApply(stamps -> stamps.stream().reduce(Stamps.NONE, Math::max));
    }

    private CompletableFuture<Long> sharedWith(DeletedRecords.Log log) {
        return counts.leaders()
                .call(new ReadTermEnds(log.shard(), Integer.MAX_VALUE))
                .thenApply(now -> log.termEnds().stream()
                        .flatMapToLong(then -> now.ends().stream()
                                .filter(end -> end.epoch() == then.epoch())
                                .mapToLong(end -> Math.min(end.stamp(), then.stamp())))
                        .reduce(Stamps.NONE, Math::max));
    }
}
