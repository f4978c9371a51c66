package braid.placement;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.host.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits how quickly nodes are marked as slow. If many seem slow at once, the load is to blame, and their work would make others slow.
 * Nodes that stay slow are all marked in the end.
 */
final class RecentMarks {
    private static final long RECENT_MICROS = 15_000_000;
    private static final int LEAST_ROOM = 2;
    private static final int NODES_FOR_EACH = 24;

    private final Loop loop;
    private final Catalog catalog;
    private final Map<Integer, Long> markedAt = new HashMap<>();

    RecentMarks(Loop loop, Catalog catalog) {
        this.loop = loop;
        this.catalog = catalog;
        catalog.onChange(this::update);
    }

    boolean hasRoom() {
        update();
        long recent = markedAt.values().stream()
                .filter(at -> loop.nowMicros() - at < RECENT_MICROS)
                .count();
        return recent < Math.max(LEAST_ROOM, catalog.nodes() / NODES_FOR_EACH);
    }

    private void update() {
        markedAt.keySet().removeIf(node -> catalog.get(Schema.SLOW, node) == null);
        catalog.all(Schema.SLOW, "").forEach(mark -> markedAt.putIfAbsent(mark.node(), loop.nowMicros()));
    }
}
