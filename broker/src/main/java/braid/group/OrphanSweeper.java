package braid.group;

import braid.catalog.Catalog;
import braid.catalog.SkippedFeedIds;
import braid.group.GroupRecord.FeedName;
import braid.link.Futures;
import braid.protocol.GroupProtocol.Kind;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Removes the groups of dropped feeds. A Kafka group belongs to no feed, and keeps its offsets: without them, its
 * consumers would by default start at the end of a new feed of the same name. For that reason the groups of a lost feed stay too, and
 * so do those of a dropped table, whose workers must get an error until an operator drops the group.
 */
final class OrphanSweeper {
    private final Catalog catalog;
    private final Shards shards;
    private final Coordinators coordinators;

    OrphanSweeper(Catalog catalog, Shards shards, Coordinators coordinators) {
        this.catalog = catalog;
        this.shards = shards;
        this.coordinators = coordinators;
    }

    /** The groups are listed before the catalog is asked, so those of a new feed are safe. */
    CompletableFuture<?> sweep(Shard shard) {
        Map<String, FeedName> suspects = new TreeMap<>();
        for (Register register : GroupRegister.allIn(shard)) {
            String name = GroupRegister.nameOf(register);
            GroupRecord group = GroupRecordSummary.decode(register);
            if (group.kind() != Kind.KAFKA && isGone(group.feed())) {
                suspects.put(name, group.feed());
            }
        }
        if (suspects.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return catalog.refresh()
                .thenApply(fresh -> shards.led(shard.id()))
                .thenCompose(led -> Futures.all(suspects.entrySet().stream()
                        .filter(suspect -> isGone(suspect.getValue()))
                        .map(orphan -> remove(led, orphan.getKey(), orphan.getValue()))
                        .toList()));
    }

    /** The name may have gone to a group of another feed meanwhile. */
    private CompletableFuture<Void> remove(Shard led, String name, FeedName feed) {
        return coordinators
                .of(led, name)
                .register
                .edit(group -> group != null && group.feed().equals(feed) ? null : group);
    }

    private boolean isGone(FeedName feed) {
        return catalog.feed(feed.id()) == null && !SkippedFeedIds.isLost(feed.id(), catalog);
    }
}
