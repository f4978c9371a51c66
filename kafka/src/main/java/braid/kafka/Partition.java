package braid.kafka;

import braid.link.Futures;
import braid.model.Feed;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One partition of a topic, as far as this door has it: its windows, its end, and the fetches that wait for it. */
final class Partition {
    private static final long IDLE_MICROS = 5_000_000;
    private static final long BEHIND_MILLIS = 2_000;

    final Feed feed;
    final int stream;
    final Set<Fetch> waiting = new LinkedHashSet<>();

    private final Cache cache;
    private final List<Window> windows = new ArrayList<>();
    private long highWatermark;
    private boolean extended;
    private boolean askingForEnd;

    Partition(Cache cache, Feed feed, int stream) {
        this.cache = cache;
        this.feed = feed;
        this.stream = stream;
    }

    /** Returns the highest end that this door has heard of. Everything below it is committed. */
    long highWatermark() {
        return highWatermark;
    }

    void onEnd(long offset) {
        highWatermark = Math.max(highWatermark, offset);
    }

    void onExtended(long offset) {
        extended = true;
        onEnd(offset);
        wake();
    }

    void wake() {
        cache.wakeSoon(waiting);
    }

    /** Adds what is at hand from an offset that exists, and sees to it that more comes. */
    void read(long offset, Chunks into, int maxBytes, boolean firstAnyway) {
        Window best = null;
        for (Window window : windows) {
            if (window.covers(offset) && (best == null || window.end() > best.end())) {
                best = window;
            }
        }
        if (best != null) {
            best.read(offset, into, maxBytes, firstAnyway);
        } else if (windows.isEmpty() || offset == highWatermark || cache.hasRoomToTrail()) {
            Window window = new Window(cache, this, offset);
            windows.add(window);
            cache.onWindowsChanged();
            window.open();
        }
    }

    /** Returns the window that is furthest on, which live consumers share. */
    @Nullable
    Window leading() {
        Window leading = null;
        for (Window window : windows) {
            leading = leading == null || window.end() > leading.end() ? window : leading;
        }
        return leading;
    }

    List<Window> trailing() {
        List<Window> trailing = new ArrayList<>(windows);
        trailing.remove(leading());
        return trailing;
    }

    void close(Window window) {
        windows.remove(window);
        window.close();
        cache.onWindowsChanged();
    }

    /** Returns whether anything is left. */
    boolean sweep() {
        long usedSince = cache.loop.nowMicros() - IDLE_MICROS;
        for (Window window : List.copyOf(windows)) {
            window.trim();
            if (window.usedAt() < usedSince || (window.hasFailed() && window.usedAt() < usedSince + IDLE_MICROS / 2)) {
                close(window);
            }
        }
        Window leading = leading();
        if (extended && leading != null && leading.completeMillis() < cache.loop.wallMicros() / 1000 - BEHIND_MILLIS) {
            askForEnd();
        }
        extended = false;
        wake();
        return !windows.isEmpty() || !waiting.isEmpty();
    }

    /** With no live window, this is what keeps the lag true that consumers report. */
    private void askForEnd() {
        if (!askingForEnd) {
            askingForEnd = true;
            Futures.whenDone(
                    cache.loop,
                    cache.recentEnd(this).whenComplete((end, failure) -> askingForEnd = false),
                    end -> onEnd(end.offset()),
                    later -> {});
        }
    }
}
