package braid.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.LogPoint;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.CheckSaved;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a named writer's checkpoint from vouching for changes that a rollback of all disks has taken, which no node can know of. A
 * rollback ends every link. So the shards are asked only before the first checkpoint on each link. Owned by the loop.
 */
final class UncheckpointedWrites {
    /** The last acknowledgement of each shard since the last checkpoint. A rollback that took an earlier one would take that too. */
    private final Map<Integer, LogPoint> reached = new TreeMap<>();

    private final Set<Link> checked = new HashSet<>();

    void onSaved(Ack ack) {
        reached.merge(ack.shard(), ack.point(), (one, other) -> one.stamp() > other.stamp() ? one : other);
    }

    CompletableFuture<Done> save(SaveCheckpoint checkpoint, Nodes nodes) {
        Map<Integer, LogPoint> before = new TreeMap<>(reached);
        return nodes.callAfter(link -> requireKept(link, checkpoint.name()), checkpoint)
                .whenComplete((done, failure) -> {
                    if (failure == null) {
                        before.forEach(reached::remove);
                    }
                });
    }

    private CompletableFuture<?> requireKept(Link link, String name) {
        if (checked.contains(link)) {
            return completedFuture(null);
        }
        boolean wasUp = link.answers(); // Or a rollback could still come between this and its greeting.
        return Futures.all(reached.entrySet().stream()
                        .map(last -> requireKept(link, name, last.getKey(), last.getValue()))
                        .toList())
                .thenRun(() -> {
                    checked.removeIf(old -> !old.isOpen());
                    if (wasUp) {
                        checked.add(link);
                    }
                });
    }

    private static CompletableFuture<Void> requireKept(Link link, String name, int shard, LogPoint point) {
        return link.callUntilDoubted(new CheckSaved(shard, point, null)).thenAccept(answer -> {
            if (!answer.kept().equals(point)) {
                throw new BraidException(
                        ErrorCode.WRITER_FORGOTTEN,
                        "Shard %d has lost changes that it had acknowledged. Open the writer '%s' again, and go on from its checkpoint."
                                .formatted(shard, name));
            }
        });
    }
}
