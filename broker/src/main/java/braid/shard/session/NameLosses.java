package braid.shard.session;

import braid.catalog.Catalog.Recovery;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.Gap;
import braid.protocol.NamedWriterProtocol.Mark;
import braid.protocol.NamedWriterProtocol.ShardMarks;
import braid.shard.session.WriterNameProtocol.Bid;
import braid.shard.session.WriterNameProtocol.Life;
import braid.shard.session.WriterNameProtocol.NameHeld;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a name's marks still hold after restores and forced recoveries. A shard that goes back can revive the marks of a
 * dropped name, and one that had ended leaves marks in its successors for changes that are gone. Answers begin with the home shard's.
 *
 * @param ofChanges the same recoveries, as they bear on changes
 */
record NameLosses(List<Recovery> recoveries, List<Recovery> ofChanges, ShardMap map) {
    /** Returns a number that changes with each restore or forced recovery that may have lost changes. */
    static int historyOf(List<Recovery> recoveries) {
        return recoveries.stream()
                .filter(WriterMarks::mayLoseChanges)
                .mapToInt(Recovery::checksum)
                .reduce(0, (sum, checksum) -> 31 * sum + checksum + 1);
    }

    /** Returns the latest life that any shard has, or a new one if that was dropped. A life's id is above every claim that its bid met. */
    @Nullable
    Life lifeOf(List<NameHeld> all, Bid bid) {
        Life latest = Collections.max(all, Comparator.comparingLong(held -> Life.idOf(held.life())))
                .life();
        long id = Life.idOf(latest);
        // A log that has yet to adopt the cluster's version gives a new claim the life of release 0.7.0.
        boolean isUnused = latest == null
                && all.stream()
                        .allMatch(held -> held.checkpoint() == null
                                && held.marks().marks().isEmpty());
        if (id == bid.epoch() || (id != Life.NONE && !isUnused && !wasDropped(latest, all))) {
            return latest;
        }
        int lastShard = map.ranges().stream().mapToInt(ShardRange::shard).max().orElse(0);
        long stamp = all.get(0).closed() != 0 ? all.get(0).closed() : Long.MAX_VALUE;
        return new Life(bid.epoch(), stamp, bid.recoveries(), lastShard, false);
    }

    /** No change is saved before every shard has the life. So a shard that lacks it has dropped it, unless it has gone back itself. */
    private boolean wasDropped(@Nullable Life life, List<NameHeld> all) {
        List<Recovery> since =
                recoveries.stream().skip(life == null ? 0 : life.recoveries()).toList();
        Life atHome = all.get(0).life();
        int home = all.get(0).marks().shard();
        boolean homeHasOutlivedIt = life != null
                && atHome != null
                && atHome.id() == Life.NONE
                && atHome.stamp() >= life.stamp()
                && since.stream().allMatch(recovery -> recovery.keptIn(home) >= life.stamp());
        // A life of release 0.7.0 has no stamp, but began before any drop that is noted so.
        return homeHasOutlivedIt
                || (life == null && atHome != null && atHome.isDropped())
                || all.stream()
                        .filter(held -> Life.idOf(held.life()) == Life.NONE)
                        .anyMatch(held -> since.stream()
                                .noneMatch(recovery ->
                                        bearsOn(recovery, held.marks().shard())));
    }

    /** A shard has its registers from those before it, and the slots of one that has left the map are not known. */
    private boolean bearsOn(Recovery recovery, int shard) {
        return recovery.concerns(shard)
                || IntStream.range(0, shard).filter(recovery::concerns).anyMatch(earlier -> mayPrecede(earlier, shard));
    }

    private boolean mayPrecede(int earlier, int shard) {
        ShardRange one = map.range(earlier);
        ShardRange other = map.range(shard);
        return other != null && (one == null || one.overlaps(other.from(), other.to()));
    }

    /** Returns the ended shards that took changes during a life, and may have lost some since a history. */
    List<ShardRange> endedThatLostSince(int history, @Nullable Life life) {
        int sought = recoveries.size();
        while (sought > 0 && historyOf(recoveries.subList(0, sought)) != history) {
            sought--;
        }
        List<Recovery> since = ofChanges.stream()
                .skip(Math.max(sought, life == null ? 0 : life.recoveries()))
                .toList();
        return map.ranges().stream()
                .filter(range -> !range.isOpen() && since.stream().anyMatch(loss -> loss.concerns(range.shard())))
                .filter(range -> life == null
                        || IntStream.rangeClosed(range.shard() + 1, life.lastShard())
                                .mapToObj(map::range)
                                .noneMatch(later -> later != null && later.overlaps(range.from(), range.to())))
                .toList();
    }

    /** The successors have the ended shard's last mark, or have deleted it for a higher one of a later shard. */
    static Optional<Gap> gapIn(ShardRange ended, NameHeld kept, @Nullable Life life, List<NameHeld> all) {
        long id = Life.idOf(life);
        ShardMarks left = Life.idOf(kept.life()) == id ? kept.marks() : new ShardMarks(ended.shard(), List.of());
        return all.stream()
                .filter(held -> Life.idOf(held.life()) == id && held.marks().shard() > ended.shard())
                .flatMap(held -> held.marks().marks().stream())
                .filter(mark -> mark.origin() >= ended.shard() && ended.overlaps(mark.fromSlot(), mark.toSlot()))
                .max(Comparator.comparing((Mark mark) -> mark.origin() == ended.shard())
                        .thenComparing(Mark::position, NamedWriterProtocol::compare))
                .filter(last -> NamedWriterProtocol.compare(last.position(), left.own()) > 0)
                .map(last -> new Gap(new Mark(ended.shard(), ended.from(), ended.to(), last.position(), -1), left));
    }
}
