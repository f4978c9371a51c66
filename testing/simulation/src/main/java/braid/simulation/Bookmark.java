package braid.simulation;

import braid.model.Cursor;
import braid.model.Feed;
import java.util.List;
import java.util.Optional;

/** A cursor that any reader was given, with which another may go on through any interface. */
record Bookmark(Feed feed, Cursor cursor) {
    /** Draws one a third of the time, if there is any. */
    static Optional<Bookmark> sometimes(SimCluster cluster) {
        List<Cursor> given = cluster.history.givenCursors();
        if (given.isEmpty() || cluster.random().nextInt(3) != 0) {
            return Optional.empty();
        }
        Cursor cursor = cluster.pick(given);
        return cluster.feeds().stream()
                .filter(feed -> feed.identity() == cursor.feedIdentity())
                .findFirst()
                .map(feed -> new Bookmark(feed, cursor));
    }
}
