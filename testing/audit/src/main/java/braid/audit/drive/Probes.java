package braid.audit.drive;

import braid.audit.drive.FrontendProbe.Mark;
import braid.audit.record.Event.Trouble;
import braid.audit.record.Recorder;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Requests whose answers are known beforehand. They mostly wait for retention, so their clusters run side by side. */
record Probes(Recorder recorder, Path folder, long seed) {
    private static final ClusterPlan THREE = ClusterPlan.of(3);

    void run() throws InterruptedException {
        List<Thread> threads = List.of(
                start("expiry", random -> probeExpiry()),
                start("snapshots", this::probeSnapshots),
                start("secured", this::probeSecured),
                start("uneven", this::probeUnevenHistory));
        for (Thread thread : threads) {
            thread.join();
        }
    }

    private Thread start(String name, Scene.Task task) {
        Thread thread = new Thread(() -> {
            try {
                task.run(new Random(seed));
            } catch (Exception failure) {
                recorder.add(new Trouble(recorder.now(), name, failure + " at " + List.of(failure.getStackTrace())));
            }
        });
        thread.start();
        return thread;
    }

    private void probeExpiry() throws IOException, InterruptedException {
        try (LocalCluster cluster =
                LocalCluster.up(folder.resolve("expiry"), THREE.withSettings(RetentionScenario.SETTINGS))) {
            new RetentionScenario(recorder, cluster).run();
            new HeadStart(recorder, cluster).run();
            new OldLayouts(recorder, cluster).run();
        }
    }

    private void probeSnapshots(Random random) {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("snapshots"), THREE)) {
            new SnapshotCopies(recorder, cluster, random).run();
        }
    }

    private void probeSecured(Random random) throws IOException, InterruptedException {
        Mark foreign;
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("plain"), THREE)) {
            foreign = BadCursors.firstMarkIn(cluster);
            new KeylessRecords(recorder, cluster).run();
            new KcatFlood(recorder, cluster).run(random);
            new PinnedRecords(recorder, cluster).run();
        }
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("secured"), THREE.withSecurity(true))) {
            new BadCursors(recorder, cluster).run(foreign, random);
            new LimitsProbe(recorder, cluster).run(random);
            new AccessProbe(recorder, cluster).run(random);
            new RecoveryScenario(recorder, cluster).run(random);
        }
    }

    private void probeUnevenHistory(Random random) throws IOException, InterruptedException {
        Hosts hosts = new Hosts(folder);
        UnevenHistory.setClockErrors(hosts, Duration.ZERO);
        ClusterPlan skewed = THREE.withSettings(RetentionScenario.SETTINGS).withPrograms(hosts::programOf);
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("skewed"), skewed)) {
            new UnevenHistory(recorder, cluster).trimChangesFromTheFuture(hosts);
        }
        ClusterPlan small = THREE.withSettings(Map.of("retention.size", "20MB", "cluster.shards", "3"));
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("small"), small)) {
            new UnevenHistory(recorder, cluster).trimOneShard(random);
        }
    }
}
