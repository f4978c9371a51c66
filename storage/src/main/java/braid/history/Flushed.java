package braid.history;

import braid.index.IndexTotals;
import braid.index.IndexVersion;
import braid.index.UnsavedLayer;
import java.util.List;

/**
 * What a manifest says of its shard's index. Once there is one, each file ends with a flush, and the next one's header just
 * names that version.
 *
 * @param since the stamp of the first flush
 * @param inOpenFile how many ends have been flushed since the open file began
 * @param unsaved the layers that this replica had not saved when the manifest became durable
 */
public record Flushed(IndexTotals totals, long since, long inOpenFile, List<UnsavedLayer> unsaved) {
    record Stored(IndexTotals totals, long since, long inOpenFile, List<UnsavedLayer.Stored> unsaved) {}

    static final Flushed NOTHING = new Flushed(IndexTotals.EMPTY, 0, 0, List.of());

    static Flushed of(Stored stored) {
        return new Flushed(
                stored.totals,
                stored.since,
                stored.inOpenFile,
                stored.unsaved.stream().map(UnsavedLayer::new).toList());
    }

    Stored toStored() {
        return new Stored(
                totals,
                since,
                inOpenFile,
                unsaved.stream().map(UnsavedLayer::toStored).toList());
    }

    IndexVersion version() {
        return totals.version();
    }

    Flushed after(IndexTotals next, int partitions) {
        return new Flushed(
                next,
                since == 0 ? next.version().stamp() : since,
                version().isEmpty() ? 0 : inOpenFile + partitions,
                List.of());
    }

    Flushed inNewFile() {
        return new Flushed(totals, since, 0, unsaved);
    }

    Flushed carrying(List<UnsavedLayer> layers) {
        return new Flushed(totals, since, inOpenFile, layers);
    }
}
