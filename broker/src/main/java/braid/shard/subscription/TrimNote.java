package braid.shard.subscription;

import braid.catalog.Catalog;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.View;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.ShardProtocol.LastChange;
import braid.shard.ShardProtocol.OpenWatch;
import braid.shard.ShardProtocol.Stretch;
import braid.wire.Records;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The last change that each stream of a feed has had in a shard, up to a stamp. It is a register, and outlives retention.
 *
 * <p>History knows only each partition's last trimmed change. That may have a key which is not the feed's, or have come
 * after the partition left a stream. A reader that is past its stream's last change has missed nothing all the same.
 *
 * @param recoveries how many there had been. A recovery can give up the layouts by which the note was made, but for the first
 * @param layout the version of the last layout that is taken into account
 * @param floor no stream's last change is known to be before this
 */
record TrimNote(long feedIdentity, int recoveries, long layout, long through, Position floor, List<LastChange> lasts) {
    private static final String PREFIX = "trimmed/";

    /** Returns a shard's note on a feed, unless it is of another history. */
    static @Nullable TrimNote in(Shard shard, int feed, long feedIdentity, int recoveries) {
        Registers.Register register = shard.registers().get(PREFIX + feed);
        TrimNote note =
                register == null || register.value() == null ? null : Records.decode(TrimNote.class, register.value());
        return note != null && note.feedIdentity == feedIdentity && (note.recoveries == recoveries || note.layout == 0)
                ? note
                : null;
    }

    /** Returns a stamp up to which a watch has no change after a position, or {@link Stamps#NONE}. */
    static long nothingThrough(Shard shard, OpenWatch watch, Position after) {
        return nothingThrough(shard, watch.stretch(), watch.recoveries(), after);
    }

    static long nothingThrough(Shard shard, Stretch stretch, int recoveries, Position after) {
        View view = stretch.view();
        TrimNote note = in(shard, view.feed(), view.identity(), recoveries);
        if (note == null || after.isBefore(note.floor) || (view.followsLayouts() && note.layout < stretch.layout())) {
            return Stamps.NONE;
        }
        boolean missed = note.lasts.stream()
                .anyMatch(last ->
                        (!view.followsLayouts() || last.stream() == view.stream()) && after.isBefore(last.position()));
        return missed ? Stamps.NONE : note.through;
    }

    /** Removes the notes on dropped feeds. To remove a new feed's by mistake only makes its errors less exact. */
    static CompletableFuture<?> sweep(Shard shard, Catalog catalog) {
        List<Registers.Put> puts = shard.registers().under(PREFIX).stream()
                .map(Registers.Register::key)
                .filter(key -> catalog.feed(Integer.parseInt(key.substring(PREFIX.length()))) == null)
                .map(key -> new Registers.Put(key, Registers.Put.ANY, null))
                .toList();
        return puts.isEmpty() ? CompletableFuture.completedFuture(null) : shard.update(puts);
    }

    Registers.Put put(int feed) {
        return new Registers.Put(PREFIX + feed, Registers.Put.ANY, Records.encode(TrimNote.class, this));
    }
}
