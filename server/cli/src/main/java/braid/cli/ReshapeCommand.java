package braid.cli;

import braid.client.Admin;
import braid.client.BraidClient;
import braid.json.ReshapedView;
import braid.model.Words;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.Span;
import braid.server.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that give a feed a new layout. They differ only in how they ask for it. */
abstract class ReshapeCommand extends ClientCommand {
    @Parameters(paramLabel = "FEED", description = "A feed or a table.")
    String name = "";

    @Option(
            names = {"--dry-run", "--preview"},
            description = "Show what would change, and change nothing.")
    boolean preview;

    abstract Shape shape();

    @Override
    final void run(BraidClient client) {
        Admin admin = client.admin();
        Reshaped reshaped = client.await(preview ? admin.previewReshape(name, shape()) : admin.reshape(name, shape()));
        ReshapedView result = ReshapedView.of(reshaped);
        output().print(result, text(result));
    }

    private String text(ReshapedView result) {
        boolean measured = result.streams().stream().anyMatch(stream -> stream.changesBefore() > 0);
        List<String> headings = List.of("STREAM", "PARTITIONS BEFORE", "AFTER", "CHANGES BEFORE", "AFTER");
        int columns = measured ? headings.size() : headings.size() - 2;
        List<? extends List<?>> rows = result.streams().stream()
                .filter(stream -> measured || stream.partitionsBefore() != stream.partitionsAfter())
                .map(stream -> List.of(
                                stream.stream(),
                                stream.partitionsBefore(),
                                stream.partitionsAfter(),
                                stream.changesBefore(),
                                stream.changesAfter())
                        .subList(0, columns))
                .toList();
        String table = rows.isEmpty() ? "" : Output.table(headings.subList(0, columns), rows) + "\n";
        String partitions = Words.count(result.partitionsMoved(), "partition");
        if (!result.applied() && !preview) {
            return table + "Nothing needs to move.";
        }
        String kafka = result.kafkaPartitions() == null
                ? ""
                : "\nThe Kafka topic %s keeps the feed's first layout, with %s: Kafka clients cannot follow a move."
                        .formatted(name, Words.count(result.kafkaPartitions(), "partition"));
        return table
                + (result.applied()
                        ? "Moved %s at %s. Feed %s has %s."
                                .formatted(
                                        partitions,
                                        result.time(),
                                        name,
                                        Words.count(result.feed().streams(), "stream"))
                        : "This would move " + partitions + ". Nothing was changed.")
                + kafka;
    }

    @Command(
            name = "move",
            description = {
                "Move partitions to another stream, while the feed is in use.",
                "Cursors keep working, and each key's changes stay in order."
            },
            footer = {
                "  braid feed move changes --table orders --partitions 0-99,512 --to 3",
                "  braid feed move changes --from 0 --percent 25 --to 3"
            })
    static final class Move extends ReshapeCommand {
        private static final Pattern SPAN = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");
        private static final int DEFAULT_PERCENT = 50;

        @Option(names = "--to", required = true, paramLabel = "STREAM", description = "The stream that gains.")
        int to;

        @Option(names = "--partitions", split = ",", paramLabel = "N[-M]", description = "The partitions to move.")
        List<String> partitions = new ArrayList<>();

        @Option(
                names = "--table",
                paramLabel = "TABLE",
                description = "Whose partitions, if the feed has several tables.")
        String table = "";

        @Option(
                names = "--from",
                paramLabel = "STREAM",
                description = "Instead of naming partitions, take from this stream.")
        @Nullable
        Integer from;

        @Option(names = "--percent", paramLabel = "N", description = "How much of it to take. Default: 50.")
        @Nullable
        Integer percent;

        @Override
        Shape shape() {
            if (from != null && partitions.isEmpty() && table.isEmpty()) {
                return new Shape.Share(from, percent == null ? DEFAULT_PERCENT : percent, to);
            }
            if (from == null && percent == null && !partitions.isEmpty()) {
                return new Shape.Move(table, partitions.stream().map(Move::span).toList(), to);
            }
            throw invalid("Say what to move: either --partitions (with --table), or --from (with --percent).");
        }

        private static Span span(String text) {
            Matcher span = SPAN.matcher(text.strip());
            if (!span.matches()) {
                throw invalid("'" + text + "' is not a partition, such as 7, or a range of them, such as 0-99.");
            }
            return new Span(
                    Integer.parseInt(span.group(1)), Integer.parseInt(span.group(span.group(2) == null ? 1 : 2)));
        }
    }

    @Command(
            name = "resize",
            description = {
                "Change the number of streams, while the feed is in use.",
                "It moves as few partitions as it can. A retired stream can still be read to its end."
            },
            footer = "  braid feed resize changes --streams 50")
    static final class Resize extends ReshapeCommand {
        @Option(names = "--streams", required = true, paramLabel = "N", description = "How many streams.")
        int streams;

        @Override
        Shape shape() {
            return new Shape.Resize(streams);
        }
    }

    @Command(
            name = "rebalance",
            description = "Even out the streams by the changes that they carried lately.",
            footer = {"  braid feed rebalance changes --dry-run", "  braid feed rebalance changes --window 1h"})
    static final class Rebalance extends ReshapeCommand {
        @Option(names = "--window", paramLabel = "DURATION", description = "How far back to measure. Default: 5m.")
        String window = "5m";

        @Override
        Shape shape() {
            long seconds = Values.positiveDuration(window).plusMillis(999).toSeconds();
            return new Shape.Rebalance((int) Math.min(seconds, Integer.MAX_VALUE));
        }
    }
}
