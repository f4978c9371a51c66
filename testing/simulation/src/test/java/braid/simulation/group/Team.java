package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.CursorStore;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.Cursor;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** One group's workers, each on a machine of its own, and all that they have processed, in the order of processing. */
final class Team {
    /** A database that is updated along with the cursors, and can be copied and restored. */
    record Database(Map<String, List<Integer>> values, Map<Integer, Cursor> cursors) {
        Database copy() {
            Map<String, List<Integer>> copied = new TreeMap<>();
            values.forEach((key, list) -> copied.put(key, new ArrayList<>(list)));
            return new Database(copied, new TreeMap<>(cursors));
        }
    }

    final class Worker implements CursorStore {
        final SimHost host;
        final BraidClient client;
        GroupWorker source;
        int processed;
        private boolean stalled;

        private Worker(String machine) {
            host = rig.world.host(machine);
            client = rig.connect(host);
        }

        @Override
        public Cursor gained(int stream, long epoch) {
            epochs.merge(stream, epoch, Math::max);
            return database.cursors.get(stream);
        }

        /** Stops polling, as a slow consumer does. The process lives on. */
        void stall() {
            stalled = true;
        }

        void resume() {
            stalled = false;
            drain();
        }

        void leave() {
            rig.world.await(source.leave());
        }

        private void drain() {
            while (!stalled) {
                Batch batch = source.poll();
                if (batch == null) {
                    return;
                }
                if (!batch.isEmpty() && (!ownCursors || epochs.get(batch.stream()) == batch.epoch())) {
                    batch.forEach(this::process);
                    database.cursors.put(batch.stream(), batch.cursor());
                    source.done(batch.cursor());
                }
            }
        }

        private void process(Change change) {
            int write = Integer.parseInt(change.valueText());
            processed++;
            database.values
                    .computeIfAbsent(change.keyText(), unused -> new ArrayList<>())
                    .add(write);
            longestWaitMicros = Math.max(longestWaitMicros, rig.world.nowMicros() - rig.writtenAt.get(write));
        }
    }

    final String name;
    Database database = new Database(new TreeMap<>(), new TreeMap<>());
    long longestWaitMicros;
    private final Rig rig;
    private final boolean ownCursors;
    private final Map<Integer, Long> epochs = new TreeMap<>();
    private int machines;

    Team(Rig rig, String name, boolean ownCursors) {
        this.rig = rig;
        this.name = name;
        this.ownCursors = ownCursors;
    }

    Worker hire() {
        return hire(options -> options);
    }

    Worker hireFor(int... streams) {
        return hire(options -> options.streams(streams));
    }

    Worker hire(UnaryOperator<GroupOptions> wishes) {
        Worker worker = new Worker(name + ++machines);
        GroupOptions options =
                GroupOptions.of(name, Rig.FEED).startingAt(Start.earliest()).workerName(worker.host.name());
        worker.source = rig.world.await(
                worker.client.joinAsync(wishes.apply(ownCursors ? options.ownCursors(worker) : options)));
        worker.source.onReady(rig.world.watched(worker.host.name(), worker::drain));
        return worker;
    }

    int processed() {
        return database.values.values().stream().mapToInt(List::size).sum();
    }

    void assertGetsEverythingOnceInOrder() {
        rig.world.tryRunUntil(() -> processed() >= rig.writtenAt.size(), 60_000_000);
        rig.runFor(200);
        assertThat(database.values).as("seed %d", rig.world.seed()).isEqualTo(rig.written);
    }

    /** After a crash, changes may come again. Their first deliveries must still be complete and in order. */
    void assertGetsEverythingInOrder() {
        rig.runFor(30_000);
        Map<String, List<Integer>> firsts = new TreeMap<>();
        database.values.forEach(
                (key, list) -> firsts.put(key, list.stream().distinct().toList()));
        assertThat(firsts).as("seed %d", rig.world.seed()).isEqualTo(rig.written);
    }
}
