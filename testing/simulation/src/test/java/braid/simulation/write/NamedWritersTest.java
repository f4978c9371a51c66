package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.client.Change;
import braid.client.NamedWriter;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.protocol.NamedWriterProtocol.OpenWriter;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.NamedWriterProtocol.WriterInfo;
import braid.shard.ShardProtocol;
import braid.shard.session.WriterNameProtocol;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a name keeps, and for how long. {@link braid.simulation.RivalWriters} has the races. */
class NamedWritersTest extends Story {
    private static final Bytes LARGE_STATE = Bytes.utf8("0123456789".repeat(10_000));

    @Test
    void marksOutlastRetentionRestartsAndEmptyDisks() {
        start(new Plan(3, 3, keeping(Duration.ofSeconds(5)), SMALL), 20, 1);
        NamedWriter first = open();
        copy(first, 0, 100);
        world.await(first.checkpoint(Bytes.utf8("state")));
        copy(first, 100, 200);
        pass(30);
        assertThat(saved()).isEmpty();
        for (SimNode node : cluster.nodes) {
            SimDisk.Image empty = cluster.newHost("blank").disk().copy();
            node.host.crash();
            node.host.disk().restore(empty);
            node.restart();
            awaitHealth();
            pass(2);
        }

        NamedWriter second = open();
        copy(second, 100, 210);

        assertThat(second.lastCheckpoint()).contains(new Checkpoint(position(99), Bytes.utf8("state")));
        assertThat(saved()).containsExactlyInAnyOrderElementsOf(numbers(200, 210));
    }

    @Test
    void aRestoreIsToldUntilACheckpointIsSavedAndCopyingAgainFillsTheGap() {
        start(3, 3, 20, 1);
        NamedWriter first = open();
        copy(first, 0, 50);
        world.await(first.checkpoint(Bytes.EMPTY));
        List<SimDisk.Image> backup = backUp();
        NamedWriter lost = open();
        copy(lost, 50, 100);
        restore(backup, Duration.ZERO);

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> copy(first, 50, 60));
        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> world.await(lost.checkpoint(Bytes.EMPTY)));
        assertThat(open().hasLostHistory()).isTrue();
        NamedWriter told = open();
        assertThat(told.hasLostHistory()).isTrue();
        assertThat(told.epoch()).isGreaterThan(lost.epoch());
        copy(told, 0, 100);
        world.await(told.checkpoint(Bytes.EMPTY));

        assertThat(open().hasLostHistory()).isFalse();
        assertThat(saved()).containsExactlyInAnyOrderElementsOf(numbers(0, 100));
    }

    @ExpectedToFail
    void anEpochRisesAfterARestoreThoughTheClocksWentBack() {
        start(3, 3, 20, 1);
        List<SimDisk.Image> backup = backUp();
        pass(30);
        NamedWriter lost = open();
        restore(backup, Duration.ofHours(-1));
        NamedWriter next = open();
        copy(next, 0, 10);

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> copy(lost, 10, 20));
        assertThat(next.epoch()).as(ExpectedToFail.SYMPTOM).isGreaterThan(lost.epoch());
    }

    @ExpectedToFail
    void aPositionThatTurnsUpLateIsSavedOrRefusedAfterARestart() {
        start(3, 1, 20, 1);
        copy(open(), 2, 3);

        copy(open(), 1, 3);

        assertThat(saved()).as(ExpectedToFail.SYMPTOM).contains(1);
    }

    @Test
    void afterALossNoHttpRequestPassesTheFirstByTheOldCheckpoint() {
        start(3, 3, 20, 1);
        NamedWriter first = open();
        copy(first, 0, 10);
        world.await(first.checkpoint(Bytes.EMPTY));
        restore(backUp(), Duration.ZERO);
        String write = "POST /v1/tables/orders/changes?as=outbox&epoch=" + open().epoch() + "&after=";
        String line = "{\"position\": \"%04d\", \"key\": \"k\", \"value\": \"v\"}";

        assertThat(errorOf(write + "0004", line.formatted(5))).isEqualTo(ErrorCode.CONFLICT);
        assertThat(errorOf(write, line.formatted(4))).isNull();
        assertThat(errorOf(write + "0005", line.formatted(6))).isEqualTo(ErrorCode.CONFLICT);
        assertThat(errorOf(write + "0004", line.formatted(5))).isNull();
    }

    @Test
    void aDroppedNameIsNotListedAndStartsAnewWithAHigherEpoch() {
        start(3, 3, 20, 1);
        NamedWriter first = open();
        copy(first, 0, 10);
        world.await(first.checkpoint(Bytes.utf8("state")));
        assertThat(list())
                .extracting(WriterInfo::name, WriterInfo::epoch, WriterInfo::position, WriterInfo::stateBytes)
                .containsExactly(tuple("outbox", first.epoch(), position(9), 5));

        world.await(cluster.operator.namedWriters().drop("outbox"));

        assertThat(list()).isEmpty();
        IntStream.range(0, 3)
                .forEach(shard -> assertThat(SimCluster.shardOn(leaderOf(shard), shard)
                                .registers()
                                .under("writer/"))
                        .isEmpty());
        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> copy(first, 10, 11));
        NamedWriter second = open();
        assertThat(second.epoch()).isGreaterThan(first.epoch());
        assertThat(second.lastCheckpoint()).isEmpty();
        copy(second, 0, 10);
        assertThat(saved()).hasSize(20);
    }

    @Test
    void aChangeForATableThatWasMadeAnewIsNotTakenForARepeat() {
        start(3, 3, 20, 1);
        Admin admin = cluster.operator.admin();
        world.await(admin.createTable("stock", 20, "", 1));
        NamedWriter first = open();
        first.put("stock", Bytes.utf8("key"), Bytes.utf8("0"), position(0));
        copy(first, 1, 50);
        world.await(admin.previewDropTable("stock").thenCompose(admin::dropTable));
        pass(5);
        world.await(admin.createTable("stock", 7, "", 1));

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> copy(first, 50, 60));
        NamedWriter second = open();
        second.put("stock", Bytes.utf8("key"), Bytes.utf8("0"), position(0));
        assertRefused(ErrorCode.NOT_FOUND, () -> world.await(second.checkpoint(Bytes.EMPTY)));

        for (int attempt = 0; attempt < 2; attempt++) {
            NamedWriter next = open();
            copy(next, 1, 60);
            next.put("stock", Bytes.utf8("key"), Bytes.utf8("0"), position(60));
            world.await(next.flush());
        }
        assertThat(saved()).containsExactlyInAnyOrderElementsOf(numbers(1, 60));
        assertThat(read(ReadOptions.feed("stock").from(Start.earliest()).untilNow()))
                .hasSize(1);
    }

    @Test
    void nothingIsSavedBehindAWriteThatFailed() {
        start(3, 1, 20, 1);
        NamedWriter first = open();
        copy(first, 0, 1);
        first.put("missing", Bytes.utf8("key"), Bytes.utf8("1"), position(1));

        assertRefused(ErrorCode.NOT_FOUND, () -> copy(first, 2, 10));
        assertRefused(ErrorCode.NOT_FOUND, () -> world.await(first.checkpoint(Bytes.EMPTY)));
        pass(2);
        assertThat(saved()).containsExactly(0);
        assertThat(open().lastCheckpoint()).isEmpty();
    }

    @Test
    void rivalsThatOpenANewNameAtOnceAllGetAnEpoch() {
        start(3, 3, 20, 1);
        cluster.nodes.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(40)));

        List<NamedWriter> all = world.await(Futures.all(IntStream.range(0, 4)
                .mapToObj(i -> cluster.client(cluster.newHost("rival")).openNamedWriter("outbox"))
                .toList()));

        assertThat(all).extracting(NamedWriter::epoch).doesNotHaveDuplicates();
    }

    @Test
    void lateCopiesOfAnOpeningAndOfACheckpointDoNothing() {
        start(3, 3, 20, 1);
        NamedWriter first = open();
        NamedWriter second = open();
        copy(second, 0, 5);
        world.await(second.checkpoint(Bytes.utf8("old")));
        world.await(second.checkpoint(Bytes.utf8("new")));

        world.await(cluster.operator.call(new OpenWriter("outbox", 0, 1)));
        world.await(cluster.operator.call(new OpenWriter("outbox", first.epoch(), 1)));
        world.await(cluster.operator.call(new OpenWriter("outbox", second.epoch(), 1)));
        world.await(cluster.operator.call(
                new SaveCheckpoint("outbox", second.epoch(), 1, new Checkpoint(position(4), Bytes.utf8("old")))));

        copy(second, 5, 10);
        assertRefused(ErrorCode.FENCED, () -> copy(first, 0, 20));
        assertThat(open().lastCheckpoint()).map(Checkpoint::state).contains(Bytes.utf8("new"));
    }

    @Test
    void aCheckpointKeepsItsPositionUntilChangesComeAndMayThenGoBack() {
        start(3, 3, 20, 1);
        NamedWriter first = open();
        copy(first, 0, 10);
        world.await(first.checkpoint(Bytes.EMPTY));
        world.await(open().checkpoint(Bytes.utf8("idle")));
        NamedWriter again = open();
        assertThat(again.lastCheckpoint()).contains(new Checkpoint(position(9), Bytes.utf8("idle")));

        world.await(again.checkpoint(Bytes.utf8("starting over")));
        copy(again, 0, 5);
        world.await(again.checkpoint(Bytes.utf8("half")));

        assertThat(open().lastCheckpoint()).contains(new Checkpoint(position(4), Bytes.utf8("half")));
    }

    @Test
    void badInputIsRefusedAndLeavesTheWriterAtWork() {
        start(3, 2, 20, 1);
        NamedWriter own = open();
        copy(own, 5, 6);

        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> world.await(cluster.operator.openNamedWriter("a/b")));
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> copy(own, 5, 6));
        assertRefused(
                ErrorCode.INVALID_ARGUMENT, () -> own.delete("orders", Bytes.utf8("key"), Bytes.utf8("9".repeat(65))));
        assertRefused(
                ErrorCode.TOO_LARGE,
                () -> world.await(own.checkpoint(Bytes.of(new byte[Limits.WRITER_STATE_BYTES + 1]))));

        copy(own, 6, 7);
        world.await(own.checkpoint(Bytes.of(new byte[Limits.WRITER_STATE_BYTES])));
        assertThat(saved()).containsExactlyInAnyOrder(5, 6);
    }

    @Test
    void aNameBeyondTheLimitIsRefusedUntilAnotherIsDropped() {
        start(new Plan(1, 2, Policy.DEFAULT, SMALL), 20, 1);
        world.await(Futures.all(IntStream.range(0, Limits.NAMED_WRITERS - 1)
                .mapToObj(i -> cluster.operator.openNamedWriter("name" + i).thenAccept(NamedWriter::close))
                .toList()));
        world.await(cluster.operator.openNamedWriter("last"));

        assertRefused(ErrorCode.TOO_LARGE, this::open);
        world.await(cluster.operator.namedWriters().drop("name7"));
        copy(open(), 0, 1);
        assertThat(list()).hasSize(Limits.NAMED_WRITERS);
    }

    @Test
    void statesThatAreSavedAtOnceKeepToTheirShareOfTheSmallestHeap() {
        start(3, 6, 20, 1);
        node(2).host.setHeapBytes(16 << 20);
        node(2).restart();
        awaitHealth();
        pass(2);
        List<NamedWriter> all =
                IntStream.range(0, 60).mapToObj(this::openNumber).toList();

        List<CompletableFuture<Void>> saves =
                all.stream().map(own -> own.checkpoint(LARGE_STATE)).toList();
        await(() -> saves.stream().allMatch(CompletableFuture::isDone));

        assertThat(list().stream().mapToInt(WriterInfo::stateBytes).sum()).isBetween(800_000, 1_300_000);
        assertRefused(ErrorCode.TOO_LARGE, () -> world.await(open().checkpoint(LARGE_STATE)));
        world.await(open().checkpoint(Bytes.utf8("small")));
    }

    @Test
    void statesThatWereStoredBeyondTheShareAreLoadedSavedAgainAndDropped() {
        start(3, 2, 20, 1);
        IntStream.range(0, 20).forEach(i -> world.await(openNumber(i).checkpoint(LARGE_STATE)));
        save(500, i -> "key" + i);
        cluster.nodes.forEach(node -> node.host.setHeapBytes(16 << 20));
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();

        NamedWriter again = openNumber(0);
        assertThat(again.lastCheckpoint()).map(Checkpoint::state).contains(LARGE_STATE);
        world.await(again.checkpoint(LARGE_STATE));
        assertRefused(ErrorCode.TOO_LARGE, () -> world.await(open().checkpoint(LARGE_STATE)));
        IntStream.range(0, 12)
                .forEach(i -> world.await(cluster.operator.namedWriters().drop("name" + i)));
        pass(1);
        world.await(open().checkpoint(LARGE_STATE));
    }

    @Test
    void anEpochGoesOnThroughSplitsAndMergesWithChangesUnderWay() {
        start(new Plan(3, 2, Policy.DEFAULT, SMALL.withMoves(Moves.ON)), 20, 1);
        NamedWriter own = open();
        int next = 0;
        for (int parts : new int[] {5, 1, 3, 2, 1}) {
            for (var move = recut(parts); !move.isDone(); world.runFor(300)) {
                own.put("orders", Bytes.utf8("key" + next % 40), Bytes.utf8("" + next), position(next++));
            }
            world.await(own.checkpoint(Bytes.EMPTY));
        }
        copy(own, next, next + 100);

        assertThat(saved()).containsExactlyInAnyOrderElementsOf(numbers(0, next + 100));
        assertThat(SimCluster.shardOn(leaderOf(lastShard()), lastShard())
                        .registers()
                        .under("writer/mark/"))
                .hasSizeLessThanOrEqualTo(4);
    }

    @Test
    void aWriterThatStartsOverDropsWhatTheShardsBeforeAMoveHadSaved() {
        start(new Plan(3, 2, Policy.DEFAULT, SMALL.withMoves(Moves.ON)), 20, 1);
        NamedWriter first = open();
        copy(first, 0, 100);
        NamedWriter second = open();
        world.await(recut(3));

        copy(second, 0, 120);

        assertRefused(ErrorCode.FENCED, () -> copy(first, 100, 130));
        assertThat(saved()).containsExactlyInAnyOrderElementsOf(numbers(0, 120));
    }

    @Test
    void aNameIsNotOpenedInAShardWhoseSuccessorHasTheEarlierClaim() {
        start(new Plan(3, 1, Policy.DEFAULT, SMALL.withMoves(Moves.ON)), 20, 1);
        NamedWriter first = open();
        copy(first, 0, 10);
        cluster.nodes.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(40)));
        var move = recut(1);
        world.runUntil(() -> cluster.leaderOf(0)
                .filter(node -> SimCluster.shardOn(node, 0).span().hasEndedInLog())
                .isPresent());
        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, envelope.message() instanceof ShardProtocol.Stamped ? 500_000 : 0));

        NamedWriter second = open();
        world.await(move);

        assertRefused(ErrorCode.FENCED, () -> copy(first, 10, 20));
        copy(second, 0, 15);
        assertThat(saved()).containsExactlyInAnyOrderElementsOf(numbers(0, 15));
    }

    @Test
    void anEpochGoesOnThroughAMoveOverHttp() {
        start(new Plan(3, 2, Policy.DEFAULT, SMALL.withMoves(Moves.ON)), 20, 1);
        String request = "POST /v1/tables/orders/changes?as=outbox&epoch=" + open().epoch() + "&after=";
        String first = "{\"key\": \"a\", \"value\": \"1\", \"position\": \"1\"}";
        assertThat(errorOf(request, first)).isNull();
        world.await(recut(3));

        assertThat(errorOf(request, first + "\n" + first.replace('1', '2'))).isNull();

        assertThat(saved()).containsExactly(1, 2);
    }

    @Test
    void aDeposedLeaderDoesNotCallANewEpochForgotten() {
        start(3, 1, 20, 1);
        SimNode deposed = leaderOf(0);
        deposed.host.pause();
        cutFromPeers(deposed);
        var save = new SaveCheckpoint("outbox", open().epoch(), 1, new Checkpoint(position(1), Bytes.EMPTY));

        var answer = deposed.node().context().leaders().callOnce(new WriterNameProtocol.StoreCheckpoint(0, save));
        deposed.host.resume();
        await(answer::isDone);

        assertThat(answer.handle((done, error) -> Futures.isRefusal(error, ErrorCode.WRITER_FORGOTTEN)))
                .isCompletedWithValue(false);
        network.heal();
    }

    private CompletableFuture<?> recut(int parts) {
        return cluster.operator.admin().moveShards(openShards(), parts, List.of());
    }

    private List<Integer> openShards() {
        return leaderOf(Catalog.SHARD)
                .node()
                .context()
                .catalog()
                .shardMap()
                .now()
                .shards();
    }

    private int lastShard() {
        return openShards().get(0);
    }

    private NamedWriter openNumber(int number) {
        return world.await(cluster.operator.openNamedWriter("name" + number));
    }

    private NamedWriter open() {
        return world.await(cluster.client(cluster.newHost("copier")).openNamedWriter("outbox"));
    }

    private ErrorCode errorOf(String request, String body) {
        CompletableFuture<JsonNode> answer = new CompletableFuture<>();
        SimHttp http = new SimHttp(cluster, "http");
        http.host.loop().execute(() -> http.call(request, body, answer::complete));
        return SimHttp.errorIn(world.await(answer));
    }

    private List<WriterInfo> list() {
        return world.await(cluster.operator.namedWriters().list());
    }

    private void copy(NamedWriter own, int from, int to) {
        IntStream.range(from, to)
                .forEach(i -> own.put("orders", Bytes.utf8("key" + i), Bytes.utf8("" + i), position(i)));
        world.await(own.flush());
    }

    private List<Integer> saved() {
        return read(ReadOptions.feed("orders").from(Start.earliest()).untilNow()).stream()
                .map(Change::valueText)
                .map(Integer::valueOf)
                .toList();
    }

    private static List<Integer> numbers(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }

    private static Bytes position(int number) {
        return Bytes.utf8("%04d".formatted(number));
    }
}
