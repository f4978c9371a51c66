import braid.history.EndPositions;
import braid.index.IndexTotals;
import braid.index.PartitionEnd;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Table;
import braid.readiness.LiveLogs;
import braid.readiness.Visits;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Times the work on the loops when an eighth of one log's slots passes to its neighbour, with Braid's own readiness and encoding. */
public class Spike {
    private static final long HALF = Table.SLOTS_PER_SHARD;
    private static final long CUT = HALF * 7 / 8;

    public static void main(String[] arguments) {
        for (int partitions : new int[] {2_500, 40_000, 400_000}) {
            Table table = Table.create(1, "orders", partitions, "", 2, 2);
            LiveLogs giver = written(table, 0);
            LiveLogs neighbour = written(table, 1);
            measure(partitions + " partitions, logs that end", () ->
                    take(List.of(), slice(giver, table, 0, CUT))
                            + take(List.of(), slice(giver, table, CUT, HALF), slice(neighbour, table, HALF, 2 * HALF)));
            measure(partitions + " partitions, shared logs", () ->
                    take(endsOf(neighbour), slice(giver, table, CUT, HALF)));
        }
    }

    private static LiveLogs written(Table table, int shard) {
        List<Integer> own = IntStream.range(0, table.partitions())
                .filter(partition -> table.shardOf(partition) == shard)
                .boxed()
                .collect(Collectors.toList());
        Collections.shuffle(own, new Random(shard));
        return logsAt(
                IntStream.range(0, own.size())
                        .mapToObj(i -> new Position((i + 1L) << 20, PartitionIds.of(1, own.get(i)), 1_000 + i))
                        .toList());
    }

    private static Bytes slice(LiveLogs logs, Table table, long from, long to) {
        PartitionSet wanted = table.partitionsIn(from, to);
        return EndPositions.encode(endsOf(logs).stream()
                .filter(end -> wanted.contains(end.partition()))
                .toList());
    }

    /** Readiness is a list in the order of last changes, so a log that runs must merge what it takes into its own. */
    private static int take(List<Position> own, Bytes... taken) {
        List<Position> all = new ArrayList<>(own);
        Arrays.stream(taken).forEach(each -> all.addAll(EndPositions.decode(each, PartitionSet.ALL)));
        Collections.sort(all);
        return logsAt(all).lastStamp() == 0
                ? 0
                : Arrays.stream(taken).mapToInt(Bytes::length).sum();
    }

    private static void measure(String name, IntSupplier move) {
        long[] nanos = new long[41];
        int bytes = 0;
        for (int i = -60; i < nanos.length; i++) {
            long start = System.nanoTime();
            bytes = move.getAsInt();
            nanos[Math.max(0, i)] = System.nanoTime() - start;
        }
        Arrays.sort(nanos);
        System.out.printf("%s: median %.2f ms, worst %.2f ms, %d bytes logged%n", name, nanos[20] / 1e6, nanos[40] / 1e6, bytes);
    }

    private static LiveLogs logsAt(List<Position> ends) {
        return new LiveLogs(
                IndexTotals.EMPTY,
                ends.stream()
                        .map(end -> new PartitionEnd(end.partition(), end.stamp(), end.sequence(), end.sequence()))
                        .toList(),
                new Visits());
    }

    private static List<Position> endsOf(LiveLogs logs) {
        return logs.unflushedEndsAfter(0, PartitionSet.ALL).stream()
                .map(PartitionEnd::position)
                .toList();
    }
}
