package braid.monitor;

import braid.catalog.Catalog;
import braid.catalog.Schema.Member;
import braid.group.CoordinatorProtocol.ListInShard;
import braid.link.Futures;
import braid.model.PartitionSet;
import braid.monitor.ProbeProtocol.Kept;
import braid.monitor.ProbeProtocol.Led;
import braid.monitor.ProbeProtocol.Look;
import braid.monitor.ProbeProtocol.Seen;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.ClusterStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What all the nodes that answered saw of their health and their groups, at about one moment. */
final class HealthSample {
    final List<Seen> nodes;

    /** How long the asking took, and so how far apart the nodes may have read their clocks. */
    final long tookMillis;

    private final Map<Integer, Integer> leaders;
    private final Map<Integer, Led> byShard = new HashMap<>();

    private HealthSample(List<Seen> nodes, long tookMillis) {
        this.nodes = nodes;
        this.tookMillis = tookMillis;
        this.leaders = leadersIn(nodes);
        nodes.forEach(seen -> seen.led().forEach(led -> byShard.put(led.shard(), led)));
    }

    static CompletableFuture<HealthSample> take(NodeContext context, RemoteQueries remoteQueries) {
        long began = context.loop().nowMicros();
        return ask(
                        remoteQueries,
                        context.catalog().members().stream().map(Member::node).toList(),
                        new Look(0))
                .thenApply(nodes -> new HealthSample(nodes, (context.loop().nowMicros() - began) / 1000));
    }

    /** Returns the answers of those nodes that gave one in time. */
    static CompletableFuture<List<Seen>> ask(RemoteQueries remoteQueries, List<Integer> nodes, Look look) {
        List<CompletableFuture<Seen>> answers = new ArrayList<>();
        for (int node : nodes) {
            answers.add(remoteQueries.ask(node, look).exceptionally(down -> null));
        }
        return Futures.all(answers)
                .thenApply(all -> all.stream().filter(Objects::nonNull).toList());
    }

    /** Returns the leader of each shard that has one. */
    static Map<Integer, Integer> leadersIn(List<Seen> nodes) {
        Map<Integer, Integer> leaders = new HashMap<>();
        nodes.forEach(seen -> seen.led().forEach(led -> leaders.put(led.shard(), seen.node())));
        return leaders;
    }

    List<Integer> leadingNodes() {
        return leaders.values().stream().distinct().sorted().toList();
    }

    boolean isCalm() {
        return nodes.stream().allMatch(Seen::calm);
    }

    @Nullable
    Integer leaderOf(int shard) {
        return leaders.get(shard);
    }

    /** Returns whether a shard's leader has answered, and has trimmed nothing beyond a stamp. */
    boolean isUntrimmedAfter(int shard, long stamp) {
        Led led = byShard.get(shard);
        return led != null && led.trimmedThrough() <= stamp;
    }

    /** Returns the least age at which a size has trimmed some tables in a shard, as far as its leader has said. */
    long keptMillis(int shard, PartitionSet tables) {
        Led led = byShard.get(shard);
        return led == null
                ? Long.MAX_VALUE
                : led.tables().stream()
                        .filter(kept -> tables.hasSomeOf(kept.table()))
                        .mapToLong(Kept::millis)
                        .reduce(led.keptMillis(), Math::min);
    }

    /** Returns whether a status was healthy, and nothing that was seen now says otherwise. */
    boolean confirms(ClusterStatus status) {
        return status.healthy()
                && nodes.size() == status.nodes().size()
                && isCalm()
                && status.shards().stream()
                        .filter(shard -> shard.shard() != Catalog.SHARD)
                        .allMatch(shard -> Objects.equals(leaderOf(shard.shard()), shard.leader()));
    }

    /** Gives the names of all groups. The leaders of crowded shards are asked one by one, so that no reply is too large. */
    CompletableFuture<List<String>> groups(RemoteQueries remoteQueries) {
        Set<String> names = new TreeSet<>();
        Set<Integer> crowded = new TreeSet<>();
        for (Seen seen : nodes) {
            names.addAll(seen.groups());
            crowded.addAll(seen.crowdedShards());
        }
        CompletableFuture<?> listed = CompletableFuture.completedFuture(null);
        for (int shard : crowded) {
            Integer leader = leaderOf(shard);
            if (leader != null) {
                listed = listed.thenCompose(before -> remoteQueries.ask(leader, new ListInShard(shard)))
                        .thenAccept(list -> list.groups().forEach(group -> names.add(group.name())))
                        .exceptionally(noLongerLeads -> null);
            }
        }
        return listed.thenApply(all -> List.copyOf(names));
    }
}
