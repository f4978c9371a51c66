package braid.cli;

import braid.client.BraidClient;
import braid.json.Json;
import braid.json.SkipView;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "skip",
        description = {
            "Make a group pass over one change, and no other. Its workers may be running.",
            "Without --force it only shows the change."
        },
        footer = {
            "  braid group skip search --change CURSOR",
            "  braid group skip search --change CURSOR --dead-letters rejects --force",
            "  braid group skip billing --stream 3 --offset 1041 --force"
        })
final class GroupSkipCommand extends ClientCommand {
    @Parameters(paramLabel = "GROUP", description = "The group's name.")
    String name = "";

    @Option(names = "--change", paramLabel = "CURSOR", description = "The cursor of the change.")
    @Nullable
    String change;

    @Option(names = "--stream", paramLabel = "N", description = "For a Kafka group, the record's partition.")
    @Nullable
    Integer stream;

    @Option(names = "--offset", paramLabel = "N", description = "For a Kafka group, the record's own offset.")
    @Nullable
    Long offset;

    @Option(names = "--feed", paramLabel = "FEED", description = "The topic, if a Kafka group reads several.")
    @Nullable
    String feed;

    @Option(names = "--dead-letters", paramLabel = "TABLE", description = "First save a copy in this table.")
    @Nullable
    String deadLetters;

    @Option(names = "--force", description = "Do it.")
    boolean force;

    @Override
    void run(BraidClient client) {
        SkipView skip = client.await(SkipView.run(
                client.groups(), name, SkipView.options(change, stream, offset, feed, deadLetters), force));
        SkipView.Named named = skip.change();
        String found = "The change has the key %s, and was saved at %s as number %d of partition %d of '%s'."
                .formatted(
                        Json.mapper().valueToTree(named.key()).toString(),
                        named.time(),
                        named.sequence(),
                        named.partition(),
                        named.table());
        output().print(skip, found + "\n" + verdictOn(skip));
    }

    private String verdictOn(SkipView skip) {
        if (skip.passed()) {
            return "Group '" + name + "' is past it already. Nothing has changed.";
        } else if (!force) {
            return "Nothing has changed. Add --force to skip it.";
        }
        return (deadLetters == null ? "" : "A copy is in '" + deadLetters + "'. ")
                + "Group '" + name + "' skips it."
                + (offset == null ? "" : " Restart the consumer that is stuck on it, if it does not do so itself.");
    }
}
