package braid.cli;

import braid.client.BraidClient;
import braid.json.TableChangeView;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "set",
        description = {
            "Change what a table keeps.",
            "A retention that keeps less is only previewed, unless you say --force."
        },
        footer = {"  braid table set orders --keep latest", "  braid table set clicks --retention 1h --force"})
final class TableSetCommand extends ClientCommand {
    @Parameters(paramLabel = "TABLE", description = "Its name.")
    String name = "";

    @Option(names = "--keep", paramLabel = "changes|latest", description = TableCommand.KEEP)
    @Nullable
    String keep;

    @Mixin
    RetentionOptions retention = new RetentionOptions();

    @Option(
            names = "--complete",
            description =
                    "With --keep latest: every key has been written since the changes that retention has removed, so serve snapshots.")
    boolean complete;

    @Option(names = "--force", description = "Do it though data is removed for good.")
    boolean force;

    @Override
    void run(BraidClient client) {
        TableChangeView change = client.await(TableChangeView.run(
                client, client.admin(), new TableChangeView.Asked(name, retention.choice(), keep, complete, force)));
        String table = TableCommand.text(List.of(change.table()));
        output().print(
                        change,
                        change.removes() == null
                                ? table
                                : table.stripTrailing() + "\n"
                                        + RetentionOptions.text(change.removes(), change.applied(), "expire"));
    }
}
