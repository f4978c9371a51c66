package braid.cli;

import braid.client.BraidClient;
import braid.json.TableDropView;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drop",
        description = {
            "Drop a table, with all its changes and latest values .",
            "It is only previewed, unless you say --force."
        },
        footer = {"  braid table drop clicks", "  braid table drop clicks --force"})
final class TableDropCommand extends ClientCommand {
    @Parameters(paramLabel = "TABLE", description = "Its name.")
    String name = "";

    @Option(names = "--force", description = "Do it though data is removed for good.")
    boolean force;

    @Override
    void run(BraidClient client) {
        TableDropView drop = client.await(TableDropView.run(client.admin(), name, force));
        output().print(
                        drop,
                        (force ? "Dropped table " + name + ". " : "")
                                + RetentionOptions.text(drop.removes(), force, "stop"));
    }
}
