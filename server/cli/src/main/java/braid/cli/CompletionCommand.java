package braid.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
        name = "completion",
        description = "Print a script that completes braid's commands in bash and zsh.",
        footer = {"  source <(braid completion)", "  braid completion > /etc/bash_completion.d/braid"})
final class CompletionCommand extends BraidCommand {
    @Override
    public Integer call() {
        terminal().out().print(AutoComplete.bash(spec.root().name(), Braid.commandLine(terminal())));
        return 0;
    }
}
