package braid.http;

import braid.client.Batch;
import braid.client.Scan;
import braid.host.Loop;
import braid.host.real.OutsizeRoom;
import braid.json.ChangeWriter;
import braid.json.StreamFinder;
import braid.model.Cursor;
import braid.model.PageReader;
import braid.model.Position;
import braid.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Makes the JSON of an {@linkplain braid.model.Page#isOutsize outsize} page for one reader, in its turn, and as fast as its socket takes it.
 * One change can be 48 MiB of text, so it is first written with gaps for its strings, which are then filled slice by slice.
 */
final class OutsizePage {
    private static final int SLICE_BYTES = 48 << 10;
    private static final long CHECK_MICROS = 1_000_000;

    /** What belongs at a place in the outline. */
    private record Gap(int at, Bytes content, boolean isText) {}

    private final Batch batch;
    private final Loop loop;
    private final OutsizeRoom.Turn turn;
    private final Loop.Timer stallCheck;
    private final ArrayDeque<Gap> gaps = new ArrayDeque<>();
    private @Nullable Scan change;
    private long movedAt;
    private long leftOutBytes;

    /** The excerpt that is being written, with its gaps, and how much of that has been given. */
    private JsonPageCache.@Nullable Excerpt outline;

    private int given;

    /** {@code onStalled} must close it. */
    OutsizePage(Site site, Batch batch, Runnable onTurn, Runnable onStalled) {
        this.batch = batch;
        this.loop = site.loop;
        this.movedAt = loop.nowMicros();
        this.turn = site.budget.outsize().ask(batch.page().rawBytes(), loop, onTurn);
        this.stallCheck = loop.every(CHECK_MICROS, () -> {
            if (!turn.hasCome()) {
                movedAt = loop.nowMicros();
            } else if (loop.nowMicros() - movedAt > OutsizeRoom.STALL_MICROS && turn.holdsUpOthers()) {
                onStalled.run();
            }
        });
    }

    boolean hasItsTurn() {
        return turn.hasCome();
    }

    /**
     * Returns the next excerpt, as {@link JsonPageCache#of} does. While it {@link #isWithinExcerpt}, only the text counts, and is a part.
     */
    JsonPageCache.@Nullable Excerpt next(Position after, long most, Query.Format format, StreamFinder streams)
            throws IOException {
        movedAt = loop.nowMicros();
        JsonPageCache.Excerpt whole = outline != null ? outline : nextOutline(after, most, format, streams);
        if (whole == null) {
            return null;
        }
        byte[] text = whole.text().plain;
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        while (out.size() < JsonPageCache.BYTES && given < text.length) {
            Gap gap = gaps.peek();
            int plain = Math.min(SLICE_BYTES, (gap == null ? text.length : gap.at) - given);
            out.write(text, given, plain);
            given += plain;
            if (gap != null && gap.at == given) {
                Bytes rest = ChangeWriter.writeSlice(gaps.remove().content, gap.isText, SLICE_BYTES, out);
                if (rest.length() > 0) {
                    gaps.addFirst(new Gap(gap.at, rest, gap.isText));
                }
            }
        }
        outline = given < text.length ? whole : null;
        return new JsonPageCache.Excerpt(
                new SharedText(out.toByteArray()), whole.changes(), whole.last(), whole.endsPage());
    }

    boolean isWithinExcerpt() {
        return outline != null;
    }

    void close() {
        stallCheck.cancel();
        turn.close();
    }

    private JsonPageCache.@Nullable Excerpt nextOutline(
            Position after, long most, Query.Format format, StreamFinder streams) throws IOException {
        if (change == null) {
            change = batch.scan(new PageReader(), after);
            if (!change.next()) {
                return null;
            }
        }
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ChangeWriter writer = new ChangeWriter(out);
        writer.leaveOutStrings((content, isText, unflushed) -> {
            gaps.add(new Gap(out.size() + unflushed, content, isText));
            leftOutBytes += content.length();
        });
        given = 0;
        leftOutBytes = 0;
        int count = 0;
        Cursor cursor;
        boolean more;
        do {
            cursor = change.cursor();
            JsonPageCache.write(
                    writer, change, streams.streamOf(batch, change), cursor.toString(), format, count++ == 0);
            writer.generator().flush();
            more = change.next();
        } while (more && count < most && out.size() + leftOutBytes < SLICE_BYTES);
        writer.generator().close();
        return new JsonPageCache.Excerpt(new SharedText(out.toByteArray()), count, cursor, !more);
    }
}
