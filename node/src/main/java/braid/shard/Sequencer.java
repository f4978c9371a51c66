package braid.shard;

import braid.model.ChangeFormat;
import braid.partition.PartitionLogs;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * Turns the batches of one entry into runs: it drops repeats, groups the changes by partition, and learns their
 * sequence numbers from the partition logs. One instance serves all shards of a node, to reuse its scratch space.
 */
final class Sequencer {
    private static final int INDEX_BITS = 22;

    private final ChangeFormat change = new ChangeFormat();
    /** For each change, its partition and then its index, so that sorting keeps the order within a partition. */
    private long[] order = new long[256];

    private int[] batchOf = new int[256];
    private int[] offsets = new int[256];
    private int[] lengths = new int[256];
    private int count;

    /** Appends what is new among the batches, and returns an answer for each. */
    Ack[] apply(long stamp, List<Batch> batches, Lanes lanes, PartitionLogs logs) {
        Ack[] acks = new Ack[batches.size()];
        int[] firstIndex = new int[batches.size()];
        int bytes = 0;
        count = 0;
        for (int i = 0; i < acks.length; i++) {
            Batch batch = batches.get(i);
            Ack answer = lanes.answerWithoutSaving(batch);
            if (answer == null) {
                firstIndex[i] = count;
                bytes += collect(i, batch.changes().reader());
                answer = lanes.save(batch, stamp, new long[count - firstIndex[i]]);
            }
            acks[i] = answer;
        }
        Arrays.sort(order, 0, count);
        byte[] grouped = new byte[bytes];
        int end = 0;
        for (int first = 0, next = 0; first < count; first = next) {
            long partition = order[first] >>> INDEX_BITS;
            int start = end;
            for (; next < count && order[next] >>> INDEX_BITS == partition; next++) {
                int index = indexAt(next);
                System.arraycopy(
                        batches.get(batchOf[index]).changes().array(), offsets[index], grouped, end, lengths[index]);
                end += lengths[index];
            }
            long sequence = logs.append(stamp, partition, next - first, new Bytes(grouped, start, end - start));
            for (int at = first; at < next; at++) {
                int index = indexAt(at);
                acks[batchOf[index]].sequences()[index - firstIndex[batchOf[index]]] = sequence++;
            }
        }
        return acks;
    }

    private int indexAt(int at) {
        return (int) (order[at] & ((1 << INDEX_BITS) - 1));
    }

    private int collect(int batch, ByteReader in) {
        int bytes = 0;
        for (; in.hasRemaining(); count++) {
            if (count == order.length) {
                order = Arrays.copyOf(order, 2 * count);
                batchOf = Arrays.copyOf(batchOf, 2 * count);
                offsets = Arrays.copyOf(offsets, 2 * count);
                lengths = Arrays.copyOf(lengths, 2 * count);
            }
            order[count] = in.readVarint() << INDEX_BITS | count;
            batchOf[count] = batch;
            offsets[count] = in.position();
            change.read(in);
            lengths[count] = in.position() - offsets[count];
            bytes += lengths[count];
        }
        return bytes;
    }
}
