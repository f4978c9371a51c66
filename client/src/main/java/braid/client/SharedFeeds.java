package braid.client;

import braid.model.Feed;
import braid.model.Layout;
import braid.protocol.ReadProtocol.Described;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets a client's readers of one feed hold one copy of it. Each is sent its own, and with old layouts or many streams that
 * is far larger than the reader. Owned by the loop.
 */
final class SharedFeeds {
    /** By identity: the last that a reader got, for as long as one holds it. */
    private final Map<Long, WeakReference<Feed>> held = new HashMap<>();

    /** Returns an equal reply. If it describes a feed, that shares with the one before it whatever has not changed. */
    @SuppressWarnings("unchecked") // The reply keeps its type.
    <R> R shareIn(R reply) {
        return reply instanceof Described it
                ? (R) new Described(
                        share(it.feed()), it.recoveries(), it.checksum(), it.atRest(), it.dates(), it.nowMillis())
                : reply;
    }

    private Feed share(Feed described) {
        WeakReference<Feed> reference = held.get(described.identity());
        Feed known = reference == null ? null : reference.get();
        Feed feed = known == null ? described : described.withLayouts(shared(described.layouts(), known.layouts()));
        if (known != null && feed.equals(known)) {
            return known;
        }
        held.values().removeIf(each -> each.get() == null);
        held.put(feed.identity(), new WeakReference<>(feed));
        return feed;
    }

    private static List<Layout> shared(List<Layout> layouts, List<Layout> known) {
        Map<Long, Layout> byVersion = new HashMap<>();
        known.forEach(layout -> byVersion.put(layout.version(), layout));
        return layouts.stream()
                .map(layout -> {
                    Layout old = byVersion.get(layout.version());
                    return old != null && isSame(old, layout) ? old : layout;
                })
                .toList();
    }

    private static boolean isSame(Layout a, Layout b) {
        return a.since() == b.since()
                && a.streams() == b.streams()
                && Arrays.equals(a.starts(), b.starts())
                && Arrays.equals(a.owners(), b.owners());
    }
}
