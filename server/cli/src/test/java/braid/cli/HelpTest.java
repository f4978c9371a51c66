package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class HelpTest {
    private final Shell shell = new Shell("");

    @Test
    void everyCommandHasHelpWithExamplesThatParse() {
        for (CommandLine command : commands()) {
            String name = command.getCommandSpec().qualifiedName();
            String help = shell.run((Object[]) words(name + " --help")).succeeded();
            assertThat(help).as(name).contains("Examples:");
            for (String line : command.getCommandSpec().usageMessage().footer()) {
                if (line.contains("braid ")) {
                    root().parseArgs(words(line.replaceAll("^.*?(?=braid )| [>|#&]+ .*|\\)$", "")));
                }
            }
        }
    }

    @Test
    void onlyCommandsThatCanConnectShowTheOptionsForIt() {
        assertThat(shell.run("tail", "--help").succeeded()).contains("--server", "--ca", "--token-file");
        assertThat(shell.run("cluster", "up", "--help").succeeded())
                .contains("--nodes", "--json")
                .doesNotContain("--server", "--ca", "--token-file");
    }

    @Test
    void theManualNamesEveryCommand() throws IOException {
        String manual = Files.readString(Path.of("../../docs/cli.md"));
        commands().stream()
                .filter(command -> command.getSubcommands().isEmpty())
                .forEach(command -> assertThat(manual)
                        .contains("`" + command.getCommandSpec().qualifiedName().substring(6)));
    }

    @Test
    void aMistypedCommandOrOptionGetsASuggestion() {
        shell.run("tial", "orders").failedWith(ErrorCode.INVALID_ARGUMENT, "Did you mean tail?");
        shell.run("tail", "orders", "--untilnow").failedWith(ErrorCode.INVALID_ARGUMENT, "--until-now");
        shell.run("cluster", "up", "--nodes", "many").failedWith(ErrorCode.INVALID_ARGUMENT, "'many'");
        assertThat(shell.run().err()).contains("Commands:");
    }

    @Test
    void withJsonAnErrorIsJson() {
        Shell.Result result = shell.run("tail", "--json");
        assertThat(result.exitCode()).isEqualTo(Braid.MISUSED);
        assertThat(Shell.json(result.err()).at("/error/code").asText()).isEqualTo("INVALID_ARGUMENT");
        assertThat(result.out()).isEmpty();
    }

    private static String[] words(String line) {
        return Pattern.compile("'[^']*'|\\S+")
                .matcher(line)
                .results()
                .skip(1)
                .map(MatchResult::group)
                .toArray(String[]::new);
    }

    private static CommandLine root() {
        return Braid.commandLine(Terminal.ofProcess());
    }

    private static List<CommandLine> commands() {
        return withSubcommands(root()).toList();
    }

    private static Stream<CommandLine> withSubcommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(HelpTest::withSubcommands));
    }
}
