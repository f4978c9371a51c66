package braid.host.real;

import braid.host.Host.MachineLoad;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from Linux how busy the cores are on which this process may run. The JDK's figure is a share of the whole machine, whatever the
 * affinity, and its count of cores may have been overridden.
 */
final class BusyCores {
    private static final String ALLOWED = "Cpus_allowed_list:";
    private static final String CORE = "cpu";
    private static final int IDLE_COLUMN = 4;
    private static final int IO_WAIT_COLUMN = 5;

    /** The later columns count some of the same time again. */
    private static final int STEAL_COLUMN = 8;

    private final Path proc;
    private @Nullable BitSet allowedCores;
    private long lastIdle;
    private long lastTotal;
    private long lastSteal;

    BusyCores(Path proc) {
        this.proc = proc;
    }

    /** Returns the mean since the last call, or at first since the boot; null if the system does not tell. */
    @Nullable
    MachineLoad read() {
        try (Stream<String> lines = Files.lines(proc.resolve("stat"))) {
            BitSet allowed = allowedCores != null ? allowedCores : readAllowedCores();
            allowedCores = allowed;
            List<String[]> cores = lines.skip(1)
                    .takeWhile(line -> line.startsWith(CORE))
                    .map(line -> line.split(" ", -1))
                    .filter(columns -> allowed.get(Integer.parseInt(columns[0].substring(CORE.length()))))
                    .toList();
            long idle = sum(cores, IDLE_COLUMN, IO_WAIT_COLUMN) - lastIdle;
            long total = sum(cores, 1, STEAL_COLUMN) - lastTotal;
            long steal = sum(cores, STEAL_COLUMN, STEAL_COLUMN) - lastSteal;
            lastSteal += steal;
            lastIdle += idle;
            lastTotal += total;
            return total <= 0 || idle < 0
                    ? null
                    : new MachineLoad(
                            cores.size(),
                            (double) cores.size() * (total - idle) / total,
                            (double) cores.size() * steal / total);
        } catch (IOException | UncheckedIOException | NumberFormatException | IndexOutOfBoundsException notLinux) {
            return null;
        }
    }

    private BitSet readAllowedCores() throws IOException {
        BitSet allowed = new BitSet();
        for (String line : Files.readAllLines(proc.resolve("self/status"))) {
            if (line.startsWith(ALLOWED)) {
                for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
                    String[] ends = range.split("-", -1);
                    allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
                }
            }
        }
        return allowed;
    }

    private static long sum(List<String[]> cores, int firstColumn, int lastColumn) {
        long sum = 0;
        for (String[] columns : cores) {
            for (int column = firstColumn; column <= lastColumn; column++) {
                sum += Long.parseLong(columns[column]);
            }
        }
        return sum;
    }
}
