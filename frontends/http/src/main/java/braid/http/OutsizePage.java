package braid.http;

import braid.client.Batch;
import braid.client.Scan;
import braid.host.Loop;
import braid.host.real.OutsizeRoom;
import braid.json.ChangeWriter;
import braid.json.StreamFinder;
import braid.model.Cursor;
import braid.model.Dates;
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
 *
 * <p>A slow socket gives its turn to those who wait, and goes on as any connection that holds memory: it may be evicted. So it does that only
 * while the budget can spare its page, or slow readers would evict each other for ever. A live page has a room of its own, and always gives way.
 */
final class OutsizePage {
    private static final int SLICE_BYTES = 48 << 10;
    private static final long CHECK_MICROS = 200_000;
    private static final long LIVE_MILLIS = 3_000;

    /** What belongs at a place in the outline. */
    private record Gap(int at, Bytes content, boolean isText) {}

    private final Batch batch;
    private final Loop loop;
    private final OutsizeRoom.Turn turn;
    private final Loop.Timer stallCheck;
    private final ArrayDeque<Gap> gaps = new ArrayDeque<>();
    private @Nullable Scan change;
    private long movedAt;
    private boolean hasGivenWay;
    private long leftOutBytes;

    /** The excerpt that is being written, with its gaps, and how much of that has been given. */
    private JsonPageCache.@Nullable Excerpt outline;

    private int given;

    /** {@code onStalled} must close it. */
    OutsizePage(Site site, Exchange exchange, Batch batch, boolean isLive, Runnable onStalled) {
        this.batch = batch;
        this.loop = site.loop;
        this.movedAt = loop.nowMicros();
        OutsizeRoom room = isLive ? site.budget.outsizeForLive() : site.budget.outsize();
        this.turn = room.ask(batch.page().rawBytes(), loop, exchange::resume);
        this.stallCheck = loop.every(CHECK_MICROS, () -> {
            if (!turn.hasCome()) {
                movedAt = loop.nowMicros();
            } else if (turn.holdsUpOthers()) {
                if (!exchange.isWritable()
                        && (isLive || site.budget.canSpare(batch.page().expandedBytes()))) {
                    hasGivenWay = true;
                    exchange.resume();
                    turn.close();
                } else if (loop.nowMicros() - movedAt > OutsizeRoom.STALL_MICROS) {
                    onStalled.run();
                }
            }
        });
    }

    static boolean isLive(Batch batch, Dates dates, Loop loop) {
        return loop.wallMicros() / 1000
                        - dates.millisOf(batch.page().pieces().get(0).stamp())
                < LIVE_MILLIS;
    }

    boolean hasItsTurn() {
        return hasGivenWay || turn.hasCome();
    }

    /** Returns what it holds besides its page, and no turn stands for. */
    long unreservedBytes() {
        return hasGivenWay ? batch.page().expandedBytes() : 0;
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
