package braid.cli;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.json.Starts;
import braid.json.StreamFinder;
import braid.model.HandOff;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tail",
        description = {
            "Print the changes of a feed or a table.",
            "Without --stream or --partition, the whole feed is merged under one cursor. --json shows each change's cursor."
        },
        footer = {
            "  braid tail orders",
            "  braid tail changes --from earliest --until-now --json",
            "  braid tail changes --from 15m --stream 3",
            "  braid tail changes --group search"
        })
final class TailCommand extends ClientCommand {
    private static final Duration POLL = Duration.ofSeconds(1);

    @Parameters(paramLabel = "FEED", description = "A feed or a table.")
    String feed = "";

    @Option(
            names = "--from",
            paramLabel = "START",
            description = "One of " + Starts.CHOICES + ". Default: latest, but earliest with --until-now or --group.")
    @Nullable
    String from;

    @Option(names = "--stream", paramLabel = "N", description = "Read only this stream.")
    @Nullable
    Integer stream;

    @Option(names = "--partition", paramLabel = "N", description = "Read only this partition of a table.")
    @Nullable
    Integer partition;

    @Option(names = "--until-now", description = "Stop after the last write that was acknowledged before the start.")
    boolean untilNow;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many changes.")
    long limit = Long.MAX_VALUE;

    @Override
    void run(BraidClient client) throws IOException {
        if (stream != null && partition != null) {
            throw invalid("Give --stream or --partition, not both.");
        }
        if (limit < 0) {
            throw invalid("--limit cannot be negative.");
        }
        Start start = from != null ? Starts.parse(from) : untilNow ? Start.earliest() : Start.latest();
        ReadOptions options = ReadOptions.feed(feed).from(start);
        if (stream != null) {
            options.streams(stream);
        } else if (partition != null) {
            options.partition(partition);
        }
        try (Reader reader = client.reader(untilNow ? options.untilNow() : options)) {
            ChangePrinter printer =
                    new ChangePrinter(terminal().out(), output().isJson(), new StreamFinder(client, reader.feed()));
            long left = limit;
            while (left > 0 && !reader.isFinished() && !printer.isClosed()) {
                Batch batch = reader.poll(POLL);
                if (batch != null) {
                    left -= printer.print(batch, left);
                    if (!goesOn(reader, batch)) {
                        return;
                    }
                }
            }
        }
    }

    /** One stream alone has no others to wait for, so a hand-off is only pointed out. */
    private boolean goesOn(Reader reader, Batch batch) {
        HandOff handOff = batch.handOff();
        if (handOff == null) {
            return true;
        }
        String news = handOff.retired()
                ? "ends here: the feed now has " + handOff.streams() + " streams"
                : handOff.givers().isEmpty()
                        ? "gives partitions away here"
                        : "gains partitions here, whose earlier changes are in streams " + handOff.givers();
        terminal().err().println("Stream " + batch.stream() + " " + news + ".");
        reader.pass(batch.stream());
        return !handOff.retired();
    }
}
