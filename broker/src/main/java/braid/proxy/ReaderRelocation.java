package braid.proxy;

import braid.catalog.Catalog;
import braid.catalog.Schema.Duty;
import braid.host.Loop;
import braid.link.Link;
import braid.model.ShardMap;
import braid.protocol.ReadProtocol.Relocate;
import java.util.List;
import java.util.function.Supplier;

/** Has this node's readers find their relays anew as the cluster grows and shrinks. They may know only nodes that are about to leave. */
public final class ReaderRelocation {

    /** Readers move one by one, once the shards' own moves are over. */
    private static final long FIRST_READER_MICROS = 500_000;

    private static final long LAST_READER_MICROS = 2_500_000;

    /** Readers stay until the nodes with writes are so many times more, or fewer. */
    private static final double WORTH_MOVING = 1.25;

    private final Loop loop;
    private final Catalog catalog;
    private final Supplier<List<Link>> readers;
    private final int self;

    private ShardMap map = ShardMap.NONE;
    private long nodesWithWrites;
    private boolean leaving;

    public ReaderRelocation(Loop loop, Catalog catalog, Supplier<List<Link>> readers, int self) {
        this.loop = loop;
        this.catalog = catalog;
        this.readers = readers;
        this.self = self;
    }

    public void start() {
        catalog.onChange(this::review);
        review();
    }

    private void review() {
        boolean wasLeaving = leaving;
        leaving =
                catalog.members().stream().anyMatch(member -> member.node() == self && member.duty() == Duty.DRAINING);
        if (hasChangedMuch() || (leaving && !wasLeaving)) {
            for (Link link : readers.get()) {
                loop.schedule(
                        loop.random().nextLong(FIRST_READER_MICROS, LAST_READER_MICROS),
                        () -> link.send(new Relocate()));
            }
        }
    }

    /** Returns whether moves have changed the nodes with writes enough, since this last said so. */
    private boolean hasChangedMuch() {
        if (map.equals(catalog.shardMap())) {
            return false;
        }
        map = catalog.shardMap();
        long before = nodesWithWrites;
        long now = map.now().shards().stream()
                .flatMap(shard -> catalog.replicasOf(shard).stream())
                .distinct()
                .count();
        nodesWithWrites = Math.max(now, before) >= WORTH_MOVING * Math.min(now, before) ? now : before;
        return before > 0 && nodesWithWrites != before;
    }
}
