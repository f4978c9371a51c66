package braid.catalog;

import braid.model.Feed;
import braid.model.HandOffIndex;
import java.util.HashMap;
import java.util.Map;

/** Keeps the index of each feed that has been asked about, until the feed is dropped. */
public final class HandOffIndexes {
    private final Map<Integer, HandOffIndex> byFeed = new HashMap<>();

    public HandOffIndexes(Catalog catalog) {
        catalog.onFeedChange(feed -> {
            if (catalog.feed(feed) == null) {
                byFeed.remove(feed);
            }
        });
    }

    @SuppressWarnings("ReferenceEquality") // To compare the layouts would cost what the index saves.
    public HandOffIndex of(Feed feed) {
        HandOffIndex index = byFeed.get(feed.id());
        if (index == null || index.feed() != feed) {
            index = new HandOffIndex(feed, index);
            byFeed.put(feed.id(), index);
        }
        return index;
    }
}
