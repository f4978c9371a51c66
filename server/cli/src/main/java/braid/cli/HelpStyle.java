package braid.cli;

import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_OPTION_LIST;

import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Help;

/** Gives all help one shape, in which a command's footer is its examples. */
final class HelpStyle {
    private static final int COLUMNS = 100;
    private static final int OPTION_COLUMNS = 28;

    /** Every command accepts these, but they mean nothing to one that cannot connect to a running cluster. */
    private static final Set<String> CONNECTION_OPTIONS = Set.of("--server", "--ca", "--token-file");

    private HelpStyle() {}

    static void apply(CommandLine command) {
        var usage = command.getCommandSpec().usageMessage();
        usage.width(COLUMNS).longOptionsMaxWidth(OPTION_COLUMNS);
        usage.sortOptions(false).abbreviateSynopsis(true).optionListHeading("%nOptions:%n");
        usage.parameterListHeading("%n").commandListHeading("%nCommands:%n");
        if (usage.footer().length > 0) {
            usage.footerHeading("%nExamples:%n");
        }
        if (command.getCommandSpec().userObject() instanceof BraidCommand leaf && !leaf.canConnect()) {
            command.getHelpSectionMap().put(SECTION_KEY_OPTION_LIST, HelpStyle::withoutConnectionOptions);
        }
        command.getSubcommands().values().forEach(HelpStyle::apply);
    }

    private static String withoutConnectionOptions(Help help) {
        return help.optionListExcludingGroups(help.commandSpec().options().stream()
                .filter(option -> !option.hidden() && !CONNECTION_OPTIONS.contains(option.longestName()))
                .toList());
    }
}
