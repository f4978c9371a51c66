package braid.cli;

import static java.util.Objects.requireNonNullElse;

import braid.host.real.Address;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.Spelling;
import braid.server.Values;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The root command: the options that all commands share, and the one place where errors become text. */
@Command(
        name = "braid",
        description = "A change feed: every change of a partitioned database, through a few merged streams.",
        versionProvider = Braid.Version.class,
        footer = {
            "  braid cluster up",
            "  braid table create orders --partitions 1000",
            "  braid put orders order-17 placed",
            "  braid tail orders --from earliest --until-now"
        })
public final class Braid {
    static final int FAILED = 1;
    static final int MISUSED = 2;

    /** What the JVM makes of an argument's bytes that are not text. */
    private static final char UNDECODABLE = '\uFFFD';

    /** In the order of the help. */
    private static final List<Class<?>> COMMANDS = List.of(
            ClusterCommand.class,
            ShardCommand.class,
            NodeCommand.class,
            TableCommand.class,
            FeedCommand.class,
            SourceCommand.class,
            PutCommand.class,
            DeleteCommand.class,
            EraseCommand.class,
            TailCommand.class,
            GroupCommand.class,
            SecurityCommand.class,
            TokenCommand.class,
            DoctorCommand.class,
            BenchCommand.class,
            DemoCommand.class,
            CompletionCommand.class,
            SimulateCommand.class);

    final Terminal terminal;

    @Option(
            names = "--server",
            paramLabel = "HOST:PORT,...",
            scope = ScopeType.INHERIT,
            description = "Any nodes of the cluster. Default: BRAID_SERVER, or 127.0.0.1:7400.")
    @Nullable
    String servers;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "A secured cluster's ca.pem. Default: BRAID_CA.")
    @Nullable
    String ca;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "The file with your token. Default: BRAID_TOKEN_FILE, or the token in BRAID_TOKEN.")
    @Nullable
    String tokenFile;

    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print data and errors as JSON.")
    boolean json;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the release.")
    boolean version;

    private Braid(Terminal terminal) {
        this.terminal = terminal;
    }

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        Address.lookUpAfresh();
        System.exit(run(Terminal.ofProcess(), arguments));
    }

    /** Runs one command line, and returns its exit code. */
    public static int run(Terminal terminal, String... arguments) {
        int exitCode = commandLine(terminal, arguments).execute(arguments);
        terminal.out().flush();
        return exitCode;
    }

    static CommandLine commandLine(Terminal terminal, String... arguments) {
        Braid braid = new Braid(terminal);
        CommandLine line = new CommandLine(braid);
        commandsFor(arguments).forEach(line::addSubcommand);
        line.setExpandAtFiles(false) // A key or a value may start with @.
                .setPosixClusteredShortOptionsAllowed(false) // Or a key such as -h7 would only show the help.
                .registerConverter(Path.class, Values::path)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOut(new PrintWriter(terminal.out(), true, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(terminal.err(), true, StandardCharsets.UTF_8))
                .setExecutionStrategy(Braid::runIfText)
                .setParameterExceptionHandler(braid::onMisuse)
                .setExecutionExceptionHandler((failure, command, parsed) -> braid.onFailure(failure));
        HelpStyle.apply(line);
        return line;
    }

    private static int runIfText(ParseResult parsed) {
        if (parsed.originalArgs().stream().anyMatch(argument -> argument.indexOf(UNDECODABLE) >= 0)) {
            throw new ParameterException(
                    parsed.commandSpec().commandLine(),
                    "An argument is not UTF-8 text. Check the locale, or put bytes with --file, as key_base64 or value_base64");
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    /** Reading every command's options would take a quarter of a short run, so only the one that is named is read. */
    private static List<Class<?>> commandsFor(String[] arguments) {
        String first = arguments.length == 0 ? "" : arguments[0];
        for (Class<?> command : COMMANDS) {
            if (command.getAnnotation(Command.class).name().equals(first)) {
                return List.of(command);
            }
        }
        return COMMANDS;
    }

    private int onMisuse(ParameterException misuse, String[] arguments) {
        json |= List.of(arguments).contains("--json"); // Parsing may have stopped before it.
        if (misuse.getCause() instanceof BraidException refusal) {
            report(refusal);
            return MISUSED;
        }
        CommandLine command = misuse.getCommandLine();
        if (!json && "Missing required subcommand".equals(misuse.getMessage())) {
            command.usage(command.getErr());
            return MISUSED;
        }
        String hint = misuse instanceof UnmatchedArgumentException unknown ? suggestion(unknown) : "";
        if (command.getCommand() instanceof WriteCommand && hasWordWithOneDash(arguments)) {
            hint = " A key or a value that starts with a dash goes after --.";
        }
        String cause = String.valueOf(misuse.getMessage()).replaceAll("^Error: |\\.$", "");
        String name = command.getCommandSpec().qualifiedName();
        report(new BraidException(ErrorCode.INVALID_ARGUMENT, cause + "." + hint + " See '" + name + " --help'."));
        return MISUSED;
    }

    private static boolean hasWordWithOneDash(String[] arguments) {
        return Stream.of(arguments).takeWhile(word -> !word.equals("--")).anyMatch(word -> word.matches("(?s)-[^-].*"));
    }

    private static String suggestion(UnmatchedArgumentException unknown) {
        CommandLine command = unknown.getCommandLine();
        Set<String> choices = unknown.isUnknownOption()
                ? command.getCommandSpec().optionsMap().keySet()
                : command.getSubcommands().keySet();
        return unknown.getUnmatched().stream()
                .findFirst()
                .flatMap(word -> Spelling.nearest(word, choices))
                .map(nearest -> " Did you mean " + nearest + "?")
                .orElse("");
    }

    private int onFailure(Exception failure) {
        Throwable cause = Futures.cause(failure);
        if (cause instanceof BraidException refusal) {
            report(refusal);
        } else if (cause instanceof IOException || cause instanceof UncheckedIOException) {
            report(new BraidException(ErrorCode.INTERNAL, "Input or output failed: " + cause));
        } else {
            report(new BraidException(ErrorCode.INTERNAL, "This is a bug in Braid: " + cause));
            cause.printStackTrace(terminal.err());
        }
        return FAILED;
    }

    private void report(BraidException error) {
        terminal.out().flush();
        new Output(terminal.err(), json).error(error);
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String release = Braid.class.getPackage().getImplementationVersion();
            return new String[] {"braid " + requireNonNullElse(release, "(not packaged)")};
        }
    }
}
