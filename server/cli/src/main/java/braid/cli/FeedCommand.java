package braid.cli;

import static java.util.stream.Collectors.joining;

import braid.client.Admin;
import braid.client.BraidClient;
import braid.json.FeedView;
import braid.model.Feed;
import braid.model.Words;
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
            ReshapeCommand.Move.class,
            ReshapeCommand.Resize.class,
            ReshapeCommand.Rebalance.class,
            FeedCommand.Drop.class
        })
final class FeedCommand {
    private static String text(List<FeedView> feeds) {
        return Output.table(
                List.of("FEED", "TABLES", "PREFIXES", "STREAMS", "LAYOUT"),
                feeds.stream()
                        .map(feed -> List.of(
                                feed.name(),
                                String.join(",", feed.tables()),
                                feed.prefixes().isEmpty() ? "-" : String.join(" ", feed.prefixes()),
                                feed.streams(),
                                feed.layout()))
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

        @Override
        void run(BraidClient client) {
            List<String> names = tables.stream().map(String::strip).toList();
            Feed feed = client.await(client.admin().createFeed(name, names, prefixes, streams.count()));
            output().print(
                            FeedView.of(feed),
                            "Created feed " + name + " with " + Words.count(feed.streams(), "stream") + ".");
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
            FeedView.Detail detail = FeedView.Detail.of(client.await(client.describe(name)));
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
            name = "drop",
            description = {
                "Drop a feed and its groups. Its tables keep their changes.",
                "Its readers get an error, and its cursors never work again, even if a new feed takes its name."
            },
            footer = "  braid feed drop warehouse7")
    static final class Drop extends ClientCommand {
        private record Dropped(String dropped) {}

        @Parameters(paramLabel = "FEED", description = "Its name.")
        String name = "";

        @Override
        void run(BraidClient client) {
            client.await(client.admin().dropFeed(name));
            output().print(new Dropped(name), "Dropped feed " + name + ".");
        }
    }
}
