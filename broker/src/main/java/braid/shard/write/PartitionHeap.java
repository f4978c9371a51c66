package braid.shard.write;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.catalog.Schema.Card;
import braid.catalog.Schema.Member;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Shard;
import braid.wire.ByteReader;
import braid.wire.MalformedException;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps written partitions from filling a heap. A replica holds the end of each for good, so once they have taken their room, a first write to
 * another finds none, as on a full disk. Followers must apply whatever is committed, so leaders go by the cluster's smallest heap.
 */
public final class PartitionHeap {
    public static final int PARTITION_BYTES = 100;

    /** A feed is held decoded, as facts, and on the catalog's own nodes as registers and in a checkpoint. */
    public static final int BYTES_FOR_A_CATALOG_BYTE = 20;

    /** Partitions may take this part of a heap, and so may the catalog. Together they get half. */
    public static final int PART_OF_HEAP = 3;

    private static final int RETRY_MILLIS = 1_000;

    private final Catalog catalog;
    private @Nullable Card smallest;
    private boolean isStale = true;

    public PartitionHeap(Catalog catalog) {
        this.catalog = catalog;
        catalog.onChange(Schema.MEMBER, node -> isStale = true);
    }

    /** Returns the node with the smallest heap, of those that take replicas and have told theirs. */
    public static Optional<Card> smallestIn(Catalog catalog) {
        return catalog.members().stream()
                .filter(member -> member.takesReplicas() && member.card().heapBytes() > 0)
                .map(Member::card)
                .min(Comparator.comparingLong(Card::heapBytes));
    }

    /** Returns how many written partitions a node may hold. */
    public static long roomIn(Card card, Catalog catalog) {
        long beside = card.heapBytes() / 2 - catalog.bytes() * BYTES_FOR_A_CATALOG_BYTE;
        return Math.max(0, Math.min(card.heapBytes() / PART_OF_HEAP, beside)) / PARTITION_BYTES;
    }

    /** Returns how many a node may hold once it has taken over others' replicas. That is more, since a shard would else lack a copy. */
    public static long roomForCopiesIn(Card card, Catalog catalog) {
        long beside = card.heapBytes() / 3 * 2 - catalog.bytes() * BYTES_FOR_A_CATALOG_BYTE;
        return Math.max(0, Math.min(card.heapBytes() / 2, beside)) / PARTITION_BYTES;
    }

    /** Throws if a batch writes a partition for the first time, and a node that holds so many has no room for more. */
    public void require(Shard shard, Batch batch, long written) {
        if (isStale) {
            smallest = smallestIn(catalog).orElse(null);
            isStale = false;
        }
        Card card = smallest;
        if (card != null && written >= roomIn(card, catalog) && hasNewPartition(shard, batch)) {
            throw new BraidException(
                    ErrorCode.DISK_FULL,
                    "Shard %d has no room for a partition that was never written: the heap of %d MiB on node %d holds %d. Give the nodes a larger heap."
                            .formatted(shard.id(), card.heapBytes() >> 20, card.node(), roomIn(card, catalog)),
                    RETRY_MILLIS);
        }
    }

    private static boolean hasNewPartition(Shard shard, Batch batch) {
        ChangeFormat change = new ChangeFormat();
        try {
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); change.read(in)) {
                if (!shard.logs().hasChangedAfter(PartitionSet.of(in.readVarint()), Stamps.NONE)) {
                    return true;
                }
            }
        } catch (MalformedException refusedLater) {
            return false;
        }
        return false;
    }
}
