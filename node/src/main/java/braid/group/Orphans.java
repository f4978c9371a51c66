package braid.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.Kind;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Removes the groups of dropped feeds, and Kafka groups' offsets in them. */
final class Orphans {
    /**
     * If a new feed takes the name within this time, the offsets stay and stand for its start. So dropping a feed and
     * making it again does not send its Kafka consumers to {@code auto.offset.reset}, which by default skips.
     */
    private static final long OFFSETS_STAY_MICROS = 30_000_000;

    private final NodeContext context;
    private final Catalog catalog;
    private final Shards shards;
    private final Coordinators coordinators;

    Orphans(NodeContext context, Shards shards, Coordinators coordinators) {
        this.context = context;
        this.catalog = context.catalog();
        this.shards = shards;
        this.coordinators = coordinators;
    }

    /** Only what was stored before the copy of the catalog is refreshed can be judged by that copy. */
    CompletableFuture<?> sweep(Shard shard) {
        Map<String, GroupRegister.Edit> now = new TreeMap<>();
        Map<String, GroupRegister.Edit> later = new TreeMap<>();
        for (var register : GroupRegister.allIn(shard)) {
            String name = GroupRegister.nameOf(register);
            GroupRecord seen = Edits.existing(GroupRegister.decode(register), name);
            if (seen.kind() != Kind.KAFKA && isOrphan(seen)) {
                now.put(
                        name,
                        group -> group != null && group.feed().equals(seen.feed()) && isOrphan(group) ? null : group);
            }
            Set<KafkaOffset> orphans = Set.copyOf(
                    seen.kafka().offsets().stream().filter(this::isOrphan).toList());
            if (!orphans.isEmpty()) {
                later.put(name, group -> without(orphans, group));
            }
        }
        if (!later.isEmpty()) {
            context.loop().schedule(OFFSETS_STAY_MICROS, () -> editWhileLeading(shard.id(), later));
        }
        return now.isEmpty() ? completedFuture(null) : edit(shard.id(), now);
    }

    /** A node that has lost the shard leaves them to the next leader's sweep. */
    private void editWhileLeading(int shard, Map<String, GroupRegister.Edit> edits) {
        Futures.whenDone(context.loop(), edit(shard, edits), done -> {}, refusal -> {
            if (refusal.code() != ErrorCode.NOT_LEADER) {
                context.loop().schedule(OFFSETS_STAY_MICROS, () -> editWhileLeading(shard, edits));
            }
        });
    }

    private CompletableFuture<?> edit(int shard, Map<String, GroupRegister.Edit> edits) {
        return catalog.refresh()
                .thenApply(fresh -> shards.led(shard))
                .thenCompose(led -> Futures.all(edits.entrySet().stream()
                        .map(each ->
                                coordinators.of(led, each.getKey()).register.edit(each.getValue()))
                        .toList()));
    }

    /** The new revision makes the node that coordinates the Kafka group read it again. */
    private @Nullable GroupRecord without(Set<KafkaOffset> orphans, @Nullable GroupRecord group) {
        if (group == null) {
            return null;
        }
        KafkaGroup kafka = group.kafka();
        List<KafkaOffset> kept = kafka.offsets().stream()
                .filter(offset -> !(orphans.contains(offset) && isOrphan(offset)))
                .toList();
        if (kept.size() == kafka.offsets().size()) {
            return group;
        }
        return kept.isEmpty() && kafka.members().isEmpty()
                ? null
                : GroupRecord.ofKafka(
                        group.owner(), new KafkaGroup(kafka.revision() + 1, kafka.members(), kept, kafka.state()));
    }

    private boolean isOrphan(GroupRecord group) {
        return catalog.feed(group.feed().id()) == null;
    }

    private boolean isOrphan(KafkaOffset offset) {
        return catalog.feed(offset.feed()) == null;
    }
}
