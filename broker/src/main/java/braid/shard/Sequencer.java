package braid.shard;

import braid.model.ChangeFormat;
import braid.partition.PartitionLogs;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Turns the batches of one entry into runs: it drops repeats, groups the changes by partition, and learns their
 * sequence numbers from the partition logs. One instance serves all shards of a node, to reuse its scratch space.
 */
final class Sequencer {
    private static final int INDEX_BITS = 22;

    private final ChangeFormat change = new ChangeFormat();
    private final ByteWriter run = new ByteWriter();

    /** For each change, its partition and then its index, so that sorting keeps the order within a partition. */
    private long[] order = new long[256];

    private int[] offsets = new int[256];
    private int[] lengths = new int[256];
    private long[] sequences = new long[256];
    private int count;

    /**
     * Appends what is new among the batches, whose changes must lie in one array.
     *
     * @return the answer to a batch, by its place in the list; valid until the next call
     */
    IntFunction<Ack> apply(long stamp, List<Batch> batches, ProducerStates sessions, PartitionLogs logs) {
        Ack[] unsaved = new Ack[batches.size()];
        Receipts[] receipts = new Receipts[batches.size()];
        int[] starts = new int[batches.size() + 1];
        count = 0;
        for (int i = 0; i < batches.size(); i++) {
            Batch batch = batches.get(i);
            unsaved[i] = sessions.answerWithoutSaving(batch);
            if (unsaved[i] == null) {
                // First, since one straight pass brings the bytes into the cache far sooner than hops between changes.
                int checksum = batch.changes().checksum();
                collect(batch.changes().reader());
                receipts[i] = sessions.save(batch, stamp, checksum, count - starts[i]);
            }
            starts[i + 1] = count;
        }
        if (count > 0) {
            appendRuns(stamp, batches.get(0).changes().array(), logs);
        }
        for (int i = 0; i < batches.size(); i++) {
            if (receipts[i] != null) {
                receipts[i].fill(batches.get(i).number(), sequences, starts[i]);
            }
        }
        return i -> {
            Ack answer = unsaved[i];
            if (answer != null && answer.stamp() != stamp) {
                return answer;
            }
            Batch batch = batches.get(i);
            int saved = answer == null ? i : firstCopy(batch, batches, unsaved);
            long[] own = Arrays.copyOfRange(sequences, starts[saved], starts[saved + 1]);
            return new Ack(batch.shard(), batch.session(), batch.number(), stamp, own, null);
        };
    }

    /** Finds where a batch was saved that is repeated within one entry. Its receipt was still blank at the repeat. */
    private static int firstCopy(Batch repeat, List<Batch> batches, Ack[] unsaved) {
        int at = 0;
        while (unsaved[at] != null
                || batches.get(at).session() != repeat.session()
                || batches.get(at).number() != repeat.number()) {
            at++;
        }
        return at;
    }

    private void collect(ByteReader in) {
        for (; in.hasRemaining(); count++) {
            if (count == order.length) {
                order = Arrays.copyOf(order, 2 * count);
                offsets = Arrays.copyOf(offsets, 2 * count);
                lengths = Arrays.copyOf(lengths, 2 * count);
                sequences = new long[2 * count];
            }
            order[count] = in.readVarint() << INDEX_BITS | count;
            offsets[count] = in.position();
            change.read(in);
            lengths[count] = in.position() - offsets[count];
        }
    }

    private void appendRuns(long stamp, byte[] entry, PartitionLogs logs) {
        Arrays.sort(order, 0, count);
        for (int first = 0, next = 0; first < count; first = next) {
            long partition = order[first] >>> INDEX_BITS;
            run.clear();
            for (; next < count && order[next] >>> INDEX_BITS == partition; next++) {
                run.writeRaw(entry, offsets[indexAt(next)], lengths[indexAt(next)]);
            }
            long sequence = logs.append(stamp, partition, next - first, run.view());
            for (int at = first; at < next; at++) {
                sequences[indexAt(at)] = sequence++;
            }
        }
    }

    private int indexAt(int at) {
        return (int) (order[at] & ((1 << INDEX_BITS) - 1));
    }
}
