package braid.cli;

import braid.json.RemovalView;
import braid.json.RetentionChoice;
import braid.model.Words;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a table gets its own retention. */
final class RetentionOptions {
    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description = "How long its changes stay readable, such as 7d, or default for the cluster's retention.")
    @Nullable
    String time;

    @Option(
            names = "--retention-size",
            paramLabel = "SIZE",
            description = "The most of its history that one node keeps, such as 50GB, or none.")
    @Nullable
    String size;

    RetentionChoice choice() {
        return RetentionChoice.parse(time, size);
    }

    /** Says what keeping less removes, and what becomes of the groups that it names. */
    static String text(RemovalView removes, boolean applied, String fateOfGroups) {
        return (applied ? "This removes " : "This would remove ") + Words.count(removes.changes(), "change") + "."
                + (removes.uncountedShards().isEmpty()
                        ? ""
                        : " That leaves out " + Words.shards(removes.uncountedShards())
                                + ", which did not answer, and perhaps some groups.")
                + (removes.groups().isEmpty()
                        ? ""
                        : "\nGroups that " + (applied ? "" : "would ") + fateOfGroups + ": "
                                + String.join(", ", removes.groups()))
                + GroupCommand.noteIf(removes.groupsHidden())
                + (applied ? "" : "\nNothing was changed. Add --force to do it.");
    }
}
