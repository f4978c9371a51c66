package braid.placement;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.metadata.ControlProtocol.Report;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.ShardRange;
import braid.model.Table;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Counts tables and feeds against the nodes' heaps. Every node holds the catalog, and every replica the end of each of its partitions that was
 * ever written. Neither can be given back, and a write to a table that exists must not be refused for good. So a table is admitted only if
 * it would fit with all its partitions written.
 */
public final class TableRoom {
    /** How the problem of a node with too small a heap begins. The remedy follows the first sentence. */
    public static final String SHORTAGE = "The heap is too small on ";

    private static final int PART_OF_HEAP = 3;

    /** Only a smaller heap, lost nodes or an earlier release's tables can take a node this far. */
    private static final int UNHEALTHY_PART_OF_HEAP = 2;

    private static final int PARTITION_BYTES = 100;

    /** A feed is held decoded, as facts, and on the catalog's own nodes as registers and in a checkpoint. */
    private static final int BYTES_FOR_A_CATALOG_BYTE = 20;

    /** A node, and the part of all partitions that it holds. */
    private record Holder(int node, long heapBytes, double part) {
        long partitionsThatFit(CatalogCopy catalog) {
            double free = (double) heapBytes / PART_OF_HEAP - catalog.bytes() * BYTES_FOR_A_CATALOG_BYTE;
            return (long) Math.floor(free / PARTITION_BYTES / part);
        }
    }

    private TableRoom() {}

    /** Throws unless all nodes have room for so many more partitions. */
    public static void checkPartitions(CatalogCopy catalog, long added) {
        tightest(catalog, takers(catalog)).ifPresent(holder -> {
            long free = Math.max(0, holder.partitionsThatFit(catalog) - catalog.partitions());
            if (added > free) {
                throw new BraidException(
                        ErrorCode.TOO_LARGE,
                        "The heap of %d MiB on node %d has room for %d more partitions, not for %d. Take fewer, give the nodes a larger heap, or add nodes."
                                .formatted(holder.heapBytes >> 20, holder.node, free, added));
            }
        });
    }

    /** Throws unless all nodes have room for so many more bytes of the catalog. */
    public static void checkCatalog(CatalogCopy catalog, long addedBytes) {
        for (Member member : takers(catalog)) {
            long heap = member.card().heapBytes();
            if (heap > 0 && (catalog.bytes() + addedBytes) * BYTES_FOR_A_CATALOG_BYTE > heap / PART_OF_HEAP) {
                throw new BraidException(
                        ErrorCode.TOO_LARGE,
                        "The heap of %d MiB on node %d has no room for a larger catalog. Drop feeds that are not needed, or give the nodes a larger heap."
                                .formatted(heap >> 20, member.node()));
            }
        }
    }

    /** Throws if the tables fit now, and would not once a node has left. */
    static void checkWithout(CatalogCopy catalog, int node) {
        List<Member> rest =
                takers(catalog).stream().filter(member -> member.node() != node).toList();
        if (overfilled(catalog, takers(catalog)).isEmpty()) {
            overfilled(catalog, rest).ifPresent(holder -> {
                throw new BraidException(
                        ErrorCode.CONFLICT,
                        "Without node %d, the tables' %d partitions would not fit in the heap of %d MiB on node %d. Add a node first, or give the others a larger heap."
                                .formatted(node, catalog.partitions(), holder.heapBytes >> 20, holder.node));
            });
        }
    }

    /** Returns the problem of a node whose heap is filling with what has really been written. */
    static Optional<String> shortageOf(CatalogCopy catalog, Report report) {
        Member member = catalog.member(report.node());
        long heap = member == null ? 0 : member.card().heapBytes();
        long needed = report.writtenPartitions() * PARTITION_BYTES + catalog.bytes() * BYTES_FOR_A_CATALOG_BYTE;
        return heap == 0 || needed <= heap / UNHEALTHY_PART_OF_HEAP
                ? Optional.empty()
                : Optional.of(SHORTAGE
                        + "node %d: the tables and their %d written partitions take %d of its %d MiB. Restart it with a heap of at least %d MiB."
                                .formatted(
                                        report.node(),
                                        report.writtenPartitions(),
                                        needed >> 20,
                                        heap >> 20,
                                        ((needed * PART_OF_HEAP) >> 20) + 1));
    }

    private static List<Member> takers(CatalogCopy catalog) {
        return catalog.members().stream().filter(Member::takesReplicas).toList();
    }

    private static Optional<Holder> overfilled(CatalogCopy catalog, List<Member> nodes) {
        return tightest(catalog, nodes).filter(holder -> holder.partitionsThatFit(catalog) < catalog.partitions());
    }

    /** A node that holds less than an even part of the partitions may yet be given that. */
    private static Optional<Holder> tightest(CatalogCopy catalog, List<Member> nodes) {
        double allSlots = (double) catalog.foundingShards() * Table.SLOTS_PER_SHARD;
        Map<Integer, Double> held = new HashMap<>();
        for (Holding holding : catalog.holdings()) {
            ShardRange range = catalog.shardMap().range(holding.shard());
            if (range != null && range.isOpen()) {
                holding.wanted().forEach(node -> held.merge(node, (range.to() - range.from()) / allSlots, Double::sum));
            }
        }
        double even = Math.min(1, (double) ReplicaSets.COPIES / nodes.size());
        return nodes.stream()
                .filter(member -> member.card().heapBytes() > 0)
                .map(member -> new Holder(
                        member.node(),
                        member.card().heapBytes(),
                        Math.max(even, held.getOrDefault(member.node(), 0.0))))
                .min(Comparator.comparingLong(holder -> holder.partitionsThatFit(catalog)));
    }
}
