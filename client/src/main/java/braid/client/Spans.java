package braid.client;

import static java.util.Objects.requireNonNull;

import braid.protocol.NamedWriterProtocol.ShardMarks;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.NamedWriterProtocol.WriterFound;
import braid.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Leaves out a named writer's changes that their shards have, and chains each shard's others. Owned by the loop. */
final class Spans {
    private final String name;
    private final long epoch;
    private final Map<Integer, ShardMarks> marks = new HashMap<>();
    private final Map<Integer, Bytes> lastPositions = new HashMap<>();

    Spans(String name, WriterFound found) {
        this.name = name;
        this.epoch = found.epoch();
        for (ShardMarks shard : found.shards()) {
            marks.put(shard.shard(), shard);
            lastPositions.put(shard.shard(), shard.own());
        }
    }

    /** Gives the next write its span, or returns false if it is saved already. It must have been placed. */
    boolean chain(PendingWrites write) {
        Bytes position = requireNonNull(write.position);
        PendingWrites.Result placed = write.results.get(0);
        int shard = write.shard();
        ShardMarks known = marks.get(shard);
        if (known != null
                && known.cover(requireNonNull(placed.destination).table.slotOf(placed.partition), position)) {
            return false;
        }
        write.span = new Span(name, epoch, lastPositions.getOrDefault(shard, Bytes.EMPTY), position);
        lastPositions.put(shard, position);
        return true;
    }

    /** Returns the span of a batch of consecutive writes, or null if their writer has no name. */
    static @Nullable Span of(List<PendingWrites> batch) {
        Span first = batch.get(0).span;
        return first == null
                ? null
                : new Span(
                        first.name(),
                        first.epoch(),
                        first.after(),
                        requireNonNull(batch.get(batch.size() - 1).position));
    }
}
