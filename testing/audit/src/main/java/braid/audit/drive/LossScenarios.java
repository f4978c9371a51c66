package braid.audit.drive;

import braid.audit.record.Event.Spared;
import braid.client.Admin;
import braid.client.BraidClient;
import braid.local.LocalCluster;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.Table;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Kind;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Faults that give up acknowledged changes, and what the docs tell an operator to do then. Each returns the time of day at which its loss began. */
record LossScenarios(Scene scene, LocalCluster cluster, ProcessFaults faults, Random random) {
    private static final int CUT_MILLIS = 7_000;

    /** A pause on either side of the ends of a loss, so that no answer or change is near enough to them for doubt. */
    private static final int GAP_MILLIS = 1_500;

    /** How far a log that was in step may be behind. What a recovery reports is believed only so far. */
    private static final int MOST_LAG_MILLIS = 3_000;

    private static final int TICK_SLACK_MILLIS = 100;

    /** How long writes may go on failing once the cluster is healthy again. */
    private static final Duration FAILING = Duration.ofSeconds(15);

    long recoverFromFollower() {
        return recoverFrom(1 + random.nextInt(2), false);
    }

    long recoverFromDeposedLeader() {
        return recoverFrom(0, false);
    }

    long recoverAllAtOnce() {
        return recoverFrom(random.nextInt(3), true);
    }

    /** Kills all nodes, and goes on without one. No disk is damaged, so every partition counts as spared. */
    long recoverAfterBlackout() {
        List<Integer> replicas = faults.replicasOfAnyShard();
        int dead = replicas.get(random.nextInt(replicas.size()));
        scene.faulty = true;
        scene.step("all nodes are killed, and node " + dead + " stays dead");
        long began = System.currentTimeMillis();
        long from = scene.now() - MOST_LAG_MILLIS;
        List<Integer> all = cluster.running();
        faults.kill(all, 0);
        all.parallelStream().filter(node -> node != dead).forEach(cluster::start);
        Scene.sleep(CUT_MILLIS);
        acceptTokensInTime();
        long until = gap();
        recoverAll();
        long commanded = scene.now();
        if (!scene.awaitAnswers(AuditRun.PATIENCE)) {
            scene.trouble("loss", "writes still wait after the recovery, while node " + dead + " is dead");
        }
        bringBack(dead);
        faults.heal();
        end(false, from, from, until, commanded, commanded);
        recordSpared(List.of());
        return began;
    }

    private List<Recovered> recoverAll() {
        List<Recovered> plan = scene.retrying("preview", () -> faults.ask(Admin::previewRecovery));
        List<Recovered> done = recover(plan);
        scene.step("recovered shards " + done.stream().map(Recovered::shard).toList());
        if (done.isEmpty()) {
            scene.trouble("loss", "no shard needed a recovery");
        }
        return done;
    }

    private List<Recovered> recover(List<Recovered> plan) {
        return scene.retrying(
                "recover", () -> SuspendedTokens.allowing(cluster, () -> faults.ask(admin -> admin.recover(plan))));
    }

    private long keptUntil(Recovered step) {
        return scene.now() + Stamps.toMillis(step.stamp()) - System.currentTimeMillis();
    }

    /**
     * Cuts a shard's replica from its peers, and then kills those. One returns empty, and one with its disk. Writes
     * still reach a leader that is cut off so, and its log ends in changes that were never committed.
     */
    private long recoverFrom(int replica, boolean atOnce) {
        List<ShardStatus> shards = faults.ask(Admin::awaitReady).shards();
        ShardMap open = faults.ask(Admin::openShards);
        List<Integer> replicas = ProcessFaults.anyOpen(shards, random).replicas();
        int survivor = replicas.get(replica);
        List<Integer> peers = replicas.stream().filter(node -> node != survivor).toList();
        scene.faulty = true;
        scene.step("node " + survivor + " is cut from, and will survive, " + peers);
        long cutAt = scene.now();
        long began = System.currentTimeMillis();
        faults.confine(
                survivor,
                cluster.running().stream().filter(node -> !peers.contains(node)).toList(),
                false,
                CUT_MILLIS + GAP_MILLIS);
        Scene.sleep(CUT_MILLIS);
        faults.kill(peers, 0);
        acceptTokensInTime();
        long until = gap();

        long from = cutAt;
        long commanded = until;
        Set<Integer> recovered = new HashSet<>();
        if (atOnce) {
            for (Recovered step : recoverAll()) {
                from = step.shard() < 0 ? from : Math.min(from, keptUntil(step));
                recovered.add(step.shard());
            }
            commanded = scene.now();
        }
        long done = commanded;
        for (ShardStatus shard : shards) {
            boolean isStuck = shard.replicas().containsAll(peers);
            if (atOnce && isStuck != recovered.contains(shard.shard())) {
                scene.trouble("loss", "one command recovered " + recovered + ", which is wrong for " + shard);
            } else if (!atOnce && isStuck) {
                Recovered step =
                        scene.retrying("preview", () -> faults.ask(admin -> admin.previewRecovery(shard.shard())));
                long keptUntil = keptUntil(recover(List.of(step)).get(0));
                scene.step("recovered shard %d, kept until %.1f s"
                        .formatted(shard.shard(), Math.max(0, keptUntil) / 1000.0));
                from = shard.shard() < 0 ? from : Math.min(from, keptUntil);
                commanded = commanded == until && shard.shard() >= 0 ? scene.now() : commanded;
                done = scene.now();
                recovered.add(shard.shard());
                // An operator recovers shards one at a time, and clients' timeouts fall between the commands.
                Scene.sleep(random.nextInt(GAP_MILLIS));
            }
        }
        int emptied = random.nextInt(2);
        cluster.wipeDisk(peers.get(emptied));
        bringBack(peers.get(1 - emptied));
        faults.heal();
        from = Math.max(from, cutAt - MOST_LAG_MILLIS) - TICK_SLACK_MILLIS;
        end(false, from, from, until, commanded, done);
        recordSpared(open.ranges().stream()
                .filter(range -> recovered.contains(range.shard()))
                .toList());
        return began;
    }

    private void bringBack(int node) {
        if (LeftOutNodes.bringBack(cluster, node)) {
            scene.step("node " + node + " has saved what was lost");
        }
    }

    private void recordSpared(List<ShardRange> recovered) {
        try (BraidClient client = scene.connect(AuditRun.PATIENCE)) {
            for (String name : scene.tables) {
                Table table = client.await(client.describe(name)).tables().get(0);
                Set<Integer> spared = IntStream.range(0, table.partitions())
                        .filter(partition -> recovered.stream().noneMatch(range -> range.has(table, partition)))
                        .boxed()
                        .collect(Collectors.toSet());
                scene.recorder.add(new Spared(name, spared));
            }
        }
    }

    /** Stops all nodes and copies their folders, lets them work on, and then puts the copies back. */
    long restore() {
        List<Integer> all = IntStream.range(0, cluster.size()).boxed().toList();
        scene.faulty = true;
        scene.step("all nodes stop for a copy");
        long began = System.currentTimeMillis();
        // Shards stop at different stamps, and a cursor between those is given out only after the restart.
        long complete = scene.now() - MOST_LAG_MILLIS;
        faults.kill(all, 0);
        long from = gap();
        all.forEach(cluster::copyDisk);
        faults.heal();
        Scene.sleep(CUT_MILLIS);

        scene.faulty = true;
        scene.step("all nodes go back to the copy");
        faults.kill(all, 0);
        long until = gap();
        all.forEach(cluster::restoreDisk);
        all.forEach(node -> cluster.nameRestore(node, "audit-" + began));
        acceptTokensInTime();
        faults.heal();
        end(true, complete, from, until, until, until);
        return began;
    }

    /** Accepts all tokens once they are suspended, which they may be after any loss. No run revokes one. */
    private void acceptTokensInTime() {
        if (scene.login.ca() == null) {
            return;
        }
        scene.spawn("tokens", unused -> {
            while (scene.faulty && !SuspendedTokens.acceptIn(cluster)) {
                Scene.sleep(200);
            }
        });
    }

    private long gap() {
        Scene.sleep(GAP_MILLIS);
        long middle = scene.now();
        Scene.sleep(GAP_MILLIS);
        return middle;
    }

    private void end(boolean restore, long complete, long from, long until, long commanded, long done) {
        scene.step("healthy again");
        // A writer learns of the loss when it next writes to each shard.
        Scene.await(FAILING, () -> {
            int failures = scene.failures.get();
            Scene.sleep(GAP_MILLIS);
            scene.awaitAnswers(AuditRun.PATIENCE);
            return scene.failures.get() == failures;
        });
        scene.retrying(
                "accept new groups",
                () -> faults.ask(
                        admin -> admin.doubtedGroups().thenCompose(lost -> admin.acceptNewGroups(lost, List.of()))));
        scene.lost(restore, complete, from, until, commanded, done);
        resumeKafkaGroups();
    }

    /** Each must have reported an error, and must still be stopped once its consumers have hung up. */
    private void resumeKafkaGroups() {
        try (BraidClient client = scene.connect(AuditRun.PATIENCE)) {
            List<String> stopped = stoppedKafkaGroups(client);
            for (String group : stopped) {
                String reader = group.substring(scene.feed.length() + 1);
                if (!Scene.await(AuditRun.PATIENCE, () -> !scene.isReading(reader))) {
                    scene.trouble("loss", group + " is stopped, and its consumers got no error");
                }
            }
            Scene.sleep(GAP_MILLIS);
            if (!stoppedKafkaGroups(client).containsAll(stopped)) {
                scene.trouble("loss", "one of " + stopped + " went on, and nobody had resumed it");
            }
            stopped.forEach(group -> client.await(client.groups().resume(group)));
            if (!stoppedKafkaGroups(client).isEmpty()) {
                scene.trouble("loss", "one of " + stopped + " is still stopped after its resumption");
            }
        }
    }

    private List<String> stoppedKafkaGroups(BraidClient client) {
        return client.await(client.groups().list()).stream()
                .filter(group -> group.stopped() && group.kind() == Kind.KAFKA)
                .map(GroupSummary::name)
                .filter(name -> name.startsWith(scene.feed + "-"))
                .toList();
    }
}
