package braid.simulation.layout;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Feed;
import braid.model.HandOffIndex;
import braid.model.Layout;
import braid.model.Position;
import braid.protocol.GroupProtocol.Lag;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.Counted;
import braid.simulation.Story;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A feed keeps its layouts for as long as their changes. They must not make each of its readers larger or slower. */
class OldLayoutsTest extends Story {
    private static final int STREAMS = 1_000;

    @Test
    void aClientsReadersOfAFeedShareItsLayouts() {
        start(1, 4, 100, 4);
        BraidClient client = cluster.client(cluster.newHost("team"));
        Feed first = world.await(client.openReader(ReadOptions.feed("changes"))).feed();
        assertThat(world.await(client.openReader(ReadOptions.feed("changes"))).feed())
                .isSameAs(first);

        world.await(client.admin().resize("changes", 6));
        Feed resized =
                world.await(client.openReader(ReadOptions.feed("changes"))).feed();
        assertThat(resized.streams()).isEqualTo(6);
        assertThat(resized.layouts().get(0)).isSameAs(first.layout());
    }

    @Test
    void movesOfOtherStreamsDoNotAddToTheCostOfOpeningOne() {
        start(1, 4, 4 * STREAMS, STREAMS);
        long before = bytesToOpen(STREAMS) - bytesToOpen(1);
        String key = keyOfStream(0);
        for (int i = 1; i <= 300; i++) {
            world.await(move(key, i % 2));
        }
        assertThat(bytesToOpen(STREAMS) - bytesToOpen(1)).isLessThan(before * 3 / 2);
    }

    @Test
    void anIndexFindsTheHandOffsThatItsFeedDoes() {
        start(1, 4, 100, 4);
        HandOffIndex index = null;
        for (int streams : List.of(7, 3, 12, 11, 2, 5)) {
            world.await(cluster.operator.admin().resize("changes", streams));
            world.await(move("key" + streams, 1));
            Feed feed = world.await(cluster.operator.describe("changes"));
            index = new HandOffIndex(feed, index);
            for (Layout layout : feed.layouts()) {
                Position at = Position.endOf(layout.since());
                for (int stream = 0; stream < feed.homes().size(); stream++) {
                    assertThat(index.next(stream, at)).isEqualTo(feed.nextHandOff(stream, at));
                    assertThat(index.lastBelow(stream, layout.since() + 1))
                            .isEqualTo(feed.lastHandOffBelow(stream, layout.since() + 1));
                }
            }
        }
    }

    @Test
    void movesOfOtherStreamsAddNoCountsToAGroupsLag() {
        start(3, 4, 400, 64);
        String key = keyOfStream(0);

        assertThat(countsToShowAGroupBehind(50, i -> key, round -> move(key, round % 2)).sent)
                .isLessThan(64 * 50 / 2);
    }

    @Test
    void theLagOfAGroupBehindManyResizesIsCountedAStepAtATime() {
        start(3, 4, 400, 64);

        Counts counts = countsToShowAGroupBehind(
                80,
                i -> "key" + world.random().nextInt(),
                round -> cluster.operator.admin().resize("changes", round % 2 == 0 ? 64 : 40));

        assertThat(counts.mostOpen).isBetween(1, 1_024);
    }

    @Test
    void aGroupWhoseLagTakesTooLongToCountCanStillBeSought() {
        start(3, 4, 400, 64);
        world.await(cluster.operator.groups().checkpoints("old", "changes", Start.earliest()));
        for (int round = 1; round <= 200; round++) {
            world.await(cluster.operator.admin().resize("changes", round % 2 == 0 ? 64 : 40));
        }
        network.intercept(
                (from, to, envelope, wire) -> wire.accept(envelope, envelope.message() instanceof Count ? 400_000 : 0));

        assertThat(world.await(cluster.operator.groups().show("old")).streams())
                .anyMatch(stream -> stream.lag().problem().contains("too many moves"));
        assertThat(world.await(cluster.operator.groups().seek("old", Start.latest()))
                        .streams())
                .allMatch(stream -> stream.lag().equals(Lag.NONE));
    }

    private static final class Counts {
        int sent;
        int answered;
        int mostOpen;
    }

    /** Also checks the lag, whose oldest change comes long after the checkpoints. */
    private Counts countsToShowAGroupBehind(
            int rounds, IntFunction<String> keys, IntFunction<CompletableFuture<?>> reshape) {
        world.await(cluster.operator.groups().checkpoints("old", "changes", Start.earliest()));
        pass(5);
        world.await(reshape.apply(1));
        long firstSavedAt = world.nowMicros();
        for (int round = 2; round <= rounds; round++) {
            save(5, keys);
            world.await(reshape.apply(round));
        }
        Counts counts = new Counts();
        network.intercept((from, to, envelope, wire) -> {
            counts.sent += envelope.message() instanceof Count ? 1 : 0;
            counts.answered += envelope.message() instanceof Counted ? 1 : 0;
            counts.mostOpen = Math.max(counts.mostOpen, counts.sent - counts.answered);
            wire.accept(envelope, 0);
        });
        long ageMillis = (world.nowMicros() - firstSavedAt) / 1_000;
        var lags = world.await(cluster.operator.groups().show("old")).streams().stream()
                .map(each -> each.lag())
                .toList();
        assertThat(lags.stream().mapToLong(lag -> lag.changes()).sum()).isEqualTo(5L * (rounds - 1));
        assertThat(lags.stream().mapToLong(lag -> lag.millis()).max().orElseThrow())
                .isBetween(ageMillis - 100, (world.nowMicros() - firstSavedAt) / 1_000 + 600);
        return counts;
    }

    /** Comparing two layouts allocates, which unlike time does not depend on the machine. */
    private long bytesToOpen(int streams) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        try (Reader reader = world.await(cluster.operator.openReader(ReadOptions.feed("changes")
                .streams(IntStream.range(0, streams).toArray())
                .from(Start.latest())))) {
            Set<Integer> served = new HashSet<>();
            world.runUntil(() -> {
                for (var batch = reader.poll(); batch != null; batch = reader.poll()) {
                    served.add(batch.stream());
                }
                return served.size() == streams;
            });
        }
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
