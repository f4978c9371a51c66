package braid.audit.drive;

import braid.audit.drive.FrontendProbe.Mark;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.local.LocalCluster;
import braid.model.Right;
import java.io.IOException;
import java.util.List;
import java.util.Random;

/** Reads and writes a secured table with three tokens, once a node is back on a disk from before one was revoked. */
record AccessProbe(Recorder recorder, LocalCluster cluster) {
    private static final String TABLE = "guarded";

    void run(Random random) throws IOException, InterruptedException {
        try (BraidClient client = AuditLogin.to(cluster).connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            FrontendProbe.createTable(client, TABLE);
            Mark mark = FrontendProbe.save(client, TABLE, "first");
            FrontendProbe.save(client, TABLE, "second");
            AuditLogin reader = newLogin(client, "reader", Right.Level.READ);
            AuditLogin writer = newLogin(client, "writer", Right.Level.WRITE);
            AuditLogin revoked = newLogin(client, "revoked", Right.Level.ADMIN);

            int node = random.nextInt(cluster.size());
            cluster.kill(node);
            cluster.copyDisk(node);
            cluster.start(node);
            client.await(client.tokens().revoke("revoked"));
            cluster.awaitReady();
            cluster.kill(node);
            cluster.restoreDisk(node);
            cluster.start(node);
            cluster.awaitReady();

            // The rightful reader goes first, so that the frontends' caches hold what the others must not get.
            for (FrontendProbe probe : FrontendProbe.everywhereIn(cluster)) {
                expect(probe + " reader", "[second]", probe.readAfter(mark, reader));
                expect(probe + " writer", probe.refusal("FORBIDDEN"), probe.readAfter(mark, writer));
                expect(probe + " revoked", "UNAUTHENTICATED", probe.readAfter(mark, revoked));
            }
            for (FrontendProbe probe : FrontendProbe.everywhereIn(cluster)) {
                Mark before = FrontendProbe.save(client, TABLE, "before");
                expect(probe + " writer writes", FrontendProbe.SAVED, probe.write(TABLE, "allowed", "", writer));
                expect(probe + " reader writes", "FORBIDDEN", probe.write(TABLE, "forbidden", "", reader));
                expect(probe + " revoked writes", "UNAUTHENTICATED", probe.write(TABLE, "revoked", "", revoked));
                expect(probe + " after the writes", "[allowed]", probe.readAfter(before, reader));
            }
        }
    }

    private AuditLogin newLogin(BraidClient client, String name, Right.Level level) {
        String token = client.await(client.tokens().create(name, name, List.of(new Right(level, TABLE))));
        return new AuditLogin(cluster.authority().ca(), token);
    }

    private void expect(String request, String expected, String outcome) {
        recorder.add(new Probed(Subject.ACCESS, request, expected, outcome));
    }
}
