package braid.shard;

import braid.model.Piece;
import braid.model.RunIndex;
import braid.partition.PartitionLogs;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Block;
import braid.shard.session.ProducerStates;
import braid.shard.session.Receipts;
import braid.shard.write.BlockEncoder;
import braid.wire.ByteReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Applies a block on any replica, from its index alone: the partition logs number its runs, and the sessions get their
 * receipts. An instance serves one entry.
 */
public final class Sequencer {
    /** Gives changes their sequence numbers, as {@link PartitionLogs#append} does. */
    public interface Logs {
        Piece append(long stamp, Piece unnumbered);
    }

    /** The changes' sequence numbers in the order of the pieces, and each change's place there in the order of the batches. */
    private long[] byRank = {};

    private int[] rankOf = {};

    /** Where each batch's changes begin. */
    private int[] starts = new int[0];

    public void apply(long stamp, Block block, ProducerStates sessions, Logs logs) {
        apply(stamp, block, logs, (i, head, kept, count) -> {
            sessions.makeRoomFor(head.session, block.mostSessions(), stamp);
            sessions.save(head.session, head.number, head.acknowledged, stamp, head.checksum, count)
                    .fill(head.number, kept, 0);
        });
    }

    /** Applies batches from which no leader has dropped the repeats. They stay raw, so their window comes out as it did. */
    public void apply(long stamp, List<Batch> batches, ProducerStates sessions, Logs logs) {
        List<Batch> fresh = new ArrayList<>();
        List<Receipts> receipts = new ArrayList<>();
        for (Batch batch : batches) {
            sessions.touch(batch.session());
            if (sessions.answerWithoutSaving(batch) == null) {
                int changes =
                        BlockEncoder.encode(List.of(batch), admitted -> true, new long[0], Integer.MAX_VALUE)
                                .pieces()
                                .stream()
                                .mapToInt(Piece::changes)
                                .sum();
                fresh.add(batch);
                receipts.add(sessions.save(
                        batch.session(),
                        batch.number(),
                        batch.acknowledged(),
                        stamp,
                        batch.changes().checksum(),
                        changes));
            }
        }
        Block block = BlockEncoder.encode(fresh, admitted -> true, new long[0], Integer.MAX_VALUE);
        apply(stamp, block, logs, (i, head, kept, count) -> receipts.get(i).fill(head.number, sequencesOf(i), 0));
    }

    /** What a block says of one batch after another. */
    private static final class Head {
        long session;
        long number;
        long acknowledged;
        int checksum;
        int changes;

        void read(ByteReader in) {
            session = in.readFixed(Long.BYTES);
            number = in.readVarint();
            acknowledged = number - in.readSigned();
            checksum = (int) in.readFixed(Integer.BYTES);
            changes = (int) in.readVarint();
        }
    }

    private interface Saver {
        /** Takes a batch of the block, with the {@code count} numbers that its receipt must keep. */
        void save(int batch, Head head, long[] kept, int count);
    }

    private void apply(long stamp, Block block, Logs logs, Saver saver) {
        ByteReader ranks = block.receipts().reader();
        Head head = new Head();
        starts = new int[block.batches() + 1];
        int mostChanges = 0;
        for (int i = 0; i < block.batches(); i++) {
            head.read(ranks);
            starts[i + 1] = starts[i] + head.changes;
            mostChanges = Math.max(mostChanges, head.changes);
        }
        BitSet beginsRun = new BitSet(starts[block.batches()]);
        byRank = number(stamp, block.pieces(), starts[block.batches()], logs, beginsRun);
        rankOf = new int[byRank.length];
        int[] batchByRank = new int[byRank.length];
        long[] kept = new long[mostChanges];
        ByteReader heads = block.receipts().reader();
        for (int i = 0; i < block.batches(); i++) {
            int count = 0;
            for (int change = starts[i]; change < starts[i + 1]; change++) {
                int rank = (int) ranks.readVarint();
                rankOf[change] = rank;
                batchByRank[rank] = i;
                if (beginsRun.get(rank) || batchByRank[rank - 1] != i) {
                    kept[count++] = byRank[rank];
                }
            }
            if (count < starts[i + 1] - starts[i]) {
                kept[count++] = Receipts.ONLY_FIRSTS;
            }
            head.read(heads);
            saver.save(i, head, kept, count);
        }
    }

    /** Returns how many batches the entry had. */
    public int batches() {
        return Math.max(0, starts.length - 1);
    }

    /** Returns the sequence numbers of a batch of the block, by its place there. */
    public long[] sequencesOf(int batch) {
        long[] sequences = new long[starts[batch + 1] - starts[batch]];
        for (int i = 0; i < sequences.length; i++) {
            sequences[i] = byRank[rankOf[starts[batch] + i]];
        }
        return sequences;
    }

    private static long[] number(long stamp, List<Piece> pieces, int changes, Logs logs, BitSet beginsRun) {
        long[] byRank = new long[changes];
        int rank = 0;
        for (Piece piece : pieces) {
            for (RunIndex run = logs.append(stamp, piece).runIndex(); run.next(); ) {
                beginsRun.set(rank);
                for (int i = 0; i < run.count(); i++) {
                    byRank[rank++] = run.firstSequence() + i;
                }
            }
        }
        return byRank;
    }
}
