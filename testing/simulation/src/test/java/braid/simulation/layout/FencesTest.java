package braid.simulation.layout;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Batch;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.link.LinkProtocol.Failure;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Shape;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Fence;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A merger that has not heard of a move must not run past it. Stream 3 is merged on nodes 3 to 5, which these tests keep
 * from hearing of the catalog's changes while it gains a partition from stream 0.
 */
class FencesTest extends Story {
    private static final List<String> IN_THE_DARK = List.of("node3", "node4", "node5");

    private static final List<String> CATALOG_NEWS = List.of("Delta", "Greeted");

    private String gained;
    private String own;

    @BeforeEach
    void startWithTwoReplicaSets() {
        start(new Plan(6, 4, keeping(Duration.ofSeconds(20)), SMALL), 40, 4);
        gained = keyOfStream(0);
        own = keyOfStream(3);
        save(2, i -> i == 0 ? gained : own);
    }

    @Test
    void aMergerWaitsForItsHomeShardThoughItOwnsNothingThere() {
        world.await(cluster.operator.admin().reshape("changes", new Shape.Share(3, 100, 1)));
        own = keyOfStream(2);
        world.await(move(own, 3));
        SimReader reader = openReader();
        moveUnheard(0);
        assertWaitsAtTheMove(reader);
    }

    @Test
    void aFenceThatIsAskedForAgainStaysWhereItWas() {
        SimReader reader = openReader();
        moveUnheard(2_000_000);
        assertWaitsAtTheMove(reader);
    }

    @Test
    void aFenceOutlivesRetentionAndARestart() {
        Cursor before = openReader().lastCursor();
        moveUnheard(0);
        pass(30);
        cluster.nodes.subList(3, 6).forEach(SimNode::restart);
        assertWaitsAtTheMove(reader(3).after(before).via(node(5)).open());
    }

    @Test
    void aMergerThatHasMissedADropStillWaitsOnceTheFencesAreGone() {
        Cursor before = readToEnd(reader(3)).lastCursor();
        pass(1); // Node 5 saves the copy from which it will restart.
        moveUnheard(0);
        world.await(cluster.operator.admin().dropFeed("changes"));
        int home = changes.homes().get(3);
        // The home's next leader hears of the drop and sweeps, while the reader's node still knows nothing.
        keepInTheDark(List.of("node5"), 0);
        node(5).host.kill();
        await(() ->
                SimCluster.shardOn(node(3), home).registers().under("fence/").isEmpty());
        node(5).restart();
        awaitHealth();

        Reader reader = world.await(cluster.client(cluster.newHost("late"))
                .openReader(ReadOptions.feed("changes").via(node(5).address()).from(Start.after(before))));
        save(own);
        pass(4);

        for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
            assertThat(batch).isEmpty();
        }
        network.intercept(null);
        pass(15);
        assertRefused(ErrorCode.NOT_FOUND, reader::poll);
    }

    @Test
    void aSecondMoveIsRefusedUntilTheFirstIsSettledAndThenBuildsOnIt() {
        List<ErrorCode> refusals = new ArrayList<>();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Failure failure) {
                refusals.add(failure.code());
            }
            forward.accept(envelope, envelope.message() instanceof Fence ? 300_000 : 0);
        });
        SimReader all = team().open();
        CompletableFuture<Reshaped> first = move(gained, 3);
        world.runFor(100_000);
        CompletableFuture<Reshaped> second = move(own, 2);
        world.await(first);
        Feed after = world.await(second).feed();
        List<Write> writes = save(2, i -> i == 0 ? gained : own);
        assertThat(writes)
                .extracting(write -> after.streamOf(
                        write.position().partition(), write.position().stamp()))
                .containsExactly(3, 2);
        assertThat(refusals).contains(ErrorCode.BUSY);
        awaitCaughtUp(all);
    }

    /** The giving shard is slow to close the move's stamp, so the move is still open when its fence is lost. */
    @Test
    void aMoveWhoseFenceIsLostToAForcedRecoverySkipsNothing() {
        int home = changes.homes().get(3);
        SimNode survivor = followerOf(home);
        List<SimNode> lost = cluster.replicasOf(home).stream()
                .filter(node -> node != survivor)
                .toList();
        gained = keyIn(IntStream.range(0, 4)
                .filter(shard -> !cluster.replicasOf(shard).contains(survivor))
                .filter(shard -> leaderOf(shard) != leaderOf(Catalog.SHARD))
                .findFirst()
                .orElseThrow());
        lost.forEach(node -> network.cut(node.name(), survivor.name()));
        boolean[] isClosing = {false};
        network.intercept((from, to, envelope, forward) -> {
            boolean isLastStep = !isClosing[0] && envelope.message() instanceof Close close && close.stamp() > 0;
            isClosing[0] |= isLastStep;
            forward.accept(envelope, isLastStep ? 2_700_000 : 0);
        });
        CompletableFuture<Reshaped> moved = move(gained, 3);
        world.runUntil(() -> isClosing[0]);
        lost.forEach(node -> node.host.kill());
        world.runFor(1_200_000);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), home));

        SimReader reader = reader(3).via(survivor).open();
        List<Write> writes = List.of(save(gained), save(own));
        await(() -> reader.changes.contains(writes.get(1)));
        assertThat(moved).isNotDone();
        Feed after = world.await(moved).feed();

        assertThat(after.layout().since())
                .isGreaterThanOrEqualTo(writes.get(1).position().stamp());
    }

    private SimReader openReader() {
        SimReader reader = reader(3).via(node(5)).open();
        awaitCaughtUp(reader);
        pass(1);
        return reader;
    }

    /** Moves the partition. With a delay, each request for a fence arrives a second time, that much later. */
    private void moveUnheard(long repeatAfterMicros) {
        keepInTheDark(IN_THE_DARK, repeatAfterMicros);
        world.await(move(gained, 3));
    }

    private void keepInTheDark(List<String> nodes, long repeatAfterMicros) {
        network.intercept((from, to, envelope, forward) -> {
            boolean isCatalogNews =
                    CATALOG_NEWS.contains(envelope.message().getClass().getSimpleName());
            if (!isCatalogNews || !nodes.contains(to)) {
                forward.accept(envelope, 0);
            }
            if (envelope.message() instanceof Fence && repeatAfterMicros > 0) {
                forward.accept(envelope, repeatAfterMicros);
            }
        });
    }

    private void assertWaitsAtTheMove(SimReader reader) {
        List<Write> afterTheMove = List.of(save(gained), save(own));
        pass(4);
        assertThat(reader.changes).doesNotContainAnyElementsOf(afterTheMove);
        network.intercept(null);
        await(() -> reader.changes.containsAll(afterTheMove));
    }
}
