package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.link.Futures;
import braid.shard.loss.Anchor;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A backup is restored at other addresses, while the cluster runs on at those that its catalog has. */
class RehearsalTest {
    private static final List<String> FOUNDERS = List.of("drill0:7400", "drill1:7400", "drill2:7400");

    private final TestCluster live = TestCluster.of(3);
    private final List<String> real;
    private final BraidClient tester;

    RehearsalTest() throws IOException {
        live.await(live.admin.createTable("orders", 48, "", 1));
        real = live.write("orders", "real", 20);
        live.runFor(1_000);
        live.kill(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            SimDisk disk = live.world.host("drill" + node).disk();
            disk.copyIn(live.host(node).disk().copy());
            Anchor.nameRestore(disk, "drill");
            live.start(node);
        }
        live.awaitReady();
        SimHost host = live.world.host("tester");
        tester = BraidClient.builder()
                .servers(FOUNDERS.get(0))
                .loop(host.loop(), host.network())
                .build();
    }

    @Test
    void writesWaitForTheRehearsalAndNeverReachTheLiveCluster() {
        start(0, 1);
        CompletableFuture<?> written = Futures.all(IntStream.range(0, 60)
                .mapToObj(key -> tester.writer().put("orders", "test" + key, "v"))
                .toList());
        live.runFor(10_000);
        assertThat(live.readAll("orders")).containsExactlyInAnyOrderElementsOf(real);

        start(2);
        live.await(written);
        assertThat(live.readAll("orders")).containsExactlyInAnyOrderElementsOf(real);
    }

    @Test
    void liveNodesDoNotKeepTheRehearsalFromARecovery() {
        start(0);
        live.await(ForcedRecovery.ofAll(tester.admin()));
        live.await(tester.writer().put("orders", "test", "v"));

        assertThat(live.refusals).isEmpty();
        assertThat(live.readAll("orders")).containsExactlyInAnyOrderElementsOf(real);
    }

    @Test
    void anEmptyLiveFounderDoesNotJoinTheRehearsal() {
        start(0, 1);
        live.kill(0, 1);
        live.wipe(2);
        live.start(2);
        live.runFor(8_000);
        assertThat(live.copy(2).cluster()).isZero();

        IntStream.of(0, 1).forEach(live::start);
        live.awaitReady();
        assertThat(live.refusals).isEmpty();
        assertThat(live.readAll("orders")).containsExactlyInAnyOrderElementsOf(real);
    }

    private void start(int... nodes) {
        for (int node : nodes) {
            live.start(live.world.host("drill" + node), live.config(node, FOUNDERS.get(node), FOUNDERS));
        }
        live.runFor(5_000);
    }
}
