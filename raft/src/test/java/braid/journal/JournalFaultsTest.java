package braid.journal;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Futures;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Keeps a small map in a journal through random faults, and holds each restart to the list of the map's states. */
class JournalFaultsTest {
    @Test
    void aRestartFindsAnEarlierStateAndAfterAMereCrashNoneBeforeTheLastSync() throws IOException {
        for (long seed = 0; seed < 300; seed++) {
            Owner owner = new Owner(new World(seed));
            for (int life = 0; life < 20; life++) {
                owner.liveAndDie();
            }
        }
    }

    private static final class Owner {
        private final World world;
        private final SimHost host;
        private final RandomGenerator random;
        private final Map<Character, String> values = new TreeMap<>();
        private final Map<Character, Long> segments = new TreeMap<>();
        private final List<Map<Character, String>> states = new ArrayList<>(List.of(Map.of()));
        private int oldestAllowed;
        private int lastSynced;
        private boolean wasEverDamaged;
        private long releasing;
        private Journal journal;

        Owner(World world) {
            this.world = world;
            this.host = world.host("node");
            this.random = world.random();
        }

        void liveAndDie() throws IOException {
            start();
            if (random.nextInt(3) == 0) {
                host.crashAfterDiskOperations(random.nextInt(100));
            }
            if (random.nextInt(5) == 0) {
                host.disk().fill(random.nextInt(3000));
            }
            for (int steps = random.nextInt(200); steps > 0 && host.isUp(); steps--) {
                work();
                world.runFor(random.nextInt(600));
            }
            host.disk().makeRoom();
            die();
        }

        private void start() throws IOException {
            host.restart();
            values.clear();
            segments.clear();
            releasing = 0;
            journal = Journal.open(host, 2048, (record, place) -> remember(record.text(), place.segment()));
            journal.describeMarks(() -> false, () -> true);
            if (random.nextBoolean()) {
                journal.kept().allow(5_000, 0);
            }
            int found = states.lastIndexOf(values);
            assertThat(found).as("seed %d", world.seed()).isGreaterThanOrEqualTo(oldestAllowed);
            if (found < lastSynced) {
                assertThat(journal.wasCutBeforeItsMark())
                        .as("seed %d: a loss is noticed", world.seed())
                        .isTrue();
            }
            if (!wasEverDamaged && lastSynced > 0) {
                assertThat(journal.wasCutBeforeItsMark() || journal.endedInDoubt())
                        .as("seed %d: a torn write passes for damage", world.seed())
                        .isFalse();
            }
            states.subList(found + 1, states.size()).clear();
            lastSynced = found;
            oldestAllowed = found;
        }

        private void work() {
            char key = (char) ('a' + random.nextInt(1 + random.nextInt(12)));
            put(key + "" + random.nextLong() + "x".repeat(random.nextInt(random.nextInt(30) == 0 ? 3000 : 200)));
            states.add(Map.copyOf(values));
            int state = states.size() - 1;
            afterSync(() -> {
                oldestAllowed = state;
                lastSynced = state;
            });
            if (random.nextInt(100) == 0) {
                journal.purge();
            }
            long wanted = journal.releaseWanted();
            if (wanted > releasing) {
                releasing = wanted;
                List.copyOf(values.values()).stream()
                        .filter(value -> segments.get(value.charAt(0)) < wanted)
                        .forEach(this::put);
                afterSync(() -> journal.releaseBefore(wanted));
            }
        }

        private void die() {
            if (random.nextBoolean()) {
                host.kill();
            } else {
                host.crash();
            }
            List<String> files = host.disk().list("");
            int damage = random.nextInt(8);
            wasEverDamaged |= damage <= 1;
            if (damage == 0) {
                host.disk().flipRandomBit("");
                oldestAllowed = 0;
            } else if (damage == 1) {
                host.disk().delete(files.get(random.nextInt(files.size())));
                oldestAllowed = 0;
            }
        }

        private void put(String value) {
            remember(value, journal.append(List.of(Bytes.utf8(value))).segment());
        }

        private void remember(String value, long segment) {
            values.put(value.charAt(0), value);
            segments.put(value.charAt(0), segment);
        }

        private void afterSync(Runnable action) {
            Futures.whenDone(host.loop(), journal.sync(), durable -> action.run(), host.loop()::fail);
        }
    }
}
