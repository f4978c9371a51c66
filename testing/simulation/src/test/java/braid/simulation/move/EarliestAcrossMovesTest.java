package braid.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.RangeMove;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Moves;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.Table;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimReader;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Readers that began at the earliest change, and read on after retention has emptied an ended shard and it has been retired. */
class EarliestAcrossMovesTest extends Story {
    @Test
    void oneThatWasStillOwedAChangeOfTheRetiredShardIsTold() {
        startAndMoveAfter(0);
        Cursor begun = earliest();
        await(() -> map().range(0) == null);
        save("later");

        assertRefused(ErrorCode.CURSOR_EXPIRED, () -> keysAfter(begun));
    }

    @Test
    void oneThatBeganAfterItsChangesWereGoneReadsOn() {
        startAndMoveAfter(15);
        Cursor begun = earliest();
        await(() -> map().range(0) == null);
        save("later");

        assertThat(keysAfter(begun)).containsExactly("later");
        assertThat(keysAfter(earliest())).containsExactly("later");
    }

    @Test
    void oneThatIsOwedNothingOfAPartitionIsNotToldOfItsTrimsInAnotherStream() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(8)), SMALL.withMoves(Moves.ON)), 20, 2);
        String key = keyOfStream(0);
        save(key);
        world.await(cluster.operator.admin().moveShards(List.of(0), 1, List.of()));
        saveUntilTrimmed(key);
        Cursor last = readToEnd(reader(0)).cursors.get(0);
        world.await(move(key, 1));
        saveUntilTrimmed(key);

        SimReader resumed = readToEnd(reader(0).after(last));

        assertThat(resumed.failure()).isNull();
    }

    private void saveUntilTrimmed(String key) {
        long stamp = save(key).position().stamp();
        await(() -> cluster.replicasOf(1).stream()
                .allMatch(node ->
                        SimCluster.shardOn(node, 1).logs().history().trims().highest() >= stamp));
    }

    private void startAndMoveAfter(int seconds) {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(8)), SMALL.withMoves(new Moves(false, 20_000_000))), 20, 1);
        save("old");
        pass(seconds);
        RangeMoves.start(
                cluster, List.of(0), List.of(new RangeMove.Successor(0, Table.SLOTS_PER_SHARD, List.of(0, 1, 2))));
        await(() -> map().isOpen(1));
    }

    private Cursor earliest() {
        try (Reader reader = world.await(
                cluster.operator.openReader(ReadOptions.feed("orders").from(Start.earliest())))) {
            return reader.start().get(0);
        }
    }

    private List<String> keysAfter(Cursor cursor) {
        return read(ReadOptions.feed("orders").from(Start.after(cursor)).untilNow()).stream()
                .map(Change::keyText)
                .toList();
    }

    private ShardMap map() {
        return leaderOf(Catalog.SHARD).node().context().catalog().shardMap();
    }
}
