package braid.bench.system;

/**
 * The names of the servers' counters that have their own place in the report. A counter whose name ends in {@link
 * #RISING} only rises, from 0 at the start of its process.
 */
public final class Counter {
    public static final String RISING = "_total";

    public static final String CPU_MICROS = "process_cpu_micros_total";
    public static final String PAUSE_MICROS = "collector_pause_micros_total";
    public static final String WITHHELD_MICROS = "withheld_cpu_micros_total";
    public static final String PEAK_RESIDENT_BYTES = "peak_resident_bytes";
    public static final String DISK_READ_BYTES = "disk_read_bytes_total";
    public static final String DISK_WRITTEN_BYTES = "disk_written_bytes_total";
    public static final String NETWORK_BYTES = "network_bytes_total";
    public static final String PARTITION_READS = "partition_reads_total";
    public static final String EMPTY_PARTITION_READS = "empty_partition_reads_total";

    public static final String HISTORY_READ_BYTES = "history_read_bytes_total";
    public static final String HISTORY_STORED_BYTES = "history_stored_bytes";

    private Counter() {}
}
