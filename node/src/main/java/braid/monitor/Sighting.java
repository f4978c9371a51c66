package braid.monitor;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Member;
import braid.link.Futures;
import braid.model.Feed;
import braid.monitor.ProbeProtocol.Led;
import braid.monitor.ProbeProtocol.Look;
import braid.monitor.ProbeProtocol.Seen;
import braid.monitor.ProbeProtocol.Tally;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.MonitorProtocol.FeedRates;
import braid.protocol.MonitorProtocol.NodeLoad;
import braid.protocol.MonitorProtocol.TableMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What all the nodes that answered saw at about one moment. */
final class Sighting {
    /** The map has no more cells than this, give or take one for each table, however many partitions there are. */
    private static final long MAX_CELLS = 1 << 18;

    private static final long PATIENCE_MICROS = 2_000_000;

    final List<Seen> nodes;
    final int cellPartitions;
    private final List<Feed> feeds;
    private final Map<Integer, Integer> leaders = new HashMap<>();
    private final Map<Integer, Long> keptMillis = new HashMap<>();

    private Sighting(List<Seen> nodes, List<Feed> feeds, int cellPartitions) {
        this.nodes = nodes;
        this.feeds = feeds;
        this.cellPartitions = cellPartitions;
        for (Seen seen : nodes) {
            for (Led led : seen.led()) {
                leaders.put(led.shard(), seen.node());
                keptMillis.put(led.shard(), led.keptMillis());
            }
        }
    }

    /** Asks every node, and with {@code busyPartitions} also for those. */
    static CompletableFuture<Sighting> take(NodeContext context, CatalogCopy catalog, boolean busyPartitions) {
        List<Feed> feeds = catalog.feeds().stream()
                .sorted(Comparator.comparing(Feed::name))
                .toList();
        long partitions = feeds.stream()
                .filter(Feed::isTable)
                .mapToLong(table -> table.tables().get(0).partitions())
                .sum();
        Look look = new Look(busyPartitions ? (int) Math.max(1, (partitions + MAX_CELLS - 1) / MAX_CELLS) : 0);
        List<CompletableFuture<Seen>> answers = new ArrayList<>();
        for (Member member : catalog.members()) {
            var link = context.peers().to(member.node());
            if (link != null) {
                answers.add(link.call(look, PATIENCE_MICROS).exceptionally(down -> null));
            }
        }
        return Futures.all(answers)
                .thenApply(all ->
                        new Sighting(all.stream().filter(Objects::nonNull).toList(), feeds, look.cellPartitions()));
    }

    @Nullable
    Integer leaderOf(int shard) {
        return leaders.get(shard);
    }

    /** Returns the age at which a change may be trimmed from a shard, if it has a leader. */
    @Nullable
    Long keptMillis(int shard) {
        return keptMillis.get(shard);
    }

    /** Returns whether a status was healthy, and nothing that was seen now says otherwise. */
    boolean confirms(ClusterStatus status) {
        return status.healthy()
                && nodes.size() == status.nodes().size()
                && nodes.stream().allMatch(Seen::calm)
                && status.shards().stream()
                        .filter(shard -> shard.shard() != Catalog.SHARD)
                        .allMatch(shard -> Objects.equals(leaderOf(shard.shard()), shard.leader()));
    }

    List<String> groups() {
        return nodes.stream()
                .flatMap(seen -> seen.groups().stream())
                .distinct()
                .sorted()
                .toList();
    }

    List<NodeLoad> loads() {
        return nodes.stream()
                .map(seen -> new NodeLoad(
                        seen.node(),
                        seen.tables().stream()
                                .flatMapToLong(tally -> Arrays.stream(tally.rates()))
                                .sum(),
                        seen.freeBytes()))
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
                Arrays.stream(busy).mapToLong(cell -> rates[cell]).toArray());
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
