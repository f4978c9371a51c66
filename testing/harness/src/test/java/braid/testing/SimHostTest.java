package braid.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimHostTest {
    private final World world = new World(7);
    private final SimHost host = world.host("node");
    private final SimDisk disk = host.disk();

    @Test
    void aCrashKeepsSyncedSectorsAndAnyChoiceOfTheOthers() throws IOException {
        Set<String> outcomes = new TreeSet<>();
        for (int i = 0; i < 200; i++) {
            Disk.File file = disk.create("file");
            file.write(0, Bytes.utf8("a".repeat(1536)));
            file.sync();
            disk.syncFolder();
            file.write(512, Bytes.utf8("b".repeat(1024)));
            host.restart();
            String text = read("file");
            outcomes.add("" + text.charAt(0) + text.charAt(512) + text.charAt(1024));
        }
        assertThat(outcomes).containsExactly("aaa", "aab", "aba", "abb");
    }

    @Test
    void aCrashMayUndoARenameThatWasNotSynced() throws IOException {
        Set<String> outcomes = new TreeSet<>();
        for (int i = 0; i < 50; i++) {
            disk.wipe();
            disk.create("old").close();
            disk.syncFolder();
            disk.rename("old", "new");
            host.restart();
            outcomes.add(disk.list("").toString());
        }
        assertThat(outcomes).containsExactly("[new]", "[old]");
    }

    @Test
    void thePowerCanGoInTheMiddleOfAJob() {
        host.crashAfterDiskOperations(2);
        var job = host.worker("disk").submit(() -> {
            disk.create("first").close();
            disk.syncFolder();
            return disk.create("second");
        });
        world.runUntil(() -> !host.isUp());
        assertThat(job).isNotDone();
        assertThat(disk.list("")).containsExactly("first");
    }

    @Test
    void aFullDiskRefusesOnlyGrowth() throws IOException {
        Disk.File file = disk.create("file");
        file.write(0, Bytes.utf8("abc"));
        disk.fill(1);
        assertThatThrownBy(() -> file.write(1, Bytes.utf8("wxyz"))).isInstanceOf(Disk.FullException.class);
        assertThat(read("file")).isEqualTo("awxy");
    }

    @Test
    void aCopyIsUntouchedByLaterWrites() throws IOException {
        disk.create("file").write(0, Bytes.utf8("old"));
        SimDisk.Image image = disk.copy();
        disk.open("file").write(0, Bytes.utf8("new"));
        disk.restore(image);
        assertThat(read("file")).isEqualTo("old");
    }

    @Test
    void tasksWaitOutAPauseAndDieWithTheProcess() {
        List<String> ran = new ArrayList<>();
        host.loop().schedule(10, () -> ran.add("late"));
        host.loop().schedule(5_000, () -> ran.add("never"));
        host.pause();
        world.runFor(1_000);
        assertThat(ran).isEmpty();
        host.resume();
        world.runFor(1_000);
        host.restart();
        world.runFor(10_000);
        assertThat(ran).containsExactly("late");
    }

    @Test
    void aTaskThatThrowsEndsTheRunAndNamesTheSeed() {
        host.loop().execute(() -> {
            throw new IllegalStateException("a bug");
        });
        assertThatThrownBy(() -> world.runFor(1)).hasMessageContainingAll("Seed 7", "node", "a bug");
    }

    private String read(String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            byte[] content = new byte[(int) file.size()];
            file.read(0, content, 0, content.length);
            return Bytes.of(content).text();
        }
    }
}
