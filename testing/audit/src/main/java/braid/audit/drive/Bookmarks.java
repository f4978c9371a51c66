package braid.audit.drive;

import braid.audit.record.Event.Stream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Recorded cursors or offsets, for those who resume. */
final class Bookmarks {
    /** {@code time} is about when the change before it was saved. */
    record Bookmark(Stream stream, String cursor, long time) {}

    private final List<Bookmark> all = new ArrayList<>();

    synchronized void keep(Stream stream, String cursor, long time) {
        all.add(new Bookmark(stream, cursor, time));
    }

    /** Returns one of the newest, or one of any age. */
    Bookmark any(Random random) {
        Scene.await(Duration.ofDays(1), this::hasAny);
        synchronized (this) {
            int span = random.nextBoolean() ? all.size() : Math.min(all.size(), 200);
            return all.get(all.size() - 1 - random.nextInt(span));
        }
    }

    /** Returns some of those between two times. */
    synchronized List<Bookmark> between(long from, long to, int count, Random random) {
        List<Bookmark> found = new ArrayList<>(all);
        found.removeIf(mark -> mark.time < from || mark.time > to);
        Collections.shuffle(found, random);
        return found.stream().limit(count).toList();
    }

    private synchronized boolean hasAny() {
        return !all.isEmpty();
    }
}
