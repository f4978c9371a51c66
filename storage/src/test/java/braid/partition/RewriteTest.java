package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;

import braid.history.History;
import braid.history.Manifest;
import braid.history.StoredHistory;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.TableStamps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Files are written again without a trimmed table, while others read them. */
class RewriteTest {
    private static final long CLICKS = PartitionIds.of(1, 0);
    private static final long ORDERS = PartitionIds.of(2, 0);

    @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
    void aFileThatIsReplacedUnderAReaderIsNotTakenForDamaged(@ForAll long seed) {
        TestingShard shard = withClicksTrimmed(seed);
        History history = shard.logs.history();
        long before = history.bytesStored();
        PartitionSet orders = PartitionSet.of(ORDERS);

        history.rewriter().rewriteDue(table -> false, true);
        for (int i = 0; i < 30; i++) {
            assertThat(shard.read(orders, Position.START, 1))
                    .isEqualTo(shard.twin.read(orders, Position.START, shard.stamp));
        }
        shard.settle();

        assertThat(history.damage()).isEmpty();
        assertThat(history.bytesStored()).isLessThan(before * 3 / 4);
    }

    @Test
    void salvagePassesOverFilesThatLackATableWhoseTrimItsCheckpointLacks() throws IOException {
        TestingShard shard = withClicksTrimmed(1);
        shard.logs.history().rewriter().rewriteDue(table -> false, true);
        long trimmed = shard.stamp;
        shard.writeWindows(2, CLICKS, ORDERS);
        Manifest now = shard.logs.history().durable();
        Manifest unaware = new Manifest(
                now.version(),
                now.through(),
                now.openStart(),
                now.openWindows(),
                now.openFirstStamp(),
                TableStamps.NONE,
                now.endPositions());

        for (Manifest manifest : List.of(now, unaware)) {
            List<Piece> salvaged = new ArrayList<>();
            new StoredHistory(shard.disk(), TestingShard.ID, manifest)
                    .read(PartitionIds.table(CLICKS), 0, salvaged::add);
            assertThat(Piece.runsOf(salvaged))
                    .hasSize(2)
                    .isEqualTo(shard.twin.read(PartitionSet.of(CLICKS), Position.endOf(trimmed), shard.stamp));
        }
    }

    private static TestingShard withClicksTrimmed(long seed) {
        TestingShard shard = new TestingShard(seed, 3);
        shard.writeWindows(12, CLICKS, ORDERS);
        TableStamps trim = TableStamps.of(0, Map.of(PartitionIds.table(CLICKS), shard.stamp));
        shard.apply(logs -> logs.trim(trim));
        shard.seal(false);
        shard.settle();
        shard.world.await(shard.logs.history().sizes().measure());
        return shard;
    }
}
