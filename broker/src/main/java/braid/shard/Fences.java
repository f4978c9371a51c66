package braid.shard;

import braid.catalog.Catalog;
import braid.model.Feed;
import braid.model.Owners;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.shard.ShardProtocol.Fence;
import braid.shard.ShardProtocol.Fencing;
import braid.shard.ShardProtocol.ReadRegisters;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.ShardProtocol.UpdateRegisters;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A fence is a register in a stream's home shard, and stands at the stamp of the entry that set it. So the first for a
 * proposal stands, and it outlives retention.
 *
 * <p>When a stream gets a new fence, and when old layouts are dropped, its earlier fences are merged into the last, which
 * then stands at the very beginning. So a merger that has missed any of them still waits. A dropped feed's fences are
 * removed, and {@link DroppedFeeds} stands for them.
 */
public final class Fences {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    private static final String PREFIX = "fence/";
    private static final int MAX_REMOVED_AT_ONCE = 8192;
    private static final Bytes MERGED = Bytes.of(new byte[] {1});

    private Fences() {}

    /** Returns what the keys of a stream's fences start with. */
    public static String prefix(int feed, int stream) {
        return prefix(feed) + stream + "/";
    }

    /** Returns how far a stream's merger may go. */
    public static long limit(Registers registers, Fencing fencing) {
        return DroppedFeeds.in(registers).contains(fencing.feed())
                ? Stamps.NONE
                : limit(registers.under(prefix(fencing.feed(), fencing.stream())), fencing.settled());
    }

    /** Returns how far a merger may go that knows the outcome of proposals up to {@code settled}. */
    public static long limit(List<Registers.Register> fences, long settled) {
        long limit = NO_LIMIT;
        for (Registers.Register fence : fences) {
            if (proposalOf(fence) > settled) {
                limit = Math.min(limit, MERGED.equals(fence.value()) ? Stamps.NONE : fence.stamp());
            }
        }
        return limit;
    }

    /** Merges, for each stream of a feed with this home, the fences up to a proposal that has been decided. */
    public static CompletableFuture<Stamped> mergeThrough(Leaders leaders, int home, int feed, long proposal) {
        return leaders.call(new ReadRegisters(home, prefix(feed)))
                .thenCompose(read -> leaders.call(new UpdateRegisters(home, merging(read.registers(), proposal))));
    }

    /** Returns, by feed, the last proposal that has a fence in a shard. */
    public static SortedMap<Integer, Long> lastProposals(Registers registers) {
        SortedMap<Integer, Long> last = new TreeMap<>();
        registers.under(PREFIX).forEach(fence -> last.merge(feedOf(fence.key()), proposalOf(fence), Math::max));
        return last;
    }

    /** Returns the highest id of a feed that has or had a fence in a shard, or 0. */
    public static int lastFeed(Registers registers) {
        return lastProposals(registers).keySet().stream()
                .reduce(DroppedFeeds.in(registers).last(), Math::max);
    }

    /**
     * Removes the fences of dropped feeds. They are listed before the catalog is asked, so a new feed's are safe. A feed
     * whose drop a recovered catalog has lost gets fences again.
     */
    public static CompletableFuture<?> sweep(Shard shard, Catalog catalog) {
        List<String> suspects = shard.registers().under(PREFIX).stream()
                .map(Registers.Register::key)
                .filter(key -> catalog.feed(feedOf(key)) == null)
                .limit(MAX_REMOVED_AT_ONCE)
                .toList();
        if (suspects.isEmpty() && revivedIn(shard, catalog).isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return catalog.refresh().thenCompose(fresh -> {
            List<String> dropped = suspects.stream()
                    .filter(key -> catalog.feed(feedOf(key)) == null)
                    .toList();
            List<Feed> revived = revivedIn(shard, catalog);
            List<Registers.Put> puts = new ArrayList<>();
            dropped.forEach(key -> puts.add(new Registers.Put(key, Registers.Put.ANY, null)));
            revived.forEach(feed ->
                    puts.addAll(standIns(feed, shard.id(), catalog.shardMap().now())));
            if (!dropped.isEmpty() || !revived.isEmpty()) {
                int highest = dropped.stream().mapToInt(Fences::feedOf).max().orElse(0);
                puts.add(DroppedFeeds.in(shard.registers()).through(highest, catalog));
            }
            return shard.update(puts)
                    .thenCompose(removed -> sweep(shard, catalog).thenAccept(swept -> {}));
        });
    }

    /** Returns the keys of the fences of the streams whose homes lie in some slots. */
    public static List<String> bequest(Registers registers, long from, long to, Catalog catalog) {
        return registers.under(PREFIX).stream()
                .map(Registers.Register::key)
                .filter(key -> {
                    Feed feed = catalog.feed(feedOf(key));
                    if (feed == null) {
                        return false;
                    }
                    int stream = Integer.parseInt(key, prefix(feed.id()).length(), key.lastIndexOf('/'), 10);
                    return stream >= feed.homes().size()
                            || (feed.homeSlot(stream) >= from && feed.homeSlot(stream) < to);
                })
                .toList();
    }

    /** Returns the puts that make such fences stand at the very beginning of a successor. */
    public static List<Registers.Put> inherit(List<String> keys) {
        return keys.stream()
                .map(key -> new Registers.Put(key, Registers.Put.ANY, MERGED))
                .toList();
    }

    private static List<Feed> revivedIn(Shard shard, Catalog catalog) {
        DroppedFeeds dropped = DroppedFeeds.in(shard.registers());
        return catalog.feeds().stream()
                .filter(feed -> dropped.contains(feed.id()))
                .toList();
    }

    /** Returns merged fences in the place of any that a feed has had in a shard. */
    private static List<Registers.Put> standIns(Feed feed, int home, Owners owners) {
        return IntStream.range(0, feed.homes().size())
                .filter(stream -> feed.settled() > 0 && owners.shardAt(feed.homeSlot(stream)) == home)
                .mapToObj(stream ->
                        new Registers.Put(prefix(feed.id(), stream) + feed.settled(), Registers.Put.ANY, MERGED))
                .toList();
    }

    /** A feed has one open proposal at most, so all before this one are decided. */
    static CompletableFuture<Stamped> place(Shard home, Fence fence) {
        List<Registers.Put> placed = new ArrayList<>();
        List<Registers.Put> puts = new ArrayList<>();
        for (int stream : fence.streams()) {
            String prefix = prefix(fence.feed(), stream);
            puts.addAll(merging(home.registers().under(prefix), fence.proposal() - 1));
            placed.add(new Registers.Put(prefix + fence.proposal(), Registers.Put.KEEP_FIRST, Bytes.EMPTY));
        }
        puts.addAll(placed);
        return home.update(puts)
                .thenApply(stamp -> {
                    home.span().requireReaching(stamp); // Its successor may not get a later fence.
                    return stamp;
                })
                .thenApply(stamp -> new Stamped(placed.stream()
                        .map(put -> home.registers().get(put.key()))
                        .mapToLong(register -> register == null ? stamp : register.stamp())
                        .max()
                        .orElse(stamp)));
    }

    /** Returns the puts that merge each stream's fences up to a decided proposal. They are safe to repeat, also late. */
    private static List<Registers.Put> merging(List<Registers.Register> fences, long proposal) {
        List<Registers.Register> newestFirst = fences.stream()
                .filter(fence -> proposalOf(fence) <= proposal)
                .sorted(Comparator.comparingLong(Fences::proposalOf).reversed())
                .toList();
        Set<String> streams = new HashSet<>();
        List<Registers.Put> puts = new ArrayList<>();
        for (Registers.Register fence : newestFirst) {
            boolean isLast = streams.add(fence.key().substring(0, fence.key().lastIndexOf('/')));
            puts.add(new Registers.Put(fence.key(), Registers.Put.ANY, isLast ? MERGED : null));
        }
        return puts;
    }

    private static String prefix(int feed) {
        return PREFIX + feed + "/";
    }

    private static int feedOf(String key) {
        return Integer.parseInt(key, PREFIX.length(), key.indexOf('/', PREFIX.length()), 10);
    }

    private static long proposalOf(Registers.Register fence) {
        return Long.parseLong(fence.key().substring(fence.key().lastIndexOf('/') + 1));
    }
}
