package braid.proxy;

import braid.host.Loop;
import braid.protocol.LeaderTime;
import braid.protocol.WriteProtocol.NewLeader;
import java.util.ArrayDeque;
import java.util.List;
import org.agrona.collections.Int2IntHashMap;

/**
 * The changes of leader that a proxy has just seen, which go out with its answers. A leader refuses a deadline of an earlier
 * tenure. So without them, every writer would have to send one batch twice to each shard that has a new leader.
 */
final class LeaderNews {
    /** The age of a time shortens the life of the copies that are reckoned from it. */
    private static final long FRESH_MICROS = 200_000;

    private record Item(long number, long at, NewLeader leader, boolean secondHand) {}

    private final Loop loop;
    private final Int2IntHashMap tenures = new Int2IntHashMap(LeaderTime.UNKNOWN.tenure());
    private final ArrayDeque<Item> fresh = new ArrayDeque<>();
    private long count;

    LeaderNews(Loop loop) {
        this.loop = loop;
    }

    /** What another proxy has passed on goes to writers alone, so it cannot circle. */
    void onTime(int shard, LeaderTime time, boolean secondHand) {
        if (tenures.get(shard) != time.tenure() && time.tenure() != LeaderTime.UNKNOWN.tenure()) {
            tenures.put(shard, time.tenure());
            dropStale();
            fresh.add(new Item(++count, loop.nowMicros(), new NewLeader(shard, time), secondHand));
        }
    }

    long count() {
        return count;
    }

    /** Returns what is new to a sender that was last answered at an earlier {@link #count}. */
    List<NewLeader> since(long earlierCount, boolean forAWriter) {
        if (earlierCount == count) {
            return List.of();
        }
        dropStale();
        return fresh.stream()
                .filter(item -> item.number > earlierCount && (forAWriter || !item.secondHand))
                .map(Item::leader)
                .toList();
    }

    private void dropStale() {
        while (!fresh.isEmpty() && loop.nowMicros() - fresh.element().at > FRESH_MICROS) {
            fresh.remove();
        }
    }
}
