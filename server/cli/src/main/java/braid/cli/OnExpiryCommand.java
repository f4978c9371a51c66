package braid.cli;

import braid.client.BraidClient;
import braid.protocol.Arguments;
import braid.protocol.TopicAdminProtocol.ReadResetOnExpiry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "on-expiry",
        description = {
            "Say what Kafka consumers do at an expired offset.",
            "By default they fail. With 'reset' they go on as their auto.offset.reset says, and skip records with no error."
        },
        footer = {"  braid feed on-expiry clicks reset", "  braid feed on-expiry orders reset --group dashboard"})
final class OnExpiryCommand extends ClientCommand {
    private record Chosen(String feed, String group, String onExpiry) {}

    @Parameters(index = "0", paramLabel = "FEED", description = "A feed or a table.")
    String feed = "";

    @Parameters(
            index = "1",
            paramLabel = "ACTION",
            description = "fail or reset. Leave it out to see the present one.",
            arity = "0..1")
    @Nullable
    String action;

    @Option(names = "--group", paramLabel = "GROUP", description = "Only this group, whenever it starts or rebalances.")
    String group = "";

    @Override
    void run(BraidClient client) {
        if (action != null) {
            Arguments.require(action.equals("fail") || action.equals("reset"), "Say fail or reset, not '%s'.", action);
            client.await(client.admin().resetOnExpiry(feed, group, action.equals("reset")));
        }
        boolean resets = client.await(client.describe(feed)
                        .thenCompose(found -> client.call(new ReadResetOnExpiry(found.id(), group))))
                .resets();
        Chosen chosen = new Chosen(feed, group, resets ? "reset" : "fail");
        output().print(
                        chosen,
                        "At an expired offset of %s, %s %s."
                                .formatted(
                                        feed,
                                        group.isEmpty() ? "Kafka consumers" : "the consumers of group " + group,
                                        chosen.onExpiry));
    }
}
