package braid.kafka.fetch;

import static java.util.Objects.requireNonNull;

import braid.host.Loop;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Bounds what the first fillers of all partitions read ahead of their consumers. One that starts behind needs a place
 * before it reads, and they take turns, topic by topic. One that is live needs none, but their queues share a limit: beyond
 * it the longest is closed, and comes back as one that is behind.
 */
final class ReadAheads {
    /** A filler that is behind makes its merger and its flows hold about as much again as it does. */
    private static final long PLACE_BYTES = 2 * CacheFiller.BYTES;

    private final Loop loop;
    private final LongSupplier budgetBytes;
    private final Set<CacheFiller> placed = new LinkedHashSet<>();
    /** By feed. The first feed has the next turn. */
    private final Map<Integer, Set<CacheFiller>> waiting = new LinkedHashMap<>();

    /** These have a quarter more places to themselves, which most give back at once. */
    private final Set<CacheFiller> waitingBriefly = new LinkedHashSet<>();

    private final Map<CacheFiller, Long> liveQueues = new LinkedHashMap<>();
    private long liveBytes;
    private boolean settling;

    ReadAheads(Loop loop, LongSupplier budgetBytes) {
        this.loop = loop;
        this.budgetBytes = budgetBytes;
    }

    /** Has a filler {@linkplain CacheFiller#read read} once it has a place. One that starts only moments behind goes first. */
    void await(CacheFiller filler, boolean recent) {
        (recent ? waitingBriefly : waiting.computeIfAbsent(filler.partition.feed.id(), feed -> new LinkedHashSet<>()))
                .add(filler);
        settleSoon();
    }

    boolean isWaiting(CacheFiller filler) {
        return waitingBriefly.contains(filler)
                || waiting.getOrDefault(filler.partition.feed.id(), Set.of()).contains(filler);
    }

    /** Hears of a filler's queue. One that has read all that is known to exist, and holds little of it, needs its place no more. */
    void onQueue(CacheFiller filler, long bytes, boolean caughtUp) {
        if (placed.contains(filler)) {
            if (!caughtUp) {
                return;
            }
            forget(filler);
        }
        Long before = bytes == 0 ? liveQueues.remove(filler) : liveQueues.put(filler, bytes);
        liveBytes += bytes - (before == null ? 0 : before);
        if (liveBytes > mostLiveBytes()) {
            settleSoon();
        }
    }

    void forget(CacheFiller filler) {
        if (placed.remove(filler)) {
            settleSoon();
        }
        waitingBriefly.remove(filler);
        waiting.computeIfPresent(
                filler.partition.feed.id(), (feed, line) -> line.remove(filler) && line.isEmpty() ? null : line);
        onQueue(filler, 0, false);
    }

    /** Ends the turns that others are waiting for. */
    void sweep() {
        List<CacheFiller> done = placed.stream()
                .filter(filler -> filler.hasHadItsTurn() || filler.isObstructed())
                .limit(waitingBriefly.size()
                        + waiting.values().stream().mapToLong(Set::size).sum())
                .toList();
        done.forEach(CacheFiller::close);
    }

    private long mostLiveBytes() {
        return budgetBytes.getAsLong() / 4;
    }

    /** Not at once, since a fetch may be going through the fillers. */
    private void settleSoon() {
        if (!settling) {
            settling = true;
            loop.execute(this::settle);
        }
    }

    private void settle() {
        settling = false;
        while (liveBytes > mostLiveBytes()) {
            liveQueues.entrySet().stream()
                    .max(Comparator.comparingLong(Map.Entry::getValue))
                    .orElseThrow()
                    .getKey()
                    .close();
        }
        long places = Math.max(1, budgetBytes.getAsLong() / 2 / PLACE_BYTES);
        while (placed.size() <= places + places / 4 && !waitingBriefly.isEmpty()) {
            CacheFiller next = waitingBriefly.iterator().next();
            waitingBriefly.remove(next);
            placed.add(next);
            next.read();
        }
        while (placed.size() < places && !waiting.isEmpty()) {
            int feed = waiting.keySet().iterator().next();
            Set<CacheFiller> line = requireNonNull(waiting.remove(feed));
            CacheFiller next = line.iterator().next();
            line.remove(next);
            if (!line.isEmpty()) {
                waiting.put(feed, line);
            }
            placed.add(next);
            next.read();
        }
    }
}
