package braid.shard.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.host.Loop;
import braid.model.BraidException;
import braid.shard.write.WriteGate.Pass;
import braid.shard.write.WriteGate.Source;
import braid.testing.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The gate in front of a pipe that saves 100 MB a second, first come first served. */
class WriteGateTest {
    private static final int MIB = 1 << 20;
    private static final int BYTES_A_MICRO = 100;
    private static final Source FLOOD = new Source("", 1);
    private static final Source HEALTHY = new Source("", 2);

    private final World world = new World(1);
    private final Loop loop = world.host("node").loop();
    private final Map<Source, Long> written = new HashMap<>();
    private final List<Source> heldBack = new ArrayList<>();
    private long syncMicros;
    private final WriteGate gate =
            new WriteGate(loop, () -> 2_000, () -> syncMicros, MIB, () -> 512L * MIB, (source, bytes, held) -> {
                written.merge(source, bytes, Long::sum);
                if (held) {
                    heldBack.add(source);
                }
            });

    private final long startedAt = loop.nowMicros();
    private long pipeFreeAt = startedAt;
    private long latencyMicros = 1_000;
    private long sessions;

    @Test
    void aLightWriterPassesAFloodThatStillFillsThePipe() {
        keepSending(FLOOD, 40, MIB);
        world.runFor(1_000_000);

        assertPasses(HEALTHY);
        assertThat(written.get(FLOOD)).isGreaterThan((loop.nowMicros() - startedAt) * BYTES_A_MICRO * 9 / 10);
        assertThat(heldBack).containsOnly(FLOOD);
    }

    @Test
    void anotherTokenPassesAFloodOfItsOwnTable() {
        keepSending(new Source("backfill", 1), 40, MIB);
        world.runFor(1_000_000);

        assertPasses(new Source("checkout", 1));
    }

    @Test
    void floodsGetEqualBytesWhateverTheirBatchesAndWriters() {
        keepSending(FLOOD, 40, MIB);
        keepSending(HEALTHY, 300, MIB / 16);
        world.runFor(5_000_000);

        assertThat((double) written.get(FLOOD) / written.get(HEALTHY)).isBetween(0.7, 1.4);
    }

    @Test
    void anOutsizeBatchKeepsItsRoomUntilItIsAnsweredHoweverSlowItIs() {
        latencyMicros = 2_000_000;
        send(FLOOD, 8 * MIB, wait -> {});
        world.runFor(1_000_000);

        assertRefusesOutsize();
        send(HEALTHY, MIB, wait -> {});
        world.runFor(3_000_000);
        gate.addSealing(40 * MIB);
        assertRefusesOutsize();
        gate.addSealing(-40 * MIB);
        send(HEALTHY, 8 * MIB, wait -> {});
        world.runFor(1_000_000);
        assertThat(written).containsEntry(HEALTHY, 9L * MIB);
    }

    @Test
    void aLongWayIsStillFilled() {
        latencyMicros = 200_000;
        keepSending(FLOOD, 40, MIB);
        world.runFor(20_000_000);

        assertThat(written.get(FLOOD)).isGreaterThan(20_000_000L * BYTES_A_MICRO * 8 / 10);
    }

    @Test
    void aSessionsBatchesKeepTheirOrderAcrossTables() {
        List<Integer> entered = new ArrayList<>();
        keepSending(FLOOD, 30, MIB);
        gate.offer(FLOOD, -1, MIB, loop.nowMicros(), (pass, waited) -> save(pass, MIB, () -> entered.add(1)));
        gate.offer(HEALTHY, -1, 10, loop.nowMicros(), (pass, waited) -> save(pass, 10, () -> entered.add(2)));
        world.runFor(1_000_000);

        assertThat(entered).containsExactly(1, 2);
    }

    @Test
    void aFloodIsRefusedWhileOthersStillHaveRoomToWait() {
        assertThatThrownBy(() -> IntStream.range(0, 100).forEach(i -> send(FLOOD, MIB, wait -> {})))
                .isInstanceOfSatisfying(
                        BraidException.class,
                        refusal -> assertThat(refusal.isRetryable()).isTrue());

        List<Long> waits = new ArrayList<>();
        send(HEALTHY, MIB, waits::add);
        world.runFor(250_000);
        assertThat(waits).hasSize(1);
    }

    @Test
    void aBatchThatIsNeverAnsweredDoesNotShutTheGate() {
        gate.offer(FLOOD, -1, 16 * MIB, loop.nowMicros(), (pass, waited) -> {});
        List<Long> waits = new ArrayList<>();
        send(FLOOD, MIB, waits::add);
        world.runFor(600_000);

        assertThat(waits).hasSize(1);
    }

    @Test
    void batchesThatWaitForASlowDiskKeepTheGateShut() {
        syncMicros = 300_000;
        gate.offer(FLOOD, -1, 16 * MIB, loop.nowMicros(), (pass, waited) -> {});
        List<Long> waits = new ArrayList<>();
        send(FLOOD, MIB, waits::add);
        world.runFor(1_500_000);
        assertThat(waits).isEmpty();

        world.runFor(300_000);
        assertThat(waits).hasSize(1);
    }

    @Test
    void aWaiterThatIsWithdrawnNeverEnters() {
        keepSending(FLOOD, 30, MIB);
        List<Pass> entered = new ArrayList<>();
        WriteGate.Waiter waiter = (pass, waited) -> entered.add(pass);
        gate.offer(FLOOD, -1, MIB, loop.nowMicros(), waiter);
        gate.withdraw(waiter::equals);
        world.runFor(1_000_000);

        assertThat(entered).isEmpty();
    }

    /** The flood alone would make it wait 400 ms. Its first writes find the gate as wide as it is without light writers. */
    private void assertPasses(Source source) {
        List<Long> waits = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            send(source, 2_000, waits::add);
            world.runFor(5_000);
        }
        assertThat(waits).allMatch(wait -> wait < 200_000);
        assertThat(waits.subList(100, waits.size())).allMatch(wait -> wait < 50_000);
    }

    /** Starts writers that each send their next batch once the last is saved. */
    private void assertRefusesOutsize() {
        assertThatThrownBy(() -> send(HEALTHY, 8 * MIB, wait -> {}))
                .hasMessageContaining("no memory for another large value");
    }

    private void keepSending(Source source, int writers, int bytes) {
        for (int i = 0; i < writers; i++) {
            send(source, bytes, wait -> keepSending(source, 1, bytes));
        }
    }

    private void send(Source source, int bytes, Consumer<Long> onSaved) {
        long sentAt = loop.nowMicros();
        gate.offer(
                source,
                ++sessions,
                bytes,
                sentAt,
                (pass, waited) -> save(pass, bytes, () -> onSaved.accept(loop.nowMicros() - sentAt)));
    }

    private void save(Pass pass, int bytes, Runnable then) {
        pipeFreeAt = Math.max(pipeFreeAt, loop.nowMicros()) + bytes / BYTES_A_MICRO;
        loop.schedule(pipeFreeAt + latencyMicros - loop.nowMicros(), () -> {
            gate.leave(pass, true, loop.nowMicros());
            then.run();
        });
    }
}
