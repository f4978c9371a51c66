package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.history.Journaled;
import braid.history.Manifest;
import braid.host.Disk;
import braid.model.BraidException;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.readiness.PlainLogs;
import braid.testing.SimDisk;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Damage is never served, is always noticed, and is mended from another replica. */
class DamageTest {
    private TestingShard victim;
    private TestingShard sound;

    @Test
    void everyFlippedBitIsNoticedAndNoneIsServed() throws IOException {
        start(1, 3);
        SimDisk.Image clean = victim.disk().copy();
        for (String name : victim.files()) {
            for (long position = 0; position < size(name); position++) {
                victim.host.crash();
                victim.disk().restore(clean);
                victim.disk().flipBit(name, position);
                victim.restart();
                readRightOrBeRefused();
                scrub();
                assertThat(victim.logs.history().damage())
                        .as("%s at %d", name, position)
                        .isNotEmpty();
            }
        }
    }

    @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
    void whateverHappensToTheFilesIsMended(@ForAll long seed) throws IOException {
        start(seed, 7);
        var random = victim.world.random();
        victim.host.crash();
        List<String> names = victim.files();
        for (int harm = random.nextInt(1, 4); harm > 0; harm--) {
            String name = names.get(random.nextInt(names.size()));
            try (Disk.File file = victim.disk().create(name)) {
                byte[] junk = new byte[random.nextInt(1, 300)];
                switch (random.nextInt(5)) {
                    case 0 -> victim.disk().delete(name);
                    case 1 -> file.truncate(random.nextLong(file.size() + 1));
                    case 2 -> victim.disk().rename(name, names.get(random.nextInt(names.size())));
                    case 3 -> file.write(random.nextLong(file.size() + 1), Bytes.of(junk));
                    default -> {
                        random.nextBytes(junk);
                        file.write(random.nextLong(file.size() + 1), Bytes.of(junk));
                    }
                }
            }
        }
        victim.restart();
        onBoth(shard -> shard.writeWindows(2, 1, 5));
        readRightOrBeRefused();

        for (int round = 0; round < 10; round++) {
            scrub();
            for (long stamp : victim.logs.history().damage()) {
                victim.copyFile(sound, victim.logs.history().durable(), stamp);
            }
            victim.settle();
        }

        assertThat(victim.logs.history().damage()).isEmpty();
        assertThat(victim.checkpoint).isEqualTo(sound.checkpoint);
        victim.restart();
        victim.assertServesAllAfter(Position.START);
    }

    @Test
    void startUpNoticesAMissingFileThatNobodyReads() throws IOException {
        start(1, 7);
        victim.disk().delete(victim.files().get(1));
        victim.disk().syncFolder();
        victim.restart();
        victim.settle();

        assertThat(victim.logs.history().damage()).isNotEmpty();
    }

    @Test
    void aRepairCopiesOnlyTheDamagedWindow() throws IOException {
        start(1, 7);
        victim.disk().flipBit(victim.files().get(0), 150);
        assertThatThrownBy(() -> victim.read(PartitionSet.ALL, Position.START)).hasMessageContaining("being repaired");

        assertThat(victim.copyFile(sound, victim.logs.history().durable(), 0)).isEqualTo(1);
        victim.assertServesAllAfter(Position.START);
    }

    @Test
    void anotherShardsFileWithTheSameStampsIsNotTakenForThisOnes() throws IOException {
        start(1, 2);
        PartitionLogs other = victim.storage.open(TestingShard.ID + 1, null);
        for (long stamp : new long[] {1, 3}) {
            other.append(stamp, PlainLogs.unnumbered(9, 1, Bytes.utf8("foreign")));
            victim.world.await(other.seal(stamp, Journaled.NOWHERE, false));
        }
        victim.disk().rename(victim.files().get(1), victim.files().get(0));
        victim.disk().syncFolder();
        victim.restart();
        readRightOrBeRefused();

        victim.copyFile(sound, victim.logs.history().durable(), 0);
        victim.assertServesAllAfter(Position.START);
    }

    @Test
    void aReplicaContinuesFromAnothersStateAndWakesItsReaders() {
        start(1, 3);
        sound.writeWindows(4, 1, 9);
        Manifest manifest = Manifest.decode(sound.checkpoint);
        List<Long> starts = sound.files().stream()
                .map(name -> Long.parseLong(name.substring(name.lastIndexOf('.') + 1), 16))
                .toList();
        int copied = starts.stream()
                .mapToInt(start -> victim.copyFile(sound, manifest, start))
                .sum();
        victim.assertServesAllAfter(Position.START);
        boolean[] woken = {false};
        victim.logs.register(PartitionSet.of(9), () -> woken[0] = true);

        victim.logs.restore(sound.checkpoint);
        victim.stamp = sound.stamp;

        assertThat(copied).as("four windows and two headers").isEqualTo(6);
        assertThat(woken[0]).isTrue();
        assertThat(victim.read(PartitionSet.ALL, Position.START))
                .isEqualTo(sound.read(PartitionSet.ALL, Position.START));
        assertThat(victim.logs
                        .append(sound.stamp + 1, PlainLogs.unnumbered(9, 1, Bytes.utf8("next")))
                        .end()
                        .sequence())
                .isEqualTo(5);
    }

    @Test
    void aCopiedFileStaysEndedThoughTheLogSealsOneOfItsWindowsAgain() {
        start(1, 0);
        sound.writeWindows(2, 1, 2);
        victim.copyFile(sound, Manifest.decode(sound.checkpoint), 0);
        victim.writeWindows(1, 1, 2);

        victim.logs.restore(sound.checkpoint);
        victim.settle();

        assertThat(victim.logs.history().endedFiles()).singleElement().matches(file -> file.isEnded());
    }

    private void start(long seed, int windows) {
        World world = new World(seed);
        victim = new TestingShard(world, "victim", 2);
        sound = new TestingShard(world, "sound", 2);
        onBoth(shard -> shard.writeWindows(windows, 1, 2));
    }

    private void onBoth(Consumer<TestingShard> action) {
        List.of(victim, sound).forEach(action);
    }

    private void readRightOrBeRefused() {
        try {
            victim.assertServesAllAfter(Position.START);
        } catch (BraidException refusal) {
            assertThat(refusal.isRetryable()).as(refusal.getMessage()).isTrue();
        }
    }

    /** Reads every part that can be found, as a node's scrub does. */
    private void scrub() {
        var history = victim.logs.history();
        for (long stamp = 0; stamp < history.durable().through(); stamp = history.nextStartAfter(stamp)) {
            try {
                var outline = victim.world.await(history.copies().outline(stamp));
                for (int part = 0; part < outline.parts(); part++) {
                    victim.world.await(history.copies().read(outline.start(), part));
                }
            } catch (BraidException refusal) {
                assertThat(refusal.isRetryable()).isTrue();
            }
        }
    }

    private long size(String name) throws IOException {
        try (Disk.File file = victim.disk().open(name)) {
            return file.size();
        }
    }
}
