package braid.http;

import braid.client.Batch;
import braid.client.Scan;
import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.json.ChangeWriter;
import braid.json.StreamFinder;
import braid.model.Cursor;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.PageReader;
import braid.model.Position;
import braid.server.FrontendContext;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes the JSON of a page once for all the readers of a loop. Each still gets the page from its own subscription, which
 * has checked its token and its cursor, so this is only a memo: the same span of the same history has the same text.
 */
final class JsonPageCache {
    /** The JSON of one page can take many MiB, so it is cut after the change that reaches this size. */
    static final int BYTES = 96 << 10;

    /** Live readers want a page within milliseconds of each other. It is kept for one or two such spans. */
    private static final long GENERATION_MICROS = 250_000;

    private static final int GENERATION_BYTES = 1 << 20;

    /** Some changes of a page, and the cursor of the last. */
    record Excerpt(SharedText text, int changes, Cursor last, boolean endsPage) {}

    /** An erasure changes the text of a span, and then always its {@code rawBytes}. */
    private record Key(
            Position after,
            Cursor pageEnd,
            int rawBytes,
            Lineage lineage,
            long most,
            Query.Format format,
            StreamFinder streams,
            List<Position> skipped) {}

    private final FrontendContext context;
    private final Loop loop;
    private final PageReader pages = new PageReader();
    private ByteArrayOutputStream out = new ByteArrayOutputStream();
    private Map<Key, Excerpt> young = new HashMap<>();
    private Map<Key, Excerpt> old = new HashMap<>();
    private int youngBytes;
    private MemoryBudget.Share held;
    private Loop.Timer aging = () -> {};

    /** Where the last excerpt was cut, so that the next need not expand the page again. */
    private @Nullable Key cutAt;

    private @Nullable Scan rest;

    JsonPageCache(FrontendContext context) {
        this.context = context;
        this.loop = context.loop();
        this.held = context.newShare(this::onEvicted);
    }

    /** Returns at most so many of a batch's changes after a position, or null if it has none there. */
    @Nullable
    Excerpt of(Batch batch, Position after, long most, Query.Format format, StreamFinder streams) throws IOException {
        Page page = batch.page();
        int changes = page.changes();
        if (changes == 0) {
            return null;
        }
        Key key = new Key(
                after,
                batch.cursor(),
                page.rawBytes(),
                page.lineage(),
                Math.min(most, changes),
                format,
                streams,
                batch.skipped());
        Excerpt known = young.getOrDefault(key, old.get(key));
        return known != null ? known : make(batch, key);
    }

    private @Nullable Excerpt make(Batch batch, Key key) throws IOException {
        Scan change = key.equals(cutAt) ? rest : null;
        cutAt = null;
        if (change == null) {
            change = batch.scan(pages, key.after);
            if (!change.next()) {
                return null;
            }
        }
        out.reset();
        ChangeWriter writer = new ChangeWriter(out);
        JsonGenerator json = writer.generator();
        int count = 0;
        Cursor cursor;
        boolean more;
        do {
            cursor = change.cursor();
            write(writer, change, key.streams.streamOf(batch, change), cursor.toString(), key.format, count++ == 0);
            more = change.next();
        } while (more && count < key.most && out.size() + json.getOutputBuffered() < BYTES);
        json.close();
        Excerpt made = new Excerpt(new SharedText(out.toByteArray()), count, cursor, !more);
        if (out.size() > 2 * BYTES) {
            out = new ByteArrayOutputStream(); // Gives up the room that a large change took.
        }
        if (more) {
            cutAt = new Key(
                    cursor.position(),
                    key.pageEnd,
                    key.rawBytes,
                    key.lineage,
                    key.most,
                    key.format,
                    key.streams,
                    key.skipped);
            rest = change;
        }
        keep(key, made);
        return made;
    }

    static void write(ChangeWriter writer, Scan change, int stream, String cursor, Query.Format format, boolean first)
            throws IOException {
        JsonGenerator json = writer.generator();
        json.writeRaw(
                switch (format) {
                    case PAGE -> first ? "" : ",";
                    case LINES -> "";
                    case EVENTS -> "id: " + cursor + "\ndata: ";
                });
        writer.write(change, stream, cursor);
        json.writeRaw(
                switch (format) {
                    case PAGE -> "";
                    case LINES -> "\n";
                    case EVENTS -> "\n\n";
                });
    }

    private void keep(Key key, Excerpt excerpt) {
        if (youngBytes >= GENERATION_BYTES || (young.isEmpty() && old.isEmpty())) {
            age();
            aging.cancel();
            aging = loop.every(GENERATION_MICROS, this::age);
        }
        young.put(key, excerpt);
        youngBytes += excerpt.text.plain.length;
        held.add(excerpt.text.plain.length);
    }

    private void age() {
        old = young;
        young = new HashMap<>();
        held.set(youngBytes);
        youngBytes = 0;
        if (old.isEmpty()) {
            aging.cancel();
        }
    }

    private void onEvicted() {
        young.clear();
        youngBytes = 0;
        held = context.newShare(this::onEvicted);
        age();
    }
}
