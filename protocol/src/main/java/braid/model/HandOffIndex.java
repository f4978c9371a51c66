package braid.model;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hand-offs of many streams of one feed. It compares each layout with the one before it only once, where
 * {@link Feed} does so for each stream that it is asked about.
 */
public final class HandOffIndex {
    /** A restore can give a version to another layout, but not with the same stamp. */
    private record Step(long fromVersion, long fromSince, long version, long since) {}

    private final Map<Step, BitSet> changedBy = new HashMap<>();
    private final Feed feed;
    private final BitSet[] changed;

    /** Takes over what an index of another version of the feed has worked out. */
    public HandOffIndex(Feed feed, @Nullable HandOffIndex earlier) {
        this.feed = feed;
        List<Layout> kept = feed.keptLayouts();
        changed = new BitSet[kept.size()];
        for (int i = 1; i < kept.size(); i++) {
            Layout from = kept.get(i - 1);
            Layout to = kept.get(i);
            Step step = new Step(from.version(), from.since(), to.version(), to.since());
            BitSet known =
                    earlier != null && earlier.feed.identity() == feed.identity() ? earlier.changedBy.get(step) : null;
            changed[i] = known != null ? known : to.streamsChangedFrom(from);
            changedBy.put(step, changed[i]);
        }
    }

    public Feed feed() {
        return feed;
    }

    /** As {@link Feed#nextHandOff(int, Position)}. */
    public @Nullable HandOff next(int stream, Position position) {
        return feed.nextHandOff(stream, position, layout -> changed[layout].get(stream));
    }

    /** Returns the index of the first kept layout after another that changes a stream, or their number if none does. */
    public int nextChange(int stream, int after) {
        int next = after + 1;
        while (next < changed.length && (stream < 0 || !changed[next].get(stream))) {
            next++;
        }
        return next;
    }

    /** As {@link Feed#lastHandOffBelow(int, long)}. */
    public long lastBelow(int stream, long stamp) {
        return feed.lastHandOffBelow(stream, stamp, layout -> changed[layout].get(stream));
    }
}
