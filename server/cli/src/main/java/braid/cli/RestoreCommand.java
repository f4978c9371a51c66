package braid.cli;

import braid.server.RestoredFolder;
import braid.server.Times;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Before a node starts from a backup or a rolled-back disk, name the history that begins there.",
            "Run it as the node's user on every restored folder, and on no other. Nodes of different histories refuse each other."
        },
        footer = "  braid node restore /var/lib/braid --history after-the-outage --taken 2027-01-08T02:15:00Z")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class RestoreCommand extends BraidCommand {
    record Report(String folder, String history, @Nullable String lastWritten) {}

    @Parameters(paramLabel = "FOLDER", description = "The data folder, with the backup in place.")
    Path folder;

    @Option(
            names = "--history",
            paramLabel = "NAME",
            required = true,
            description = "The same on all nodes, and used for no restore before.")
    String history;

    @Option(
            names = "--taken",
            paramLabel = "TIME",
            required = true,
            description =
                    "When the backup was finished, as a time with a zone or an age. A folder that was written later is refused.")
    String taken;

    @Option(
            names = "--keep-newer",
            description =
                    "Go on with the newest changes if the folders are not of one moment. Default: the node stops.")
    boolean keepNewer;

    @Override
    public Integer call() throws IOException {
        Instant finished = Times.moment(taken, time -> time, Instant.now()::minus);
        String written = RestoredFolder.name(folder, history, finished, keepNewer)
                .map(Instant::toString)
                .orElse(null);
        output().print(
                        new Report(folder.toString(), history, written),
                        "A start from %s will begin history '%s'.%s Give every restored folder that name."
                                .formatted(
                                        folder,
                                        history,
                                        written == null ? "" : " It was last written at " + written + "."));
        return 0;
    }
}
