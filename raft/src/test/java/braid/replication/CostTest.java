package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.Members;
import braid.raft.Raft;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What replication costs in messages, syncs and disk. All times are simulated. */
class CostTest {
    private static final List<Integer> NODES = List.of(A, B, C);
    private static final int IDLE_SHARDS = 100;

    @Test
    void idleShardsAreSilentAndNodesBeatFiveTimesASecond() {
        Cluster cluster = withShards(30);
        long messages = cluster.wires.messages;
        long raftMessages = cluster.wires.raftMessages;
        long syncs = syncs(cluster);
        cluster.run(1_000);
        long ofTheMark = syncsOfTheMark(cluster, A);
        cluster.run(9_000);

        assertThat(cluster.wires.raftMessages).isEqualTo(raftMessages);
        assertThat(cluster.wires.messages - messages).isEqualTo(6 * 5 * 10);
        assertThat(syncs(cluster)).isEqualTo(syncs);
        assertThat(syncsOfTheMark(cluster, A)).isEqualTo(ofTheMark);
    }

    @Test
    void aTickCostsANodeOneSyncOfRecordsOneOfTheMarkAndTwoMessagesForEachPeer() {
        Cluster cluster = withShards(6);
        long messages = cluster.wires.messages;
        long syncs = syncs(cluster);
        long ofTheMark = syncsOfTheMark(cluster, A);
        int ticks = 200;
        for (int tick = 0; tick < ticks; tick++) {
            for (int node : NODES) {
                cluster.world.schedule(cluster.world.random().nextLong(400), () -> {
                    cluster.ledger(node, node).propose(Bytes.utf8("order"));
                    cluster.ledger(node, node + 3).propose(Bytes.utf8("order"));
                });
            }
            cluster.run(10);
        }

        assertThat(syncs(cluster) - syncs).isBetween(3L * ticks, 3L * ticks + 10);
        assertThat(syncsOfTheMark(cluster, A) - ofTheMark).isBetween((long) ticks, ticks + 10L);
        assertThat(cluster.wires.messages - messages).isBetween(12L * ticks, 12L * ticks + 20);
    }

    @Test
    void aBusyLeadersSpareFollowerSyncsTenTicksAtOnceAndMissesNothing() {
        Cluster cluster = withShards(1);
        long prompt = syncs(cluster, B);
        long spare = syncs(cluster, C);
        for (int tick = 0; tick < 200; tick++) {
            cluster.ledger(A).propose(Bytes.utf8("order " + tick));
            cluster.run(10);
        }

        assertThat(syncs(cluster, B) - prompt).isBetween(200L, 210L);
        assertThat(syncs(cluster, C) - spare).isBetween(20L, 30L);
        assertThat(cluster.millisUntil(() -> cluster.ledger(C).applied == cluster.ledger(A).applied))
                .isLessThan(300);
    }

    @Test
    void aCommitWaitsOnlyBrieflyForASlowFollowerBeforeTheSpareHelps() {
        Cluster cluster = withShards(1);
        cluster.host(B).disk().setSyncTime(Duration.ofMillis(300));
        for (int tick = 0; tick < 50; tick++) {
            long before = cluster.ledger(A).applied;
            cluster.ledger(A).propose(Bytes.utf8("order " + tick));
            cluster.run(10);
            assertThat(cluster.ledger(A).applied).isEqualTo(before + 1);
        }
    }

    @Test
    void aLoneWriteIsSyncedAtOnce() {
        Cluster cluster = withShards(6);
        cluster.host(A).disk().setSyncTime(Duration.ofNanos(100_000));
        long syncs = syncs(cluster, A);
        cluster.ledger(A).propose(Bytes.utf8("order"));
        cluster.world.runFor(500);

        assertThat(syncs(cluster, A)).isEqualTo(syncs + 1);
    }

    @Test
    void aFollowerHearsOfACommitAtOnceOnlyIfItAsks() {
        Cluster cluster = Cluster.of(3, 3);
        cluster.ledger(B).replica.wantPromptCommits(true);
        cluster.run(100);
        cluster.write("order");
        long index = cluster.ledger(A).applied;

        assertThat(cluster.millisUntil(() -> cluster.ledger(B).applied == index))
                .isZero();
        assertThat(cluster.millisUntil(() -> cluster.ledger(C).applied == index))
                .isBetween(Raft.TICK_MICROS / 1000, 2 * Raft.TICK_MICROS / 1000);
    }

    @Test
    void theJournalStaysShortBesideAnIdleShardAndKeepsIt() {
        Cluster cluster = Cluster.of(3, 3);
        cluster.createShard(1, NODES);
        cluster.await(() -> cluster.hasAgreed(1));
        cluster.leader(1).propose(Bytes.utf8("long ago"));
        cluster.writeMany(5_000);

        assertThat(cluster.host(A).disk().usedBytes()).isLessThan(12L * cluster.segmentBytes);
        NODES.forEach(cluster::crash);
        NODES.forEach(cluster::start);
        cluster.await(() -> cluster.hasAgreed(0) && cluster.hasAgreed(1));
        assertThat(cluster.history(1).contains("long ago")).isTrue();
    }

    @Test
    void manyIdleShardsAreCopiedForwardAFewWithEachSync() {
        Cluster cluster = withIdleShardsOfOneKilobyte();
        SimDisk disk = cluster.host(A).disk();
        long start = disk.bytesWritten();
        long[] writtenAtLastLook = {start};
        long[] mostAtOnce = {0};
        cluster.keepWriting(100, 2_000);
        cluster.await(() -> {
            mostAtOnce[0] = Math.max(mostAtOnce[0], disk.bytesWritten() - writtenAtLastLook[0]);
            writtenAtLastLook[0] = disk.bytesWritten();
            return disk.bytesWritten() - start > 10 * IDLE_SHARDS * 1024;
        });

        assertThat(mostAtOnce[0]).isLessThanOrEqualTo(cluster.segmentBytes);
    }

    @Test
    void aReplicaThatIsRemovedWhileOthersAreCopiedForwardDoesNotComeBackInItsSuccessor() {
        Cluster cluster = withIdleShardsOfOneKilobyte();
        SimDisk disk = cluster.host(A).disk();
        long[] writtenAtLastLook = {disk.bytesWritten()};
        cluster.keepWriting(100, 2_000);
        cluster.await(() -> {
            long atOnce = disk.bytesWritten() - writtenAtLastLook[0];
            writtenAtLastLook[0] += atOnce;
            return atOnce >= 4L * cluster.budgets.appendBytes() && atOnce < cluster.segmentBytes;
        });
        cluster.isolate(A);
        for (int shard = 1; shard <= IDLE_SHARDS; shard++) {
            cluster.replicas(A).remove(shard);
            cluster.replicas(A).ensure(shard, Members.of(NODES), false);
        }
        cluster.run(200);
        cluster.crash(A);
        cluster.start(A);

        for (int shard = 1; shard <= IDLE_SHARDS; shard++) {
            assertThat(cluster.replicas(A).status(shard).lastIndex()).isZero();
        }
    }

    private static Cluster withIdleShardsOfOneKilobyte() {
        Cluster cluster = Cluster.of(3, 3);
        for (int shard = 1; shard <= IDLE_SHARDS; shard++) {
            int id = shard;
            cluster.createShard(id, NODES);
            cluster.await(() -> cluster.hasAgreed(id));
            cluster.leader(id).propose(Bytes.of(new byte[1024]));
        }
        cluster.run(200);
        return cluster;
    }

    /** Returns three nodes that take turns to lead the shards. */
    private static Cluster withShards(int count) {
        Cluster cluster = new Cluster(1, 3);
        cluster.segmentBytes = 1 << 20;
        cluster.checkpointEvery = Integer.MAX_VALUE;
        cluster.found(3);
        for (int shard = 1; shard < count; shard++) {
            cluster.createShard(shard, List.of(shard % 3, (shard + 1) % 3, (shard + 2) % 3));
        }
        cluster.run(1_000);
        return cluster;
    }

    private static long syncs(Cluster cluster) {
        return NODES.stream().mapToLong(node -> syncs(cluster, node)).sum();
    }

    /** Counts those of records. */
    private static long syncs(Cluster cluster, int node) {
        return cluster.host(node).disk().syncs() - syncsOfTheMark(cluster, node);
    }

    private static long syncsOfTheMark(Cluster cluster, int node) {
        return cluster.host(node).disk().syncsOf("journal.end");
    }
}
