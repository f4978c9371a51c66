package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which other change feeds lost or repeated changes when a reader resumed. */
class ResumingTest extends Story {
    /** CockroachDB, advisory 123371: a restart during a scan dropped rows. */
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1_000})
    void anUnevenBacklogSurvivesAChangeOfNodeAfterEveryPage(int pageSize) {
        start(5, 4, 1_250, 1);
        List<Write> backlog = new ArrayList<>();
        for (int round = 0; round < 15; round++) {
            backlog.addAll(save(
                    100, i -> "key" + world.random().nextInt(1 << world.random().nextInt(14))));
        }
        SimReader page = readToEnd(reader(0).limit(pageSize));
        List<Write> read = new ArrayList<>();
        for (int turn = 0; !page.changes.isEmpty(); turn++) {
            read.addAll(page.changes);
            page = readToEnd(reader(0).after(page.lastCursor()).limit(pageSize).via(node(turn % 5)));
        }
        assertThat(read).containsExactlyInAnyOrderElementsOf(backlog);
    }

    /** python-etcd3, issue 729: no exact resume inside one commit. */
    @Test
    void everyCursorInsideOneBatchYieldsExactlyTheRest() {
        start(3, 1, 50, 1);
        save("warm-up");
        List<Write> batch = save(1_000, i -> "key" + i);
        assertThat(batch)
                .extracting(write -> write.position().stamp())
                .containsOnly(batch.get(0).position().stamp());
        SimReader all = readToEnd(reader(0));
        for (Cursor cursor : all.cursors) {
            List<Write> rest = all.changes.stream()
                    .filter(write -> cursor.position().isBefore(write.position()))
                    .toList();
            assertThat(readToEnd(reader(0).after(cursor)).changes).isEqualTo(rest);
        }
        assertThat(all.cursors).hasSizeGreaterThan(1_000);
    }

    /** etcd, issue 15271: a watch ran backwards after a partition. */
    @Test
    void aNodeThatIsBehindACursorWaitsAndNeverAnswersFromEarlier() {
        start(3, 2, 20, 1);
        save(50, i -> "key" + i);
        SimNode lagging = followerOf(0);
        cutFromPeers(lagging);
        save(50, i -> "key" + i);
        Cursor fresh = readToEnd(reader(0).via(leaderOf(0))).lastCursor();
        SimReader resumed = reader(0).after(fresh).via(lagging).open();
        Write later = save("later");
        pass(5);
        assertThat(resumed.changes).isEmpty();
        network.heal();
        awaitCaughtUp(resumed);
        assertThat(resumed.changes).containsExactly(later);
    }

    /** The same report, for a stream that the lagging node has not heard of. */
    @Test
    void aNodeThatMissedAResizeDoesNotDenyTheNewStream() {
        start(6, 2, 20, 1);
        SimNode lagging = node(5);
        cutFromPeers(lagging);
        world.await(cluster.operator.admin().resize("changes", 2));
        Cursor cursor = readToEnd(reader(1).via(node(0))).lastCursor();
        SimReader resumed = reader(1).after(cursor).via(lagging).open();
        pass(3);
        network.heal();
        await(resumed::isOpen);
        assertRefused(
                ErrorCode.NOT_FOUND,
                () -> world.await(
                        cluster.operator.openReader(ReadOptions.feed("changes").streams(2))));
    }

    /** CockroachDB, advisory 104309: the checkpoint overtook a committed write. */
    @Test
    void noChangeSurfacesBelowAMarkWithASlowReplicaAndAPausedLeader() {
        start(5, 4, 100, 1);
        List<SimReader> readers =
                cluster.nodes.stream().map(node -> reader(0).via(node).open()).toList();
        startLoad(i -> "key" + i % 300);
        pass(1);
        SimNode leader = leaderOf(0);
        network.delay(followerOf(1).name(), Duration.ofSeconds(15));
        world.runFor(200_500);
        leader.host.pause();
        pass(3);
        leader.host.resume();
        pass(14);
        network.heal();
        stopLoad();
        awaitCaughtUp(readers.toArray(SimReader[]::new));
        for (SimReader earlier : readers) {
            assertThat(earlier.changes).hasSameSizeAs(cluster.history.writes());
            for (int i = 0; i < earlier.cursors.size(); i += 40) {
                readToEnd(reader(0).after(earlier.cursors.get(i)).limit(30).via(cluster.pick(cluster.nodes)));
            }
        }
    }

    /** Morphium, issue 329: after a reset, old cursors caused a retry storm. */
    @Test
    void cursorsSurviveRestartsButAreRefusedForGoodByANewCluster() {
        start(3, 2, 20, 1);
        save(200, i -> "key" + i);
        Cursor cursor = readToEnd(reader(0).limit(120)).lastCursor();
        for (SimNode node : cluster.nodes) {
            node.restart();
            awaitHealth();
        }
        assertThat(readToEnd(reader(0).after(cursor)).changes).hasSize(80);
        cluster.nodes.forEach(SimNode::restart);
        assertThat(readToEnd(reader(0).after(cursor)).changes).hasSize(80);
        cluster.verify();

        ReadOptions resume = ReadOptions.feed("changes").from(Start.after(cursor));
        Reader running = world.await(cluster.client(cluster.newHost("old")).openReader(resume));
        for (SimNode node : cluster.nodes) {
            node.host.crash();
            node.host.disk().wipe();
        }
        start(3, 2, 20, 1);
        pass(5);
        assertRefused(ErrorCode.CURSOR_FOREIGN, () -> world.await(cluster.operator.openReader(resume)));
        assertThatThrownBy(() -> drain(running))
                .isInstanceOfSatisfying(
                        BraidException.class,
                        why -> assertThat(why.isRetryable()).isFalse());
        long messages = network.messagesSent();
        pass(10);
        assertThat(network.messagesSent() - messages)
                .as("messages in ten quiet seconds")
                .isLessThan(2_000);
    }

    /** Cosmos DB's Go SDK, issue 26767, in part. */
    @Test
    void aCursorOfOneStreamIsRefusedForAnother() {
        start(3, 2, 20, 2);
        Cursor cursor = readToEnd(reader(0)).lastCursor();
        ReadOptions other = ReadOptions.feed("changes").streams(1).from(Start.after(cursor));
        assertRefused(ErrorCode.CURSOR_FOREIGN, () -> world.await(cluster.operator.openReader(other)));
    }

    /** Meteor, issue 14763: one large change blocked the stream for good. */
    @Test
    void valuesOfTheLargestSizePassThroughSmallerPagesAndBuffers() {
        start(3, 2, 20, 1);
        String filler = world.noise(Limits.VALUE_BYTES - 2);
        List<Write> writes =
                List.of(writer.write(orders, "big", filler), writer.write(orders, "big", filler), save("big"));
        assertThat(writes.get(1).value().length()).isEqualTo(Limits.VALUE_BYTES);
        SimReader reader = reader(0);
        reader.options.bufferBytes(100);
        assertThat(readToEnd(reader).changes).isEqualTo(writes);
        assertRefused(
                ErrorCode.TOO_LARGE, () -> world.await(cluster.operator.writer().put("orders", "big", filler + "xxx")));
    }

    private static void drain(Reader reader) {
        while (reader.poll() != null) {
            // Only the failure behind the batches matters.
        }
    }
}
