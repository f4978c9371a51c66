package braid.client;

import static java.util.Objects.requireNonNull;

import braid.model.Table;
import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.Gap;
import braid.protocol.NamedWriterProtocol.Mark;
import braid.protocol.NamedWriterProtocol.ShardMarks;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.NamedWriterProtocol.WriterFound;
import braid.wire.Bytes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Leaves out a named writer's changes that are saved, and chains the others in each shard. Owned by the loop. */
final class Spans {
    final UncheckpointedWrites uncheckpointed = new UncheckpointedWrites();

    private final String name;
    private final long epoch;
    private final List<ShardMarks> marks;
    private final List<Gap> gaps;
    private final Map<Integer, Span> lastSpans = new HashMap<>();

    /** No change above this was saved when the name was opened. */
    private final Bytes highestMark;

    Spans(String name, WriterFound found) {
        this.name = name;
        this.epoch = found.epoch();
        this.marks = found.shards();
        this.gaps = found.gaps();
        marks.forEach(shard -> lastSpans.put(shard.shard(), new Span(name, epoch, Bytes.EMPTY, shard.own(), -1)));
        this.highestMark = highestMarkIn(found);
    }

    static Bytes highestMarkIn(WriterFound found) {
        return found.shards().stream()
                .flatMap(shard -> shard.marks().stream())
                .map(Mark::position)
                .max(NamedWriterProtocol::compare)
                .orElse(Bytes.EMPTY);
    }

    /** Takes the next write, or returns false if it is saved already, in whichever shard had its slot. It may throw, and must have been placed. */
    boolean chain(PendingWrites write) {
        Bytes position = requireNonNull(write.position);
        PendingWrites.Result placed = write.results.get(0);
        Table table = requireNonNull(placed.destination).table;
        Gap.requireOutside(gaps, table, placed.partition, position);
        write.spans = this;
        return NamedWriterProtocol.compare(position, highestMark) > 0
                || marks.stream().noneMatch(shard -> shard.haveSaved(table, placed.partition, position));
    }

    /** Sorts a named writer's changes for a shard, which may have come back from several that have ended. */
    static void putInOrder(Queue<PendingWrites> waiting) {
        if (waiting.element().spans != null) {
            List<PendingWrites> sorted = waiting.stream()
                    .sorted(Comparator.comparing(write -> requireNonNull(write.position), NamedWriterProtocol::compare))
                    .toList();
            waiting.clear();
            waiting.addAll(sorted);
        }
    }

    /** Returns the span of a shard's next batch, or null if its writer has no name. A shard that began after the opening has no mark of its own. */
    static @Nullable Span next(int shard, List<PendingWrites> batch) {
        Spans spans = batch.get(0).spans;
        if (spans == null) {
            return null;
        }
        Bytes through = requireNonNull(batch.get(batch.size() - 1).position);
        Span last = spans.lastSpans.get(shard);
        int newestTable = batch.stream()
                .flatMap(PendingWrites::destinations)
                .mapToInt(destination -> destination.table.id())
                .reduce(last == null ? -1 : last.newestTable(), Math::max);
        Span span =
                new Span(spans.name, spans.epoch, last == null ? Bytes.EMPTY : last.through(), through, newestTable);
        spans.lastSpans.put(shard, span);
        return span;
    }
}
