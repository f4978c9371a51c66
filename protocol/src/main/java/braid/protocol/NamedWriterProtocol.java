package braid.protocol;

import static braid.protocol.Arguments.require;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.Table;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Named writers. Tags 1540 to 1554. Every request is safe to repeat.
 *
 * <p>A writer <em>claims</em> its name in every shard for an epoch, and learns each shard's {@link Mark}. It leaves out the changes
 * that those cover, and sends the others in ordinary sessions, with a {@link Span} on each batch. A shard saves a batch only
 * if it has the claimed epoch and begins at the shard's mark. So it saves no position twice, and none behind a gap. The successors of a
 * shard take over its claim and its marks, so an epoch goes on through moves.
 */
public final class NamedWriterProtocol implements Vocabulary.Protocol {
    private static final int BIDS = 20;

    /**
     * Says that a batch has all of a name's changes for its shard that lie after one position, up to another. A shard refuses an
     * older epoch with {@code CONFLICT}, and with {@code WRITER_FORGOTTEN} any other claim or mark than its own.
     *
     * @param after the shard's own mark, or empty if it has none
     * @param newestTable the highest id of a table in this batch, or in those before it that may be unanswered
     */
    public record Span(String name, long epoch, Bytes after, Bytes through, int newestTable) {}

    /**
     * A name's changes up to a position are saved, for a range of slots.
     *
     * @param origin the shard that saved them. A shard that took over slots also keeps the marks of their former shards.
     * @param life of the name, from an opening to a drop. Only shards know it, and it is 0 if the name is from release 0.7.0.
     */
    public record Mark(
            int origin,
            long fromSlot,
            long toSlot,
            Bytes position,
            int newestTable,
            @Since(9) long life) {
        public Mark(int origin, long fromSlot, long toSlot, Bytes position, int newestTable) {
            this(origin, fromSlot, toSlot, position, newestTable, 0);
        }

        boolean covers(long slot, Bytes at) {
            return fromSlot <= slot && slot < toSlot && compare(at, position) <= 0;
        }
    }

    /**
     * Changes that a shard has lost after it had ended. Its successors' marks cover them, and later changes of their keys may be saved.
     *
     * @param had how far the shard had come at most
     * @param kept the marks that it has now
     */
    public record Gap(Mark had, ShardMarks kept) {
        /** Throws if a change may be in any of a name's gaps. The error tells of all, since they are accepted together. */
        public static void requireOutside(List<Gap> all, Table table, int partition, Bytes position) {
            for (Gap gap : all) {
                long slot = table.slotOf(partition);
                if (gap.had.covers(slot, position) && !gap.kept.cover(slot, position)) {
                    throw refusal(all, gap, position);
                }
            }
        }

        private static BraidException refusal(List<Gap> all, Gap met, Bytes position) {
            Bytes after =
                    Collections.min(all.stream().map(gap -> gap.kept.own()).toList(), NamedWriterProtocol::compare);
            Bytes through =
                    Collections.max(all.stream().map(gap -> gap.had.position).toList(), NamedWriterProtocol::compare);
            return new BraidException(
                    ErrorCode.NOT_FOUND,
                    ("The change at position %s may have been lost with shard %d, which had passed its partitions on by then."
                                    + " Some changes after %s and up to %s cannot be saved again, since later ones may have followed."
                                    + " Salvage them, or do without. Then accept the writer's loss, and send the source again.")
                            .formatted(shown(position), met.had.origin, shown(after), shown(through)));
        }

        private static String shown(Bytes position) {
            String text = position.text();
            return text.chars().allMatch(c -> c >= ' ' && c <= '~')
                    ? '"' + text + '"'
                    : "0x" + HexFormat.of().formatHex(position.copy());
        }
    }

    public record ShardMarks(int shard, List<Mark> marks) {
        /** Returns the position at which the shard's next {@link Span} must begin. */
        public Bytes own() {
            return marks.stream()
                    .filter(mark -> mark.origin == shard)
                    .map(Mark::position)
                    .findFirst()
                    .orElse(Bytes.EMPTY);
        }

        /** Returns whether a mark is an inherited one that the shard's own has reached, so that it says nothing more. */
        public boolean hasPassed(Mark mark) {
            return mark.origin != shard && compare(mark.position, own()) <= 0;
        }

        /** Returns the highest id of a table that the name has written here, or -1. */
        public int newestTable() {
            return marks.stream().mapToInt(Mark::newestTable).max().orElse(-1);
        }

        /**
         * Returns whether a change is saved. Throws if the marks passed it while its table's name was another table's, which
         * may have had it in another shard. No epoch outlasts a drop, so the table that has the name now is newer than all of theirs.
         */
        public boolean haveSaved(Table table, int partition, Bytes position) {
            boolean isCovered = cover(table.slotOf(partition), position);
            if (isCovered && table.id() > newestTable()) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND,
                        ("The writer passed this position before the present table '%s' was made, so the change cannot be saved there."
                                        + " Leave it out, give it a higher position, or copy the source under a new name.")
                                .formatted(table.name()));
            }
            return isCovered;
        }

        /** Returns whether the change with a position, in one of the shard's slots, is saved. */
        boolean cover(long slot, Bytes position) {
            for (Mark mark : marks) {
                if (mark.covers(slot, position)) {
                    return true;
                }
            }
            return false;
        }
    }

    /** A writer's own state, saved after all of its changes up to a position. That is empty if it had given none. */
    public record Checkpoint(Bytes position, Bytes state) {}

    /**
     * Claims a name. The client names the epoch, so that a late copy of this fences nobody.
     *
     * @param epoch 0 to ask for one
     * @param nonce a random number, which tells a repeat from a rival that bids the same epoch
     * @param acceptsLoss whether the name's gaps are to count as saved from now on
     */
    @Tag(1540)
    public record OpenWriter(
            String name, long epoch, long nonce, @Since(9) boolean acceptsLoss) implements Request<WriterFound> {
        public OpenWriter(String name, long epoch, long nonce) {
            this(name, epoch, nonce, false);
        }
    }

    /**
     * What the shards have of a name.
     *
     * @param epoch if it is not the one that was asked for, that was refused, and this is the one to bid next
     * @param lostHistory whether a restore or a forced recovery has come since the epoch that saved the checkpoint began, or if there
     *     is none since the name began
     */
    @Tag(1541)
    public record WriterFound(
            long epoch,
            boolean lostHistory,
            @Nullable Checkpoint checkpoint,
            List<ShardMarks> shards,
            @Since(9) List<Gap> gaps)
            implements Message {}

    /** Asks for the checkpoint and some shards' marks, for a sender that keeps nothing but the epoch. */
    @Tag(1542)
    public record ResumeWriter(String name, long epoch, List<Integer> shards) implements Request<WriterFound> {}

    /**
     * Does nothing if the epoch has saved one with a higher number, or with the same and a position that is not lower.
     *
     * @param number counts an epoch's checkpoints from 1, so that a shard notices a lost one; or 0 if the sender cannot count
     */
    @Tag(1543)
    public record SaveCheckpoint(String name, long epoch, long number, Checkpoint checkpoint)
            implements Request<Done> {}

    @Tag(1544)
    public record ListWriters() implements Request<WriterList> {}

    @Tag(1545)
    public record WriterList(List<WriterInfo> writers) implements Message {}

    /** A name, with the position and the size of its checkpoint. */
    public record WriterInfo(String name, long epoch, Bytes position, int stateBytes) {}

    /** Forgets a name that the sender has opened with this epoch. */
    @Tag(1546)
    public record DropWriter(String name, long epoch) implements Request<Done> {}

    /** Bids for a name until an epoch is granted. */
    public static CompletableFuture<WriterFound> open(
            String name, long nonce, boolean acceptsLoss, Function<OpenWriter, CompletableFuture<WriterFound>> ask) {
        return bid(new OpenWriter(name, 0, nonce, acceptsLoss), BIDS, ask);
    }

    private static CompletableFuture<WriterFound> bid(
            OpenWriter bid, int left, Function<OpenWriter, CompletableFuture<WriterFound>> ask) {
        if (left == 0) {
            return CompletableFuture.failedFuture(
                    new BraidException(ErrorCode.BUSY, "Others keep opening the writer '" + bid.name + "'."));
        }
        return ask.apply(bid)
                .thenCompose(found -> found.epoch == bid.epoch
                        ? CompletableFuture.completedFuture(found)
                        : bid(new OpenWriter(bid.name, found.epoch, bid.nonce, bid.acceptsLoss), left - 1, ask));
    }

    /** Orders positions as unsigned bytes. */
    public static int compare(Bytes one, Bytes other) {
        return Arrays.compareUnsigned(
                one.array(),
                one.offset(),
                one.offset() + one.length(),
                other.array(),
                other.offset(),
                other.offset() + other.length());
    }

    /** Throws unless a position may follow another. */
    public static void requireNext(Bytes last, Bytes position) {
        require(
                position.length() >= 1 && position.length() <= Limits.POSITION_BYTES,
                "A position has 1 to %d bytes.",
                Limits.POSITION_BYTES);
        require(compare(position, last) > 0, "Each position must be above the one before.");
    }

    public static void requireStateSize(Bytes state) {
        if (state.length() > Limits.WRITER_STATE_BYTES) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE, "A writer's state may have " + Limits.WRITER_STATE_BYTES + " bytes.");
        }
    }

    public static BraidException fenced(String name) {
        return new BraidException(
                ErrorCode.FENCED, "The writer '" + name + "' was opened again, so this epoch can save nothing more.");
    }
}
