package braid.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog.Recovery;
import braid.link.Futures;
import braid.model.Owners;
import braid.model.ShardRange;
import braid.protocol.Numbering.Gap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds where ended shards have lost changes of a stream that their successors still count. */
record OffsetGaps(StreamCounts counts, EraStarts known, List<Recovery> recoveries) {
    /** Returns the gaps by the stamps at which those shards ended, as far back as the stream is kept. The start is asked for only if there may be any. */
    CompletableFuture<SortedMap<Long, Gap>> find(Supplier<CompletableFuture<Long>> trimmedThrough) {
        Map<Long, List<ShardRange>> byEnd = new TreeMap<>();
        for (ShardRange range :
                recoveries.isEmpty() ? List.<ShardRange>of() : counts.map().ranges()) {
            if (!range.isOpen() && recoveries.stream().anyMatch(each -> each.keptIn(range.shard()) < range.until())) {
                byEnd.computeIfAbsent(range.until(), end -> new ArrayList<>()).add(range);
            }
        }
        SortedMap<Long, Gap> gaps = new TreeMap<>();
        return byEnd.isEmpty()
                ? completedFuture(gaps)
                : trimmedThrough
                        .get()
                        .thenCompose(start -> Futures.all(byEnd.entrySet().stream()
                                .filter(ended -> ended.getKey() >= start)
                                .map(ended -> gapAt(ended.getKey(), ended.getValue())
                                        .thenAccept(found -> found.forEach(gap -> gaps.put(ended.getKey(), gap))))
                                .toList()))
                        .thenApply(all -> gaps);
    }

    /** Returns one gap or none. */
    private CompletableFuture<List<Gap>> gapAt(long end, List<ShardRange> ended) {
        return Futures.all(ended.stream()
                        .map(range ->
                                known.lostBy(range, counts.feed(), counts.stream(), recoveries, () -> lostBy(range)))
                        .toList())
                .thenApply(lost -> lost.stream().mapToLong(Long::longValue).sum())
                .thenCompose(lost -> lost == 0
                        ? completedFuture(List.of())
                        : known.get(counts.feed(), counts.stream(), end, recoveries, () -> counts.through(end))
                                .thenApply(kept -> List.of(new Gap(kept, kept + lost))));
    }

    private CompletableFuture<Long> lostBy(ShardRange ended) {
        return atEndOf(ended, counts.map().at(ended.until()))
                .thenCombine(
                        atEndOf(ended, counts.map().after(ended.shard())),
                        (own, inherited) -> Math.max(0, inherited - own));
    }

    private CompletableFuture<Long> atEndOf(ShardRange ended, Owners witnesses) {
        return counts.through(ended.until(), StreamCounts.only(ended.from(), ended.to(), witnesses));
    }
}
