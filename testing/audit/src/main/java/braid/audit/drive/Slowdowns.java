package braid.audit.drive;

import braid.audit.record.Event.Outage;
import braid.client.BraidClient;
import braid.host.faults.FaultProtocol.SlowDisk;
import braid.host.faults.FaultProtocol.SlowLink;
import braid.local.LocalCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Makes a shard's leader slow but alive. Its peers are a sound majority, but for the last kind. */
record Slowdowns(Scene scene, LocalCluster cluster, ProcessFaults faults, Random random) {
    private static final int MILLIS = 7_000;
    private static final long MICROS = MILLIS * 1_000L;

    private enum Kind {
        DELAYED_LINK,
        LOSSY_LINK,
        NARROW_LINK,
        SLOW_SYNCS,
        NARROW_DISK,
        /** Nothing commits without the slow disk, so no time limit holds. */
        SLOW_SYNCS_AND_DEAD_PEER
    }

    void causeAll() {
        List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
        Collections.shuffle(kinds, random);
        for (Kind kind : kinds) {
            List<Integer> replicas = faults.replicasOfAnyShard();
            scene.faulty = true;
            scene.step(kind + ", of the first of " + replicas);
            long from = scene.now();
            slowDown(kind, replicas.get(0));
            if (kind == Kind.SLOW_SYNCS_AND_DEAD_PEER) {
                faults.kill(replicas.subList(1, 2), MILLIS);
            } else {
                Scene.sleep(MILLIS);
                scene.recorder.add(new Outage(from, scene.now()));
            }
            faults.heal();
        }
    }

    private void slowDown(Kind kind, int node) {
        try (BraidClient client = scene.login.connect(cluster.address(node), AuditRun.PATIENCE)) {
            client.await(client.call(
                    switch (kind) {
                        case DELAYED_LINK -> new SlowLink(200_000, 0, 0, MICROS);
                        case LOSSY_LINK -> new SlowLink(0, 50_000, 0, MICROS);
                        case NARROW_LINK -> new SlowLink(0, 0, 500_000, MICROS);
                        case SLOW_SYNCS, SLOW_SYNCS_AND_DEAD_PEER -> new SlowDisk(500_000, 0, MICROS);
                        case NARROW_DISK -> new SlowDisk(0, 250_000, MICROS);
                    }));
        }
    }
}
