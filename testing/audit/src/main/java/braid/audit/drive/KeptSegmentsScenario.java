package braid.audit.drive;

import braid.audit.drive.ProcessFaults.Kind;
import braid.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Faults while history lies in the journal's segments. The files' names show that it does, and that they are deleted. */
record KeptSegmentsScenario(Scene scene, LocalCluster cluster, ProcessFaults faults) {
    static final List<Kind> BEFORE_TRIMMING = List.of(Kind.KILL, Kind.KILL_ALL);
    static final List<Kind> WHILE_TRIMMING = List.of(Kind.EMPTY_DISK, Kind.EMPTY_LEADER, Kind.KILL_ALL, Kind.FLIP_BITS);

    void causeAll() throws IOException {
        awaitSegments();
        List<File> first = cluster.running().stream().flatMap(this::segmentsOf).toList();
        faults.causeEach(BEFORE_TRIMMING);
        if (!Scene.await(AuditRun.PATIENCE, () -> first.stream().noneMatch(File::exists))) {
            scene.trouble("faults", "kept segments outlast retention, of " + first);
        }
        scene.step("retention has deleted " + first.size() + " kept segments");
        for (Kind kind : WHILE_TRIMMING) {
            awaitSegments();
            faults.causeEach(List.of(kind));
        }
    }

    private void awaitSegments() {
        if (!Scene.await(AuditRun.PATIENCE, () -> 2 * keepers() >= cluster.size())) {
            scene.trouble("faults", "only " + keepers() + " nodes keep segments, so the load tests too little");
        }
    }

    private long keepers() {
        return cluster.running().stream()
                .filter(node -> segmentsOf(node).findAny().isPresent())
                .count();
    }

    private Stream<File> segmentsOf(int node) {
        File[] files = cluster.dataDir(node).toFile().listFiles((folder, name) -> name.startsWith("blocks."));
        return files == null ? Stream.empty() : Stream.of(files);
    }
}
