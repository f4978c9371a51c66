package braid.audit.drive;

import braid.audit.drive.Probe.Mark;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.client.BraidClient;
import braid.local.LocalCluster;
import java.io.IOException;

/** Keeps a cursor and an offset that the old release gave out, and resumes from them once no node runs it. */
record Upgrade(Scene scene, LocalCluster cluster, Mark mark) {
    private static final String TABLE = "upgraded";

    static Upgrade begin(Scene scene, LocalCluster cluster) {
        try (BraidClient client = scene.login.connect(cluster.servers(), Probe.TIMEOUT)) {
            Probe.createTable(client, TABLE);
            Mark mark = Probe.save(client, TABLE, "first");
            Probe.save(client, TABLE, "old");
            return new Upgrade(scene, cluster, mark);
        }
    }

    void end() throws IOException, InterruptedException {
        try (BraidClient client = scene.login.connect(cluster.servers(), Probe.TIMEOUT)) {
            Probe.save(client, TABLE, "new");
        }
        for (Probe probe : Probe.everywhereIn(cluster)) {
            String outcome = probe.readAfter(mark, scene.login);
            scene.recorder.add(new Probed(Subject.UPGRADE, probe.toString(), "[old, new]", outcome));
        }
    }
}
