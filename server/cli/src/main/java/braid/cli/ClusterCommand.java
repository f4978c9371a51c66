package braid.cli;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Start and stop a cluster on this machine, or found, show and change any cluster.",
        footer = {"  braid cluster up", "  braid cluster kill 1", "  braid cluster start 1", "  braid cluster down"},
        subcommands = {
            ClusterCommand.Up.class,
            InitCommand.class,
            StatusCommand.class,
            SetCommand.class,
            UpgradeCommand.class,
            ClusterCommand.Kill.class,
            ClusterCommand.Start.class,
            ClusterCommand.Add.class,
            ClusterCommand.Down.class,
            RecoverCommand.class,
        })
final class ClusterCommand {
    private record NodeRow(
            int id,
            String address,
            String http,
            String kafka,
            @Nullable Long pid,
            String dir) {
        static NodeRow of(LocalCluster cluster, int id) {
            OptionalLong pid = cluster.pid(id);
            return new NodeRow(
                    id,
                    cluster.address(id),
                    cluster.httpAddress(id),
                    cluster.kafkaAddress(id),
                    pid.isPresent() ? pid.getAsLong() : null,
                    cluster.dataDir(id).toString());
        }
    }

    private record Report(String dir, List<NodeRow> nodes) {}

    private abstract static class LocalCommand extends BraidCommand {
        @Mixin
        FolderOption folder = new FolderOption();

        final int report(LocalCluster cluster, String text) {
            List<NodeRow> nodes = IntStream.range(0, cluster.size())
                    .mapToObj(id -> NodeRow.of(cluster, id))
                    .toList();
            output().print(new Report(cluster.folder().toString(), nodes), text);
            return 0;
        }
    }

    @Command(
            name = "up",
            description = {
                "Start a cluster of processes on loopback, or again the stopped one in the folder.",
                "Each node takes three ports in a row: its own, HTTP and Kafka."
            },
            footer = {
                "  braid cluster up",
                "  braid cluster up --nodes 48 --dir /tmp/big --port 9000 --set retention=7d"
            })
    static final class Up extends LocalCommand {
        private static final int DEFAULT_NODES = 3;
        private static final int DEFAULT_PORT = 7400;

        @Option(names = "--nodes", paramLabel = "N", description = "How many nodes. Default: 3.")
        @Nullable
        Integer nodes;

        @Option(names = "--port", paramLabel = "P", description = "Node 0's port; 0 for any free one. Default: 7400.")
        @Nullable
        Integer port;

        @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A line for every node's configuration file.")
        Map<String, String> settings = new LinkedHashMap<>();

        @Option(names = "--secure", description = "Give a new cluster TLS and a first token.")
        boolean secure;

        @Override
        public Integer call() {
            boolean again = LocalCluster.isIn(folder.path);
            if (again && !settings.isEmpty()) {
                throw invalid(
                        "--set is for a new cluster. Change its retention with 'braid cluster set', and other settings in the files "
                                + folder.path + "/node*/braid.conf.");
            }
            if (again && secure && !folder.cluster().authority().exists()) {
                throw invalid("--secure is for a new cluster, and " + folder.path + " holds one without security.");
            }
            int count = nodes != null ? nodes : again ? folder.cluster().size() : DEFAULT_NODES;
            int first = port != null ? port : again ? ClusterPlan.ANY_PORT : DEFAULT_PORT;
            LocalCluster cluster = LocalCluster.up(
                    folder.path,
                    ClusterPlan.of(count)
                            .withPort(first)
                            .withSettings(settings)
                            .withSecurity(secure)
                            .detach());
            List<Integer> running = cluster.running();
            int node = running.get(0);
            String text = "%s up in %s.\nNode %d is at %s, with HTTP at %s and Kafka at %s.\n"
                    .formatted(
                            running.size() == 1 ? "One node is" : running.size() + " nodes are",
                            folder.path,
                            node,
                            cluster.address(node),
                            cluster.httpAddress(node),
                            cluster.kafkaAddress(node));
            if (cluster.authority().exists()) {
                text += "For its first token: " + SecurityCommand.exportsFor(cluster.authority()) + "\n";
            }
            boolean found = servers().equals(cluster.address(node));
            return report(cluster, found ? text : text + "To use it: export BRAID_SERVER=" + cluster.address(node));
        }
    }

    @Command(
            name = "kill",
            description = "End a local node with SIGKILL, as in a crash.",
            footer = "  braid cluster kill 1")
    static final class Kill extends LocalCommand {
        @Parameters(paramLabel = "NODE", description = "The node's number.")
        int node;

        @Override
        public Integer call() {
            LocalCluster cluster = folder.cluster();
            boolean running = cluster.pid(node).isPresent();
            cluster.kill(node);
            return report(cluster, "Node " + node + (running ? " is killed." : " was not running."));
        }
    }

    @Command(
            name = "start",
            description = "Start a killed local node on whatever its disk now holds.",
            footer = "  braid cluster start 1")
    static final class Start extends LocalCommand {
        @Parameters(paramLabel = "NODE", description = "The node's number.")
        int node;

        @Override
        public Integer call() {
            LocalCluster cluster = folder.cluster();
            cluster.start(node);
            if (cluster.turnsAway(node)) {
                throw new BraidException(
                        ErrorCode.CONFLICT, "Node " + node + " was removed for good. See 'braid cluster add'.");
            }
            return report(cluster, "Node " + node + " is running at " + cluster.address(node) + ".");
        }
    }

    @Command(
            name = "add",
            description = {
                "Start more local nodes with the settings of node 0, and wait until they have joined.",
                "If node 0 was alone, it is restarted with more founders."
            },
            footer = "  braid cluster add --nodes 3")
    static final class Add extends LocalCommand {
        @Option(names = "--nodes", paramLabel = "N", description = "How many more. Default: 1.")
        int count = 1;

        @Override
        public Integer call() {
            LocalCluster cluster = folder.cluster();
            cluster.add(count);
            List<Integer> added = IntStream.range(cluster.size() - count, cluster.size())
                    .boxed()
                    .toList();
            cluster.awaitMembers(added);
            return report(cluster, (count == 1 ? "Added node " : "Added nodes ") + Words.ranges(added) + ".");
        }
    }

    @Command(
            name = "down",
            description = "Stop every local node. The data stays for the next 'cluster up', unless you say --delete.",
            footer = {"  braid cluster down", "  braid cluster down --dir /tmp/big --delete"})
    static final class Down extends LocalCommand {
        @Option(names = "--delete", description = "Delete all of the cluster's data too.")
        boolean delete;

        @Override
        public Integer call() {
            LocalCluster cluster = folder.cluster();
            if (delete) {
                cluster.delete();
                output().print(
                                new Report(cluster.folder().toString(), List.of()),
                                "The cluster is stopped and deleted.");
                return 0;
            }
            cluster.close();
            return report(cluster, "The cluster is stopped. Its data stays in " + folder.path + ".");
        }
    }
}
