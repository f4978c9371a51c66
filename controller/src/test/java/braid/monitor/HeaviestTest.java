package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.Use;
import braid.protocol.Use.Resource;
import braid.protocol.Use.Tenant;
import braid.wire.Bytes;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class HeaviestTest {
    @Test
    void theDoctorAndTheMetricsNameTheHeaviestTableAndGroupForAsLongAsTheyAreBusy() {
        Ward ward = new Ward(3);
        ward.world.await(ward.client.admin().createTable("notes", 4));
        ward.work(ward.hire("search", "indexer", 0, 1, 2, 3));
        ward.work(ward.hire("audit", "clerk", 0));
        Random random = new Random(1);
        for (int i = 0; i < 120; i++) { // For 12 s, a megabyte a second.
            byte[] value = new byte[100_000];
            random.nextBytes(value);
            var unusedOrder = ward.client.writer().put("orders", Bytes.utf8("key" + i), Bytes.of(value));
            ward.world.runFor(50_000);
            var unusedNote = ward.client.writer().put("notes", "key", "small");
            ward.world.runFor(50_000);
        }

        List<Use> heaviest = ward.ask(new Diagnose()).heaviest();
        assertThat(heaviest)
                .extracting(Use::resource, Use::tenant)
                .containsExactly(
                        tuple(Resource.WRITES, Tenant.table("orders")), tuple(Resource.READS, Tenant.group("search")));
        assertThat(heaviest).allSatisfy(use -> assertThat(use.amount()).isBetween(800_000L, 1_200_000L));
        assertThat(ward.askMonitor(0, Monitor::metrics).heaviest())
                .extracting(Use::tenant)
                .contains(Tenant.table("orders"));
        assertThat(ward.findings()).isEmpty();

        ward.runFor(15);
        assertThat(ward.ask(new Diagnose()).heaviest()).isEmpty();
    }
}
