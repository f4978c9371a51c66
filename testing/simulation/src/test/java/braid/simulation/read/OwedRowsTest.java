package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.OwedRows;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.metadata.Draft;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The test stands in for a source, which owes a table each live row that is erased. */
class OwedRowsTest extends Story {
    @Test
    void aSnapshotWaitsForTheRowsThatWereErasedBeforeItButNotForEverNewOnes() {
        start(3, 1, 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        edit(draft -> draft.put(OwedRows.KIND, debt(0).name(), debt(0)));
        pass(1);

        CompletableFuture<Reader> opening =
                cluster.operator.openReader(ReadOptions.feed("orders").from(Start.snapshot()));
        pass(4);
        assertThat(opening).isNotDone();

        for (int row = 1; row <= 4; row++) {
            OwedRows paid = debt(row - 1);
            OwedRows next = debt(row);
            edit(draft -> {
                draft.remove(OwedRows.KIND, paid.name());
                draft.put(OwedRows.KIND, next.name(), next);
            });
            pass(1);
        }

        assertThat(opening).isCompleted();
        opening.join().close();
    }

    private OwedRows debt(int row) {
        return new OwedRows(orders.id(), "shop", Bytes.utf8("row" + row), row);
    }

    private void edit(Consumer<Draft> change) {
        SimNode leader = leaderOf(Catalog.SHARD);
        world.await(CompletableFuture.completedFuture(leader.node().control().editor())
                .thenComposeAsync(editor -> editor.edit(change), leader.host.loop()));
    }
}
