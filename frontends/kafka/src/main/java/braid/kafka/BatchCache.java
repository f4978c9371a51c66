package braid.kafka;

import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.kafka.Claims.Claim;
import braid.model.Feed;
import braid.model.PageReader;
import braid.model.ShardMap;
import braid.protocol.Numbering.Gap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The record batches that all consumers of this node share, live or behind. It uses what the connections leave of the
 * memory budget. It knows where every consumer is, so it first drops the batch that will be needed last.
 */
final class BatchCache {
    /** How long a batch stays that no known consumer is coming to. */
    private static final long KEEP_MICROS = 1_000_000;

    /** How long any records of a compacted topic stay. A new consumer must not get a value whose tombstone has gone meanwhile. */
    private static final long FRESH_MICROS = 2_000_000;

    private static final int CHUNK_OVERHEAD_BYTES = 256;

    /** After a forced recovery, nothing that was read before it is given to a new claim. */
    private record Key(int feed, int stream, int recoveries, List<Gap> gaps) {}

    private record TopicKey(int feed, int recoveries) {}

    private record ShardKey(int shard, int recoveries) {}

    /** A batch, and about how many bytes the nearest consumer behind it must read first. */
    record Ranked(Partition partition, Chunk chunk, double distance) {}

    final Broker broker;
    final Loop loop;
    final Encoder encoder = new Encoder();
    final ReadAheads readAheads;
    final SlowOpenings slowOpenings;

    /** Where all fillers expand their pages. A reader's own buffer would keep the size of its largest page. */
    final PageReader pages = new PageReader();

    private final MemoryBudget budget;
    private final Map<Key, Partition> partitions = new LinkedHashMap<>();
    private final Set<Key> withGaps = new LinkedHashSet<>();
    private final Map<TopicKey, Map<Integer, ShardEnds>> ends = new HashMap<>();
    private final Map<ShardKey, ShardWatch> watches = new HashMap<>();
    private final Set<Fetch> due = new LinkedHashSet<>();

    /** The fillers beyond each partition's first, in the order of opening. */
    private final Set<CacheFiller> extra = new LinkedHashSet<>();

    private final Set<Partition> turnedAway = new LinkedHashSet<>();
    private long bytes;
    private boolean shrinking;

    BatchCache(Broker broker) {
        this.broker = broker;
        this.loop = broker.loop;
        this.budget = broker.budget;
        this.readAheads = new ReadAheads(loop, budget::limit);
        this.slowOpenings = new SlowOpenings(loop);
    }

    Partition partition(Claim claim) {
        Key key = new Key(
                claim.feed().id(),
                claim.stream(),
                claim.numbering().recoveries(),
                claim.numbering().gaps());
        Partition partition = partitions.computeIfAbsent(key, absent -> new Partition(this, claim));
        if (!key.gaps.isEmpty()) {
            withGaps.add(key);
        }
        partition.onEnd(claim.end());
        return partition;
    }

    /** Returns the counts of a partition's open shards, which it shares with the rest of its topic. */
    List<ShardEnds> shardsOf(Partition partition, ShardMap map) {
        Feed feed = partition.feed;
        int recoveries = partition.numbering.recoveries();
        Map<Integer, ShardEnds> byShard =
                ends.computeIfAbsent(new TopicKey(feed.id(), recoveries), absent -> new HashMap<>());
        return feed.partitionsOfKafka(partition.stream, map.now()).keySet().stream()
                .map(shard -> byShard.computeIfAbsent(shard, absent -> new ShardEnds(this, feed, shard, recoveries)))
                .toList();
    }

    ShardWatch watchOf(ShardEnds ends) {
        return watches.computeIfAbsent(
                new ShardKey(ends.shard, ends.recoveries), key -> new ShardWatch(this, key.shard, key.recoveries));
    }

    /** Tells a partition, if it is in use, that one of its shards has a new count. */
    void onCounted(int feed, int stream, int recoveries) {
        onCounted(new Key(feed, stream, recoveries, List.of()));
        for (Key key : withGaps) {
            if (key.feed == feed && key.stream == stream && key.recoveries == recoveries) {
                onCounted(key);
            }
        }
    }

    private void onCounted(Key key) {
        Partition partition = partitions.get(key);
        if (partition != null) {
            partition.endChecks.onCounted();
        }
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

    void onEncoded(Chunk chunk) {
        onGrown(chunk.size() + CHUNK_OVERHEAD_BYTES);
    }

    /** Makes room only in a later turn, since a fetch borrows its batches until its reply is written. */
    void onGrown(int more) {
        bytes += more;
        if (bytes > room() && !shrinking) {
            shrinking = true;
            loop.execute(this::shrink);
        }
    }

    void release(Chunk chunk) {
        bytes -= chunk.release() + CHUNK_OVERHEAD_BYTES;
    }

    /** Counts a further filler of a partition, or returns false if it must wait for its turn. */
    boolean admit(CacheFiller filler) {
        if (!extra.isEmpty() && extra.size() * CacheFiller.BYTES > budget.limit() / 2) {
            turnedAway.add(filler.partition);
            return false;
        }
        return extra.add(filler);
    }

    /** Returns whether a filler is counted as a further one of its partition. */
    boolean isFurther(CacheFiller filler) {
        return extra.contains(filler);
    }

    void forget(CacheFiller filler) {
        extra.remove(filler);
    }

    void sweep() {
        extra.stream()
                .filter(CacheFiller::hasHadItsTurn)
                .limit(turnedAway.size())
                .toList()
                .forEach(CacheFiller::close);
        turnedAway.clear();
        readAheads.sweep();
        shrink();
        partitions.values().removeIf(partition -> !partition.sweep());
        watches.values().removeIf(ShardWatch::isEmpty);
        withGaps.retainAll(partitions.keySet());
        ends.keySet()
                .retainAll(partitions.keySet().stream()
                        .map(key -> new TopicKey(key.feed, key.recoveries))
                        .collect(Collectors.toSet()));
    }

    private long room() {
        return Math.max(budget.limit() / 8, budget.limit() - budget.used() - extra.size() * CacheFiller.BYTES);
    }

    private void shrink() {
        shrinking = false;
        long room = room();
        long target = bytes > room ? room - room / 8 : room; // With some to spare, since ranking takes time.
        long oldBefore = loop.nowMicros() - KEEP_MICROS;
        List<Ranked> ranking = new ArrayList<>();
        partitions.values().forEach(partition -> partition.rank(ranking));
        ranking.sort(Comparator.comparingDouble(Ranked::distance).reversed());
        for (Ranked each : ranking) {
            boolean isStale = each.chunk.size() > 0
                    && each.chunk.encodedAtMicros() < loop.nowMicros() - FRESH_MICROS
                    && each.partition.isCompacted();
            if (bytes > target || isStale || (each.distance > room && each.chunk.encodedAtMicros() < oldBefore)) {
                each.partition.drop(each.chunk);
            }
        }
    }
}
