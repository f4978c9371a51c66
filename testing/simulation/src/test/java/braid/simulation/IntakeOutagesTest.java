package braid.simulation;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static braid.simulation.HandProducer.record;
import static braid.simulation.HandProducer.to;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.model.ChangeFormat;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.WriteProtocol;
import braid.shard.Command.Append;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.topic.broker.TopicProtocol.Submit;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of an idempotent producer's batch that is under way when its intake is lost for a while. */
final class IntakeOutagesTest extends Story {
    private static final int INTAKE = 0;
    private static final int OTHER = 1;

    private HandProducer producer;

    @BeforeEach
    void start() {
        start(6, 2, 20, 1);
        producer = new HandProducer(cluster, "", leaderOf(INTAKE).id());
        assertThat(world.await(send(0, 0, "first", INTAKE, OTHER))).isTrue();
        put("second");
    }

    @Test
    void aBatchThatWentDownWithItsIntakeDoesNotLandOverANewerWrite() {
        failInAnOutage(() -> send(0, 2, "failed", INTAKE, OTHER));

        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "newer");
        assertThat(valuesIn(INTAKE)).containsExactly("first");
    }

    @Test
    void norDoesOneWhoseIntakeWasCutOff() {
        failInACut(OTHER);

        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "newer");
    }

    @Test
    void noPartOfABatchIsSavedWhileOneOfItsShardsIsCutOff() {
        failInACut(INTAKE, OTHER);

        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "newer");
        assertThat(valuesIn(INTAKE)).containsExactly("first");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void theRestOfOneThatWasSavedInPartComesBeforeANewerWrite(int restarts) {
        cutOnceSavedInPart();
        List<SimNode> restarted = restarts == 1
                ? List.of(leaderOf(OTHER))
                : cluster.votersOf(OTHER).subList(0, restarts);
        restarted.forEach(node -> node.host.crash());
        restarted.forEach(SimNode::restart);

        var newer = cluster.operator.writer().put("orders", keyIn(OTHER), "newer");
        pass(45);
        network.heal();
        world.await(newer);
        awaitHealth();
        pass(5);

        assertThat(valuesIn(INTAKE)).containsExactly("first", "failed");
        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "failed", "newer");
    }

    @Test
    void otherKeysDoNotWaitForIt() {
        String other = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "other" + i)
                .filter(key -> orders.partitionOf(Bytes.utf8(key)) == orders.partitionOf(Bytes.utf8(keyIn(OTHER))))
                .findFirst()
                .orElseThrow();
        cutOnceSavedInPart();

        var saved = cluster.operator.writer().put("orders", other, "free");
        pass(3);

        assertThat(saved).isCompleted();
        network.heal();
    }

    @Test
    void norDoAnotherProducersRecordsWithoutAKey() {
        var events = cluster.createTable("events", 2, "", 2);
        int partition = events.foundingShardOf(0) == OTHER ? 0 : 1;
        var plain = new HandProducer(
                cluster, cluster.newHost("plain"), "", leaderOf(OTHER).id());
        var free = new SimpleRecord(9, Bytes.utf8("free").copy());
        ByteWriter records = new ByteWriter();
        ChangeFormat.writeRecord(records, null, partition, Bytes.utf8("late"), Bytes.EMPTY, Bytes.EMPTY, 1);
        var late = new ProducerBatch(events.id(), partition, 1, 0, 0, 1, records.view());
        var unused = cutOnceCommitted(() -> cluster.operator.call(new Produce(INTAKE, List.of(late))));

        var saved = plain.send(to("events", partition, HandProducer.plain(free)));
        pass(3);

        assertThat(saved).isCompletedWithValueMatching(answer -> answer.errorCode() == 0);
        network.heal();
        awaitHealth();
        pass(5);
        assertThat(read(ReadOptions.feed("events").untilNow()))
                .extracting(Change::valueText)
                .containsExactly("free", "late");
    }

    @ExpectedToFail
    void aKeyThatAnIntakeHadUnderWayDoesNotWaitForItsShard() {
        cutOnceSavedInPart();

        var saved = cluster.operator.writer().put("orders", keyIn(OTHER), "newer");
        pass(10);
        network.heal();

        assertThat(saved).as(SYMPTOM).isCompleted();
    }

    @Test
    void aKeyIsFreedIfItsIntakesLeaderDiesBeforeTheRoundIsCommitted() {
        pass(2);
        SimNode leader = leaderOf(INTAKE);
        var unused = send(0, 2, "never", OTHER);
        world.runUntil(() -> !reservations().isEmpty());
        leader.host.crash();
        pass(1);

        var saved = cluster.operator.writer().put("orders", keyIn(OTHER), "newer");
        pass(2);

        assertThat(saved).isCompleted();
        assertThat(reservations()).isEmpty();
        leader.restart();
        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "newer");
    }

    @Test
    void aBusyProducerWithASlowIntakeDoesNotKeepAKeyToItself() {
        List<SimNode> voters = cluster.votersOf(INTAKE);
        voters.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(700)));
        CompletableFuture<?> saved = CompletableFuture.completedFuture(null);
        for (int batch = 0; batch < 200; batch++) {
            var unused = cluster.operator.call(new Produce(INTAKE, List.of(firstBatchOf(batch, "busy", OTHER))));
            if (batch == 100) {
                saved = cluster.operator.writer().put("orders", keyIn(OTHER), "beside");
            }
            world.runFor(100_000);
        }

        assertThat(saved).isCompleted();
        voters.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(1)));
        assertThat(valuesIn(OTHER)).containsSubsequence("busy", "beside", "busy");
    }

    @Test
    void aBatchIsSavedThoughEachOfTheIntakesEntriesTakesLongerThanAPartMayWait() {
        cluster.votersOf(INTAKE).forEach(node -> node.host.disk().setSyncTime(Duration.ofSeconds(3)));
        for (int attempt = 0; attempt < 20; attempt++) {
            var unused = send(0, 2, "slow", OTHER);
            pass(6);
        }
        cluster.votersOf(INTAKE).forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(1)));
        pass(10);

        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "slow");
    }

    @Test
    void itsRetryIsSavedOnce() {
        failInAnOutage(() -> send(0, 2, "retried", INTAKE, OTHER));

        assertThat(world.await(send(0, 2, "retried", INTAKE, OTHER))).isTrue();
        assertThat(world.await(send(0, 2, "retried", INTAKE, OTHER))).isTrue();
        assertThat(world.await(send(0, 4, "next", OTHER))).isTrue();

        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "newer", "retried", "next");
        assertThat(valuesIn(INTAKE)).containsExactly("first", "retried");
    }

    @Test
    void alsoInANewEpoch() {
        failInAnOutage(() -> send(0, 2, "retried", OTHER));

        assertThat(world.await(send(1, 0, "retried", OTHER))).isTrue();

        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "newer", "retried");
    }

    /** The other shard's new leader fetches that round, and so refuses the one before while the intake commits the next. */
    @Test
    void aRoundThatIsCommittedAfterAHandoverIsCalledOffIsNotTakenForALoss() {
        assertThat(world.await(send(0, 2, "third", OTHER))).isTrue();
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof WriteProtocol.Write)) {
                wire.accept(envelope, 0);
            }
        });
        commitAfterAHandoverIsCalledOff("fourth", OTHER);
        handOver(OTHER);
        world.runFor(500_000);

        stallTheIntakesDisks(true);
        var unused = send(0, 3, "fifth", OTHER);
        network.intercept(null);
        world.runFor(300_000);
        stallTheIntakesDisks(false);
        pass(2);

        assertThat(world.await(send(0, 3, "fifth", OTHER))).isTrue();
        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "third", "fourth", "fifth");
    }

    @Test
    void suchARoundIsFinishedThoughNoProducerWritesAgain() {
        pass(2);
        commitAfterAHandoverIsCalledOff("third", INTAKE, OTHER);
        pass(10);

        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "third");
        assertThat(valuesIn(INTAKE)).containsExactly("first", "third");
    }

    /** The leader then fetches the intake's parts, and the intake forwards them too. */
    @Test
    void aHandoverThatIsCalledOffSavesNoPartTwice() {
        network.intercept((from, to, envelope, wire) -> {
            if (!envelope.message().toString().contains("TakeOver")) {
                wire.accept(envelope, 0);
            }
        });
        cluster.votersOf(OTHER).forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(20)));
        SimNode leader = leaderOf(OTHER);
        for (int batch = 0; batch < 400; batch++) {
            var unused = send(0, 2 + batch, "value" + batch, OTHER);
            if (batch % 100 == 10) {
                leader.node()
                        .shards()
                        .replicas()
                        .transferLeadership(OTHER, followerOf(OTHER).id());
            }
            world.runFor(11_000);
        }
        pass(5);

        assertThat(leaderOf(OTHER)).isSameAs(leader);
        assertThat(valuesIn(OTHER)).doesNotHaveDuplicates().hasSize(402);
    }

    @Test
    void norDoesACopyThatComesWhileTheFetchedPartIsBeingCommitted() {
        SimNode leader = leaderOf(OTHER);
        cluster.votersOf(OTHER).forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(30)));
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof WriteProtocol.Write parts && to.equals(leader.name())) {
                leader.host.loop().execute(() -> {
                    var unused = SimCluster.shardOn(leader, OTHER).submit(new Append(parts.batches()));
                });
            }
            wire.accept(envelope, 0);
        });

        assertThat(world.await(send(0, 2, "third", OTHER))).isTrue();
        network.intercept(null);

        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "third");
    }

    @Test
    void aLeaderWithOtherDigitsRemovesItsPredecessorsRounds() {
        Locale usual = Locale.getDefault(Locale.Category.FORMAT);
        Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag("ar-EG"));
        try {
            assertThat(world.await(send(0, 2, "third", OTHER))).isTrue();
        } finally {
            Locale.setDefault(Locale.Category.FORMAT, usual);
        }
        restartTheIntakesLeader();

        assertThat(storedRounds()).isEmpty();
    }

    @Test
    void andThoseThatAnEarlierReleaseNamedInSuchDigits() {
        assertThat(world.await(send(0, 2, "third", OTHER))).isTrue();
        Register round = storedRounds().get(0);
        String key = String.format(
                Locale.forLanguageTag("ar-EG"),
                "intake/round/%019d",
                Long.parseLong(round.key().replaceAll("\\D", "")));
        world.await(SimCluster.shardOn(leaderOf(INTAKE), INTAKE)
                .update(List.of(new Put(round.key(), Put.ANY, null), new Put(key, Put.ANY, round.value()))));
        restartTheIntakesLeader();

        assertThat(storedRounds()).isEmpty();
        assertThat(valuesIn(OTHER)).containsExactly("first", "second", "third");
    }

    private ProducerBatch firstBatchOf(long producerId, String value, int... shards) {
        ByteWriter records = new ByteWriter();
        for (int target : shards) {
            ChangeFormat.writeRecord(
                    records, Bytes.utf8(keyIn(target)), 0, Bytes.utf8(value), Bytes.EMPTY, Bytes.EMPTY, 1);
        }
        return new ProducerBatch(orders.id(), 0, producerId, 0, 0, shards.length, records.view());
    }

    /** The round is proposed while the successor catches up with an earlier entry. Its producer does not try again. */
    private void commitAfterAHandoverIsCalledOff(String value, int... shards) {
        var batch = firstBatchOf(1, value, shards);
        SimNode leader = leaderOf(INTAKE);
        cluster.votersOf(OTHER).forEach(node -> node.host.disk().setStalled(true));
        var unused = leader.node().context().leaders().callOnce(new Submit(INTAKE, false, List.of(batch), null, ""));
        world.runFor(50_000);
        var shard = SimCluster.shardOn(leader, INTAKE);
        cluster.votersOf(INTAKE).stream()
                .filter(node -> node != leader)
                .forEach(node -> network.delay(node.name(), Duration.ofMillis(30)));
        var earlier = shard.update(List.of(new Put("earlier", Put.ANY, null)));
        world.runFor(2_000);
        handOver(INTAKE);
        world.runFor(18_000);
        cluster.votersOf(OTHER).forEach(node -> node.host.disk().setStalled(false));
        world.runFor(22_000);
        stallTheIntakesDisks(true);
        world.runUntil(() -> earlier.isDone() && !shard.replica().isLeader());
        world.runUntil(shard.replica()::isLeader);
        network.heal();
        stallTheIntakesDisks(false);
        world.runFor(100_000);
    }

    private void handOver(int shard) {
        leaderOf(shard)
                .node()
                .shards()
                .replicas()
                .transferLeadership(shard, followerOf(shard).id());
    }

    private void stallTheIntakesDisks(boolean stalled) {
        cluster.votersOf(INTAKE).forEach(node -> node.host.disk().setStalled(stalled));
    }

    private void restartTheIntakesLeader() {
        SimNode leader = leaderOf(INTAKE);
        leader.host.crash();
        leader.restart();
        pass(10);
        awaitHealth();
    }

    private List<Register> storedRounds() {
        return SimCluster.shardOn(leaderOf(INTAKE), INTAKE).registers().under("intake/round/");
    }

    private void failInAnOutage(Supplier<CompletableFuture<Boolean>> write) {
        SimNode leader = leaderOf(INTAKE);
        List<SimNode> down =
                cluster.votersOf(INTAKE).stream().filter(node -> node != leader).toList();
        down.forEach(node -> node.host.pause());
        giveUpAndWriteAnew(write.get(), () -> down.forEach(node -> node.host.resume()));
    }

    private void failInACut(int... shards) {
        cutTheShardsApart();
        giveUpAndWriteAnew(send(0, 2, "failed", shards), network::heal);
    }

    private List<Register> reservations() {
        return SimCluster.shardOn(leaderOf(OTHER), OTHER).registers().under("intake/reserved/");
    }

    private void cutOnceSavedInPart() {
        var acknowledged = cutOnceCommitted(() -> send(0, 2, "failed", INTAKE, OTHER));
        assertThat(acknowledged.getNow(false)).isFalse();
        producer.client.close();
        pass(2);
    }

    private <T> CompletableFuture<T> cutOnceCommitted(Supplier<CompletableFuture<T>> write) {
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof WriteProtocol.Write)
                    || cluster.votersOf(OTHER).stream().noneMatch(node -> to.equals(node.name()))) {
                wire.accept(envelope, 0);
            }
        });
        var answer = write.get();
        world.runFor(200_000);
        cutTheShardsApart();
        network.intercept(null);
        pass(10);
        return answer;
    }

    private void cutTheShardsApart() {
        cluster.votersOf(INTAKE)
                .forEach(one -> cluster.votersOf(OTHER).forEach(other -> network.cut(one.name(), other.name())));
    }

    private void giveUpAndWriteAnew(CompletableFuture<Boolean> acknowledged, Runnable repair) {
        pass(10);
        assertThat(acknowledged.getNow(false)).isFalse();
        producer.reconnect(0);
        pass(2);
        put("newer");
        repair.run();
        pass(10);
        awaitHealth();
    }

    private void put(String value) {
        world.await(cluster.operator.writer().put("orders", keyIn(OTHER), value));
    }

    /** Sends a record for each of some shards, and completes with whether the batch was acknowledged. */
    private CompletableFuture<Boolean> send(int epoch, int sequence, String value, int... shards) {
        return send(producer, epoch, sequence, value, shards);
    }

    private CompletableFuture<Boolean> send(HandProducer sender, int epoch, int sequence, String value, int... shards) {
        SimpleRecord[] records = Arrays.stream(shards)
                .mapToObj(shard -> record(1 + value.length(), keyIn(shard), value))
                .toArray(SimpleRecord[]::new);
        return sender.send(to("orders", 0, sender.numbered(epoch, sequence, records)))
                .handle((answer, failure) -> failure == null && answer.errorCode() == 0);
    }

    private List<String> valuesIn(int shard) {
        return read(ReadOptions.feed("orders").untilNow()).stream()
                .filter(change -> change.keyText().equals(keyIn(shard)))
                .map(Change::valueText)
                .toList();
    }
}
