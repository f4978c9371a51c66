package braid.cli;

import braid.client.BraidClient;
import braid.json.TableView;
import braid.model.Feed;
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
            TableSetCommand.class,
            TableDropCommand.class
        })
final class TableCommand {
    static final String KEEP =
            "Only the changes within retention, or also each key's latest value for good, for --from snapshot.";

    static String text(List<TableView> tables) {
        return Output.table(
                List.of("TABLE", "PARTITIONS", "PARTITIONED BY", "STREAMS", "KEEPS", "RETENTION", "SIZE LIMIT"),
                tables.stream()
                        .map(table -> List.of(
                                table.name(),
                                table.partitions(),
                                table.partitionBy(),
                                table.streams(),
                                table.keep(),
                                table.retention(),
                                table.retentionSize()))
                        .toList());
    }

    @Command(
            name = "create",
            description = {"Create a table.", "Idle partitions cost nothing, and their number cannot change later."},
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

        @Option(names = "--keep", paramLabel = "changes|latest", description = KEEP + " Default: changes.")
        String keep = TableView.KEEP_CHANGES;

        @Mixin
        RetentionOptions retention = new RetentionOptions();

        @Mixin
        FeedCommand.Streams streams = new FeedCommand.Streams();

        @Override
        void run(BraidClient client) {
            int byDefault = partitionBy.equals(TableView.BY_PRODUCER) ? streams.count() : DEFAULT_PARTITIONS;
            TableView table = client.await(TableView.create(
                    client.admin(),
                    name,
                    partitions == null ? byDefault : partitions,
                    partitionBy,
                    streams.count(),
                    keep,
                    retention.choice().forNewTable()));
            output().print(
                            table,
                            "Created table %s with %s. Its own feed has %s."
                                    .formatted(
                                            name,
                                            Words.count(table.partitions(), "partition"),
                                            Words.count(table.streams(), "stream")));
        }
    }

    @Command(name = "list", description = "List the tables.", footer = "  braid table list --json")
    static final class ListAll extends ClientCommand {
        private record Tables(List<TableView> tables) {}

        @Override
        void run(BraidClient client) {
            List<TableView> tables = client.await(TableView.list(client.admin()));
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
            TableView table = client.await(TableView.of(client.admin(), feed));
            output().print(table, text(List.of(table)));
        }
    }
}
