package braid.kafka;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The record batches that all consumers of this door share. Memory stays bounded however many are slow: the leading
 * windows divide one budget, and those that trail are small, limited in number, and take turns.
 */
final class Cache {
    /** Outside the heap, whose limit is also the JVM's for that. It is taken only as far as consumers lag. */
    private static final long BYTES = Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 4);

    private static final long LEADING_BYTES = BYTES / 4 * 3;
    private static final int MAX_TRAILING = 48;
    private static final long TURN_MICROS = 2_000_000;
    private static final long UNUSED_MICROS = 1_000_000;
    private static final int READER_BYTES = 1 << 20;

    private record Key(int feed, int stream) {}

    final Loop loop;
    final Encoder encoder = new Encoder();

    private final BraidClient client;
    private final String nodeAddress;
    private final Map<Key, Partition> partitions = new LinkedHashMap<>();
    private final Set<Fetch> due = new LinkedHashSet<>();
    private int trailing;
    private int turnedAway;

    Cache(Loop loop, BraidClient client, String nodeAddress) {
        this.loop = loop;
        this.client = client;
        this.nodeAddress = nodeAddress;
    }

    Partition partition(Feed feed, int stream) {
        return partitions.computeIfAbsent(new Key(feed.id(), stream), key -> new Partition(this, feed, stream));
    }

    /** The pages of many streams arrive together. Waiting for the end of the turn makes them one reply. */
    void wakeSoon(Collection<Fetch> fetches) {
        if (due.isEmpty() && !fetches.isEmpty()) {
            loop.execute(() -> {
                List<Fetch> woken = List.copyOf(due);
                due.clear();
                woken.forEach(Fetch::attempt);
            });
        }
        due.addAll(fetches);
    }

    long budgetOf(Partition partition, Window window) {
        return window == partition.leading()
                ? LEADING_BYTES / Math.max(1, partitions.size())
                : (BYTES - LEADING_BYTES) / MAX_TRAILING;
    }

    boolean hasRoomToTrail() {
        turnedAway += trailing < MAX_TRAILING ? 0 : 1;
        return trailing < MAX_TRAILING;
    }

    void onWindowsChanged() {
        trailing = partitions.values().stream()
                .mapToInt(partition -> partition.trailing().size())
                .sum();
    }

    void sweep() {
        endTurns();
        partitions.values().removeIf(partition -> !partition.sweep());
    }

    CompletableFuture<Offset> seek(Partition partition, long offset) {
        return client.call(new FindOffset(partition.feed.id(), partition.stream, Goal.OFFSET, offset));
    }

    CompletableFuture<Offset> recentEnd(Partition partition) {
        return client.call(new FindOffset(partition.feed.id(), partition.stream, Goal.RECENT, 0));
    }

    /** Reads through this node, which sends the pages of all streams in one write a tick. */
    CompletableFuture<Reader> openReader(Partition partition, long afterStamp) {
        ReadOptions options = ReadOptions.feed(partition.feed.name())
                .streams(partition.stream)
                .firstLayout()
                .from(Start.afterStamp(afterStamp))
                .via(nodeAddress)
                .bufferBytes(READER_BYTES);
        return client.openReader(options).thenApply(reader -> {
            if (reader.feed().identity() != partition.feed.identity()) {
                reader.close();
                throw new BraidException(ErrorCode.CURSOR_FOREIGN, "The feed was dropped, and another has its name.");
            }
            return reader;
        });
    }

    /** Makes room for those who were turned away: first from windows that are left, then from those that had a turn. */
    private void endTurns() {
        long now = loop.nowMicros();
        closeTrailing(window -> window.usedAt() < now - UNUSED_MICROS);
        closeTrailing(window -> window.servingSince() < now - TURN_MICROS);
        turnedAway = 0;
    }

    private void closeTrailing(Predicate<Window> which) {
        for (Partition partition : partitions.values()) {
            for (Window window : partition.trailing()) {
                if (turnedAway > 0 && which.test(window)) {
                    turnedAway--;
                    partition.close(window);
                }
            }
        }
    }
}
