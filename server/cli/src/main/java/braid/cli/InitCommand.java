package braid.cli;

import braid.client.BraidClient;
import braid.protocol.FoundingProtocol.Founded;
import braid.server.Values;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Found a new cluster, once all its nodes run on empty data folders.",
            "It changes nothing if the nodes have a cluster already. 'cluster up' does this by itself."
        },
        footer = {"  braid cluster init --server db0:7400", "  braid cluster init --server db0:7400 --wait 5m"})
final class InitCommand extends ClientCommand {
    /** Founders that have only just started take a few seconds to agree. */
    private static final Duration DEFAULT_WAIT = Duration.ofSeconds(10);

    record Report(String cluster, boolean created) {}

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            description = "Wait this long for nodes that are still starting, also the one that is asked.")
    @Nullable
    String wait;

    @Override
    BraidClient.Builder configure(BraidClient.Builder client) {
        return client.timeout(wait == null ? DEFAULT_WAIT : Values.duration(wait));
    }

    @Override
    boolean waitsForServer() {
        return wait != null;
    }

    @Override
    void run(BraidClient client) {
        Founded founded = client.await(client.admin().initCluster());
        String id = Long.toHexString(founded.cluster());
        output().print(
                        new Report(id, founded.created()),
                        founded.created()
                                ? "Founded cluster " + id + "."
                                : "Cluster " + id + " exists already. Nothing was changed.");
    }
}
