package braid.bench.measure;

import braid.bench.system.Counter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Asks the operating system what a process has used. What it will not tell, as without /proc, is left out. */
public final class ProcessUsage {
    private static final int STEAL_COLUMN = 8;

    private ProcessUsage() {}

    public static Map<String, Long> of(long pid) {
        Map<String, Long> counters = new TreeMap<>();
        ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .ifPresent(cpu -> counters.put(Counter.CPU_MICROS, cpu.toNanos() / 1000));
        List<String> io = lines("/proc/" + pid + "/io");
        field(io, "read_bytes:").ifPresent(bytes -> counters.put(Counter.DISK_READ_BYTES, bytes));
        field(io, "write_bytes:").ifPresent(bytes -> counters.put(Counter.DISK_WRITTEN_BYTES, bytes));
        field(lines("/proc/" + pid + "/status"), "VmHWM:")
                .ifPresent(kib -> counters.put(Counter.PEAK_RESIDENT_BYTES, kib * 1024));
        return counters;
    }

    /** Returns the bytes that this machine has received on its loopback interface, from all processes. */
    public static OptionalLong loopbackBytes() {
        return field(lines("/proc/net/dev"), "lo:");
    }

    /** Returns how long the host has kept this virtual machine's cores waiting. Linux counts in hundredths of a second. */
    public static OptionalLong stolenMicros() {
        return lines("/proc/stat").stream()
                .filter(line -> line.startsWith("cpu "))
                .mapToLong(line -> Long.parseLong(line.split("\\s+", -1)[STEAL_COLUMN]) * 10_000)
                .findFirst();
    }

    private static OptionalLong field(List<String> lines, String label) {
        return lines.stream()
                .map(String::strip)
                .filter(line -> line.startsWith(label))
                .mapToLong(line ->
                        Long.parseLong(line.substring(label.length()).strip().split("\\s+", 2)[0]))
                .findFirst();
    }

    private static List<String> lines(String file) {
        try {
            return Files.readAllLines(Path.of(file));
        } catch (IOException goneOrNotLinux) {
            return List.of();
        }
    }
}
