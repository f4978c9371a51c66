package braid.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.catalog.RecoveredRanges;
import braid.model.Cursor;
import braid.model.Feed;
import braid.model.SlotShards;
import braid.shard.loss.LossJudge;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Checks each of one group's checkpoints once after a restore or a forced recovery, before a page is read from it. A page that
 * found out for itself could be filled with newer changes of other streams first.
 */
final class CheckpointCheck {
    private final Catalog catalog;
    private final LossJudge judge;
    private Map<Integer, Cursor> sound = new HashMap<>();
    private List<Recovery> soundAfter = List.of();

    CheckpointCheck(Catalog catalog, LossJudge judge) {
        this.catalog = catalog;
        this.judge = judge;
    }

    /** Fails with {@code CURSOR_UNSAFE} if any of these lies in a lost history. It asks only about streams that a recovery concerns. */
    CompletableFuture<Void> confirm(List<Cursor> checkpoints, Feed feed) {
        List<Recovery> recoveries = catalog.recoveries();
        if (!recoveries.equals(soundAfter)) {
            soundAfter = recoveries;
            sound = new HashMap<>();
        }
        Map<Integer, Cursor> known = sound;
        List<Cursor> older = checkpoints.stream()
                .filter(at -> at.recoveries() != recoveries.size() && !at.equals(known.get(at.stream())))
                .toList();
        if (older.isEmpty()) {
            return completedFuture(null);
        }
        Map<Integer, BitSet> shardsOf = new HashMap<>();
        older.forEach(at -> shardsOf.put(at.stream(), new BitSet()));
        SlotShards ever = RecoveredRanges.shardsEver(catalog);
        feed.keptLayouts().forEach(layout -> feed.markShards(layout, ever, shardsOf::get));
        shardsOf.forEach((stream, shards) -> {
            if (stream >= 0 && stream < feed.homes().size()) {
                ever.forEachIn(feed.homeSlot(stream), feed.homeSlot(stream) + 1, (home, from, to) -> shards.set(home));
            }
        });
        return judge.confirmAll(older.stream()
                        .filter(at -> isConcerned(at, feed, shardsOf.getOrDefault(at.stream(), new BitSet())))
                        .toList())
                .thenRun(() -> older.forEach(at -> known.put(at.stream(), at)));
    }

    private boolean isConcerned(Cursor at, Feed feed, BitSet shards) {
        if (at.recoveries() > soundAfter.size() || at.stream() >= feed.homes().size()) {
            return true; // The catalog has gone back, or this copy of it is behind.
        }
        return soundAfter.stream()
                .skip(at.recoveries())
                .filter(recovery -> at.position().stamp() > recovery.stamp())
                .anyMatch(recovery -> recovery.concerns(Catalog.SHARD)
                        || shards.stream().anyMatch(recovery::concerns)
                        || recovery.stamp() < feed.horizonOf(at.stream()));
    }
}
