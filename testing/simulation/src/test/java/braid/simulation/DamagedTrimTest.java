package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Disk;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimDisk;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Before a trim, a leader reads what will go, to note each stream's last change. That may be how it finds a damaged file. */
final class DamagedTrimTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {9, 10, 11, 12})
    void aTrimWaitsForTheRepairSoThatNoCursorExpiresInVain(int secondsUntilDamaged) throws IOException {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(10)), SMALL), 40, 4);
        String leaver = keyOfStream(0);
        Cursor tooEarly = readToEnd(reader(0)).lastCursor();
        save(leaver);
        Cursor cursor = readToEnd(reader(0)).lastCursor();
        world.runFor(100_000);
        world.await(move(leaver, 1));
        save(leaver);
        pass(secondsUntilDamaged);

        SimDisk disk = leaderOf(0).host.disk();
        assertThat(disk.list("history.0.")).isNotEmpty();
        for (String name : disk.list("history.0.")) {
            try (Disk.File file = disk.open(name)) {
                for (long at = 0; at < file.size(); at += 16) {
                    disk.flipBit(name, at);
                }
            }
        }
        pass(15);

        assertThat(readToEnd(reader(0).after(tooEarly)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertThat(readToEnd(reader(0).after(cursor)).failure()).isNull();
    }
}
