package braid.host.real;

import static java.util.stream.Collectors.toSet;

import braid.host.Heap;
import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.Set;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** This process's heap, as its collectors report it. */
final class RealHeap implements Heap {
    static final RealHeap INSTANCE = new RealHeap();

    private final Set<String> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getName)
            .collect(toSet());
    private final long heapBytes = Runtime.getRuntime().maxMemory();
    private volatile double partInUse;

    private RealHeap() {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (collector instanceof NotificationEmitter emitter) {
                emitter.addNotificationListener((notice, unused) -> onNotice(notice), null, null);
            }
        }
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    @Override
    public double partInUse() {
        return partInUse;
    }

    private void onNotice(Notification notice) {
        if (!notice.getType().equals(GarbageCollectionNotificationInfo.GARBAGE_COLLECTION_NOTIFICATION)) {
            return;
        }
        var after = GarbageCollectionNotificationInfo.from((CompositeData) notice.getUserData())
                .getGcInfo()
                .getMemoryUsageAfterGc();
        long used = after.entrySet().stream()
                .filter(pool -> pools.contains(pool.getKey()))
                .mapToLong(pool -> pool.getValue().getUsed())
                .sum();
        if (used > 0) { // The pauses of a concurrent collector report nothing.
            partInUse = (double) used / heapBytes;
        }
    }
}
