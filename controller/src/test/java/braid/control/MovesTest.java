package braid.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Schema;
import braid.client.Admin;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.protocol.AdminProtocol.Reshape;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.Span;
import braid.protocol.AdminProtocol.StreamChange;
import braid.reshape.Transition;
import braid.shard.Fences;
import braid.shard.Registers;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.ReadRegisters;
import braid.wire.Bytes;
import braid.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six nodes: nodes 0 to 2 hold the catalog and shards 0 to 5, nodes 3 to 5 the rest. Stream n has shards 3n to 3n+2. */
class MovesTest {
    private final TestCluster cluster = TestCluster.of(6);
    private final Admin admin = cluster.admin;
    private final Feed feed = cluster.await(admin.createTable("orders", 1200));

    @Test
    void movedPartitionsContinueInTheGainingStreamAndNothingIsLostOrRepeated() {
        List<String> keys = new ArrayList<>(cluster.write("orders", "before", 300));
        Reshaped moved = cluster.await(admin.reshape("orders", new Shape.Share(0, 100, 3)));
        keys.addAll(cluster.write("orders", "after", 300));

        assertThat(moved.partitionsMoved()).isEqualTo(300);
        assertThat(stream(0)).isNotEmpty().allMatch(key -> key.startsWith("before"));
        assertThat(allStreams(4)).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void retiredStreamsKeepTheirHistoryAndCanComeBack() {
        List<String> keys = new ArrayList<>();
        for (int streams : List.of(7, 2, 9, 1, 3)) {
            keys.addAll(cluster.write("orders", "to" + streams + "-", 100));
            assertThat(cluster.await(admin.resize("orders", streams)).feed().streams())
                    .isEqualTo(streams);
        }
        keys.addAll(cluster.write("orders", "last", 100));

        assertThat(allStreams(9)).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(present().homes()).hasSize(9).startsWith(feed.homes().toArray(Integer[]::new));
    }

    @Test
    void layoutTakesEffectAtOrAboveEveryFenceAlsoOfAHomeWhoseClockIsAhead() {
        IntStream.of(3, 4, 5).forEach(node -> cluster.host(node).setClockOffset(Duration.ofMinutes(10)));
        cluster.world.runFor(Duration.ofSeconds(1));
        Reshaped moved = cluster.await(admin.reshape("orders", new Shape.Share(0, 50, 3)));

        assertThat(fences(0)).singleElement().matches(fence -> fence.stamp() <= moved.stamp());
        assertThat(fences(3)).singleElement().matches(fence -> fence.stamp() <= moved.stamp());
        assertThat(fences(1)).isEmpty();
    }

    @Test
    void eachLayoutTakesEffectAboveTheLastAlsoWhenItsOwnFencesAreLower() {
        IntStream.of(3, 4, 5).forEach(node -> cluster.host(node).setClockOffset(Duration.ofMinutes(10)));
        cluster.world.runFor(Duration.ofSeconds(1));
        Reshaped ahead = cluster.await(admin.reshape("orders", new Shape.Share(2, 50, 3)));
        Reshaped behind = cluster.await(admin.reshape("orders", new Shape.Share(0, 50, 1)));

        assertThat(behind.stamp()).isGreaterThan(ahead.stamp());
    }

    @Test
    void retiredStreamThatComesBackIsFenced() {
        cluster.await(admin.resize("orders", 3));
        cluster.await(admin.resize("orders", 4));

        assertThat(fences(3)).hasSize(2);
    }

    @Test
    void secondProposalIsRefusedWithARetryHintWhileOneIsOpen() {
        CompletableFuture<Reshaped> first = askLeader(1, new Shape.Share(0, 50, 1));
        CompletableFuture<Reshaped> second = askLeader(2, new Shape.Share(2, 50, 3));

        BraidException refusal = cluster.refusal(CompletableFuture.allOf(first, second));
        assertThat(refusal.code()).isEqualTo(ErrorCode.BUSY);
        assertThat(refusal.retryAfterMillis()).isPositive();
        assertThat(present().layouts()).hasSize(2);
    }

    @Test
    void proposalMadeFromALayoutThatIsNoLongerTheLastIsRefused() {
        // The first request waits for a far home, while the second overtakes it.
        IntStream.of(3, 4, 5).forEach(node -> cluster.world.network().delay("db" + node, Duration.ofMillis(100)));
        CompletableFuture<Reshaped> slow = askLeader(1, new Shape.Share(2, 50, 3));
        cluster.runFor(30);
        cluster.await(askLeader(2, new Shape.Share(0, 50, 1)));

        assertThat(cluster.refusal(slow).code()).isEqualTo(ErrorCode.BUSY);
        assertThat(cluster.copy(0).get(Schema.PROPOSAL, feed.id())).isNull();
    }

    @Test
    void movesAskedForTogetherAllTakeEffect() {
        cluster.await(Futures.all(List.of(
                admin.reshape("orders", new Shape.Share(0, 50, 1)),
                admin.reshape("orders", new Shape.Share(2, 50, 3)))));

        Feed now = present();
        assertThat(new Transition(now, feed.layout(), now.layout()).partitionsMoved())
                .isEqualTo(300);
    }

    @Test
    void repeatedRequestMovesOnce() {
        Reshaped first = cluster.await(askLeader(7, new Shape.Share(0, 50, 1)));
        Reshaped again = cluster.await(askLeader(7, new Shape.Share(0, 50, 1)));

        assertThat(again.stamp()).isEqualTo(first.stamp());
        assertThat(present().layouts()).hasSize(2);
    }

    @Test
    void moveWhoseHomeDiesIsAbortedItsStreamsGoOnAndItsNumberIsNotReused() {
        CompletableFuture<Reshaped> doomed = askLeader(1, new Shape.Share(0, 50, 3));
        awaitOpenProposal();
        cluster.kill(3, 4, 5);

        assertThat(cluster.refusal(doomed)).hasMessageContaining("called off");
        assertThat(present().layouts()).hasSize(1);
        assertThat(fences(0)).hasSize(1);
        String key = keyIn(0);
        cluster.await(cluster.client.writer().put("orders", key, "v"));
        assertThat(stream(0)).containsExactly(key);

        IntStream.of(3, 4, 5).forEach(cluster::start);
        Reshaped next = cluster.await(admin.reshape("orders", new Shape.Share(0, 50, 3)));
        assertThat(next.feed().layout().version()).isEqualTo(2);
    }

    @Test
    void newCatalogLeaderFinishesTheMoveThatItFinds() {
        var unused = askLeader(1, new Shape.Share(0, 50, 3));
        awaitOpenProposal();
        cluster.kill(0);

        cluster.world.runUntil(
                () -> requireNonNull(cluster.copy(5).feed("orders")).layouts().size() == 2, Duration.ofMillis(900));
        List<String> keys = cluster.write("orders", "k", 200);
        assertThat(allStreams(4)).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void moveWithAHomeThatIsAlreadyDownFencesNothing() {
        cluster.kill(3, 4);
        cluster.runFor(2000);

        assertThat(cluster.refusal(askLeader(1, new Shape.Share(0, 50, 3))).isRetryable())
                .isTrue();
        assertThat(fences(0)).isEmpty();
    }

    @Test
    void rebalanceSpreadsAMeasuredHotSpotAndItsPreviewChangesNothing() {
        Table table = feed.tables().get(0);
        cluster.await(Futures.all(IntStream.range(0, 24_000)
                .mapToObj(i -> "k" + i)
                .filter(key -> table.foundingShardOf(table.partitionOf(Bytes.utf8(key))) == 4)
                .map(key -> cluster.client.writer().put("orders", key, "v"))
                .toList()));

        Reshaped preview = cluster.await(admin.previewReshape("orders", new Shape.Rebalance(60)));
        assertThat(present().layouts()).hasSize(1);
        long total = preview.streams().get(1).changesBefore();
        assertThat(total).isGreaterThan(1500);
        assertThat(preview.streams()).allMatch(stream -> Math.abs(stream.changesAfter() - total / 4) < total / 25);
        assertThat(preview.partitionsMoved()).isLessThan(100);

        assertThat(cluster.await(admin.reshape("orders", new Shape.Rebalance(60)))
                        .streams())
                .isEqualTo(preview.streams());
        assertThat(cluster.await(admin.reshape("orders", new Shape.Rebalance(60)))
                        .partitionsMoved())
                .isZero();
    }

    @Test
    void rebalanceOfManyStreamsAsksEachShardOnlyAFewTimes() {
        cluster.await(admin.resize("orders", 100));
        cluster.write("orders", "k", 6_000);
        List<Message> counts = cluster.record(Count.class::isInstance);

        Reshaped preview = cluster.await(admin.previewReshape("orders", new Shape.Rebalance(60)));

        assertThat(preview.streams().stream()
                        .mapToLong(StreamChange::changesBefore)
                        .sum())
                .isEqualTo(6_000);
        assertThat(counts.size()).isBetween(2, 8 * feed.shards());
    }

    @Test
    void badRequestsNameTheirCause() {
        assertInvalid(new Shape.Share(0, 50, 4), "has streams 0 to 3");
        assertInvalid(new Shape.Share(0, 101, 1), "1 to 100 percent");
        assertInvalid(new Shape.Move("", List.of(new Span(5, 1200)), 1), "has partitions 0 to 1199");
        assertInvalid(new Shape.Move("", List.of(), 1), "A move names");
        assertInvalid(new Shape.Move("stock", List.of(new Span(1, 1)), 1), "Name one of the tables");
        assertInvalid(new Shape.Resize(0), "1 to 4096 streams");
        assertInvalid(new Shape.Rebalance(0), "at least a second");
        assertThat(cluster.refusal(admin.resize("nothing", 2)).code()).isEqualTo(ErrorCode.NOT_FOUND);
    }

    private void assertInvalid(Shape shape, String words) {
        BraidException refusal = cluster.refusal(admin.reshape("orders", shape));
        assertThat(refusal).hasMessageContaining(words);
        assertThat(refusal.code()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }

    /** Asks once, as a node does that forwards a request. */
    private CompletableFuture<Reshaped> askLeader(long ticket, Shape shape) {
        return cluster.node(1).context().peers().call(0, new Reshape(ticket, "orders", shape, false));
    }

    private void awaitOpenProposal() {
        cluster.world.runUntil(() -> cluster.copy(0).get(Schema.PROPOSAL, feed.id()) != null);
    }

    private Feed present() {
        return cluster.await(cluster.client.describe("orders"));
    }

    private List<Registers.Register> fences(int stream) {
        ReadRegisters read = new ReadRegisters(feed.homes().get(stream), Fences.prefix(feed.id(), stream));
        return cluster.await(cluster.node(1).context().leaders().call(read)).registers();
    }

    private String keyIn(int stream) {
        Table table = feed.tables().get(0);
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "k" + i)
                .filter(key -> feed.layout().streamOf(table.slotOf(table.partitionOf(Bytes.utf8(key)))) == stream)
                .findFirst()
                .orElseThrow();
    }

    private List<String> stream(int stream) {
        return cluster.read(ReadOptions.feed("orders").streams(stream).from(Start.earliest()));
    }

    private List<String> allStreams(int count) {
        return IntStream.range(0, count)
                .mapToObj(this::stream)
                .flatMap(List::stream)
                .toList();
    }
}
