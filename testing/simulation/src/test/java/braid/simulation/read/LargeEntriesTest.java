package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.NamedWriter;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.compaction.CompactionProtocol.SnapshotRows;
import braid.config.NodeConfig.Policy;
import braid.model.Piece;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeEntriesTest extends Story {
    private static final int SHARDS = 24;
    private static final int VALUES = 48;
    private static final int TEAMS = 20;
    private static final long SLOW_MICROS = 200_000;

    /** A large entry of each shard for each team would be hundreds of megabytes. */
    @Test
    void mergersOfManyFeedsShareOneBudgetAndAllGetTheirTurn() {
        start(new Plan(1, SHARDS, Policy.DEFAULT, tuning(1 << 20, 4, 64 << 10, 16 << 20)), 240, 1);
        List<Write> writes = new ArrayList<>();
        for (int i = 0; i < VALUES; i++) {
            writes.add(writer.write(orders, keyIn(i % SHARDS), world.noise(700_000)));
            world.runUntil(writer::isDone);
        }
        List<String> keys = writes.stream()
                .sorted(Comparator.comparing(Write::position))
                .map(write -> write.key().text())
                .toList();
        BraidClient client = cluster.client(cluster.newHost("teams"));
        IntStream.range(0, TEAMS).forEach(team -> cluster.createFeed("team" + team, List.of("orders"), List.of(), 1));
        AtomicLong most = new AtomicLong();
        network.intercept((from, to, envelope, forward) -> {
            most.accumulateAndGet(node(0).counter("merger_bytes"), Math::max);
            forward.accept(envelope, 0);
        });

        List<Reader> readers = IntStream.range(0, TEAMS)
                .mapToObj(team -> client.openReader(
                        ReadOptions.feed("team" + team).from(Start.earliest()).bufferBytes(64 << 10)))
                .toList()
                .stream()
                .map(world::await)
                .toList();
        pass(3);

        for (Reader reader : readers) {
            List<String> read = new ArrayList<>();
            world.runUntil(() -> {
                for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                    batch.forEach(change -> read.add(change.keyText()));
                }
                return read.size() >= VALUES;
            });
            assertThat(read).isEqualTo(keys);
        }
        assertThat(most.get()).isBetween(1L << 20, 64L << 20);
    }

    @Test
    void snapshotsAskForOutsizeRowsOnlyAsTheyHaveRoom() {
        int streams = 18;
        start(3, 1, 180, streams);
        world.await(cluster.operator.admin().keepLatest("orders"));
        NamedWriter named = world.await(cluster.operator.openNamedWriter("large"));
        Bytes value = Bytes.utf8(world.noise(5 << 20));
        List<String> keys =
                IntStream.range(0, streams).mapToObj(this::keyOfStream).sorted().toList();
        for (String key : keys) {
            named.put("orders", Bytes.utf8(key), value, Bytes.utf8(key));
            world.await(named.flush());
        }
        cluster.nodes.forEach(node -> node.host.setHeapBytes(256 << 20));
        Map<String, Integer> underWay = new HashMap<>();
        AtomicLong most = new AtomicLong();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof SnapshotRows rows && Piece.outsizeBytesOf(rows.pieces()) > 0) {
                most.accumulateAndGet(underWay.merge(to, 1, Integer::sum), Math::max);
                node(0).host.loop().schedule(SLOW_MICROS, () -> underWay.merge(to, -1, Integer::sum));
                forward.accept(envelope, SLOW_MICROS);
            } else {
                forward.accept(envelope, 0);
            }
        });

        List<Change> rows = read(ReadOptions.feed(changes.name())
                .streams(IntStream.range(0, streams).toArray())
                .from(Start.snapshot())
                .untilNow());

        network.intercept(null);
        assertThat(rows).extracting(Change::keyText).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(rows).allMatch(row -> value.equals(row.value()));
        assertThat(most).as("the most rows on their way to one node").hasValue(1);
    }
}
