package braid.cli;

import static java.util.stream.Collectors.joining;

import braid.client.Admin;
import braid.client.BraidClient;
import braid.json.FeedView;
import braid.model.Feed;
import braid.model.Words;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "feed",
        description = "Create, look at and reshape feeds: views of tables, divided into streams.",
        footer = {
            "  braid feed create changes --tables orders,stock --streams 32",
            "  braid feed resize changes --streams 50"
        },
        subcommands = {
            FeedCommand.Create.class,
            FeedCommand.ListAll.class,
            FeedCommand.Show.class,
            FeedCommand.Change.class,
            ReshapeCommand.Move.class,
            ReshapeCommand.Resize.class,
            ReshapeCommand.Rebalance.class,
            FeedCommand.Drop.class
        })
final class FeedCommand {
    private static String text(List<FeedView> feeds) {
        return Output.table(
                List.of(
                        "FEED",
                        "TABLES",
                        "PREFIXES",
                        "STREAMS",
                        "LAYOUT",
                        "EARLIEST",
                        "KAFKA TOPIC",
                        "COMPRESSION",
                        "HEADERS"),
                feeds.stream()
                        .map(feed -> List.of(
                                feed.name(),
                                String.join(",", feed.tables()),
                                feed.prefixes().isEmpty() ? "-" : String.join(" ", feed.prefixes()),
                                feed.streams(),
                                feed.layout(),
                                feed.earliest(),
                                feed.kafkaTopic() ? "yes" : "no",
                                feed.compression(),
                                feed.headers() ? "yes" : "no"))
                        .toList());
    }

    /** The option that sets a new feed's number of streams. */
    static final class Streams {
        @Option(
                names = "--streams",
                paramLabel = "N",
                description = "How many streams. Default: a third of the shards.")
        @Nullable
        Integer given;

        int count() {
            if (given != null && given == Admin.DEFAULT_STREAMS) {
                throw BraidCommand.invalid("A feed has at least one stream.");
            }
            return given == null ? Admin.DEFAULT_STREAMS : given;
        }
    }

    /** The option without which a table or feed has no Kafka topic if that would not join with others. */
    static final class Unaligned {
        @Option(
                names = "--unaligned",
                description =
                        "Give it a Kafka topic even if a key's partition there differs from that in other topics of its size.")
        boolean given;

        static String noteOn(Feed made) {
            return made.isWithheld() ? "\n" + made.whyNoTopic() : "";
        }

        Admin adminOf(BraidClient client) {
            return given ? client.admin().unaligned() : client.admin();
        }
    }

    @Command(
            name = "create",
            description = {"Create a feed.", "It copies nothing, and has the history that its tables have."},
            footer = {
                "  braid feed create changes --tables orders,stock --streams 32",
                "  braid feed create warehouse7 --tables stock --prefix wh7/"
            })
    static final class Create extends ClientCommand {
        @Parameters(paramLabel = "FEED", description = "Its name: letters, digits, '_', '.' and '-'.")
        String name = "";

        @Option(names = "--tables", required = true, split = ",", paramLabel = "TABLE", description = "Its tables.")
        List<String> tables = new ArrayList<>();

        @Option(
                names = "--prefix",
                paramLabel = "TEXT",
                description = "Only keys that start so, of tables partitioned by prefix. May be repeated.")
        List<String> prefixes = new ArrayList<>();

        @Mixin
        Streams streams = new Streams();

        @Mixin
        Unaligned unaligned = new Unaligned();

        @Override
        void run(BraidClient client) {
            List<String> names = tables.stream().map(String::strip).toList();
            Feed feed = client.await(unaligned.adminOf(client).createFeed(name, names, prefixes, streams.count()));
            output().print(
                            FeedView.of(feed),
                            "Created feed " + name + " with " + Words.count(feed.streams(), "stream") + "."
                                    + Unaligned.noteOn(feed));
        }
    }

    @Command(name = "list", description = "List the feeds, with each table's own.", footer = "  braid feed list --json")
    static final class ListAll extends ClientCommand {
        private record Listing(List<FeedView> feeds) {}

        @Override
        void run(BraidClient client) {
            List<FeedView> feeds = client.await(client.admin().list()).stream()
                    .map(FeedView::of)
                    .toList();
            output().print(
                            new Listing(feeds),
                            feeds.isEmpty() ? "There are no feeds. See 'braid table create --help'." : text(feeds));
        }
    }

    @Command(
            name = "show",
            description = "Show which stream has which partitions.",
            footer = "  braid feed show changes")
    static final class Show extends ClientCommand {
        @Parameters(paramLabel = "FEED", description = "A feed or a table.")
        String name = "";

        @Override
        void run(BraidClient client) {
            FeedView.Detail detail = FeedView.Detail.of(
                    client.await(client.describe(name)),
                    client.await(client.admin().openShards()));
            String streams = Output.table(
                    List.of("STREAM", "PARTITIONS", "SHARDS", "RANGES"),
                    detail.streamLayout().stream()
                            .map(stream -> List.of(
                                    stream.stream(),
                                    stream.partitions(),
                                    Words.ranges(stream.shards()),
                                    stream.ranges().entrySet().stream()
                                            .map(table -> table.getKey() + " " + table.getValue())
                                            .collect(joining("; "))))
                            .toList());
            output().print(detail, text(List.of(detail.feed())) + "\n" + streams);
        }
    }

    @Command(
            name = "set",
            description =
                    "Say what a Kafka consumer that starts at the earliest offset is owed and how it gets its records, or give a feed its withheld topic.",
            footer = "  braid feed set orders --earliest whole")
    static final class Change extends ClientCommand {
        @Parameters(paramLabel = "FEED", description = "A feed or a table.")
        String name = "";

        @Option(
                names = "--earliest",
                paramLabel = "OWED",
                description =
                        "young: all within retention (a new feed's). kept: whatever is left, as on Kafka. whole: all that was ever written.")
        @Nullable
        String earliest;

        @Option(
                names = "--compression",
                paramLabel = "CODEC",
                description =
                        "auto: LZ4 for clients that always have it (a new feed's). none, gzip, lz4 or zstd: for all Kafka consumers.")
        @Nullable
        String compression;

        @Option(
                names = "--headers",
                paramLabel = "true|false",
                arity = "1",
                description =
                        "Whether Kafka records get braid.table, braid.partition and braid.sequence. A new feed's do.")
        @Nullable
        Boolean headers;

        @Mixin
        Unaligned unaligned = new Unaligned();

        @Override
        void run(BraidClient client) {
            FeedView feed = client.await(
                    new FeedView.Rules(earliest, compression, headers, unaligned.given).set(client.admin(), name));
            output().print(feed, text(List.of(feed)));
        }
    }

    @Command(
            name = "drop",
            description = {
                "Drop a feed and its groups. Its tables keep their changes.",
                "Its readers get an error, and its cursors never work again, even if a new feed takes its name.",
                "Without --force it only shows what would go, and exits with 1."
            },
            footer = "  braid feed drop warehouse7 --force")
    static final class Drop extends ClientCommand {
        private record Dropped(String dropped) {}

        private record Preview(String wouldDrop, List<String> groups, List<String> kafkaGroups, boolean groupsHidden) {}

        @Parameters(paramLabel = "FEED", description = "Its name.")
        String name = "";

        @Option(names = "--force", description = "Do it.")
        boolean force;

        @Override
        void run(BraidClient client) {
            if (force) {
                client.await(client.admin().dropFeed(name));
                output().print(new Dropped(name), "Dropped feed " + name + ".");
            } else {
                preview(client);
            }
        }

        @Override
        int exitCode() {
            return force ? 0 : 1;
        }

        private void preview(BraidClient client) {
            if (client.await(client.describe(name)).isTable()) {
                throw invalid(
                        "'" + name + "' is a table. Its own feed lasts as long as it does. See 'braid table drop'.");
            }
            Preview preview = new Preview(
                    name,
                    new ArrayList<>(),
                    new ArrayList<>(),
                    client.await(client.admin().areGroupsHidden()));
            List<List<String>> rows = new ArrayList<>();
            for (GroupSummary group : client.await(client.groups().list())) {
                if (group.feeds().contains(name)) {
                    boolean kafka = group.kind() == Kind.KAFKA;
                    (kafka ? preview.kafkaGroups : preview.groups).add(group.name());
                    rows.add(List.of(group.name(), kafka ? "lose the topic" : "be dropped with its checkpoints"));
                }
            }
            String groups = rows.isEmpty()
                    ? (preview.groupsHidden ? "No group of yours reads it." : "No group reads it.")
                    : Output.table(List.of("GROUP", "WOULD"), rows);
            output().print(
                            preview,
                            groups + GroupCommand.noteIf(preview.groupsHidden)
                                    + "\nNothing has changed. Add --force to drop " + name
                                    + ", whose cursors then never work again.");
        }
    }
}
