package braid.cli;

import braid.client.BraidClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        description = {"Save the deletion of a key.", "Readers get it as a change with no value."},
        footer = "  braid delete orders order-17")
final class DeleteCommand extends WriteCommand {
    @Parameters(index = "1", paramLabel = "KEY", description = "The key.")
    String key = "";

    @Override
    void run(BraidClient client) {
        write(client, key, null);
    }
}
