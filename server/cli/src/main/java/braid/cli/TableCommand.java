package braid.cli;

import braid.client.BraidClient;
import braid.json.Keep;
import braid.json.TableChangeView;
import braid.json.TableView;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.model.TableRetention;
import braid.model.Words;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "table",
        description = "Create, change and drop tables. Each can be read as a feed of its own name.",
        footer = {"  braid table create orders --partitions 30000", "  braid table list"},
        subcommands = {
            TableCommand.Create.class,
            TableCommand.ListAll.class,
            TableCommand.Show.class,
            TableCommand.Change.class,
            TableDropCommand.class
        })
final class TableCommand {
    private static final String PARTITIONERS = "murmur2|crc32|fnv1a|any|auto";
    private static final String KEEP =
            "Only the changes within retention, or also each key's latest value for good, for --from snapshot.";

    private static String text(List<TableView> tables) {
        return Output.table(
                List.of(
                        "TABLE",
                        "PARTITIONS",
                        "PARTITIONED BY",
                        "STREAMS",
                        "PARTITIONER",
                        "RETENTION",
                        "RETENTION SIZE",
                        "KEEPS"),
                tables.stream()
                        .map(table -> List.of(
                                table.name(),
                                table.partitions(),
                                table.partitionBy(),
                                table.streams(),
                                table.partitioner(),
                                table.retention(),
                                table.retentionSize(),
                                table.keep()))
                        .toList());
    }

    @Command(
            name = "create",
            description = {"Create a table.", "Idle partitions cost nothing. Only a pinned table can gain more later."},
            footer = {
                "  braid table create orders --partitions 30000",
                "  braid table create stock --partitions 10000 --partition-by prefix:/",
                "  braid table create replies --partitions 8 --partition-by producer"
            })
    static final class Create extends ClientCommand {
        private static final int DEFAULT_PARTITIONS = 1024;

        @Parameters(paramLabel = "TABLE", description = "Its name: letters, digits, '_', '.' and '-'.")
        String name = "";

        @Option(
                names = "--partitions",
                paramLabel = "N",
                description = "How many. Default: 1024, or by producer one for each stream.")
        @Nullable
        Integer partitions;

        @Option(
                names = "--partition-by",
                paramLabel = "key|prefix:DELIMITER|producer",
                description =
                        "What picks a change's partition: its key, the key's start up to a delimiter, or its Kafka producer. Default: key.")
        String partitionBy = TableView.BY_KEY;

        @Mixin
        FeedCommand.Streams streams = new FeedCommand.Streams();

        @Option(
                names = "--partitioner",
                paramLabel = PARTITIONERS,
                description = "The hash by which its Kafka producers must place keys. Default: auto.")
        String partitioner = Partitioner.AUTO.word();

        @Mixin
        FeedCommand.Unaligned unaligned = new FeedCommand.Unaligned();

        @Option(names = "--keep", paramLabel = "changes|latest", description = KEEP + " Default: changes.")
        String keep = Keep.CHANGES.word();

        @Mixin
        RetentionOptions retention = new RetentionOptions();

        @Override
        void run(BraidClient client) {
            int byDefault = partitionBy.equals(TableView.BY_PRODUCER) ? streams.count() : DEFAULT_PARTITIONS;
            TableRetention kept = retention.choice().forNewTable();
            Keep values = Keep.parse(keep);
            Feed own = client.await(TableView.create(
                    values.forNewTables(unaligned.adminOf(client).keeping(kept)),
                    name,
                    partitions == null ? byDefault : partitions,
                    partitionBy,
                    streams.count(),
                    Partitioner.parse(partitioner)));
            TableView table = TableView.of(own, kept, values);
            output().print(
                            table,
                            "Created table %s with %s. Its own feed has %s.%s"
                                    .formatted(
                                            name,
                                            Words.count(table.partitions(), "partition"),
                                            Words.count(table.streams(), "stream"),
                                            FeedCommand.Unaligned.noteOn(own)));
        }
    }

    @Command(
            name = "set",
            description = {
                "Change what a table keeps, or by which hash its Kafka producers must place keys.",
                "A retention that keeps less is only previewed, unless you say --force."
            },
            footer = {
                "  braid table set orders --keep latest",
                "  braid table set clicks --retention 1h --force",
                "  braid table set replies --partitioner any"
            })
    static final class Change extends ClientCommand {
        @Parameters(paramLabel = "TABLE", description = "Its name.")
        String name = "";

        @Option(
                names = "--partitioner",
                paramLabel = PARTITIONERS,
                description =
                        "A hash; any, to check nothing; or auto, to learn it from the next keys. In a pinned table, saved keys stay where they are.")
        @Nullable
        String partitioner;

        @Mixin
        RetentionOptions retention = new RetentionOptions();

        @Option(names = "--keep", paramLabel = "changes|latest", description = KEEP)
        @Nullable
        String keep;

        @Option(
                names = "--complete",
                description =
                        "With --keep latest: every key has been written since the changes that retention has removed, so serve snapshots.")
        boolean complete;

        @Option(names = "--force", description = "Do it though data is removed for good.")
        boolean force;

        @Override
        void run(BraidClient client) {
            TableChangeView.Asked asked = new TableChangeView.Asked(
                    name,
                    retention.choice(),
                    partitioner == null ? null : Partitioner.parse(partitioner),
                    keep == null ? null : Keep.parse(keep),
                    complete,
                    force);
            TableChangeView change = client.await(TableChangeView.run(client, client.admin(), asked));
            String table = text(List.of(change.table()));
            output().print(
                            change,
                            change.removes() == null
                                    ? table
                                    : table.stripTrailing() + "\n"
                                            + RetentionOptions.text(change.removes(), change.applied(), "expire"));
        }
    }

    @Command(name = "list", description = "List the tables.", footer = "  braid table list --json")
    static final class ListAll extends ClientCommand {
        private record Tables(List<TableView> tables) {}

        @Override
        void run(BraidClient client) {
            List<TableView> tables = client.await(
                    TableView.ofTablesAmong(client.await(client.admin().list()), client.admin()));
            output().print(
                            new Tables(tables),
                            tables.isEmpty() ? "There are no tables. See 'braid table create --help'." : text(tables));
        }
    }

    @Command(
            name = "show",
            description = "Show a table. 'braid feed show' shows its streams.",
            footer = "  braid table show orders")
    static final class Show extends ClientCommand {
        @Parameters(paramLabel = "TABLE", description = "Its name.")
        String name = "";

        @Override
        void run(BraidClient client) {
            Feed feed = client.await(client.describe(name));
            if (!feed.isTable()) {
                throw invalid("'" + name + "' is a feed, not a table. See 'braid feed show " + name + "'.");
            }
            TableView table = client.await(TableView.lookUp(feed, client.admin()));
            output().print(table, text(List.of(table)));
        }
    }
}
