package braid.audit.drive;

import braid.audit.drive.Probe.Mark;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.local.LocalCluster;
import braid.model.Right;
import java.io.IOException;
import java.util.List;
import java.util.Random;

/** Reads a table of a secured cluster with three tokens, once a node is back on a disk from before one was revoked. */
record Access(Recorder recorder, LocalCluster cluster) {
    private static final String TABLE = "guarded";

    void run(Random random) throws IOException, InterruptedException {
        try (BraidClient client = Login.to(cluster).connect(cluster.servers(), Probe.TIMEOUT)) {
            Probe.createTable(client, TABLE);
            Mark mark = Probe.save(client, TABLE, "first");
            Probe.save(client, TABLE, "second");
            Login reader = newLogin(client, "reader", Right.Level.READ);
            Login writer = newLogin(client, "writer", Right.Level.WRITE);
            Login revoked = newLogin(client, "revoked", Right.Level.READ);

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

            // The rightful reader goes first, so that the doors' caches hold what the others must not get.
            for (Probe probe : Probe.everywhereIn(cluster)) {
                expect(probe + " reader", "[second]", probe.readAfter(mark, reader));
                expect(probe + " writer", probe.refusal("FORBIDDEN"), probe.readAfter(mark, writer));
                expect(probe + " revoked", "UNAUTHENTICATED", probe.readAfter(mark, revoked));
            }
        }
    }

    private Login newLogin(BraidClient client, String name, Right.Level level) {
        String token = client.await(client.tokens().create(name, name, List.of(new Right(level, TABLE))));
        return new Login(cluster.authority().ca(), token);
    }

    private void expect(String reader, String expected, String outcome) {
        recorder.add(new Probed(Subject.ACCESS, reader, expected, outcome));
    }
}
