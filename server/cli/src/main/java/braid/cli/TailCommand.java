package braid.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Groups;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Source;
import braid.client.Start;
import braid.json.ChangeWriter;
import braid.json.Starts;
import braid.json.StreamFinder;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.HandOff;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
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
            "  braid tail orders --from snapshot",
            "  braid tail changes --group search --until-now",
            "  braid tail changes --group audit --join --from earliest"
        })
final class TailCommand extends ClientCommand {
    private static final Duration POLL = Duration.ofMillis(200);

    @Parameters(paramLabel = "FEED", description = "A feed or a table.")
    String feed = "";

    @Option(
            names = "--from",
            paramLabel = "START",
            description = "One of " + Starts.CHOICES + ". Default: latest, but earliest with --until-now.")
    @Nullable
    String from;

    @Option(names = "--stream", paramLabel = "N", description = "Read only this stream.")
    @Nullable
    Integer stream;

    @Option(names = "--partition", paramLabel = "N", description = "Read only this partition of a table.")
    @Nullable
    Integer partition;

    @Option(
            names = "--group",
            paramLabel = "NAME",
            description = "Show what this group would get next, without advancing it.")
    @Nullable
    String group;

    @Option(names = "--join", description = "Work in the group, and save its checkpoints. A new group needs --from.")
    boolean join;

    @Option(names = "--until-now", description = "Stop after the last write that was acknowledged before the start.")
    boolean untilNow;

    @Option(
            names = "--pass-hand-offs",
            description = "Go on where a stream gains partitions, though their earlier changes are in other streams.")
    boolean passHandOffs;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many changes.")
    long limit = Long.MAX_VALUE;

    private final long begunAtNanos = System.nanoTime();
    private volatile @Nullable BraidException lastRefusal;

    @Override
    BraidClient.Builder configure(BraidClient.Builder client) {
        return client.onRetry(refusal -> lastRefusal = refusal);
    }

    @Override
    void run(BraidClient client) throws IOException {
        if (stream != null && partition != null) {
            throw invalid("Give --stream or --partition, not both.");
        }
        if (limit < 0) {
            throw invalid("--limit cannot be negative.");
        }
        if (group == null && join) {
            throw invalid("--join needs a --group.");
        } else if (group == null) {
            read(client, from != null ? Starts.parse(from) : untilNow ? Start.earliest() : Start.latest());
        } else if (join) {
            work(client, group);
        } else {
            peek(client, group);
        }
    }

    private void peek(BraidClient client, String name) throws IOException {
        if (from != null || stream != null || partition != null) {
            throw invalid("--group alone shows all of a group's streams from its checkpoints. To work in the group,"
                    + " or to start a new one, add --join.");
        }
        AtomicReference<@Nullable Instant> trimmed = new AtomicReference<>();
        Groups groups = client.groups().onTrimmedThrough(trimmed::set);
        try (Source source = awaitPatiently(client, () -> groups.peek(name, untilNow))) {
            if (!source.feed().name().equals(feed)) {
                throw invalid("Group '" + name + "' reads '" + source.feed().name() + "', not '" + feed + "'.");
            }
            Optional.ofNullable(trimmed.get()).ifPresent(this::tellOfTrim);
            print(source, StreamFinder.OF_BATCHES, (batch, printed) -> true, () -> false);
        }
    }

    private void read(BraidClient client, Start start) throws IOException {
        ReadOptions options = ReadOptions.feed(feed);
        if (stream != null) {
            options.streams(stream);
        } else if (partition != null) {
            options.partition(partition);
        }
        try (Reader reader = awaitPatiently(
                client, () -> client.openReader((untilNow ? options.untilNow() : options).from(asOfNow(start))))) {
            reader.trimmedThrough().ifPresent(this::tellOfTrim);
            if (!untilNow && startsRetired(client, reader)) {
                terminal()
                        .err()
                        .println("Stream " + reader.start().get(0).stream() + " "
                                + endNotice(reader.feed().streams()) + ".");
                return;
            }
            StreamFinder streams = awaitPatiently(client, () -> StreamFinder.of(client, reader, untilNow));
            print(reader, streams, (batch, printed) -> goesOn(client, reader, batch), () -> false);
        }
    }

    private void tellOfTrim(Instant through) {
        terminal().err().println(trimNotice(feed, ChangeWriter.time(through)));
    }

    static String trimNotice(String feed, String through) {
        return "Retention has removed older changes of '%s', so 'earliest' is not its whole history. None after %s is missing."
                .formatted(feed, through);
    }

    private Start asOfNow(Start start) {
        return start.delayedBy(Duration.ofNanos(System.nanoTime() - begunAtNanos));
    }

    /** Repeats a step of the opening for as long as an outage lasts, and says why it waits. */
    private <T> T awaitPatiently(BraidClient client, Supplier<CompletableFuture<T>> step) {
        WaitNotice notice = new WaitNotice(terminal().err());
        lastRefusal = new BraidException(ErrorCode.UNAVAILABLE, "No node has answered yet.");
        while (true) {
            CompletableFuture<T> attempt = step.get();
            try {
                while (!attempt.isDone()) {
                    notice.update(lastRefusal);
                    client.await(
                            attempt.thenApply(done -> true).completeOnTimeout(false, POLL.toMillis(), MILLISECONDS));
                }
                return client.await(attempt);
            } catch (BraidException refusal) {
                if (!refusal.isRetryable()) {
                    throw refusal;
                }
            }
        }
    }

    /** Leaving can fail with the very exception that ended the reading, and none can suppress itself. */
    private static void leave(BraidClient client, GroupWorker worker) {
        try {
            client.await(worker.leave());
        } catch (BraidException why) {
            throw new BraidException(why.code(), why.getMessage(), why.retryAfterMillis());
        }
    }

    @SuppressWarnings("try") // The body has no use for the resource that leaves.
    private void work(BraidClient client, String name) throws IOException {
        if (partition != null) {
            throw invalid("A group reads streams. Give --group or --partition, not both.");
        }
        GroupOptions options = GroupOptions.of(name, feed)
                .workerName("tail-" + ProcessHandle.current().pid())
                .manualProgress();
        Start start = from == null ? null : Starts.parse(from);
        if (stream != null) {
            options.streams(stream);
        }
        GroupWorker worker = awaitPatiently(client, () -> {
            if (start != null) {
                options.startingAt(asOfNow(start));
            }
            return client.joinAsync(untilNow ? options.untilNow() : options);
        });
        worker.trimmedThrough().ifPresent(this::tellOfTrim);
        // Ctrl-C is how a tail ends. Leaving saves its progress, and frees its streams at once.
        // As a resource, a failure to leave does not hide the failure that ended the reading.
        try (OnInterrupt interrupt = new OnInterrupt();
                Closeable leaving = () -> leave(client, worker)) {
            print(
                    worker,
                    StreamFinder.OF_BATCHES,
                    (batch, printed) -> {
                        worker.done(printed);
                        return true;
                    },
                    interrupt::hasCome);
        }
    }

    private void print(Source source, StreamFinder streams, BiPredicate<Batch, Cursor> goesOn, BooleanSupplier stops)
            throws IOException {
        ChangePrinter printer = new ChangePrinter(terminal().out(), output().isJson(), streams, limit);
        WaitNotice notice = new WaitNotice(terminal().err());
        while (!printer.isFull() && !source.isFinished() && !stops.getAsBoolean()) {
            Batch batch = source.poll(POLL);
            notice.update(source.obstacle());
            if (batch != null) {
                Cursor printed = printer.print(batch);
                if (batch.endsSnapshot()) {
                    terminal()
                            .err()
                            .println((batch.stream() < 0 ? "The snapshot" : "The snapshot of stream " + batch.stream())
                                    + " is complete. Later changes follow from " + printed + ".");
                }
                if (printer.isClosed() || !goesOn.test(batch, printed)) {
                    return;
                }
            }
        }
    }

    /** One stream alone cannot know how far the others are processed, so it stops where it would have to wait for them. */
    private boolean goesOn(BraidClient client, Reader reader, Batch batch) {
        HandOff handOff = batch.handOff();
        if (handOff == null) {
            return true;
        }
        if (!handOff.givers().isEmpty() && !passHandOffs) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Stream %d gains partitions at %s, whose earlier changes are in streams %s. Once those are processed"
                                    + " up to there, go on with --from %s. Or use a group, or --pass-hand-offs if the order of a key does not matter.")
                            .formatted(
                                    batch.stream(),
                                    ChangeWriter.time(reader.dates().timeOf(handOff.stamp())),
                                    handOff.givers(),
                                    batch.cursor().pastHandOff()));
        }
        boolean ends =
                handOff.retired() && !isRevivedAfter(client, batch.cursor().pastHandOff());
        String news = ends
                ? endNotice(handOff.streams())
                : handOff.retired()
                        ? "is retired here, until a later resize"
                        : handOff.givers().isEmpty()
                                ? "gives partitions away here"
                                : "gains partitions here, whose earlier changes are in streams " + handOff.givers();
        terminal().err().println("Stream " + batch.stream() + " " + news + ".");
        reader.pass(batch.stream());
        return !ends;
    }

    private static String endNotice(int streams) {
        return "ends here: the feed now has " + streams + " streams";
    }

    /** A reader that starts after its stream's retirement never comes to that hand-off. */
    private boolean startsRetired(BraidClient client, Reader reader) {
        Cursor start = reader.start().get(0);
        return start.stream() >= reader.feed().streams() && !isRevivedAfter(client, start);
    }

    /** Reads to the present to know, since a node's description of the feed may be old. */
    private boolean isRevivedAfter(BraidClient client, Cursor retired) {
        try (Reader rest = awaitPatiently(
                client,
                () -> client.openReader(
                        ReadOptions.feed(feed).from(Start.after(retired)).untilNow()))) {
            WaitNotice notice = new WaitNotice(terminal().err());
            while (!rest.isFinished()) {
                Batch batch = rest.poll(POLL);
                notice.update(rest.obstacle());
                if (batch != null && batch.handOff() != null) {
                    return true;
                }
            }
            return false;
        }
    }
}
