package braid.simulation.time;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.peer.PeerProtocol.ClockRead;
import braid.protocol.WriteProtocol;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimKafkaProducer;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A node that starts believes its clock only once it has compared it with another's. */
final class RestartTimesTest extends Story {
    @Test
    void aWriteIsNotDatedBeforeTheOutageThoughItsLeaderHasReadNoClockYet() {
        start(3, 2, 20, 1);
        save(keyIn(0));
        Instant back = stopAllForAMinute();
        startAllWithLateClockReadings();

        assertDatedSince(back, save(keyIn(0)));
    }

    @Test
    void aKafkaWriteThatAnIntakeHeldIsNotDatedBeforeTheOutage() {
        start(3, 2, 20, 1);
        SimKafkaProducer producer = new SimKafkaProducer(cluster, true);
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof WriteProtocol.Write)) {
                wire.accept(envelope, 0);
            }
        });
        // The intake's own shard would get its part without a message.
        List<Write> held = List.of(producer.write(orders, keyIn(0), "held"), producer.write(orders, keyIn(1), "held"));
        pass(1);
        int saved = read(ReadOptions.feed("changes").untilNow()).size();
        assertThat(saved).isLessThan(held.size());
        Instant back = stopAllForAMinute();
        startAllWithLateClockReadings();
        await(producer::isDone);

        assertThat(changesSince(back)).hasSize(held.size() - saved);
    }

    @Test
    void aReadingThatTookLongDoesNotPutTheTimeBack() {
        start(3, 2, 20, 1);
        stopAllForAMinute();
        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, envelope.message() instanceof ClockRead ? 5_000_000 : 0));
        cluster.nodes.forEach(SimNode::restart);
        pass(8);
        Instant before = now().minusSeconds(1);

        assertDatedSince(before, save(keyIn(0)));
    }

    @Test
    void aPauseOfAllNodesBeforeTheFirstReadingDoesNotPutTheTimeBack() {
        start(3, 2, 20, 1);
        save(keyIn(0));
        Instant back = stopAllForAMinute();
        startAllWithLateClockReadings();
        SimNode leader = leaderOf(0);
        Write write = writer.write(orders, keyIn(0), "value");
        pass(2);

        cluster.nodes.forEach(node -> node.host.pause());
        pass(3);
        leader.host.resume();
        world.runFor(200_000);
        cluster.nodes.forEach(node -> node.host.resume());
        await(writer::isDone);

        assertDatedSince(back, write);
    }

    @Test
    void aShardsOnlyVoterGoesByItsClockIfTheNeighbourDiesBeforeItIsRead() {
        start(3, 2, 20, 1);
        Instant back = restartAnOnlyVoterWhoseNeighbourDies(Duration.ZERO);

        world.await(cluster.client(cluster.newHost("application")).writer().put("orders", "key", "value"));

        assertThat(changesSince(back)).hasSize(1);
    }

    @Test
    void anOnlyVoterTrimsNothingFreshThoughItsClockIsAYearAhead() {
        start(3, 2, 20, 1);
        putMany("before");
        pass(1);
        restartAnOnlyVoterWhoseNeighbourDies(Duration.ofDays(365));
        putMany("ahead");
        pass(300);
        assertThat(read(ReadOptions.feed("changes").from(Start.earliest()).untilNow()))
                .hasSize(600)
                .last()
                .satisfies(change -> assertThat(change.time()).isAfter(now().plus(Duration.ofDays(364))));

        node(2).setClockOffset(Duration.ZERO);
        putMany("after");
        pass(300);
        assertThat(read(ReadOptions.feed("changes").from(Start.earliest()).untilNow()))
                .hasSize(900);
    }

    /** Writes enough to end several history files. */
    private void putMany(String prefix) {
        var application = cluster.client(cluster.newHost("application"));
        for (int i = 0; i < 300; i++) {
            world.await(application.writer().put("orders", prefix + i, world.noise(500)));
        }
    }

    private Instant restartAnOnlyVoterWhoseNeighbourDies(Duration clockOffset) {
        node(0).host.crash();
        node(1).host.crash();
        pass(4);
        world.await(
                ForcedRecovery.ofAll(cluster.client(cluster.newHost("admin")).admin()));
        pass(2);
        Instant back = stopAllForAMinute();
        AtomicBoolean hasAsked = new AtomicBoolean();
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof ClockRead && to.equals(node(2).name())) {
                hasAsked.set(true);
            } else {
                wire.accept(envelope, 0);
            }
        });
        node(2).setClockOffset(clockOffset);
        node(2).restart();
        node(0).restart();
        node(1).restart();
        await(() -> hasAsked.get() && !waitsForAnotherNode(node(2)));
        node(0).host.crash();
        node(1).host.crash();
        pass(5);
        return back;
    }

    /** An only voter that restarts stands only once the others have answered its survey. */
    private static boolean waitsForAnotherNode(SimNode node) {
        return node.node().shards().replicas().statuses().stream().anyMatch(replica -> !replica.trusted());
    }

    private Instant stopAllForAMinute() {
        cluster.nodes.forEach(node -> node.host.kill());
        pass(60);
        return now().minusSeconds(1);
    }

    private void startAllWithLateClockReadings() {
        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, envelope.message() instanceof ClockRead ? 10_000_000 : 0));
        cluster.nodes.forEach(SimNode::restart);
    }

    private void assertDatedSince(Instant time, Write write) {
        assertThat(changesSince(time))
                .extracting(Change::stamp)
                .containsExactly(write.position().stamp());
    }

    private List<Change> changesSince(Instant time) {
        return read(ReadOptions.feed("changes").from(Start.at(time)).untilNow());
    }

    private Instant now() {
        return Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000);
    }
}
