package braid.audit.drive;

import braid.audit.drive.Scene.Bookmark;
import braid.audit.drive.Scene.Write;
import braid.audit.record.Event;
import braid.audit.record.Event.Finished;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Role;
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
import braid.wire.Bytes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Writers and readers of the client library. */
final class NativeClients {
    static final Duration POLL = Duration.ofMillis(100);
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
                                scene.acknowledged(write, saved.partition(), saved.sequence());
                            } else {
                                scene.trouble(name, "write " + write.id() + " failed: " + failure);
                            }
                        });
            }
            Scene.sleep(15);
        }
    }

    void followWholeFeed(Random random) {
        String name = scene.open("native-whole", Role.FOLLOWER);
        try (BraidClient client = scene.connect();
                Reader reader = scene.retrying(name, () -> client.reader(feed()))) {
            while (scene.reading) {
                Batch batch = reader.poll(POLL);
                if (batch != null) {
                    record(name, Stream.WHOLE, batch);
                    keep(Stream.WHOLE, batch, random);
                }
            }
        }
    }

    /** Reads numbered streams with no group, and so holds each at a hand-off until its givers have got there. */
    void followStreams(Random random) {
        String name = scene.open("native-streams", Role.FOLLOWER);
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
                Stream stream = new Stream(false, batch.stream());
                record(name, stream, batch);
                keep(stream, batch, random);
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

    /** Reads a little through one node after another: from some reader's cursor until now, or from latest. */
    void sample(Random random) {
        try (BraidClient client = scene.connect()) {
            while (scene.writing) {
                Bookmark mark = scene.anyBookmark(random);
                boolean latest = random.nextInt(3) == 0;
                String node = scene.anyNode(random).address();
                ReadOptions options = of(mark.stream()).via(node);
                long askedAt = scene.now();
                try (Reader reader = client.reader(
                        latest
                                ? options.from(Start.latest())
                                : options.from(Start.after(Cursor.parse(mark.cursor())))
                                        .untilNow())) {
                    String name = scene.openShort("native@" + node, askedAt, latest ? null : mark.cursor());
                    drain(reader, name, mark.stream(), SHORT_READ_CHANGES, latest ? 200 : 2_000);
                } catch (BraidException refusal) {
                    scene.refused("native@" + node, refusal);
                }
                Scene.sleep(100);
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

    private void keep(Stream stream, Batch batch, Random random) {
        scene.keep(stream, batch.cursor().toString());
        if (!batch.isEmpty()) {
            List<Change> changes = batch.changes();
            scene.keep(
                    stream, changes.get(random.nextInt(changes.size())).cursor().toString());
        }
    }

    private ReadOptions feed() {
        return ReadOptions.feed(scene.feed);
    }

    private ReadOptions of(Stream stream) {
        if (stream.equals(Stream.WHOLE)) {
            return feed();
        }
        return stream.topic() ? feed().streams(stream.number()).firstLayout() : feed().streams(stream.number());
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
            String id = change.headers().get(0).value().text();
            scene.got(new Got(
                    at,
                    reader,
                    stream,
                    Scene.content(id, change.table(), change.keyText(), change.valueText()),
                    change.partition(),
                    change.sequence(),
                    change.cursor().toString(),
                    Event.UNKNOWN));
        }
        return changes.size();
    }
}
