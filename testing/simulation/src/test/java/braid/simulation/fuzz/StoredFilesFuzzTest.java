package braid.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Disk;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whatever happens to one node's files, it starts, is repaired, and serves nothing wrong. */
class StoredFilesFuzzTest extends Story {
    @Test
    void damagedFilesAreNeverServed() throws IOException {
        start(3, 2, 20, 1);
        for (int round = 0; round < 12; round++) {
            save(100, i -> "key" + i);
        }
        Nonsense nonsense = new Nonsense(world.random());
        SimNode victim = leaderOf(0);
        SimDisk disk = victim.host.disk();
        for (int round = 0; round < 150; round++) {
            victim.host.crash();
            List<String> names = disk.list("");
            String name = cluster.pick(names);
            switch (world.random().nextInt(6)) {
                case 0 -> disk.delete(name);
                case 1 -> overwrite(disk, name, content(disk, cluster.pick(names)));
                default -> {
                    Bytes content = content(disk, name);
                    overwrite(disk, name, content.length() == 0 ? Bytes.utf8("junk") : nonsense.damage(content));
                }
            }
            disk.syncFolder();
            victim.restart();
            save("key" + round);
            awaitHealth();
            SimReader all = readToEnd(reader(0).via(victim));
            assertThat(all.failure()).as("round %d, %s", round, name).isNull();
            assertThat(all.changes).as("round %d, %s", round, name).hasSameSizeAs(cluster.history.writes());
        }
    }

    private static Bytes content(Disk disk, String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            byte[] bytes = new byte[(int) file.size()];
            file.read(0, bytes, 0, bytes.length);
            return Bytes.of(bytes);
        }
    }

    private static void overwrite(Disk disk, String name, Bytes content) throws IOException {
        try (Disk.File file = disk.open(name)) {
            file.truncate(0);
            file.write(0, content);
            file.sync();
        }
    }
}
