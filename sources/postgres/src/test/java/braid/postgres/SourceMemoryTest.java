package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static braid.postgres.CapturedChange.Op.READ;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A source takes nothing large while others have the budget, and goes on exactly once there is room. */
final class SourceMemoryTest extends SourceFixture {
    private static final String ORDERS = "public.orders";

    @BeforeEach
    void makeOrders() throws Exception {
        memory = SourceMemory.of(() -> 8 << 20);
        sql("create table orders (id int primary key, n int, receipt text, note text);"
                + "alter table orders alter receipt set storage external");
    }

    @Test
    void aCopyWaitsForItsTurnWhileLiveChangesGoOn() throws Exception {
        sql("insert into orders values (1)");
        try (Budget.Hold others = memory.chunks().newHold()) {
            others.take(8 << 20);
            create();
            startCapture();
            hearAll();
            sql("insert into orders values (2)");
            hearAll();
            hearAll();
            assertThat(sink.changes(ORDERS, CREATE, READ))
                    .extracting(MemorySink.Saved::op)
                    .containsExactly(CREATE);
        }

        assertCopied(ORDERS);
    }

    @Test
    void largeRowsHaveRoomWhileTheyAreHandedOverAndNoLonger() throws Exception {
        follow();
        sink.watcher = change -> assertThat(hasRoomIn(memory.messages())).isEqualTo(change.value().length < 1000);

        sql("insert into orders select n, 0, repeat('x', n % 2 * (300000 + n)) from generate_series(1, 40) n");

        assertCopied(ORDERS);
    }

    @Test
    void updatesInPartEndRightWithoutRoomForTheirValuesOrKeys() throws Exception {
        sql("insert into orders select n, 0, repeat('x', 2100) from generate_series(1, 4000) n");
        follow();
        try (Budget.Hold others = memory.notes().newHold()) {
            others.take(8 << 20);
            for (int round = 0; round < 3; round++) {
                sql("update orders set n = n + 1, note = repeat(n::text, 1000)");
            }

            assertCopied(ORDERS);
            assertThat(sink.changes(ORDERS, CapturedChange.Op.SWEEP))
                    .as("copies")
                    .hasSizeGreaterThan(1);
        }
    }

    @Test
    void aWindowKeepsNoMoreValuesThanFit() throws Exception {
        follow();
        Table table = sink.checkpoint().tables().get(ORDERS);
        Chunk.Request request = new Chunk.Request(table, List.of(), List.of(), new Visibility.Demand(0, Set.of()));
        Row large = new Row(
                table.layout(), new String[] {"1", "1", null, "x".repeat(100_000)}, BitSet.valueOf(new long[] {4}));
        List<List<String>> keys =
                IntStream.range(0, 1000).mapToObj(id -> List.of("" + id)).toList();

        try (Window window = new Window(request, memory.notes())) {
            keys.forEach(key -> window.onUpdatedInPart(key, large));

            assertThat(keys.stream().filter(key -> !window.isSpoiled() && !window.wasReplaced(key)))
                    .hasSizeLessThan(20);
        }
        assertThat(hasRoomIn(memory.notes())).isTrue();
    }

    private static boolean hasRoomIn(Budget budget) {
        try (Budget.Hold probe = budget.newHold()) {
            return probe.tryResize(1);
        }
    }
}
