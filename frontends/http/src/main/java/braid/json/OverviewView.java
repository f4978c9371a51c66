package braid.json;

import braid.protocol.AdminProtocol.MoveStatus;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.MonitorProtocol.FeedRates;
import braid.protocol.MonitorProtocol.GroupLag;
import braid.protocol.MonitorProtocol.NodeLoad;
import braid.protocol.MonitorProtocol.Overview;
import braid.protocol.MonitorProtocol.TableMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All that the page shows, as JSON. What is not known is null. */
public record OverviewView(
        String cluster,
        long shards,
        List<Node> nodes,
        int cellPartitions,
        List<TableMap> tables,
        List<FeedRates> feeds,
        @Nullable List<Group> groups,
        List<FindingView> findings,
        List<MoveStatus> moves) {

    public record Node(
            int id,
            String address,
            String zone,
            boolean up,
            boolean draining,
            boolean diskFull,
            int replicas,
            int leads,
            @Nullable Long rate,
            @Nullable Long freeBytes,
            @Nullable Integer cpuPercent,
            @Nullable Long writtenBytesPerSecond) {

        static Node of(NodeStatus node, @Nullable NodeLoad load) {
            return new Node(
                    node.id(),
                    node.address(),
                    node.zone(),
                    node.up(),
                    node.draining(),
                    node.diskFull(),
                    node.replicas(),
                    node.leads(),
                    load == null ? null : load.rate(),
                    load == null || load.freeBytes() < 0 ? null : load.freeBytes(),
                    load == null ? null : load.cpuPercent(),
                    load == null ? null : load.writtenBytesPerSecond());
        }
    }

    public record Group(
            String name,
            List<String> feeds,
            int workers,
            @Nullable Long lagChanges,
            @Nullable Long lagMs,
            @Nullable Long expiresInMs,
            int heldStreams,
            @Nullable String problem) {

        static Group of(GroupLag lag) {
            return new Group(
                    lag.group().name(),
                    lag.group().feeds(),
                    lag.group().workers().size(),
                    lag.hasLag() ? lag.changes() : null,
                    lag.hasLag() ? lag.millis() : null,
                    lag.hasExpiry() ? lag.expiresInMillis() : null,
                    lag.heldStreams(),
                    lag.problem().isEmpty() ? null : lag.problem());
        }
    }

    public static OverviewView of(Overview overview) {
        Map<Integer, NodeLoad> loads = new HashMap<>();
        overview.nodes().forEach(load -> loads.put(load.node(), load));
        List<GroupLag> groups = overview.groups();
        return new OverviewView(
                Long.toHexString(overview.status().cluster()),
                overview.status().shards().stream()
                        .filter(shard -> shard.shard() >= 0 && shard.open())
                        .count(),
                overview.status().nodes().stream()
                        .map(node -> Node.of(node, loads.get(node.id())))
                        .toList(),
                overview.cellPartitions(),
                overview.tables(),
                overview.feeds(),
                groups == null ? null : groups.stream().map(Group::of).toList(),
                overview.findings().stream().map(FindingView::of).toList(),
                overview.status().moves());
    }
}
