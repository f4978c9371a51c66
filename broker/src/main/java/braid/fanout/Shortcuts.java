package braid.fanout;

import braid.catalog.Catalog;
import braid.model.Feed;
import braid.model.View;
import braid.peer.NodeContext;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Decides whether the readers of the streams that this node merges should come here, and leave out their relays. That saves a hop, but
 * costs this node a socket write for each reader and round. So all are invited while they are few, and none otherwise: the slowest
 * deliveries would be those of the readers who stayed. See journal/shortcuts.md.
 *
 * <p>Relays report their readers when the number has changed, and invitations go only along with changes. So an idle stream costs nothing.
 */
final class Shortcuts {
    private final NodeContext context;
    private final Crowd readers;

    Shortcuts(NodeContext context) {
        this.context = context;
        this.readers = new Crowd(context.config().tuning().readersAtAMerger());
    }

    /** Counts readers who have come or gone, at any relay or here. */
    void add(int more) {
        readers.add(more);
    }

    boolean isOpen() {
        return !readers.isLarge();
    }

    /** Returns this node, and then the replicas that would merge a view in its place. Those hear of its loss soonest. */
    List<String> addressesFor(View view) {
        Catalog catalog = context.catalog();
        Feed feed = catalog.feed(view.feed());
        List<Integer> replicas =
                feed == null || !view.existsIn(feed) ? List.of() : catalog.replicasOf(context.mergerShard(view, feed));
        return Stream.concat(Stream.of(context.self()), replicas.stream())
                .distinct()
                .map(catalog::addressOf)
                .filter(Objects::nonNull)
                .toList();
    }
}
