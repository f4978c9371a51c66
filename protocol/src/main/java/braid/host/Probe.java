package braid.host;

import java.nio.file.*;
import java.util.*;

/** Lab only. */
public final class Probe {
    private static Map<String, List<Long>> all = new TreeMap<>();
    private static final String DIR = System.getProperty("probe");
    static {
        if (DIR != null) {
            Thread t = new Thread(() -> {
                try {
                    while (true) {
                        Thread.sleep(3000);
                        Map<String, List<Long>> got;
                        synchronized (Probe.class) { got = all; all = new TreeMap<>(); }
                        StringBuilder s = new StringBuilder();
                        long n = 0, ms = 0; for (var b : java.lang.management.ManagementFactory.getGarbageCollectorMXBeans()) { n += b.getCollectionCount(); ms += b.getCollectionTime(); } s.append("gc " + n + ":" + ms + "; ");
 got.forEach((k, v) -> {
                            long[] a = v.stream().mapToLong(x -> x).sorted().toArray();
                            s.append(String.format("%s %d/s %.1f/%.1f; ", k, a.length / 3, a[a.length / 2] / 1e3, a[a.length * 99 / 100] / 1e3));
                        });
                        Files.writeString(Path.of(DIR, "probe-" + ProcessHandle.current().pid()), s + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                    }
                } catch (Exception e) { }
            });
            t.setDaemon(true);
            t.start();
        }
    }
    public static long now() { return System.nanoTime() / 1000; }
    public static void since(String k, long t) { add(k, now() - t); }
    public static void add(String k, long micros) {
        if (DIR != null) synchronized (Probe.class) { all.computeIfAbsent(k, x -> new ArrayList<>()).add(micros); }
    }
    public static int opt(String name, int otherwise) { return Integer.getInteger("k." + name, otherwise); }
}
