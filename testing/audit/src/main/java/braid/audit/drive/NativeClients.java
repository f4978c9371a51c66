package braid.audit.drive;

import static java.util.Objects.requireNonNull;

import braid.audit.drive.Scene.Origin;
import braid.audit.drive.Scene.Write;
import braid.audit.record.Event;
import braid.audit.record.Event.Finished;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Selection;
import braid.audit.record.Event.Stream;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.HandOff;
import braid.model.Header;
import braid.model.Stamps;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Writers and readers of the client library. */
final class NativeClients {
    static final Duration POLL = Duration.ofMillis(100);
    /** Two whole partitions, of which one is hot, and one of the two keys of a third. */
    static final List<String> PREFIXES = List.of("clé-1/", "clé-2/0", "clé-40/");

    private static final int SHORT_READ_CHANGES = 500;
    private static final long REFERENCE_MILLIS = 60_000;

    private final Scene scene;

    NativeClients(Scene scene) {
        this.scene = scene;
    }

    void write(String name, Random random) {
        BraidClient client = scene.connect();
        while (scene.writing) {
            for (int i = random.nextInt(6); i > 0; i--) {
                Write write = scene.newWrite(name, scene.tables.get(random.nextInt(2)), random);
                List<Header> id = List.of(new Header(Scene.ID_HEADER, Bytes.utf8(Integer.toString(write.id()))));
                Bytes value = write.value() == null ? null : Bytes.utf8(write.value());
                var unused = client.writer()
                        .write(write.table(), Bytes.utf8(write.key()), value, id)
                        .whenComplete((saved, failure) -> {
                            if (failure == null) {
                                scene.acknowledged(write.id(), saved.partition(), saved.sequence());
                            } else {
                                scene.failed(
                                        write.id(),
                                        failure instanceof BraidException error
                                                ? error.code().name()
                                                : failure.toString());
                            }
                        });
            }
            Scene.sleep(15);
        }
    }

    void followPrefixFeed(Role role) throws IOException, InterruptedException {
        followPart("native-prefixes", role, new Selection(Stream.PREFIX_FEED, scene.tables.get(1), PREFIXES));
    }

    /** Follows the partition that gets the first table's first change. */
    void followPartition(Role role) throws IOException, InterruptedException {
        String table = scene.tables.get(0);
        Stream stream;
        try (BraidClient client = scene.connect();
                Reader reader = scene.retrying(table, () -> client.reader(ReadOptions.feed(table)))) {
            Batch batch = null;
            while (batch == null || batch.isEmpty()) {
                batch = reader.poll(POLL);
            }
            stream = new Stream(Stream.Kind.PARTITION, batch.changes().get(0).partition());
        }
        followPart("native-partition", role, new Selection(stream, table, List.of("")));
    }

    /** The run does not wait for the follower of a part, beyond its quiet spell. */
    private void followPart(String name, Role role, Selection part) throws IOException, InterruptedException {
        scene.recorder.add(part);
        scene.recorder.add(new Opened(scene.now(), scene.now(), name, role, ""));
        scene.untilStopped(name, part.stream(), () -> follow(name, part.stream()));
    }

    void follow(String name, Stream stream) {
        try (BraidClient client = scene.connect();
                Reader reader = scene.retrying(name, () -> client.reader(of(stream)))) {
            while (scene.reading) {
                Batch batch = reader.poll(POLL);
                if (batch != null) {
                    record(name, stream, batch);
                    keep(stream, batch);
                }
            }
        }
    }

    /** Reads numbered streams with no group, and so holds each at a hand-off until its givers have got there. */
    void followStreams(String name) {
        Map<Integer, HandOff> held = new HashMap<>();
        Map<Integer, Long> arrived = new HashMap<>();
        int streams = Scene.FIRST_STREAMS;
        ReadOptions first = feed().streams(IntStream.range(0, streams).toArray());
        try (BraidClient client = scene.connect();
                Reader reader = scene.retrying(name, () -> client.reader(first))) {
            while (scene.reading) {
                Batch batch = reader.poll(POLL);
                if (batch == null) {
                    continue;
                }
                Stream stream = Stream.ofFeed(batch.stream());
                record(name, stream, batch);
                keep(stream, batch);
                HandOff handOff = batch.handOff();
                if (handOff == null) {
                    continue;
                }
                for (; streams < handOff.streams(); streams++) {
                    reader.add(earliest(client, name, streams));
                }
                arrived.put(batch.stream(), handOff.stamp());
                held.put(batch.stream(), handOff);
                for (Map.Entry<Integer, HandOff> waiting : Map.copyOf(held).entrySet()) {
                    long stamp = waiting.getValue().stamp();
                    if (waiting.getValue().givers().stream().allMatch(g -> arrived.getOrDefault(g, 0L) >= stamp)) {
                        held.remove(waiting.getKey());
                        reader.pass(waiting.getKey());
                    }
                }
            }
        }
    }

    private Cursor earliest(BraidClient client, String name, int stream) {
        try (Reader reader = scene.retrying(name, () -> client.reader(feed().streams(stream)))) {
            return reader.start().get(0);
        }
    }

    /** Reads a little through a random node: from a cursor, a time or earliest until now, or from latest. */
    void sample(BraidClient client, Stream stream, Origin origin, Random random)
            throws IOException, InterruptedException {
        boolean latest = origin.role() == Role.LATEST;
        String node = scene.anyNode(random).address();
        ReadOptions options = of(stream).from(startOf(origin)).via(node);
        ShortRead read = new ShortRead(scene, "native@" + node, stream, origin);
        read.run(() -> {
            try (Reader reader = client.reader(latest ? options : options.untilNow())) {
                read.opened();
                drain(reader, read.name, stream, SHORT_READ_CHANGES, latest ? 200 : 2_000);
            }
        });
    }

    /** Reads until now if the options say so, and otherwise while more is to come. */
    void tally(ReadOptions options, KeyOrderChecksum tally, BooleanSupplier more) {
        try (BraidClient client = scene.connect();
                Reader reader = scene.retrying("tally", () -> client.reader(options))) {
            while (!reader.isFinished() && more.getAsBoolean()) {
                Batch batch = reader.poll(POLL);
                if (batch != null) {
                    batch.forEach(change -> tally.add(change.keyText(), requireNonNull(change.valueText())));
                }
            }
        }
    }

    void readReference(BraidClient client, Stream stream) {
        String name = scene.open("reference of " + stream, Role.REFERENCE);
        try (Reader reader = scene.retrying(name, () -> client.reader(of(stream).untilNow()))) {
            if (!drain(reader, name, stream, Integer.MAX_VALUE, REFERENCE_MILLIS)) {
                scene.trouble(name, "did not finish in " + REFERENCE_MILLIS + " ms");
            }
        }
    }

    /** Reads a reference as it is written, since retention will not leave it to the end. */
    void followReference(Stream stream) {
        String name = scene.open("reference of " + stream, Role.REFERENCE);
        try (BraidClient client = scene.connect();
                Reader reader = scene.retrying(name, () -> client.reader(of(stream)))) {
            while (scene.reading) {
                drain(reader, name, stream, Integer.MAX_VALUE, POLL.toMillis());
            }
        }
    }

    /** Returns whether the read finished within both limits. */
    private boolean drain(Reader reader, String name, Stream stream, int changes, long millis) {
        long deadline = scene.now() + millis;
        for (int left = changes; !reader.isFinished(); ) {
            if (left <= 0 || scene.now() > deadline) {
                return false;
            }
            Batch batch = reader.poll(POLL);
            if (batch != null) {
                left -= record(name, stream, batch);
                if (batch.handOff() != null) {
                    reader.pass(batch.stream());
                }
            }
        }
        scene.recorder.add(new Finished(name, stream));
        return true;
    }

    private void keep(Stream stream, Batch batch) {
        batch.forEach(change -> scene.cursors.keep(
                stream, change.cursor().toString(), change.time().toEpochMilli()));
        scene.cursors.keep(stream, batch.cursor().toString(), Stamps.toMillis(batch.completeStamp()));
    }

    private ReadOptions feed() {
        return ReadOptions.feed(scene.feed);
    }

    private ReadOptions of(Stream stream) {
        return switch (stream.kind()) {
            case WHOLE -> feed();
            case STREAM -> feed().streams(stream.number());
            case TOPIC -> feed().streams(stream.number()).firstLayout();
            case PREFIX_FEED -> ReadOptions.feed(scene.prefixFeed());
            case PARTITION -> ReadOptions.feed(scene.tables.get(0)).partition(stream.number());
        };
    }

    private static Start startOf(Origin origin) {
        return switch (origin.role()) {
            case EARLIEST -> Start.earliest();
            case LATEST -> Start.latest();
            case TIMED -> Start.at(origin.time());
            default -> Start.after(Cursor.parse(origin.from()));
        };
    }

    private int record(String reader, Stream stream, Batch batch) {
        int count = recordChanges(scene, reader, stream, batch);
        scene.reached(reader, stream, batch.cursor().toString());
        return count;
    }

    static int recordChanges(Scene scene, String reader, Stream stream, Batch batch) {
        long at = scene.now();
        List<Change> changes = batch.changes();
        for (Change change : changes) {
            String id = requireNonNull(change.headers().get(0).valueText());
            scene.got(new Got(
                    at,
                    reader,
                    stream,
                    Scene.content(id, change.table(), change.keyText(), change.valueText()),
                    change.partition(),
                    change.sequence(),
                    change.time().toEpochMilli(),
                    change.cursor().toString(),
                    Event.UNKNOWN));
        }
        return changes.size();
    }
}
