package braid.placement;

import static braid.shard.write.PartitionHeap.BYTES_FOR_A_CATALOG_BYTE;
import static braid.shard.write.PartitionHeap.PARTITION_BYTES;
import static braid.shard.write.PartitionHeap.PART_OF_HEAP;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.RangeMove;
import braid.catalog.RangeMove.Successor;
import braid.catalog.Schema.Member;
import braid.metadata.ControlProtocol.Report;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.replication.ReplicaStatus;
import braid.shard.write.PartitionHeap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts tables and feeds against the smallest heap. Most partitions may never be written, so the {@link PartitionHeap} counts those that are. */
public final class TableRoom {
    /** How the problem of a node with too small a heap begins. The remedy follows the first sentence. */
    public static final String SHORTAGE = "The heap is too small on ";

    private TableRoom() {}

    /** Throws if one table with so many partitions could by itself take a node's whole heap. */
    public static void checkPartitions(CatalogCopy catalog, long partitions) {
        PartitionHeap.smallestIn(catalog).ifPresent(card -> {
            long nodes =
                    catalog.members().stream().filter(Member::takesReplicas).count();
            long most = card.heapBytes() / PARTITION_BYTES * Math.max(nodes, ReplicaSets.COPIES) / ReplicaSets.COPIES;
            if (partitions > most) {
                throw new BraidException(
                        ErrorCode.TOO_LARGE,
                        "With a heap of %d MiB on node %d, a table has at most %d partitions, and a third of that can be written. Take fewer, give the nodes a larger heap, or add nodes."
                                .formatted(card.heapBytes() >> 20, card.node(), most));
            }
        });
    }

    /** Throws unless all nodes have room for so many more bytes of the catalog. */
    public static void checkCatalog(CatalogCopy catalog, long addedBytes) {
        PartitionHeap.smallestIn(catalog).ifPresent(card -> {
            if ((catalog.bytes() + addedBytes) * BYTES_FOR_A_CATALOG_BYTE > card.heapBytes() / PART_OF_HEAP) {
                throw new BraidException(
                        ErrorCode.TOO_LARGE,
                        "The heap of %d MiB on node %d has no room for a larger catalog. Drop feeds that are not needed, or give the nodes a larger heap."
                                .formatted(card.heapBytes() >> 20, card.node()));
            }
        });
    }

    /** Returns, for the nodes that have told their heaps, of how many replicas those hold the written partitions. Tables lie evenly over the shards. */
    static Map<Integer, Long> mostReplicas(CatalogCopy catalog, Collection<Report> reports) {
        long written = reports.stream().mapToLong(Report::writtenPartitions).sum();
        long replicas = filledReplicasIn(reports)
                .filter(replica -> replica.shard() != Catalog.SHARD)
                .count();
        return catalog.members().stream()
                .filter(member -> written > 0 && member.card().heapBytes() > 0)
                .collect(Collectors.toMap(
                        Member::node,
                        member -> PartitionHeap.roomForCopiesIn(member.card(), catalog) * replicas / written));
    }

    /**
     * Returns whether the nodes that gain slots by a move have room for their written partitions. Ended shards count
     * until they are gone. The reports may be from before the last moves, so they say only how many partitions a slot has.
     */
    static boolean haveHeapsFor(List<Successor> successors, CatalogCopy catalog, Collection<Report> reports) {
        ShardMap map = catalog.shardMap();
        long written = reports.stream().mapToLong(Report::writtenPartitions).sum();
        double slots = filledReplicasIn(reports)
                .flatMap(replica -> Stream.ofNullable(map.range(replica.shard())))
                .mapToDouble(range -> range.to() - range.from())
                .sum();
        List<Successor> coming = Stream.concat(
                        catalog.all(RangeMove.UNDER_WAY, "").stream()
                                .flatMap(move -> move.successors().stream())
                                .filter(next -> map.range(next.shard()) == null),
                        successors.stream())
                .toList();
        return written == 0
                || reports.stream()
                        .filter(report -> gainsSlots(report.node(), successors, catalog))
                        .allMatch(report -> holds(
                                catalog.member(report.node()),
                                (slotsHeldBy(report.node(), catalog) + slotsOf(report.node(), coming))
                                        * written
                                        / slots,
                                catalog));
    }

    /** One that is still being copied would make the others seem smaller. */
    private static Stream<ReplicaStatus> filledReplicasIn(Collection<Report> reports) {
        return reports.stream()
                .flatMap(report -> report.replicas().stream()
                        .filter(replica -> replica.lastIndex() > 0
                                && (replica.trusted() || replica.members().isVoter(report.node()))));
    }

    private static boolean holds(@Nullable Member member, double partitions, Catalog catalog) {
        return member == null
                || member.card().heapBytes() == 0
                || partitions <= PartitionHeap.roomForCopiesIn(member.card(), catalog);
    }

    private static double slotsHeldBy(int node, CatalogCopy catalog) {
        return catalog.shardMap().ranges().stream()
                .filter(range -> catalog.replicasOf(range.shard()).contains(node))
                .mapToDouble(range -> range.to() - range.from())
                .sum();
    }

    private static boolean gainsSlots(int node, List<Successor> successors, CatalogCopy catalog) {
        long[] had = {0};
        successors.forEach(next -> catalog.shardMap().now().forEachIn(next.from(), next.to(), (shard, from, to) -> {
            had[0] += catalog.replicasOf(shard).contains(node) ? to - from : 0;
        }));
        return slotsOf(node, successors) > had[0];
    }

    private static double slotsOf(int node, List<Successor> successors) {
        return successors.stream()
                .filter(next -> next.nodes().contains(node))
                .mapToDouble(next -> next.to() - next.from())
                .sum();
    }

    /** Returns the problem of a cluster that refuses first writes to partitions. */
    static Optional<String> shortageIn(CatalogCopy catalog, Collection<Report> reports) {
        long written =
                reports.stream().mapToLong(Report::writtenPartitions).max().orElse(0);
        return PartitionHeap.smallestIn(catalog)
                .filter(card -> written >= PartitionHeap.roomIn(card, catalog))
                .map(card -> SHORTAGE
                        + "node %d: its %d MiB hold %d written partitions, and a node has %d, so writes to other partitions are refused. Restart it with a larger heap."
                                .formatted(
                                        card.node(),
                                        card.heapBytes() >> 20,
                                        PartitionHeap.roomIn(card, catalog),
                                        written));
    }
}
