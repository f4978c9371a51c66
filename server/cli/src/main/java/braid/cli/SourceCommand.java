package braid.cli;

import braid.client.BraidClient;
import braid.client.Sources;
import braid.json.SourceView;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.protocol.SourceProtocol.Steering;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "source",
        description = "Follow PostgreSQL databases. The nodes copy their tables, and then capture every change.",
        footer = {"  braid source add shop --postgres postgresql://braid@db1/shop", "  braid source show shop"},
        subcommands = {
            SourceCommand.Add.class,
            SourceCommand.ListAll.class,
            SourceCommand.Show.class,
            SourceCommand.Pause.class,
            SourceCommand.Resume.class,
            SourceCommand.Backfill.class,
            SourceCommand.Repair.class,
            SourceCommand.Drop.class
        })
final class SourceCommand {
    /** Does something to one source, and prints how it is then. */
    abstract static class OfOne extends ClientCommand {
        @Parameters(index = "0", paramLabel = "SOURCE", description = "Its name: lower-case letters, digits and '_'.")
        String name = "";

        private boolean stopped;

        abstract CompletableFuture<SourceStatus> act(Sources sources);

        @Override
        final void run(BraidClient client) {
            SourceStatus status = client.await(act(client.admin().sources()));
            stopped = status.progress().isStopped();
            SourceView source = SourceView.of(status);
            output().print(source, SourceText.of(source));
        }

        @Override
        int exitCode() {
            return stopped ? Braid.FAILED : 0;
        }
    }

    @Command(
            name = "add",
            description = {
                "Start to follow a database. Its table public.orders becomes the table SOURCE.public.orders.",
                "The database is checked first, and whatever has to change there is named."
            },
            footer = {
                "  braid source add shop --postgres postgresql://braid@db1/shop --password-file /etc/braid/shop",
                "  braid source add eu --postgres postgresql://braid@db2/shop --tables 'public.*' --into shop"
            })
    static final class Add extends OfOne {
        @Option(
                names = "--postgres",
                required = true,
                paramLabel = "URL",
                description = "postgresql://USER@HOST[:PORT]/DATABASE[?sslmode=MODE], without a password.")
        String url = "";

        @Option(names = "--password-file", paramLabel = "FILE", description = "A file on the nodes with the password.")
        @Nullable
        Path passwordFile;

        @Option(
                names = "--password-env",
                paramLabel = "VARIABLE",
                description = "The name of a variable in the nodes' environment that has the password.")
        @Nullable
        String passwordEnv;

        @Option(
                names = "--tables",
                split = ",",
                paramLabel = "PATTERN",
                description = "The tables, each with its schema. A * stands for any text. Default: *.*")
        List<String> tables = new ArrayList<>();

        @Option(names = "--exclude", split = ",", paramLabel = "PATTERN", description = "Tables to leave out.")
        List<String> exclude = new ArrayList<>();

        @Option(
                names = "--into",
                paramLabel = "PREFIX",
                description = "What the names of its tables start with. Sources can share it. Default: SOURCE.")
        @Nullable
        String into;

        @Option(names = "--partitions", paramLabel = "N", description = "Of each table that it makes. Default: 1024.")
        @Nullable
        Integer partitions;

        @Option(names = "--replace", description = "Give an existing source these settings. It loses no change.")
        boolean replace;

        @Override
        CompletableFuture<SourceStatus> act(Sources sources) {
            String file =
                    passwordFile == null ? null : passwordFile.toAbsolutePath().toString();
            SourceSpec spec =
                    new SourceView.Asked(name, url, file, passwordEnv, tables, exclude, into, partitions).toSpec();
            return replace ? sources.replace(spec) : sources.add(spec);
        }
    }

    @Command(name = "list", description = "List the sources.", footer = "  braid source list --json")
    static final class ListAll extends ClientCommand {
        private record All(List<SourceView> sources) {}

        @Override
        void run(BraidClient client) {
            List<SourceView> sources = client.await(client.admin().sources().list()).stream()
                    .map(SourceView::of)
                    .toList();
            output().print(
                            new All(sources),
                            sources.isEmpty()
                                    ? "There are no sources. See 'braid source add --help'."
                                    : SourceText.table(sources));
        }
    }

    @Command(
            name = "show",
            description = "Show a source and its tables. It exits with 1 if the source has stopped for a fault.",
            footer = "  braid source show shop")
    static final class Show extends OfOne {
        @Override
        CompletableFuture<SourceStatus> act(Sources sources) {
            return sources.show(name);
        }
    }

    @Command(
            name = "pause",
            description = "Stop a source for now. Nothing is lost, since the database keeps its log meanwhile.",
            footer = "  braid source pause shop")
    static final class Pause extends OfOne {
        @Override
        CompletableFuture<SourceStatus> act(Sources sources) {
            return sources.steer(name, Steering.PAUSE);
        }
    }

    @Command(name = "resume", description = "Let a paused source go on.", footer = "  braid source resume shop")
    static final class Resume extends OfOne {
        @Override
        CompletableFuture<SourceStatus> act(Sources sources) {
            return sources.steer(name, Steering.RESUME);
        }
    }

    @Command(
            name = "backfill",
            description = "Copy tables again, beside the live changes. Every reader of those tables gets the rows.",
            footer = "  braid source backfill shop public.orders")
    static final class Backfill extends OfOne {
        @Parameters(index = "1..*", paramLabel = "TABLE", description = "As 'show' names them. Default: all.")
        List<String> tables = new ArrayList<>();

        @Override
        CompletableFuture<SourceStatus> act(Sources sources) {
            return sources.backfill(name, tables);
        }
    }

    @Command(
            name = "repair",
            description = {
                "Let a source go on that has asked for a repair.",
                "It gets a new slot, copies each table again, and deletes the rows that are gone."
            },
            footer = "  braid source repair shop")
    static final class Repair extends OfOne {
        @Override
        CompletableFuture<SourceStatus> act(Sources sources) {
            return sources.steer(name, Steering.REPAIR);
        }
    }

    @Command(
            name = "drop",
            description = {
                "End a source, and remove its slot from the database. Its tables in Braid stay.",
                "It is only previewed, unless you say --force."
            },
            footer = "  braid source drop shop --force")
    static final class Drop extends ClientCommand {
        @Parameters(paramLabel = "SOURCE", description = "Its name.")
        String name = "";

        @Option(names = "--force", description = "Do it though the changes that wait in the slot are given up.")
        boolean force;

        @Option(names = "--leave-slot", description = "Do not ask the database, as when it is gone for good.")
        boolean leaveSlot;

        @Override
        void run(BraidClient client) {
            Sources sources = client.admin().sources();
            SourceStatus shown = client.await(sources.show(name));
            SourceView source = SourceView.of(shown);
            String text = SourceText.table(List.of(source))
                    + "A drop would end this source. Its tables would stay, and get no more changes. If you add it again, it copies them, and does not send the single changes in between. To change its settings, use 'source add --replace' instead. Add --force to do it.";
            if (force) {
                client.await(sources.drop(shown, leaveSlot));
                text = "Dropped source " + name + ". Its tables stay."
                        + (leaveSlot
                                ? " If the database still runs, it keeps its log until you run there:"
                                        + " SELECT pg_drop_replication_slot('braid_" + name + "')"
                                : "");
            }
            output().print(new SourceView.Drop(force, source), text);
        }
    }
}
