package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.link.LinkProtocol.Failure;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.WriteProtocol;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard without a majority holds up nobody who does not use it. */
final class StalledShardTest extends Story {
    private static final int HEALTHY = 0;
    private static final int STALLED = 3;
    private static final Optional<ErrorCode> SAVED = Optional.empty();
    private static final Optional<ErrorCode> HELD_UP = Optional.of(ErrorCode.UNAVAILABLE);

    private Table events;
    private List<SimNode> lost;

    /** The batches go through one intake, and more of them than a shard keeps answers for. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idempotentProducerOfHealthyShardsGoesOn(boolean intakeHasUsedTheShard) {
        start();
        if (intakeHasUsedTheShard) {
            assertThat(produce(batch(3, 0, "before", STALLED))).containsExactly(SAVED);
        }
        stall();

        assertThat(produce(batch(1, 0, "held", HEALTHY, STALLED), batch(2, 0, "free", HEALTHY)))
                .containsExactly(HELD_UP, SAVED);
        for (int sequence = 1; sequence < 4_200; sequence++) {
            assertThat(produce(batch(2, sequence, "free", HEALTHY))).containsExactly(SAVED);
        }
        resume();

        assertThat(produce(batch(1, 0, "held", HEALTHY, STALLED))).containsExactly(SAVED);
        assertThat(values()).filteredOn("held"::equals).hasSize(2);
        assertThat(values()).filteredOn("free"::equals).hasSize(4_200);
    }

    /** librdkafka takes the answer to a batch for that to all earlier ones. */
    @Test
    void batchThatFollowsAnUnsavedOneIsNotAcknowledgedEvenByTheIntakesNextLeader() {
        start();
        assertThat(produce(batch(1, 0, "first", STALLED))).containsExactly(SAVED);
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof WriteProtocol.Write parts)
                    || parts.batches().stream().noneMatch(part -> part.shard() == STALLED)) {
                wire.accept(envelope, 0);
            }
        });
        var unused = cluster.operator.call(new Produce(HEALTHY, List.of(batch(1, 1, "second", HEALTHY, STALLED))));
        world.runFor(200_000);
        stall();
        network.intercept(null);
        assertThat(produce(batch(1, 1, "second", HEALTHY, STALLED), batch(2, 0, "free", HEALTHY)))
                .containsExactly(HELD_UP, SAVED);
        assertThat(produce(batch(1, 3, "third", HEALTHY))).containsExactly(HELD_UP);

        SimNode leader = leaderOf(HEALTHY);
        leader.host.crash();
        leader.restart();
        pass(10);
        assertThat(produce(batch(1, 3, "third", HEALTHY), batch(2, 1, "free", HEALTHY)))
                .containsExactly(HELD_UP, SAVED);
        resume();

        assertThat(produce(batch(1, 1, "second", HEALTHY, STALLED), batch(1, 3, "third", HEALTHY)))
                .containsExactly(SAVED, SAVED);
        assertThat(values()).containsExactlyInAnyOrder("first", "second", "second", "third", "free", "free");
    }

    @Test
    void streamOpensAtItsEndThoughAShardThatItOnceHadIsDown() {
        start();
        String visitor = keyIn(STALLED);
        world.await(move(visitor, HEALTHY));
        save(visitor);
        world.await(move(visitor, STALLED));
        stall();

        SimReader reader = reader(HEALTHY).fromLatest().open();
        pass(2);
        Write later = save(keyIn(HEALTHY));
        assertThat(await(() -> reader.changes.contains(later))).isLessThan(Duration.ofSeconds(1));
        assertThat(reader.changes).containsExactly(later);
        resume();
    }

    private void start() {
        start(6, 4, 100, 4);
        events = cluster.createTable("events", 100, "");
        pass(1);
    }

    private void stall() {
        lost = List.of(leaderOf(STALLED), followerOf(STALLED));
        lost.forEach(node -> node.host.crash());
        pass(3);
    }

    private void resume() {
        lost.forEach(SimNode::restart);
        awaitHealth();
        pass(2);
    }

    private List<Optional<ErrorCode>> produce(ProducerBatch... batches) {
        return world.await(cluster.operator.call(new Produce(HEALTHY, List.of(batches)))).outcomes().stream()
                .map(outcome -> Optional.ofNullable(outcome.refusal()).map(Failure::code))
                .toList();
    }

    /** Returns a batch with one change for each of some shards. */
    private ProducerBatch batch(long producer, int sequence, String value, int... shards) {
        ByteWriter changes = new ByteWriter();
        for (int shard : shards) {
            Bytes key = IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> Bytes.utf8("key" + i))
                    .filter(each -> events.foundingShardOf(events.partitionOf(each)) == shard)
                    .findFirst()
                    .orElseThrow();
            ChangeFormat.write(changes, key, Bytes.utf8(value), List.of());
        }
        return new ProducerBatch(events.id(), 0, producer, 0, sequence, shards.length, changes.view());
    }

    private List<String> values() {
        return read(ReadOptions.feed("events").untilNow()).stream()
                .map(Change::valueText)
                .toList();
    }
}
