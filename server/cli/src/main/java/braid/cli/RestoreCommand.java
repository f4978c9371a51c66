package braid.cli;

import braid.server.RestoredFolder;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Before a node starts from a backup or a rolled-back disk, name the history that begins there.",
            "Run it as the node's user on every restored folder, and on no other. Nodes of different histories refuse each other."
        },
        footer = "  braid node restore /var/lib/braid --history 2027-01-08T14:30")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class RestoreCommand extends BraidCommand {
    record Report(String folder, String history) {}

    @Parameters(paramLabel = "FOLDER", description = "The data folder, with the backup in place.")
    Path folder;

    @Option(
            names = "--history",
            paramLabel = "NAME",
            required = true,
            description = "The same on all nodes, and used for no restore before.")
    String history;

    @Option(
            names = "--keep-newer",
            description =
                    "Go on with the newest changes if the folders are not of one moment. Default: the node stops.")
    boolean keepNewer;

    @Override
    public Integer call() throws IOException {
        RestoredFolder.name(folder, history, keepNewer);
        output().print(
                        new Report(folder.toString(), history),
                        "A start from %s will begin history '%s'. Give every restored folder that name."
                                .formatted(folder, history));
        return 0;
    }
}
