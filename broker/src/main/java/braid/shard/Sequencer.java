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
 * receipts. One instance serves all shards of a node, to reuse its scratch space.
 */
final class Sequencer {
    private long[] byRank = new long[256];
    private long[] sequences = new long[256];

    /** Where each batch's sequence numbers begin. */
    private int[] starts = new int[64];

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
                int changes = BlockEncoder.encode(List.of(batch), new long[0], Integer.MAX_VALUE).pieces().stream()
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
        Block block = BlockEncoder.encode(fresh, new long[0], Integer.MAX_VALUE);
        apply(stamp, block, logs, (i, session, number, acknowledged, checksum, changes) -> receipts.get(i));
    }

    private interface Saver {
        Receipts save(int batch, long session, long number, long acknowledged, int checksum, int changes);
    }

    private void apply(long stamp, Block block, PartitionLogs logs, Saver saver) {
        ByteReader in = block.receipts().reader();
        if (starts.length <= block.batches()) {
            starts = new int[2 * block.batches()];
        }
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
        number(stamp, block.pieces(), starts[receipts.length], logs);
        for (int change = 0; change < starts[receipts.length]; change++) {
            sequences[change] = byRank[(int) in.readVarint()];
        }
        for (int i = 0; i < receipts.length; i++) {
            receipts[i].fill(numbers[i], sequences, starts[i]);
        }
    }

    /** Returns the sequence numbers of a batch of the last block, by its place there. */
    long[] sequencesOf(int batch) {
        return Arrays.copyOfRange(sequences, starts[batch], starts[batch + 1]);
    }

    private void number(long stamp, List<Piece> pieces, int changes, PartitionLogs logs) {
        if (byRank.length < changes) {
            byRank = new long[2 * changes];
            sequences = new long[2 * changes];
        }
        int rank = 0;
        for (Piece piece : pieces) {
            for (RunIndex run = logs.append(stamp, piece).runIndex(); run.next(); ) {
                for (int i = 0; i < run.count(); i++) {
                    byRank[rank++] = run.firstSequence() + i;
                }
            }
        }
    }
}
