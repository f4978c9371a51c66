package braid.kafka;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.host.Loop;
import braid.kafka.Claims.Claim;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The record batches that all consumers of this frontend share. Memory stays bounded however many are slow: the leading
 * flows divide one budget, and those that trail are small, limited in number, and take turns.
 *
 * <p>Reading history costs far more than sending it. So once many flows trail, the cache is <em>crowded</em>, and
 * consumers that are behind travel together: see {@link Partition} and {@link Flow}.
 */
final class Cache {
    /** Outside the heap, where the JVM allows as much as in it. It is taken only as far as consumers lag. */
    private static final long BYTES = Math.min(192 << 20, Runtime.getRuntime().maxMemory() / 2);

    private static final long TRAILING_BYTES = 2 << 20;
    private static final int MAX_TRAILING = 48;
    private static final int CROWD = MAX_TRAILING / 4;
    private static final long TURN_MICROS = 2_000_000;
    private static final long UNUSED_MICROS = 1_000_000;
    private static final int READER_BYTES = 512 << 10;

    /** After a forced recovery, nothing that was read before it is given to a new claim. */
    private record Key(int feed, int stream, int recoveries) {}

    final Loop loop;
    final Encoder encoder = new Encoder();

    private final BraidClient client;
    private final String nodeAddress;
    private final Map<Key, Partition> partitions = new LinkedHashMap<>();
    private final Set<Fetch> due = new LinkedHashSet<>();
    private final Set<Partition> turnedAway = new HashSet<>();
    private int trailing;

    Cache(Loop loop, BraidClient client, String nodeAddress) {
        this.loop = loop;
        this.client = client;
        this.nodeAddress = nodeAddress;
    }

    Partition partition(Claim claim) {
        Key key = new Key(claim.feed().id(), claim.stream(), claim.numbering().recoveries());
        Partition partition = partitions.computeIfAbsent(key, absent -> new Partition(this, claim));
        partition.onEnd(claim.end());
        return partition;
    }

    /** The pages of many streams arrive together. Waiting for the end of the turn makes them one reply. */
    void wakeSoon(Fetch fetch) {
        if (due.isEmpty()) {
            loop.execute(() -> {
                List<Fetch> woken = List.copyOf(due);
                due.clear();
                woken.forEach(Fetch::attempt);
            });
        }
        due.add(fetch);
    }

    long budgetOf(Partition partition, Flow flow) {
        return flow == partition.leading()
                ? (BYTES - trailing * TRAILING_BYTES) / Math.max(1, partitions.size())
                : TRAILING_BYTES;
    }

    boolean isCrowded() {
        return trailing >= CROWD;
    }

    boolean hasRoomToTrail(Partition partition) {
        if (trailing >= MAX_TRAILING) {
            turnedAway.add(partition);
        }
        return trailing < MAX_TRAILING;
    }

    void onTrailing(int more) {
        trailing += more;
    }

    void sweep() {
        endTurns();
        partitions.values().removeIf(partition -> !partition.sweep());
    }

    CompletableFuture<Offset> find(Partition partition, Goal goal, long given) {
        return client.call(new FindOffset(partition.feed.id(), partition.stream, goal, given))
                .thenApply(found -> {
                    partition.requireRecoveries(found.recoveries());
                    return found;
                });
    }

    /** Reads through this node, which sends the pages of all streams in one write a tick. */
    CompletableFuture<Reader> openReader(Feed feed, int stream, long afterStamp) {
        ReadOptions options = ReadOptions.feed(feed.name())
                .streams(stream)
                .firstLayout()
                .from(Start.afterStamp(afterStamp))
                .via(nodeAddress)
                .bufferBytes(READER_BYTES);
        return client.openReader(options).thenApply(reader -> {
            if (reader.feed().identity() != feed.identity()) {
                reader.close();
                throw new BraidException(ErrorCode.CURSOR_FOREIGN, "The feed was dropped, and another has its name.");
            }
            return reader;
        });
    }

    /** Makes room for each partition that was turned away. Of the flows that have had a turn, shared reads go last. */
    private void endTurns() {
        long now = loop.nowMicros();
        partitions.values().stream()
                .flatMap(partition -> partition.trailing().stream())
                .filter(flow -> flow.usedAt() < now - UNUSED_MICROS || flow.servingSince() < now - TURN_MICROS)
                .sorted(Comparator.comparingLong(
                                (Flow flow) -> flow.usedAt() < now - UNUSED_MICROS ? 0 : flow.consumers())
                        .thenComparingLong(Flow::servingSince))
                .limit(turnedAway.size())
                .toList()
                .forEach(flow -> flow.partition.close(flow));
        turnedAway.clear();
    }
}
