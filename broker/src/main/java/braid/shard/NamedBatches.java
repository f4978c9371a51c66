package braid.shard;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.Span;
import braid.shard.Command.Block;
import braid.shard.PendingEntry.Write;
import braid.shard.Registers.Put;
import braid.wire.Bytes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A leader's check of named writers' batches: each must have the claimed epoch, and begin at the mark that the shard will have
 * by then. The block moves the mark, so no failure leaves the changes without it.
 */
final class NamedBatches {
    private static final int NAME_CHARS = Limits.NAME_CHARS;

    /** A mark that is in the log, and may not be applied yet. */
    private record Proposed(long term, long stamp, Bytes position) {}

    private final Shard shard;
    private final Catalog catalog;
    private final Map<String, Proposed> proposed = new HashMap<>();
    private final Map<String, Bytes> drafted = new HashMap<>();

    NamedBatches(Shard shard, Catalog catalog) {
        this.shard = shard;
        this.catalog = catalog;
    }

    /** Gives a batch that its session would save its mark, or a refusal. */
    void draft(Write write, Span span) {
        WriterMarks marks = new WriterMarks(shard, catalog, span.name());
        try {
            require(span.name().length() <= NAME_CHARS, "A writer's name has at most %d characters.", NAME_CHARS);
            Put mark = marks.moveTo(span);
            NamedWriterProtocol.requireNext(span.after(), span.through());
            if (!span.after().equals(comingPosition(marks))) {
                throw marks.forgotten("is not at the position that this batch follows");
            }
            drafted.put(span.name(), span.through());
            write.mark = mark;
        } catch (BraidException refusal) {
            write.fresh = false;
            write.refusal = refusal.code() == ErrorCode.FENCED // With that code a batch would be sent again.
                    ? new BraidException(ErrorCode.CONFLICT, refusal.getMessage())
                    : refusal;
        }
    }

    /** Adds the marks of a block's batches, on any thread. */
    static Block mark(Block block, List<Write> writes) {
        Map<String, Put> last = null;
        for (Write write : writes) {
            if (write.mark != null && write.fresh) {
                last = last == null ? new LinkedHashMap<>() : last;
                last.put(write.mark.key(), write.mark);
            }
        }
        return last == null ? block : block.withMarks(new ProducerMarks(List.copyOf(last.values()), List.of()));
    }

    /** Returns whether an epoch has ended while its batch was being encoded. */
    boolean areOutdated(List<Write> writes) {
        for (Write write : writes) {
            if (write.mark != null) {
                Span span = requireNonNull(write.batch.span());
                if (new WriterMarks(shard, catalog, span.name()).refusalOf(span.epoch()) != null) {
                    return true;
                }
            }
        }
        return false;
    }

    void onProposed(Span span, long stamp) {
        drafted.remove(span.name(), span.through());
        proposed.put(
                span.name(),
                new Proposed(
                        shard.replica().term(), stamp, Bytes.of(span.through().copy())));
    }

    void forgetDrafts() {
        drafted.clear();
    }

    private Bytes comingPosition(WriterMarks marks) {
        long term = shard.replica().term();
        proposed.values().removeIf(mark -> mark.term != term || mark.stamp < shard.closedStamp());
        Proposed last = proposed.get(marks.name());
        return drafted.getOrDefault(
                marks.name(), last != null ? last.position : marks.marks().own());
    }
}
