package braid.server;

import braid.host.Loop;
import braid.host.real.NettyLoop;
import braid.host.real.Pauses;
import braid.peer.Counters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** What the process costs its machine, and the bugs that it has survived. A figure that the system does not give is 0. */
final class ProcessCounters {
    private static final Path STATUS = Path.of("/proc/self/status");

    private ProcessCounters() {}

    static void addTo(Counters counters, Loop loop, List<NettyLoop> loops) {
        counters.add(
                "internal_errors_total",
                () -> loops.stream().mapToLong(NettyLoop::internalErrors).sum());
        counters.add("process_cpu_micros_total", ProcessCounters::cpuMicros);
        counters.add("collector_pause_micros_total", Pauses::collectorMicros);
        long withheldBefore = Pauses.withheldMicros();
        counters.add("withheld_cpu_micros_total", () -> Pauses.withheldMicros() - withheldBefore);
        counters.tracer()
                .watchPausesWith(() -> Pauses.watchCollector(micros -> {
                    long endedAt = loop.nowMicros();
                    loop.execute(() -> counters.tracer().onPaused(micros, endedAt));
                }));
        counters.add("resident_bytes", () -> statusBytes("VmRSS:"));
        counters.add("peak_resident_bytes", () -> statusBytes("VmHWM:"));
    }

    private static long cpuMicros() {
        return ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .map(Duration::toNanos)
                        .orElse(0L)
                / 1000;
    }

    private static long statusBytes(String label) {
        try {
            return Files.readAllLines(STATUS).stream()
                    .filter(line -> line.startsWith(label))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                    .sum();
        } catch (IOException notLinux) {
            return 0;
        }
    }
}
