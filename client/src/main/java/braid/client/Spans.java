package braid.client;

import static java.util.Objects.requireNonNull;

import braid.model.Table;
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
    private final Map<Integer, Span> lastSpans = new HashMap<>();

    Spans(String name, WriterFound found) {
        this.name = name;
        this.epoch = found.epoch();
        for (ShardMarks shard : found.shards()) {
            marks.put(shard.shard(), shard);
            lastSpans.put(shard.shard(), new Span(name, epoch, Bytes.EMPTY, shard.own(), shard.newestTable()));
        }
    }

    /** Gives the next write its span, or returns false if it is saved already. It may throw, and must have been placed. */
    boolean chain(PendingWrites write) {
        Bytes position = requireNonNull(write.position);
        PendingWrites.Result placed = write.results.get(0);
        int shard = write.shard();
        ShardMarks known = marks.get(shard);
        Table table = requireNonNull(placed.destination).table;
        if (known != null && known.haveSaved(table, placed.partition, position)) {
            return false;
        }
        Span last = lastSpans.get(shard);
        write.span = last == null
                ? new Span(name, epoch, Bytes.EMPTY, position, table.id())
                : new Span(name, epoch, last.through(), position, Math.max(last.newestTable(), table.id()));
        lastSpans.put(shard, write.span);
        return true;
    }

    /** Returns the span of a batch of consecutive writes, or null if their writer has no name. */
    static @Nullable Span of(List<PendingWrites> batch) {
        Span first = batch.get(0).span;
        if (first == null) {
            return null;
        }
        Span last = requireNonNull(batch.get(batch.size() - 1).span);
        return new Span(first.name(), first.epoch(), first.after(), last.through(), last.newestTable());
    }
}
