package braid.fanout;

import braid.catalog.Catalog;
import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Member;
import braid.link.Link;
import braid.peer.NodeContext;
import braid.protocol.ReadProtocol.Relocate;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Has this node's readers find their relays anew: when it is slow, while it is drained, and when moves have brought many more or
 * fewer nodes into use. Only so does a reader hear of new nodes, and it may know none that stays.
 */
final class ReaderRelocation {
    /** Readers move one by one. */
    private static final long SPREAD_MICROS = 500_000;

    /** Readers stay until the nodes with writes are so many times more, or fewer. */
    private static final double WORTH_MOVING = 1.25;

    private final NodeContext context;
    private final Catalog catalog;
    private final Supplier<List<Link>> readers;
    private boolean avoided;

    /** Whether this node was being drained, and the nodes with writes, when the readers were last sent away. */
    private boolean wasLeaving;

    private Set<Integer> known = Set.of();

    private ReaderRelocation(NodeContext context, Supplier<List<Link>> readers) {
        this.context = context;
        this.catalog = context.catalog();
        this.readers = readers;
    }

    static void start(NodeContext context, Supplier<List<Link>> readers) {
        ReaderRelocation relocation = new ReaderRelocation(context, readers);
        context.catalog().onChange(relocation::leaveIfSlow);
        context.catalog().onChange(relocation::followNodes);
        relocation.followNodes();
    }

    private void leaveIfSlow() {
        boolean before = avoided;
        avoided = catalog.isAvoided(context.self());
        if (avoided && !before) {
            readers.get().forEach(link -> link.send(new Relocate()));
        }
    }

    private void followNodes() {
        boolean isLeaving = catalog.members().stream().anyMatch(this::isThisNodeLeaving);
        if (!isLeaving && !context.config().tuning().moves().areOn()) {
            wasLeaving = false;
            return;
        }
        Set<Integer> now = catalog.shardMap().now().shards().stream()
                .flatMap(shard -> catalog.replicasOf(shard).stream())
                .collect(Collectors.toSet());
        boolean isDue = isLeaving
                ? !wasLeaving || !now.equals(known)
                : Math.max(now.size(), known.size()) >= WORTH_MOVING * Math.min(now.size(), known.size());
        wasLeaving = isLeaving;
        if (isDue) {
            known = now;
            for (Link link : readers.get()) {
                context.loop()
                        .schedule(context.loop().random().nextLong(SPREAD_MICROS), () -> link.send(new Relocate()));
            }
        }
    }

    private boolean isThisNodeLeaving(Member member) {
        return member.node() == context.self() && member.duty() == Duty.DRAINING;
    }
}
