package braid.cli;

import braid.client.BraidClient;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.server.Values;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that take a node out of service, for a moment or for good. */
abstract class RetireCommand extends ClientCommand {
    private static final long POLL_MILLIS = 250;

    private record Result(int node, String state) {}

    @Parameters(paramLabel = "NODE", description = "The node's number.")
    int node;

    final NodeStatus find(ClusterStatus status) {
        return status.nodes().stream()
                .filter(each -> each.id() == node)
                .findAny()
                .orElseThrow(() -> new BraidException(
                        ErrorCode.NOT_FOUND, "There is no node " + node + ". See 'braid cluster status'."));
    }

    /** Waits for as long as the copying takes, and says on standard error whenever something changes. */
    final void awaitEmpty(BraidClient client) {
        String said = "";
        while (true) {
            ClusterStatus status = client.await(client.admin().status());
            List<ShardStatus> held = status.shards().stream()
                    .filter(shard ->
                            shard.replicas().contains(node) || shard.movingTo().contains(node))
                    .toList();
            if (held.isEmpty()) {
                return;
            }
            if (!find(status).draining()) {
                throw new BraidException(ErrorCode.CONFLICT, "Someone has cancelled the drain of node " + node + ".");
            }
            boolean stuck = held.stream().anyMatch(shard -> shard.leader() < 0);
            String progress = "Node " + node + " still holds "
                    + Words.shards(held.stream().map(ShardStatus::shard).toList())
                    + (stuck ? ", and not all have a majority. See 'braid cluster status'." : ".");
            if (!progress.equals(said)) {
                terminal().err().println(progress);
                terminal().err().flush();
                said = progress;
            }
            pause();
        }
    }

    final void report(String state, String text) {
        output().print(new Result(node, state), text);
    }

    static void pause() {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
    }

    @Command(
            name = "drain",
            description = {
                "Move every replica off a node, live or dead, and wait until that is done.",
                "The copying goes on if this command is interrupted."
            },
            footer = {"  braid node drain 7", "  braid node drain 7 --cancel"})
    static final class Drain extends RetireCommand {
        @Option(names = "--cancel", description = "Let the node take its share of the replicas again.")
        boolean cancel;

        @Override
        void run(BraidClient client) {
            if (cancel) {
                client.await(client.admin().cancelDrain(node));
                report("serving", "Node " + node + " will take its share of the replicas again.");
            } else {
                client.await(client.admin().drain(node));
                awaitEmpty(client);
                report("drained", "Node " + node + " is drained, and holds nothing.");
            }
        }
    }

    @Command(
            name = "remove",
            description = "Drain a node, live or dead, and then retire its number for good.",
            footer = "  braid node remove 7")
    static final class Remove extends RetireCommand {
        private static final String IF_UNKNOWN =
                "The cluster did not list it, but its number is retired for good: give new nodes others. ";
        private static final String IF_UP = "Stop it, and delete its data folder.";
        private static final String IF_DOWN =
                "If it has missed a forced recovery, its data folder may have the only copy of"
                        + " acknowledged writes: start it once, and see 'braid node salvage'. Otherwise delete the folder.";

        @Option(names = "--force", description = "Even if it has files of lost changes, or a restore has forgotten it.")
        boolean force;

        @Override
        void run(BraidClient client) {
            List<NodeStatus> known = client.await(client.admin().status()).nodes().stream()
                    .filter(each -> each.id() == node)
                    .toList();
            if (!(force && known.isEmpty())) {
                client.await(client.admin().drainForRemoval(node));
                awaitEmpty(client);
            }
            client.await(
                    force ? client.admin().removeByForce(node) : client.admin().remove(node));
            report(
                    "removed",
                    "Node " + node + " is removed. " + (known.isEmpty() ? IF_UNKNOWN : "")
                            + (known.stream().anyMatch(NodeStatus::up) ? IF_UP : IF_DOWN));
        }
    }

    @Command(
            name = "safe-to-stop",
            description = {
                "Say whether every shard would keep its majority if this node stopped now.",
                "The exit code is 0 only if so. Ask before each step of a rolling restart."
            },
            footer = {
                "  braid node safe-to-stop 7",
                "  braid node safe-to-stop 7 --wait 5m && ssh db7 systemctl restart braid"
            })
    static final class SafeToStop extends RetireCommand {
        private record Verdict(int node, boolean safeToStop) {}

        @Option(names = "--wait", paramLabel = "DURATION", description = "Wait this long for it to become safe.")
        String wait = "0s";

        @Override
        void run(BraidClient client) {
            Duration patience = Values.duration(wait);
            long start = System.nanoTime();
            ClusterStatus status = client.await(client.admin().status());
            while (!find(status).neededBy().isEmpty()) {
                if (Duration.ofNanos(System.nanoTime() - start).compareTo(patience) >= 0) {
                    throw new BraidException(
                            ErrorCode.BUSY,
                            "Node %d is not safe to stop: %s may have no majority without it. %s"
                                    .formatted(
                                            node,
                                            Words.shards(find(status).neededBy()),
                                            String.join(" ", status.problems()))
                                    .strip(),
                            1000);
                }
                pause();
                status = client.await(client.admin().status());
            }
            output().print(
                            new Verdict(node, true),
                            "Node " + node + (find(status).up() ? " is safe to stop." : " is down already."));
        }
    }
}
