package braid.catalog;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Files things under the id of their feed, so that a {@linkplain Catalog#onFeedChange change of one feed} finds only its own. */
public final class ByFeed<T> {
    private final Map<Integer, Set<T>> members = new HashMap<>();
    private final Map<T, Integer> feeds = new HashMap<>();

    /** Adds a member, or moves it to another feed. */
    public void put(T member, int feed) {
        Integer before = feeds.get(member);
        if (before == null || before != feed) {
            remove(member);
            feeds.put(member, feed);
            members.computeIfAbsent(feed, first -> new LinkedHashSet<>(2)).add(member);
        }
    }

    public void remove(T member) {
        Integer feed = feeds.remove(member);
        if (feed != null) {
            members.computeIfPresent(feed, (same, all) -> all.remove(member) && all.isEmpty() ? null : all);
        }
    }

    public List<T> of(int feed) {
        return List.copyOf(members.getOrDefault(feed, Set.of()));
    }
}
