package braid.simulation;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.GroupOptions;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.ChangeFormat;
import braid.model.Cursor;
import braid.protocol.KafkaChecks.Room;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.Produced;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.shard.Registers.Put;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimDisk;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The README's known issues that need simulated time or messages. The others are in testing/known-issues. */
class KnownIssuesTest extends Story {
    @ExpectedToFail
    void anIdleCursorResumesAfterAnyNumberOfDroppedHandOffs() {
        start(
                new Plan(3, 2, keeping(Duration.ofSeconds(10)), Simulation.tuning(4_096, 4, 1_024, 64 << 10, 0, 0)),
                20,
                2);
        Cursor cursor = readToEnd(reader(1)).lastCursor();
        String key = keyOfStream(0);
        for (int moves = 1; moves <= 50; moves++) {
            world.await(move(key, moves % 2));
        }
        save(key);
        await(() -> cluster.prunedThrough(changes.id()) > 0);
        pass(1);

        assertThat(readToEnd(reader(1).after(cursor)).failure()).as(SYMPTOM).isNull();
    }

    @ExpectedToFail
    void anOffsetFromAfterASnapshotIsRefusedThoughNobodyNamesTheRollback() {
        start(3, 2, 20, 1);
        List<SimDisk.Image> snapshot = backUp();
        world.await(cluster.client(cluster.newHost("before")).writer().put("orders", "key", "lost"));
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().restore(snapshot.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        world.await(cluster.client(cluster.newHost("after")).writer().put("orders", "key", "new"));

        var claimed = cluster.operator.call(new ClaimOffset(changes.id(), 0, 1, 1, -1));
        await(claimed::isDone);
        assertThat(claimed).as(SYMPTOM).isCompletedExceptionally();
    }

    @ExpectedToFail
    void theRetentionCanBeLoweredThoughNoJournalHasRoom() {
        start(3, 2, 20, 1);
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        var tooLarge = SimCluster.shardOn(leaderOf(0), 0)
                .update(List.of(new Put("key", Put.ANY, Bytes.of(new byte[200_000]))));
        pass(1);
        assertThat(tooLarge).isNotDone();

        var admin = cluster.operator.admin();
        var changed = admin.previewSettings(Duration.ofMinutes(1), null, null).thenCompose(admin::changeSettings);
        pass(30);

        assertThat(changed).as(SYMPTOM).isCompleted();
    }

    @ExpectedToFail
    void aKafkaProducerOfAHealthyShardNeedsNoOtherShard() {
        start(6, 6, 60, 6);
        assertThat(KafkaProtocol.sectionSize(6)).isEqualTo(2);
        assertThat(cluster.replicasOf(2)).doesNotContainAnyElementsOf(cluster.replicasOf(3));
        world.await(produce(1, record(1, 0, 0, 3, 0)));
        List.of(leaderOf(2), followerOf(2)).forEach(node -> node.host.crash());
        pass(3);

        var answer = produce(1, record(1, 0, 1, 3, 0));
        pass(20);

        assertThat(answer).as(SYMPTOM).isCompleted();
    }

    @ExpectedToFail
    void aRestartedShardTakesWritesWithoutWaitingForAnIntake() {
        start(6, 2, 20, 1);
        world.await(produce(0, record(1, 0, 0, 1, 0)));
        world.await(cluster.operator.writer().put("orders", keyIn(1), "before"));
        pass(5);
        List<SimNode> returning = cluster.replicasOf(1);
        cluster.nodes.forEach(node -> node.host.crash());
        returning.forEach(SimNode::restart);

        var saved = cluster.operator.writer().put("orders", keyIn(1), "after");
        pass(15);

        assertThat(saved).as(SYMPTOM).isCompleted();
    }

    @ExpectedToFail
    void aPlainKafkaBatchUnderWhichADiskFillsIsSavedWholeOrNotAtAll() {
        start(6, 2, 20, 1);
        network.intercept((from, to, envelope, forward) ->
                forward.accept(envelope, envelope.message() instanceof Room && !from.equals(to) ? 800_000 : 0));
        var answer = new SimKafkaClient(cluster, cluster.newHost("producer"))
                .producePlainly("orders", List.of(keyIn(0), keyIn(1)));
        world.runFor(100_000);
        cluster.votersOf(1).forEach(node -> node.host.disk().fill(0));
        network.intercept(null);
        world.await(answer);
        cluster.votersOf(1).forEach(node -> node.host.disk().makeRoom());
        pass(5);

        assertThat(read(ReadOptions.feed("changes").untilNow()).size())
                .as(SYMPTOM)
                .isIn(0, 2);
    }

    @ExpectedToFail
    void aLightIdempotentProducerDoesNotWaitBehindAnotherTablesFlood() {
        start(3, 2, 20, 1);
        int blobs = cluster.createTable("blobs", 20, "").id();
        world.await(produce(0, record(1, 0, 0, 0, 0)));
        ByteWriter blob = new ByteWriter();
        ChangeFormat.writeRecord(
                blob, Bytes.utf8("key"), 0, Bytes.of(new byte[1_000_000]), Bytes.EMPTY, Bytes.EMPTY, 0);
        List<CompletableFuture<Produced>> flood = IntStream.range(2, 18)
                .mapToObj(producer -> produce(0, new ProducerBatch(blobs, 0, producer, 0, 0, 1, blob.view())))
                .toList();
        await(flood.get(0)::isDone);

        world.await(produce(0, record(1, 0, 1, 0, 0)));

        assertThat(flood.stream().filter(CompletableFuture::isDone).count())
                .as(SYMPTOM)
                .isLessThan(8);
    }

    @ExpectedToFail
    void aStreamNeedsNoHomeShardThatHoldsNoneOfItsPartitions() {
        start(6, 2, 2, 2);
        String given = keyOfStream(1);
        String taken = keyOfStream(0);
        assertThat(given).isEqualTo(keyIn(1));
        world.await(move(taken, 1));
        world.await(move(given, 0));
        SimReader reader = reader(1).open();
        save(taken);
        awaitCaughtUp(reader);
        List.of(leaderOf(1), followerOf(1)).forEach(node -> node.host.crash());
        pass(3);

        var write = save(taken);
        pass(20);

        assertThat(reader.changes).as(SYMPTOM).contains(write);
    }

    @ExpectedToFail
    void aWorkerThatStopsPollingLosesItsStreams() {
        start(3, 2, 20, 1);
        var options = GroupOptions.of("team", "changes").startingAt(Start.earliest());
        var stuck = world.await(cluster.client(cluster.newHost("stuck")).joinAsync(options));
        save("before");
        await(() -> stuck.poll() != null);
        var spare = world.await(cluster.operator.joinAsync(options));
        save("after");

        boolean tookOver = false;
        for (int second = 0; second < 600 && !tookOver; second++) {
            pass(1);
            tookOver = spare.poll() != null;
        }

        assertThat(tookOver).as(SYMPTOM).isTrue();
    }

    private CompletableFuture<Produced> produce(int section, ProducerBatch batch) {
        return cluster.operator.call(new Produce(section, List.of(batch)));
    }

    private ProducerBatch record(long producer, int epoch, int sequence, int shard, long timestamp) {
        ByteWriter record = new ByteWriter();
        ChangeFormat.writeRecord(record, Bytes.utf8(keyIn(shard)), 0, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, timestamp);
        return new ProducerBatch(orders.id(), 0, producer, epoch, sequence, 1, record.view());
    }
}
