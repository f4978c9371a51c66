package braid.shard;

import braid.model.Piece;
import braid.model.RunIndex;
import braid.partition.PartitionLogs;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Block;
import braid.wire.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Applies a block on any replica, from its index alone: the partition logs number its runs, and the sessions get their
 * receipts. An instance serves one entry.
 */
final class Sequencer {
    private long[] sequences = new long[0];

    /** Where each batch's sequence numbers begin. */
    private int[] starts = new int[0];

    void apply(long stamp, Block block, ProducerStates sessions, PartitionLogs logs) {
        apply(
                stamp,
                block,
                logs,
                (i, session, number, acknowledged, checksum, changes) ->
                        sessions.save(session, number, acknowledged, stamp, checksum, changes));
    }

    /** Applies batches from which no leader has dropped the repeats. They stay raw, so their window comes out as it did. */
    void apply(long stamp, List<Batch> batches, ProducerStates sessions, PartitionLogs logs) {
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
        apply(stamp, block, logs, (i, session, number, acknowledged, checksum, changes) -> receipts.get(i));
    }

    private interface Saver {
        Receipts save(int batch, long session, long number, long acknowledged, int checksum, int changes);
    }

    private void apply(long stamp, Block block, PartitionLogs logs, Saver saver) {
        ByteReader in = block.receipts().reader();
        starts = new int[block.batches() + 1];
        Receipts[] receipts = new Receipts[block.batches()];
        long[] numbers = new long[block.batches()];
        for (int i = 0; i < receipts.length; i++) {
            long session = in.readFixed(Long.BYTES);
            numbers[i] = in.readVarint();
            long acknowledged = numbers[i] - in.readSigned();
            int checksum = (int) in.readFixed(Integer.BYTES);
            int changes = (int) in.readVarint();
            starts[i + 1] = starts[i] + changes;
            receipts[i] = saver.save(i, session, numbers[i], acknowledged, checksum, changes);
        }
        long[] byRank = number(stamp, block.pieces(), starts[receipts.length], logs);
        sequences = new long[byRank.length];
        for (int change = 0; change < starts[receipts.length]; change++) {
            sequences[change] = byRank[(int) in.readVarint()];
        }
        for (int i = 0; i < receipts.length; i++) {
            receipts[i].fill(numbers[i], sequences, starts[i]);
        }
    }

    /** Returns the sequence numbers of a batch of the block, by its place there. */
    long[] sequencesOf(int batch) {
        return Arrays.copyOfRange(sequences, starts[batch], starts[batch + 1]);
    }

    private static long[] number(long stamp, List<Piece> pieces, int changes, PartitionLogs logs) {
        long[] byRank = new long[changes];
        int rank = 0;
        for (Piece piece : pieces) {
            for (RunIndex run = logs.append(stamp, piece).runIndex(); run.next(); ) {
                for (int i = 0; i < run.count(); i++) {
                    byRank[rank++] = run.firstSequence() + i;
                }
            }
        }
        return byRank;
    }
}
