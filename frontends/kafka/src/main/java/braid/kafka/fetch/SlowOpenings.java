package braid.kafka.fetch;

import braid.host.Loop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * The partitions that opened, or confirmed their end, too late for a client's last fetch. They are slow and not down, so its next fetch waits for them.
 * A client that reconnects or rests between its fetches opens them anew each time, and would otherwise never get them.
 */
final class SlowOpenings {
    /** What takes longer than this was down. */
    private static final long LATEST_MICROS = Partition.IDLE_MICROS;

    private static final int MOST = 16_384;

    private record Key(long client, TopicPartition name) {}

    private final Loop loop;
    private final Set<Key> slow = new LinkedHashSet<>();

    SlowOpenings(Loop loop) {
        this.loop = loop;
    }

    /** Hears that a fetch is answered without a partition that is still opening. */
    void onMissed(long client, TopicPartition name, CompletableFuture<?> opening) {
        long latest = loop.nowMicros() + LATEST_MICROS;
        var unused = opening.thenRun(() -> {
            if (loop.nowMicros() <= latest && slow.add(new Key(client, name)) && slow.size() > MOST) {
                slow.remove(slow.iterator().next());
            }
        });
    }

    /** Returns whether a partition was slow, and forgets it. */
    boolean take(long client, TopicPartition name) {
        return !slow.isEmpty() && slow.remove(new Key(client, name));
    }
}
