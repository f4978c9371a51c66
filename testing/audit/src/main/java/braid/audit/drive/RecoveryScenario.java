package braid.audit.drive;

import braid.audit.drive.FrontendProbe.Mark;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.Admin;
import braid.client.BraidClient;
import braid.local.LocalCluster;
import braid.protocol.AdminProtocol.ShardStatus;
import java.io.IOException;
import java.util.List;
import java.util.Random;

/**
 * Forces three nodes back to life from one that missed the last change. Of the two that had it, one returns empty and
 * one with its disk. Then it reads from before the loss and from after it.
 */
record RecoveryScenario(Recorder recorder, LocalCluster cluster) {
    private static final String TABLE = "recovered";

    void run(Random random) throws IOException, InterruptedException {
        int survivor = random.nextInt(3);
        int emptied = (survivor + 1) % 3;
        int stale = (survivor + 2) % 3;
        AuditLogin login = AuditLogin.to(cluster);
        Mark kept;
        Mark lost;
        try (BraidClient client = login.connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            FrontendProbe.createTable(client, TABLE);
            kept = FrontendProbe.save(client, TABLE, "kept");
            // A restarted node is trusted only once it has synced every log.
            cluster.kill(survivor);
            cluster.start(survivor);
            cluster.awaitReady();
            cluster.kill(survivor);
            lost = FrontendProbe.save(client, TABLE, "lost");
        }
        cluster.kill(emptied);
        cluster.kill(stale);
        cluster.wipeDisk(emptied);
        cluster.start(survivor);
        try (BraidClient client = login.connect(cluster.address(survivor), FrontendProbe.TIMEOUT)) {
            Admin admin = client.admin();
            for (ShardStatus shard : client.await(admin.status()).shards()) {
                var step = client.await(admin.previewRecovery(shard.shard()));
                SuspendedTokens.allowing(cluster, () -> client.await(admin.recover(step)));
            }
            boolean suspended = Scene.await(FrontendProbe.TIMEOUT, () -> SuspendedTokens.acceptIn(cluster));
            expect("whether tokens are suspended", "true", String.valueOf(suspended));
            client.await(client.writer().put(TABLE, "alone", ""));
            cluster.start(emptied);
            expect(
                    "whether the node with the lost change saves it in a file",
                    "true",
                    String.valueOf(LeftOutNodes.bringBack(cluster, stale)));
            cluster.awaitReady();
            client.await(client.writer().put(TABLE, "together", ""));
            // Until then, no Kafka consumer that the cluster does not know reads across the gap.
            client.await(admin.doubtedGroups().thenCompose(none -> admin.acceptNewGroups(none, List.of())));
        }
        for (FrontendProbe probe : FrontendProbe.everywhereIn(cluster)) {
            expect(probe + " before the loss", "[alone, together]", probe.readAfter(kept, login));
            expect(probe + " after the loss", probe.refusal("CURSOR_UNSAFE"), probe.readAfter(lost, login));
        }
    }

    private void expect(String reader, String expected, String outcome) {
        recorder.add(new Probed(Subject.RECOVERY, reader, expected, outcome));
    }
}
