package braid.host.real;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import javax.management.openmbean.CompositeData;

/** The times for which this process wanted to run and could not: its collector's pauses, and what the host withheld. */
public final class Pauses {
    private static final int STEAL_FIELD = 8;
    private static final long MICROS_IN_A_JIFFY = 10_000;

    private static final List<GarbageCollectorMXBean> COLLECTORS =
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(collector -> !collector.getName().endsWith("Cycles")) // Those run beside the program.
                    .toList();

    private Pauses() {}

    public static long collectorMicros() {
        return 1000
                * COLLECTORS.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum();
    }

    /** Tells a listener the length of each of the collector's pauses, in microseconds, just after its end. */
    public static void watchCollector(IntConsumer listener) {
        NotificationListener onNotice = (notice, unused) -> listener.accept(1000
                * (int) GarbageCollectionNotificationInfo.from((CompositeData) notice.getUserData())
                        .getGcInfo()
                        .getDuration());
        for (GarbageCollectorMXBean collector : COLLECTORS) {
            if (collector instanceof NotificationEmitter emitter) {
                emitter.addNotificationListener(onNotice, null, null);
            }
        }
    }

    /** Returns for how long a virtual machine's cores have waited for their host, or 0 if the system does not tell. */
    public static long withheldMicros() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
            String[] fields = lines.findFirst().orElse("").split(" +", -1);
            return fields.length > STEAL_FIELD ? Long.parseLong(fields[STEAL_FIELD]) * MICROS_IN_A_JIFFY : 0;
        } catch (IOException notLinux) {
            return 0;
        }
    }
}
