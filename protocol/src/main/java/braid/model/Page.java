package braid.model;

import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Compression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything in a stream after {@code from}, up to and including {@code to}: encoded and compressed once, whatever the
 * number of subscribers. It may start before a subscriber's position; {@link PageReader} skips that part.
 *
 * @param handOff set on a page that holds nothing else
 * @param lineage for the cursors of this page, which therefore ends where a leader epoch does
 * @param body compressed runs, each: stamp less the one before, partition, first sequence, count, changes
 * @param firstStamp of its oldest change, or 0; a relay measures the wait by it, without opening the body
 */
public record Page(
        Position from,
        Position to,
        @Nullable HandOff handOff,
        Lineage lineage,
        int changes,
        int rawBytes,
        Bytes body,
        long firstStamp) {
    private static final int OVERHEAD_BYTES = 128;

    /** Makes a page that only confirms a position. */
    public static Page at(Position position, Lineage lineage) {
        return of(position, position, lineage, List.of());
    }

    /** Makes a page of runs that are in stream order. */
    public static Page of(Position from, Position to, Lineage lineage, List<Run> runs) {
        int size = 0;
        for (Run run : runs) {
            size += run.changes().length() + 32;
        }
        ByteWriter out = new ByteWriter(size);
        long stamp = from.stamp();
        int changes = 0;
        for (Run run : runs) {
            out.writeVarint(run.stamp() - stamp);
            out.writeVarint(run.partition());
            out.writeVarint(run.firstSequence());
            out.writeVarint(run.count());
            out.writeRaw(run.changes());
            stamp = run.stamp();
            changes += run.count();
        }
        Bytes body = runs.isEmpty() ? Bytes.EMPTY : Compression.compress(out.view());
        return new Page(
                from,
                to,
                null,
                lineage,
                changes,
                out.size(),
                body,
                runs.isEmpty() ? Stamps.NONE : runs.get(0).stamp());
    }

    public static Page of(HandOff handOff, Lineage lineage) {
        long stamp = handOff.stamp();
        return new Page(
                Position.endOf(stamp), Position.passed(stamp), handOff, lineage, 0, 0, Bytes.EMPTY, Stamps.NONE);
    }

    /** Returns the lineage at the page's end for a reader. One that stays within its stamp keeps its own epoch. */
    public Lineage lineageFor(Position position, Lineage own) {
        boolean keepsEpoch = own.hasEpoch() && to.stamp() <= position.stamp();
        return (keepsEpoch ? lineage.withEpoch(own.leaderEpoch()) : lineage).at(to);
    }

    public Page with(Lineage other) {
        return new Page(from, to, handOff, other, changes, rawBytes, body, firstStamp);
    }

    /** Returns what the page costs in credit and in buffers. */
    public int weight() {
        return body.length() + OVERHEAD_BYTES;
    }
}
