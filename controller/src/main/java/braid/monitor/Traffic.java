package braid.monitor;

import braid.catalog.CatalogCopy;
import braid.catalog.Keeping;
import braid.model.Feed;
import braid.monitor.ProbeProtocol.Look;
import braid.monitor.ProbeProtocol.Seen;
import braid.monitor.ProbeProtocol.Tally;
import braid.protocol.MonitorProtocol.FeedRates;
import braid.protocol.MonitorProtocol.NodeLoad;
import braid.protocol.MonitorProtocol.TableMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The busy partitions and the streams' rates at about one moment, as the shards' leaders saw them. */
final class Traffic {
    /** The map has no more cells than this, give or take one for each table, however many partitions there are. */
    private static final long MAX_CELLS = 1 << 18;

    final int cellPartitions;
    private final List<Seen> nodes;
    private final List<Feed> feeds;
    private final Set<Integer> kept;

    private Traffic(List<Seen> nodes, List<Feed> feeds, Set<Integer> kept, int cellPartitions) {
        this.kept = kept;
        this.nodes = nodes;
        this.feeds = feeds;
        this.cellPartitions = cellPartitions;
    }

    /** Asks the nodes that led in a sighting. */
    static CompletableFuture<Traffic> take(RemoteQueries remoteQueries, CatalogCopy catalog, HealthSample sighting) {
        List<Feed> feeds = catalog.feeds().stream()
                .sorted(Comparator.comparing(Feed::name))
                .toList();
        long partitions = feeds.stream()
                .filter(Feed::isTable)
                .mapToLong(table -> table.tables().get(0).partitions())
                .sum();
        int cellPartitions = (int) Math.max(1, (partitions + MAX_CELLS - 1) / MAX_CELLS);
        return HealthSample.ask(remoteQueries, sighting.leadingNodes(), new Look(cellPartitions))
                .thenApply(nodes -> new Traffic(nodes, feeds, Set.copyOf(Keeping.tablesIn(catalog)), cellPartitions));
    }

    /** Returns whether a sighting was calm and still holds. A leader knows of trouble with any of its followers. */
    boolean confirms(HealthSample sighting) {
        return sighting.isCalm() && nodes.stream().allMatch(Seen::calm) && covers(sighting);
    }

    /** Returns whether each shard's traffic came from the leader that a sighting saw. */
    boolean covers(HealthSample sighting) {
        return HealthSample.leadersIn(nodes).equals(HealthSample.leadersIn(sighting.nodes));
    }

    List<NodeLoad> loads(HealthSample sighting) {
        Map<Integer, Long> rates = new HashMap<>();
        for (Seen seen : nodes) {
            seen.tables()
                    .forEach(tally -> rates.merge(
                            seen.node(), Arrays.stream(tally.rates()).sum(), Long::sum));
        }
        return sighting.nodes.stream()
                .map(seen -> new NodeLoad(
                        seen.node(),
                        rates.getOrDefault(seen.node(), 0L),
                        seen.freeBytes(),
                        seen.cpuPercent(),
                        seen.writtenBytesPerSecond()))
                .toList();
    }

    List<TableMap> tables() {
        Map<Integer, List<Tally>> byTable = byId(Seen::tables);
        return feeds.stream()
                .filter(Feed::isTable)
                .map(table -> mapOf(table, byTable.getOrDefault(table.id(), List.of())))
                .toList();
    }

    List<FeedRates> feeds() {
        Map<Integer, List<Tally>> byFeed = byId(Seen::feeds);
        return feeds.stream()
                .filter(Tallies::hasRates)
                .map(feed -> new FeedRates(
                        feed.name(), feed.isTable(), sum(byFeed.getOrDefault(feed.id(), List.of()), feed.streams())))
                .toList();
    }

    private TableMap mapOf(Feed table, List<Tally> tallies) {
        int partitions = table.tables().get(0).partitions();
        long[] rates = sum(tallies, (partitions + cellPartitions - 1) / cellPartitions);
        int[] busy =
                IntStream.range(0, rates.length).filter(cell -> rates[cell] > 0).toArray();
        return new TableMap(
                table.name(),
                partitions,
                tallies.stream().mapToLong(Tally::busyPartitions).sum(),
                busy,
                Arrays.stream(busy).mapToLong(cell -> rates[cell]).toArray(),
                kept.contains(table.id()));
    }

    /** During a resize, another node's copy of the catalog may have more streams than this one's. */
    private static long[] sum(List<Tally> tallies, int keys) {
        long[] rates = new long[keys];
        for (Tally tally : tallies) {
            for (int i = 0; i < tally.keys().length; i++) {
                if (tally.keys()[i] < keys) {
                    rates[tally.keys()[i]] += tally.rates()[i];
                }
            }
        }
        return rates;
    }

    private Map<Integer, List<Tally>> byId(Function<Seen, List<Tally>> which) {
        Map<Integer, List<Tally>> byId = new HashMap<>();
        for (Seen seen : nodes) {
            which.apply(seen)
                    .forEach(tally -> byId.computeIfAbsent(tally.id(), id -> new ArrayList<>())
                            .add(tally));
        }
        return byId;
    }
}
