package braid.simulation;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.link.Futures;
import braid.model.HandOff;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Puts a steady load on a story's cluster, and times each write until it is acknowledged and every team has it. A team
 * reads all streams, and holds each at a hand-off until its givers have come that far.
 */
final class Stopwatch {
    private static final long WRITES_APART_MICROS = 10_000;

    private static final class Timed {
        final long sentAt;
        int owed;
        long doneAt;

        Timed(long sentAt, int owed) {
            this.sentAt = sentAt;
            this.owed = owed;
        }
    }

    private final Story story;
    private final int teams;
    private final List<SimWriter> writers;
    private final Map<Write, Timed> timed = new HashMap<>();
    private final List<Write> unacknowledged = new ArrayList<>();
    private List<String> fillers = List.of("value");
    private int writesInAStep = 1;
    private int written;

    Stopwatch(Story story, int writers, int teams) {
        this.story = story;
        this.teams = teams;
        this.writers = IntStream.range(0, writers)
                .mapToObj(i -> new SimWriter(story.cluster))
                .toList();
        IntStream.range(0, teams).forEach(i -> new Team());
        write();
    }

    /** Has each writer send so many values in each step from now on, which end in these fillers in turn. */
    void setLoad(int writes, List<String> valueFillers) {
        writesInAStep = writes;
        fillers = valueFillers;
    }

    /** Lets some time pass, and returns the longest wait in it. Writes that still wait count with their wait so far. */
    Duration longestWaitIn(Duration span) {
        return Duration.ofMillis(waitsIn(span).max().orElseThrow() / 1000);
    }

    /** Does the same, but leaves out the slowest hundredth. */
    Duration p99In(Duration span) {
        long[] waits = waitsIn(span).sorted().toArray();
        return Duration.ofMillis(waits[waits.length * 99 / 100] / 1000);
    }

    private LongStream waitsIn(Duration span) {
        timed.values().removeIf(write -> write.owed == 0);
        story.world.runFor(span);
        long now = story.world.nowMicros();
        return timed.values().stream().mapToLong(write -> (write.owed == 0 ? write.doneAt : now) - write.sentAt);
    }

    private void write() {
        unacknowledged.stream().filter(Write::isAcknowledged).forEach(this::onStep);
        unacknowledged.removeIf(Write::isAcknowledged);
        for (SimWriter writer : writers) {
            for (int i = 0; i < writesInAStep; i++) {
                String filler = fillers.get(written++ % fillers.size());
                Write write =
                        writer.write(story.orders, "key" + story.world.random().nextInt(), filler);
                timed.put(write, new Timed(story.world.nowMicros(), 1 + teams));
                unacknowledged.add(write);
            }
        }
        story.world.schedule(WRITES_APART_MICROS, this::write);
    }

    private void onStep(Write write) {
        Timed waiting = timed.get(write);
        if (waiting != null && --waiting.owed == 0) {
            waiting.doneAt = story.world.nowMicros();
        }
    }

    private final class Team {
        private final Map<Integer, HandOff> held = new HashMap<>();
        private final Map<Integer, Long> arrived = new HashMap<>();

        Team() {
            SimHost host = story.cluster.newHost("team");
            BraidClient client = story.cluster.client(host);
            ReadOptions all = ReadOptions.feed(story.changes.name())
                    .streams(IntStream.range(0, story.changes.streams()).toArray());
            Futures.whenDone(
                    host.loop(),
                    client.openReader(all),
                    reader -> reader.onReady(story.world.watched(host.name(), () -> drain(reader))),
                    host.loop()::fail);
        }

        private void drain(Reader reader) {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                for (Change change : batch) {
                    onStep(story.cluster.identify(change));
                }
                HandOff handOff = batch.handOff();
                if (handOff != null) {
                    arrived.put(batch.stream(), handOff.stamp());
                    held.put(batch.stream(), handOff);
                    Map.copyOf(held).forEach((stream, waiting) -> passIfGiven(reader, stream, waiting));
                }
            }
        }

        private void passIfGiven(Reader reader, int stream, HandOff handOff) {
            if (handOff.givers().stream().allMatch(giver -> arrived.getOrDefault(giver, 0L) >= handOff.stamp())) {
                held.remove(stream);
                reader.pass(stream);
            }
        }
    }
}
