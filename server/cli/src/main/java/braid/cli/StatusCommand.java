package braid.cli;

import static java.util.stream.Collectors.joining;

import braid.client.BraidClient;
import braid.json.StatusView;
import braid.local.LocalCluster;
import braid.model.Words;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.protocol.AdminProtocol.Stalled;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description = {
            "Show the nodes, and what each troubled shard waits for and holds up.",
            "It asks the nodes themselves, so it works while the catalog has no majority."
        },
        footer = {"  braid cluster status", "  braid cluster status --server db1:7400 --json"})
final class StatusCommand extends ClientCommand {
    @Mixin
    FolderOption folder = new FolderOption();

    /** The first node may be the one that hangs. */
    @Override
    String servers() {
        boolean named = spec.commandLine().getParseResult().hasMatchedOption("--dir");
        return givenServers().isEmpty() && named ? folder.cluster().servers() : withLocalPeers(super.servers());
    }

    @Override
    void run(BraidClient client) {
        ClusterStatus status = client.await(client.admin().status());
        LocalCluster local = status.nodes().stream()
                .limit(1)
                .flatMap(node -> LocalCluster.runningAt(node.address()).stream())
                .findAny()
                .orElse(null);
        output().print(StatusView.of(status, node -> local == null ? null : process(local, node)), text(status));
    }

    private static StatusView.@Nullable Local process(LocalCluster local, NodeStatus node) {
        if (node.id() >= local.size() || !local.address(node.id()).equals(node.address())) {
            return null;
        }
        Long pid = local.pid(node.id()).stream().boxed().findAny().orElse(null);
        return new StatusView.Local(pid, local.dataDir(node.id()).toString());
    }

    private static String text(ClusterStatus status) {
        String verdict =
                status.healthy() ? "healthy" : status.available() ? "serving, but not healthy" : "NOT FULLY AVAILABLE";
        StringBuilder text = new StringBuilder("Cluster %x is %s: %d of %s up, %s.\n"
                .formatted(
                        status.cluster(),
                        verdict,
                        status.nodes().stream().filter(NodeStatus::up).count(),
                        Words.count(status.nodes().size(), "node"),
                        Words.count(
                                status.shards().stream()
                                        .filter(shard -> shard.shard() >= 0 && shard.open())
                                        .count(),
                                "shard")));
        if (status.settings() != null) {
            text.append("Settings: ")
                    .append(SetCommand.oneLine(status.settings()))
                    .append('\n');
        }
        text.append("Version: ").append(status.version()).append('\n');
        text.append('\n')
                .append(Output.table(
                        List.of("NODE", "ADDRESS", "ZONE", "STATE", "VERSION", "REPLICAS", "LEADS", "SAFE TO STOP"),
                        status.nodes().stream().map(StatusCommand::row).toList()));
        text.append('\n');
        status.moves().forEach(move -> text.append(ShardCommand.describe(move)).append('\n'));
        status.problems().forEach(problem -> text.append(problem).append('\n'));
        for (ShardStatus shard : status.shards()) {
            if (!shard.stalls().isEmpty()) {
                text.append("Shard %d stalls these streams: %s\n".formatted(shard.shard(), streams(shard.stalls())));
            }
        }
        return text.toString();
    }

    static String streams(List<Stalled> streams) {
        return streams.stream()
                .map(feed -> feed.feed() + " " + Words.ranges(feed.streams()))
                .collect(joining("; "));
    }

    private static List<?> row(NodeStatus node) {
        String state = node.up() ? "up" : node.lost() ? "lost" : "down";
        String drain = !node.draining() ? "" : node.replicas() > 0 ? ", draining" : ", drained";
        return List.of(
                node.id(),
                node.address(),
                node.zone().isEmpty() ? "-" : node.zone(),
                state + drain + (node.diskFull() ? ", disk full" : ""),
                node.up() ? node.version() : "-",
                node.replicas(),
                node.leads(),
                !node.up() ? "-" : node.neededBy().isEmpty() ? "yes" : "no: " + Words.shards(node.neededBy()));
    }
}
