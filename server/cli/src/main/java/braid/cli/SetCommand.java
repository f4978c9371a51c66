package braid.cli;

import static java.util.stream.Collectors.joining;

import braid.client.BraidClient;
import braid.model.ClusterSettings;
import braid.model.Words;
import braid.protocol.AdminProtocol.SettingsChange;
import braid.server.Values;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "set",
        description = {
            "Change the retention, or another setting that all nodes follow.",
            "A change that would remove history is only previewed, unless you say --force."
        },
        footer = {
            "  braid cluster set --retention 7d",
            "  braid cluster set --retention 12h --retention-size 500GB --force"
        })
final class SetCommand extends ClientCommand {
    private record Result(boolean applied, @JsonUnwrapped SettingsChange change) {}

    @Option(names = "--retention", paramLabel = "DURATION", description = "How long changes stay readable, such as 7d.")
    @Nullable
    String retention;

    @Option(
            names = "--retention-size",
            paramLabel = "SIZE",
            description = "The most history that one node keeps, such as 500GB, or none.")
    @Nullable
    String retentionSize;

    @Option(
            names = "--replace-after",
            paramLabel = "DURATION",
            description = "How long a node may be dead before its replicas are rebuilt on others.")
    @Nullable
    String replaceAfter;

    @Option(names = "--force", description = "Do it though history is removed for good.")
    boolean force;

    @Override
    void run(BraidClient client) {
        if (retention == null && retentionSize == null && replaceAfter == null) {
            throw invalid("Give --retention, --retention-size or --replace-after. 'braid cluster status' shows them.");
        }
        SettingsChange change = client.await(client.admin()
                .previewSettings(
                        retention == null ? null : Values.positiveDuration(retention),
                        retentionSize == null ? null : Values.sizeLimit(retentionSize),
                        replaceAfter == null ? null : Values.positiveDuration(replaceAfter)));
        boolean applied = force || !change.shortens();
        if (applied) {
            client.await(client.admin().changeSettings(change));
        }
        output().print(new Result(applied, change), text(change, applied));
    }

    private static String text(SettingsChange change, boolean applied) {
        StringBuilder text = new StringBuilder();
        if (change.before() != null) {
            text.append("Before: ").append(oneLine(change.before())).append('\n');
        } else if (!applied) {
            text.append(
                    "Nothing is trimmed for now. If a restore or a recovery has lost a table's own retention, set that first.\n");
        }
        text.append("After:  ").append(oneLine(change.after())).append('\n');
        if (change.shortens()) {
            text.append(applied ? "This removes " : "This would remove ")
                    .append(losses(change))
                    .append('\n');
            text.append("A reader that has not had a removed change gets CURSOR_EXPIRED.\n");
        }
        return text + (applied ? "" : "Nothing was changed. Add --force to do it.");
    }

    private static String losses(SettingsChange change) {
        String byAge = Words.count(change.changesTooOld(), "change") + " by age";
        String bySize = change.after().limitsSize()
                ? ", and %,d MiB from the fullest node by size"
                        .formatted((change.bytesOverSize() + (1 << 20) - 1) >> 20)
                : "";
        String unknown = change.uncountedShards().isEmpty()
                ? ""
                : " That leaves out " + Words.shards(change.uncountedShards()) + ", which did not answer.";
        String lost = change.lostTables().stream()
                .map(id -> " The changes of the lost table #" + id + " then expire too: see 'braid node salvage'.")
                .collect(joining());
        return byAge + bySize + "." + unknown + lost;
    }

    static String oneLine(ClusterSettings settings) {
        return String.join(", ", settings.lines());
    }
}
