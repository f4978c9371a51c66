import braid.model.ChangeFormat;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Run;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The entries of one Tidewell shard: 31 changes each 20 ms, and one change in 7,500 to a quiet table. */
final class Traffic {
    static final PartitionSet QUIET = PartitionSet.range(PartitionIds.of(1, 0), PartitionIds.of(2, 0));
    static final int QUIET_PARTITIONS = 21;
    private static final String[] STATES = {"placed", "picked", "packed", "shipped"};

    private final SplittableRandom random = new SplittableRandom(1);
    private final Bytes[] changes = new Bytes[1 << 14];
    private final int partitions;
    private final int[] busy;
    private long stamp = 1L << 60;

    Traffic(int partitions, int busyPartitions) {
        this.partitions = partitions;
        this.busy = random.ints(busyPartitions, 0, partitions).toArray();
        for (int i = 0; i < changes.length; i++) {
            changes[i] = change(i);
        }
    }

    /** Returns the next entry's runs, in stream order, without sequence numbers. */
    List<Run> next() {
        stamp += 20L << 20;
        if (random.nextInt(16) == 0) {
            busy[random.nextInt(busy.length)] = random.nextInt(partitions);
        }
        TreeMap<Long, List<Bytes>> byPartition = new TreeMap<>();
        for (int i = 0; i < 31; i++) {
            long partition = random.nextInt(7500) == 0
                    ? PartitionIds.of(1, random.nextInt(QUIET_PARTITIONS))
                    : busy[random.nextInt(busy.length)];
            byPartition.computeIfAbsent(partition, id -> new ArrayList<>()).add(changes[random.nextInt(changes.length)]);
        }
        List<Run> runs = new ArrayList<>();
        byPartition.forEach((partition, list) -> {
            ByteWriter out = new ByteWriter();
            list.forEach(out::writeRaw);
            runs.add(new Run(stamp, partition, 0, list.size(), out.view()));
        });
        return runs;
    }

    /** Returns entries that add up to 1 MiB. */
    List<Run> window() {
        List<Run> runs = new ArrayList<>();
        for (int bytes = 0; bytes < 1 << 20; ) {
            for (Run run : next()) {
                runs.add(run);
                bytes += run.changes().length();
            }
        }
        return runs;
    }

    private Bytes change(int id) {
        int size = (int) Math.max(48, Math.min(8192, 200 * Math.exp(0.7 * random.nextGaussian() - 0.245)));
        StringBuilder value = new StringBuilder("{\"id\":" + random.nextInt(1 << 30));
        while (value.length() < size) {
            value.append(",\"sku\":\"SKU-%d\",\"qty\":%d,\"cents\":%d,\"state\":\"%s\",\"ref\":\"%016x%08x\""
                    .formatted(random.nextInt(10000, 100000), random.nextInt(1, 21), random.nextInt(100, 10000),
                            STATES[random.nextInt(4)], random.nextLong(), random.nextInt()));
        }
        ByteWriter out = new ByteWriter();
        ChangeFormat.write(out, Bytes.utf8("order-%014d".formatted(id)), Bytes.utf8(value.substring(0, size)), List.of());
        return out.view();
    }
}
