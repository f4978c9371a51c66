package braid.cli;

import braid.server.Configuration;
import braid.server.MovedFolder;
import braid.server.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Run, drain or retire one node.",
        footer = "  braid node run --config /etc/braid/braid.conf",
        subcommands = {
            NodeCommand.Run.class,
            RestoreCommand.class,
            NodeCommand.AcceptMove.class,
            SalvageCommand.class,
            RetireCommand.SafeToStop.class,
            RetireCommand.Drain.class,
            RetireCommand.Remove.class,
            AdmitCommand.class,
        })
final class NodeCommand {
    @Command(
            name = "run",
            description = {
                "Run one node in the foreground, as in production.",
                "A setting comes from --set, else from a variable such as BRAID_CONF_CLUSTER_SIZE, else from the file.",
                "It logs to standard error, and may be stopped at any moment with any signal."
            },
            footer = {
                "  braid node run --config /etc/braid/braid.conf",
                "  braid node run --set id=0 --set data=data --set cluster.founders=127.0.0.1:7400"
            })
    static final class Run extends BraidCommand {
        @Option(
                names = "--config",
                paramLabel = "FILE",
                description = "The node's settings. The release's conf/braid.conf explains each.")
        @Nullable
        Path file;

        @Option(names = "--set", paramLabel = "NAME=VALUE", description = "One setting. Repeat it for more.")
        List<String> settings = new ArrayList<>();

        @Override
        public Integer call() {
            Server.start(Configuration.gather(file, terminal().environment(), settings))
                    .awaitFailure();
            return Braid.FAILED;
        }
    }

    @Command(
            name = "accept-move",
            description = {
                "Before a node starts from a copy of its data folder, say that the copy is no backup.",
                "Do so only if no node of the cluster has run since the copy. Clients would not be told what they lost.",
                "It also lets a node that is its shards' only voter go on without the others, for one start."
            },
            footer = "  braid node accept-move /var/lib/braid")
    static final class AcceptMove extends BraidCommand {
        record Accepted(String folder) {}

        @Parameters(paramLabel = "FOLDER", description = "The new data folder.")
        @SuppressWarnings("NullAway.Init") // Picocli sets it.
        Path folder;

        @Override
        public Integer call() throws IOException {
            MovedFolder.accept(folder);
            output().print(new Accepted(folder.toString()), "A start from " + folder + " will not count as a restore.");
            return 0;
        }
    }
}
