package braid.simulation.retention;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.client.ReadOptions;
import braid.host.Disk;
import braid.shard.Registers.Put;
import braid.simulation.HandProducer;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A value past retention is in no file of any node. */
class ErasureTest extends Story {
    private static final String SECRET = "Qz7#kW2$pL9!";
    /** 1.135 times the retention, and a few seconds. */
    private static final int LIFE_SECONDS = 72;

    @BeforeEach
    void startWithAMinuteOfRetention() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(60)), SMALL), 20, 1);
    }

    @Test
    void aQuietClusterErasesAValueAndThenWritesNothing() {
        saveTheSecret();

        pass(LIFE_SECONDS);
        assertThat(filesWithTheSecret()).isEmpty();

        pass(60);
        long written = sum(node -> node.host.disk().bytesWritten());
        pass(180);
        assertThat(sum(node -> node.host.disk().bytesWritten())).isEqualTo(written);
    }

    @Test
    void aQuietShardThatMovesKeepsItsAge() {
        saveTheSecret();
        pass(35);

        for (int added = 0; added < 3; added++) {
            cluster.addNode();
        }
        await(() -> node(0).node().context().catalog().members().size() == 6);
        for (int old = 0; old < 3; old++) {
            world.await(cluster.operator.admin().drain(old));
        }
        pass(LIFE_SECONDS - 35);

        assertThat(cluster.votersOf(0)).allMatch(node -> node.id() >= 3);
        assertThat(filesWithTheSecret()).isEmpty();
    }

    @Test
    void aNewReplicaGetsNoErasedValue() {
        saveTheSecret();
        pass(LIFE_SECONDS);
        SimNode emptied = followerOf(0);
        emptied.host.kill();
        emptied.host.disk().wipe();

        emptied.restart();
        awaitHealth();

        assertThat(filesWithTheSecret()).isEmpty();
    }

    @Test
    void spareJournalFilesLoseTheValuesOfABurst() {
        for (int i = 0; i < 300; i++) {
            writer.write(orders, "key" + i, SECRET + world.noise(i * 10));
            world.runUntil(writer::isDone);
        }
        assertThat(filesWithTheSecret()).anyMatch(name -> name.contains("journal"));

        pass(LIFE_SECONDS);

        assertThat(filesWithTheSecret()).isEmpty();
    }

    @Test
    void aTrickleOfOtherWritesKeepsNothingAlive() {
        saveTheSecret();

        for (int second = 0; second < LIFE_SECONDS; second++) {
            save(keyIn(1));
            pass(1);
        }

        assertThat(filesWithTheSecret()).isEmpty();
    }

    /** A Kafka producer's batch passes through a register of a shard that may never get a change of its own. */
    @Test
    void aRemovedRegisterLeavesTheLogAndTheCheckpoints() {
        var shard = SimCluster.shardOn(leaderOf(0), 0);
        world.await(shard.update(List.of(new Put("passing", Put.ANY, Bytes.utf8(SECRET + "x".repeat(5_000))))));
        world.await(shard.update(List.of(new Put("passing", Put.ANY, null))));
        assertThat(filesWithTheSecret()).isNotEmpty();

        pass(LIFE_SECONDS);

        assertThat(filesWithTheSecret()).isEmpty();
    }

    @Test
    void aNodeThatWasDownErasesWhatExpiredMeanwhile() {
        saveTheSecret();
        node(2).host.kill();
        pass(LIFE_SECONDS);

        node(2).restart();
        pass(LIFE_SECONDS);

        assertThat(filesWithTheSecret()).isEmpty();
    }

    @Test
    void nodesThatStopRightAfterTheWriteStillEraseIt() {
        saveTheSecret();
        pass(10);
        cluster.nodes.forEach(SimNode::restart);

        pass(LIFE_SECONDS);

        assertThat(filesWithTheSecret()).isEmpty();
    }

    @Test
    void aReplicaThatIsRemovedJustBeforeACrashLeavesNoFile() {
        saveTheSecret();
        pass(10);
        SimNode node = followerOf(0);
        cutFromPeers(node);
        node.node().shards().replicas().remove(0);
        world.runUntil(() -> node.node().shards().get(0) == null);
        node.host.kill();
        assertThat(node.host.disk().list("history.0.")).isNotEmpty();

        node.restart();
        world.runFor(Duration.ofMillis(100));

        assertThat(node.host.disk().list("history.0.")).isEmpty();
    }

    @Test
    void whatIsTrimmedBySizeLeavesTheJournalsToo() {
        trimBySizeAfter(this::saveTheSecret, noise -> {
            writer.write(orders, keyIn(0), noise);
            world.runUntil(writer::isDone);
        });

        assertThat(filesWithTheSecret()).isEmpty();
    }

    /** Some of the producers have their intake in the shard that is not trimmed. */
    @Test
    void aValueThatASizeLimitTrimsLeavesTheJournalOfAKafkaProducersIntake() {
        world.await(cluster.operator.admin().createTable("cards", 20, "", 1));
        trimBySizeAfter(
                this::produceTheSecretToCards,
                noise -> world.await(cluster.operator.writer().put("cards", keyIn(0), noise)));

        assertThat(read(ReadOptions.feed("cards").untilNow())).noneMatch(change -> SECRET.equals(change.valueText()));
        assertThat(filesWithTheSecret()).isEmpty();
    }

    @Test
    void aDroppedTablesValueLeavesTheJournalOfAKafkaProducersIntake() {
        Admin admin = cluster.operator.admin();
        world.await(admin.previewSettings(Duration.ofDays(1), null, null).thenCompose(admin::changeSettings));
        world.await(admin.createTable("cards", 20, "", 1));
        pass(70);
        produceTheSecretToCards();
        assertThat(filesWithTheSecret()).isNotEmpty();

        world.await(admin.previewDropTable("cards").thenCompose(admin::dropTable));
        pass(30);

        assertThat(filesWithTheSecret()).isEmpty();
    }

    private void produceTheSecretToCards() {
        for (int i = 0; i < 6; i++) {
            HandProducer producer = new HandProducer(cluster, "", i % 3);
            var batch = producer.numbered(0, 0, HandProducer.record(1, keyIn(0), SECRET));
            assertThat(world.await(producer.send(HandProducer.to("cards", 0, batch)))
                            .errorCode())
                    .isZero();
        }
    }

    private void trimBySizeAfter(Runnable save, Consumer<String> flood) {
        Admin admin = cluster.operator.admin();
        world.await(admin.previewSettings(Duration.ofDays(1), 20_000L, null).thenCompose(admin::changeSettings));
        pass(70);
        save.run();
        for (int i = 0; i < 15; i++) {
            flood.accept(world.noise(2_000));
        }
        pass(10);
    }

    @Test
    void aNodeThatIsDrainedKeepsNoValue() {
        saveTheSecret();
        SimNode drained = node(2);
        cluster.addNode();
        awaitHealth();

        world.await(cluster.operator.admin().drain(drained.id()));
        await(() -> drained.node().shards().all().isEmpty());
        pass(7);

        assertThat(filesWithTheSecret()).noneMatch(name -> name.startsWith(drained.name() + "/"));
    }

    private void saveTheSecret() {
        writer.write(orders, keyIn(0), SECRET);
        world.runUntil(writer::isDone);
        pass(1);
        assertThat(filesWithTheSecret()).hasSizeGreaterThanOrEqualTo(3);
    }

    private List<String> filesWithTheSecret() {
        return cluster.nodes.stream()
                .flatMap(node -> node.host.disk().list("").stream()
                        .filter(name -> content(node.host.disk(), name).contains(SECRET))
                        .map(name -> node.name() + "/" + name))
                .toList();
    }

    private static String content(Disk disk, String name) {
        try (Disk.File file = disk.open(name)) {
            byte[] bytes = new byte[(int) file.size()];
            file.read(0, bytes, 0, bytes.length);
            return new String(bytes, ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
