package braid.cli;

import braid.server.Configuration;
import braid.server.Server;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        description = "Run, drain or retire one node.",
        footer = "  braid node run --config /etc/braid/braid.conf",
        subcommands = {
            NodeCommand.Run.class,
            RetireCommand.SafeToStop.class,
            RetireCommand.Drain.class,
            RetireCommand.Remove.class,
        })
final class NodeCommand {
    @Command(
            name = "run",
            description = {
                "Run one node in the foreground, as in production.",
                "It logs to standard error, and may be stopped at any moment with any signal."
            },
            footer = "  braid node run --config /etc/braid/braid.conf")
    @SuppressWarnings("NullAway.Init") // Picocli sets what is required.
    static final class Run extends BraidCommand {
        @Option(
                names = "--config",
                required = true,
                paramLabel = "FILE",
                description = "The node's settings. The release's conf/braid.conf explains each.")
        Path file;

        @Override
        public Integer call() {
            Server.start(Configuration.read(file)).awaitFailure();
            return Braid.FAILED;
        }
    }
}
