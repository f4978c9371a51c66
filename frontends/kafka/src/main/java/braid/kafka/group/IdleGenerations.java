package braid.kafka.group;

import braid.kafka.connection.Call;
import braid.model.Limits;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Frees the commits of kafka-go programs whose offsets are refused. kafka-go sends a commit only within a generation, which it begins once
 * it has its offsets, and it reports their refusal only to a program that waits for a record. So such a member is now and then told that it
 * has no partitions. Its commit then goes out, and the program gets the next refusals.
 */
final class IdleGenerations {
    /** All members with one client id come by in this time, since kafka-go tries again after 5 s. */
    private static final long IDLE_MICROS = 10_000_000;

    /** kafka-go reports only the third refusal in a row. */
    private static final long EVERY_MICROS = 70_000_000;

    private static final int MOST_GROUPS = 256;

    private record Key(long client, String group) {}

    private static final class Refusals {
        BitSet recent = new BitSet();
        BitSet idle = new BitSet();
        long idleSince = Long.MIN_VALUE;
    }

    private final Map<Key, Refusals> groups = new LinkedHashMap<>();

    void onRefused(Call<?> call, String group, TopicPartition partition) {
        Refusals refusals = groups.computeIfAbsent(new Key(call.client(), group), absent -> new Refusals());
        refusals.recent.set(bitOf(partition));
        if (groups.size() > MOST_GROUPS) {
            groups.remove(groups.keySet().iterator().next());
        }
    }

    /** Returns until when a member with these partitions is to be without them, or 0. */
    long idleUntil(Call<?> call, String group, Collection<TopicPartition> partitions) {
        Refusals refusals = groups.get(new Key(call.client(), group));
        if (refusals == null) {
            return 0;
        }
        long now = call.loop().nowMicros();
        if (now >= refusals.idleSince + EVERY_MICROS && !refusals.recent.isEmpty()) {
            refusals.idle = refusals.recent;
            refusals.recent = new BitSet();
            refusals.idleSince = now;
        }
        long until = refusals.idleSince + IDLE_MICROS;
        return now < until
                        && partitions.stream().mapToInt(IdleGenerations::bitOf).anyMatch(refusals.idle::get)
                ? until
                : 0;
    }

    /** Partitions may share a bit, which costs a sound member some seconds. */
    private static int bitOf(TopicPartition partition) {
        return Math.floorMod(partition.topic().hashCode() + partition.partition(), Limits.STREAMS);
    }
}
