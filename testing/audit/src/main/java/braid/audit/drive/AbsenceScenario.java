package braid.audit.drive;

import braid.audit.record.Event.Outage;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.local.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Restarts beside a node that has been dead for 10 s. After each, every shard must serve while that node stays dead. */
record AbsenceScenario(Scene scene, LocalCluster cluster, ProcessFaults faults, Random random) {
    private static final int DEAD_MILLIS = 10_000;
    private static final Duration LIMIT = Duration.ofSeconds(20);
    /** Enough to reach every shard. */
    private static final int KEYS = 500;

    /** Each loses one disk, and the cluster heals between two. */
    private enum Kind {
        /** The dead node is the one that returns empty. */
        ALL_IN_TURN,
        /** The copy is from before the death, so it knows of no absence. */
        PEERS_IN_TURN_ONE_OLD,
        PEERS_TOGETHER_ONE_EMPTY
    }

    void causeAll() throws InterruptedException {
        List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
        Collections.shuffle(kinds, random);
        for (Kind kind : kinds) {
            List<Integer> replicas = new ArrayList<>(faults.replicasOfAnyShard());
            Collections.shuffle(replicas, random);
            scene.faulty = true;
            scene.step(kind + ", with the first dead of " + replicas);
            cause(kind, replicas.get(0), replicas.subList(1, replicas.size()));
            cluster.start(replicas.get(0));
            faults.heal();
        }
    }

    private void cause(Kind kind, int dead, List<Integer> peers) throws InterruptedException {
        int damaged = peers.get(0);
        if (kind == Kind.PEERS_IN_TURN_ONE_OLD) {
            restart(List.of(damaged), () -> cluster.copyDisk(damaged));
            cluster.awaitReady();
        }
        long from = scene.now();
        faults.kill(List.of(dead), DEAD_MILLIS);
        scene.recorder.add(new Outage(from, scene.now()));
        switch (kind) {
            case ALL_IN_TURN -> {
                for (int node : cluster.running()) {
                    restartAndProbe(List.of(node), () -> {});
                }
                cluster.wipeDisk(dead);
            }
            case PEERS_IN_TURN_ONE_OLD -> {
                restartAndProbe(List.of(damaged), () -> cluster.restoreDisk(damaged));
                restartAndProbe(peers.subList(1, 2), () -> {});
            }
            case PEERS_TOGETHER_ONE_EMPTY -> restartAndProbe(peers, () -> cluster.wipeDisk(damaged));
        }
    }

    private void restart(List<Integer> nodes, Runnable meanwhile) {
        faults.kill(nodes, 0);
        meanwhile.run();
        nodes.parallelStream().forEach(cluster::start);
    }

    private void restartAndProbe(List<Integer> nodes, Runnable meanwhile) throws InterruptedException {
        restart(nodes, meanwhile);
        String outcome;
        BraidClient client = scene.connect(LIMIT);
        try {
            outcome = CompletableFuture.supplyAsync(() -> useNewTable(client), task -> new Thread(task).start())
                    .get(LIMIT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException failure) {
            outcome = failure.toString();
        } finally {
            client.abort();
        }
        scene.step("  after a restart of " + nodes + ": " + outcome);
        scene.recorder.add(new Probed(Subject.ABSENCE, "after a restart of " + nodes, KEYS + " changes", outcome));
    }

    /** Needs the catalog and every shard. */
    private String useNewTable(BraidClient client) {
        String table = scene.feed + "-at-" + scene.now();
        client.await(client.admin().createTable(table, Scene.PARTITIONS));
        for (int key = 0; key < KEYS; key++) {
            var unused = client.writer().put(table, "key-" + key, "");
        }
        client.await(client.writer().flush());
        KeyOrderChecksum tally = new KeyOrderChecksum();
        new NativeClients(scene).tally(ReadOptions.feed(table).untilNow(), tally, () -> true);
        return tally.changes() + " changes";
    }
}
