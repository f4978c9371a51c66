package braid.shard;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.Span;
import braid.shard.Command.Block;
import braid.shard.PendingEntry.Write;
import braid.shard.Registers.Put;
import braid.wire.Bytes;
import java.util.function.Function;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's check of named writers' batches: each must have the claimed epoch, and begin at the mark that the shard will have
 * by then. The block moves the mark, so no failure leaves the changes without it.
 */
final class NamedBatches {
    /** A mark that is in the log, and may not be applied yet. */
    private record Proposed(long term, long stamp, Bytes position) {}

    private record Epoch(String name, long number) {}

    /** Either why an epoch may not write, or where its next batch must begin and what moves its mark. */
    private record Standing(
            WriterMarks marks, @Nullable BraidException refusal, Bytes position, @Nullable Function<Bytes, Put> mover) {}

    /** The named writers of one {@link PendingEntry}, to whose thread it belongs. */
    static final class Draft {
        private final Map<Epoch, Standing> standings = new HashMap<>();
        private final Map<Epoch, Bytes> reached = new LinkedHashMap<>();

        /** Counts a batch as saved, or throws. */
        void admit(Span span) {
            Epoch epoch = new Epoch(span.name(), span.epoch());
            Standing standing = requireNonNull(standings.get(epoch));
            BraidException refusal = standing.refusal;
            if (refusal != null) { // A batch that is refused with FENCED would be sent again.
                throw refusal.code() == ErrorCode.FENCED
                        ? new BraidException(ErrorCode.CONFLICT, refusal.getMessage())
                        : refusal;
            }
            NamedWriterProtocol.requireNext(span.after(), span.through());
            if (!span.after().equals(reached.getOrDefault(epoch, standing.position))) {
                throw standing.marks.forgotten("is not at the position that this batch follows");
            }
            reached.put(epoch, Bytes.of(span.through().copy()));
        }

        Block mark(Block block) {
            List<Put> puts = reached.entrySet().stream()
                    .map(each -> requireNonNull(requireNonNull(standings.get(each.getKey())).mover).apply(each.getValue()))
                    .toList();
            return puts.isEmpty() ? block : block.withMarks(new ProducerMarks(puts, List.of()));
        }
    }

    private final Shard shard;
    private final Catalog catalog;
    private final Map<String, Proposed> proposed = new HashMap<>();

    NamedBatches(Shard shard, Catalog catalog) {
        this.shard = shard;
        this.catalog = catalog;
    }

    /** Returns null unless some of the writes are named writers'. */
    @Nullable
    Draft draft(List<Write> writes) {
        Draft draft = null;
        for (Write write : writes) {
            Span span = write.batch.span();
            if (span != null && write.fresh) {
                if (draft == null) {
                    draft = new Draft();
                    long term = shard.replica().term();
                    proposed.values().removeIf(mark -> mark.term != term || mark.stamp < shard.closedStamp());
                }
                draft.standings.computeIfAbsent(new Epoch(span.name(), span.epoch()), this::standingOf);
            }
        }
        return draft;
    }

    void onProposed(@Nullable Draft draft, long stamp) {
        if (draft != null) {
            long term = shard.replica().term();
            draft.reached.forEach((epoch, position) -> proposed.put(epoch.name, new Proposed(term, stamp, position)));
        }
    }

    private Standing standingOf(Epoch epoch) {
        WriterMarks marks = new WriterMarks(shard, catalog, epoch.name);
        Proposed last = proposed.get(epoch.name);
        BraidException refusal = marks.refusalOf(epoch.number);
        return refusal != null
                ? new Standing(marks, refusal, Bytes.EMPTY, null)
                : new Standing(marks, null, last != null ? last.position : marks.marks().own(), marks.mover());
    }
}
