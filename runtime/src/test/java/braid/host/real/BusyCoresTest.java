package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Host.MachineLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BusyCoresTest {
    @Test
    void onlyTheAllowedCoresCountAndOnlySinceTheLastReading(@TempDir Path proc) throws IOException {
        Files.writeString(
                Files.createDirectory(proc.resolve("self")).resolve("status"),
                "Name:\tjava\nCpus_allowed_list:\t0,2-3\n");
        BusyCores cores = new BusyCores(proc);
        String start = "500 0 0 500 0 0 0 0 0 0";
        writeStat(proc, start, start, start, start);
        assertThat(cores.read()).isEqualTo(new MachineLoad(3, 1.5, 0));

        String waitingForTheDisk = "500 0 0 500 100 0 0 0 0 0";
        String idle = "500 0 0 600 0 0 0 0 0 0";
        String busy = "550 0 50 500 0 0 0 0 0 0";
        String stolen = "500 0 0 500 0 0 0 100 0 0";
        writeStat(proc, waitingForTheDisk, idle, busy, stolen);

        assertThat(cores.read()).isEqualTo(new MachineLoad(3, 2, 1));
    }

    @Test
    void anotherSystemTellsNothing(@TempDir Path empty) {
        assertThat(new BusyCores(empty).read()).isNull();
    }

    private static void writeStat(Path proc, Object... cores) throws IOException {
        Files.writeString(
                proc.resolve("stat"),
                "cpu  1 1 1 1 1 1 1 1 1 1\ncpu0 %s\ncpu1 %s\ncpu2 %s\ncpu3 %s\nintr 7\n".formatted(cores));
    }
}
