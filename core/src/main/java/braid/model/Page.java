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
 * @param recoveries for the cursors of this page; see {@link Cursor#recoveries()}
 * @param body compressed runs, each: stamp less the one before, partition, first sequence, count, changes
 * @param firstStamp of its oldest change, or 0; a relay measures the wait by it, without opening the body
 */
public record Page(
        Position from,
        Position to,
        @Nullable HandOff handOff,
        int recoveries,
        int changes,
        int rawBytes,
        Bytes body,
        long firstStamp) {
    private static final int OVERHEAD_BYTES = 128;

    /** Makes a page of runs that are in stream order. */
    public static Page of(Position from, Position to, int recoveries, List<Run> runs) {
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
                recoveries,
                changes,
                out.size(),
                body,
                runs.isEmpty() ? Stamps.NONE : runs.get(0).stamp());
    }

    public static Page of(HandOff handOff, int recoveries) {
        long stamp = handOff.stamp();
        return new Page(
                Position.endOf(stamp), Position.passed(stamp), handOff, recoveries, 0, 0, Bytes.EMPTY, Stamps.NONE);
    }

    /** Returns what the page costs in credit and in buffers. */
    public int weight() {
        return body.length() + OVERHEAD_BYTES;
    }
}
