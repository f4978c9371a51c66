package braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Feed;
import braid.model.Limits;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WriteBufferTest {
    private static final Destination TABLE = new Destination(
            Feed.create(1, 7, "t", List.of(Table.create(1, "t", 1, "", 1, 1)), List.of(), 1),
            CompletableFuture::new,
            lost -> {});

    private final WriteBuffer buffer = new WriteBuffer(1 << 20);
    private OpenShards shards = new OpenShards(ShardMap.founding(1).ranges());

    @Test
    void writesToOneShardAreJoinedWhileTheyFitTheSmallestBatch() {
        for (int i = 0; i < 20; i++) {
            add(TABLE, 1000);
        }
        assertThat(drainCounts()).containsExactly(8, 8, 4);
    }

    @Test
    void noWriteJoinsThoseThatTheLoopHasTaken() {
        add(TABLE, 10);
        List<PendingWrites> taken = buffer.drain();
        add(TABLE, 10);

        assertThat(taken.get(0).results).hasSize(1);
        assertThat(drainCounts()).containsExactly(1);
    }

    @Test
    void noWritePassesOneWhoseTableWasNotYetKnown() {
        add(TABLE, 10);
        add(null, 10);
        add(TABLE, 10);
        add(TABLE, 10);

        assertThat(drainCounts()).containsExactly(1, 1, 2);
    }

    @Test
    void noWritePassesOneThatWasPlacedAmongOtherShards() {
        OpenShards first = shards;
        add(TABLE, 10);
        shards = new OpenShards(List.of(new ShardRange(2, 0, Table.SLOTS_PER_SHARD, 5, ShardRange.OPEN)));
        add(TABLE, 10);
        shards = first;
        add(TABLE, 10);

        assertThat(drainCounts()).containsExactly(1, 1, 1);
    }

    private void add(@Nullable Destination found, int valueBytes) {
        Bytes value = Bytes.of(new byte[valueBytes]);
        buffer.add(
                PendingWrites.of(
                        new FlushInterval.Share(),
                        "t",
                        found,
                        shards,
                        Bytes.utf8("key"),
                        value,
                        List.of(),
                        Limits.VALUE_BYTES),
                false);
    }

    private List<Integer> drainCounts() {
        return buffer.drain().stream().map(writes -> writes.results.size()).toList();
    }
}
