package braid.control;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Edition;
import braid.catalog.Fact;
import braid.catalog.Schema.Card;
import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Member;
import braid.client.Admin;
import braid.client.Start;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.ShardProtocol.UpdateRegisters;
import braid.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What is dropped leaves nothing, in the catalog, in its copies or in the shards. Node 3 has only a copy. */
class LeftoversTest {
    private static final int SHEDDING_MILLIS = 40_000;

    private final TestCluster cluster = TestCluster.of(4);
    private final Admin admin = cluster.admin;

    @BeforeEach
    void createTable() {
        cluster.await(admin.createTable("orders", 1_000));
    }

    @Test
    void feedsThatAreMadeResizedAndDroppedLeaveNoMoreThanOneDoes() {
        makeResizeAndDrop();
        cluster.runFor(SHEDDING_MILLIS);
        List<String> afterOne = storedKeys();

        IntStream.range(0, 5).forEach(cycle -> makeResizeAndDrop());
        cluster.runFor(SHEDDING_MILLIS);

        assertThat(storedKeys()).isEqualTo(afterOne).noneMatch(key -> key.startsWith("fence/"));
        assertThat(facts(3)).noneMatch(Fact::isRemoved);
    }

    @Test
    void aDroppedFeedsNameLeavesTheCatalog() {
        makeResizeAndDrop();

        cluster.runFor(610_000);

        assertThat(facts(3))
                .noneMatch(fact ->
                        fact.key().contains("changes") || fact.value().text().contains("changes"));
    }

    @Test
    void aStreamKeepsTwoFencesHoweverOftenItIsMoved() {
        createFeed("changes");

        IntStream.range(0, 8).forEach(move -> cluster.await(admin.resize("changes", move % 2 == 0 ? 32 : 64)));
        cluster.runFor(1_000);

        assertThat(storedKeys().stream()
                        .filter(key -> key.startsWith("fence/"))
                        .distinct()
                        .collect(groupingBy(key -> key.substring(0, key.lastIndexOf('/')), counting()))
                        .values())
                .contains(2L)
                .allMatch(fences -> fences <= 2);
    }

    @Test
    void aLiveFeedKeepsItsFencesAndGroups() {
        createFeed("kept");
        cluster.await(admin.resize("kept", 32));
        cluster.await(cluster.client.groups().checkpoints("stays", "kept", Start.earliest()));
        List<String> before = storedKeys();

        makeResizeAndDrop();
        cluster.runFor(SHEDDING_MILLIS);

        assertThat(storedKeys())
                .containsAll(before.stream()
                        .filter(key -> !key.startsWith("proposal/"))
                        .toList());
        List<String> keys = cluster.write("orders", "k", 100);
        assertThat(cluster.readAll("kept")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void aFeedTakesItsGroupsWithItAlsoIfItsNameIsUsedAgain() {
        createFeed("changes");
        cluster.await(cluster.client.groups().checkpoints("search", "changes", Start.earliest()));

        cluster.await(admin.dropFeed("changes"));
        createFeed("changes");
        cluster.runFor(2_000);

        assertThat(cluster.await(cluster.client.groups().list())).isEmpty();
    }

    @Test
    void aKafkaGroupKeepsItsOffsetsSinceItsConsumersWouldSkipANewFeedOfTheName() {
        Feed feed = createFeed("changes");
        List<KafkaOffset> offsets = List.of(new KafkaOffset(feed.name(), 0, 0, "", feed.identity()));
        cluster.await(cluster.client
                .groups()
                .change(
                        "search",
                        ticket -> new WriteKafkaGroup(
                                "search", new KafkaGroup(0, List.of(), offsets, Bytes.EMPTY), ticket)));

        cluster.await(admin.dropFeed("changes"));
        cluster.runFor(SHEDDING_MILLIS);

        assertThat(cluster.await(cluster.client.call(new ReadKafkaGroup("search")))
                        .offsets())
                .isEqualTo(offsets);
    }

    @Test
    void leftoversFromBeforeARestartAreShed() {
        Feed feed = createFeed("changes");
        cluster.await(admin.dropFeed("changes"));
        cluster.runFor(SHEDDING_MILLIS);
        List<Put> fences = IntStream.range(0, 20_000)
                .mapToObj(stream -> new Put("fence/" + feed.id() + "/" + stream + "/1", Put.ANY, Bytes.EMPTY))
                .toList();
        cluster.await(cluster.node(0).context().leaders().call(new UpdateRegisters(5, fences)));

        cluster.kill(0, 1, 2, 3);
        IntStream.range(0, 4).forEach(cluster::start);
        cluster.runFor(SHEDDING_MILLIS);

        assertThat(storedKeys()).noneMatch(key -> key.startsWith("fence/"));
        assertThat(facts(3)).noneMatch(Fact::isRemoved);
    }

    @Test
    void aNodeThatWasAwayUntilNoTraceWasLeftStillLearnsOfTheDrop() {
        createFeed("changes");
        cluster.runFor(1_000);
        cluster.kill(3);

        cluster.await(admin.dropFeed("changes"));
        cluster.runFor(SHEDDING_MILLIS);
        assertThat(facts(0)).noneMatch(Fact::isRemoved);
        cluster.start(3);
        cluster.awaitReady();
        cluster.runFor(1_000);

        assertThat(cluster.copy(3).feed("changes")).isNull();
        assertThat(facts(3)).isEqualTo(facts(0));
        assertThat(cluster.copy(3).bytes()).isEqualTo(cluster.copy(0).bytes());
    }

    @Test
    void aRemovedNodeLeavesOnlyItsIdWhichStaysTaken() {
        cluster.await(admin.remove(3));
        cluster.kill(3);
        cluster.runFor(SHEDDING_MILLIS);

        assertThat(storedKeys()).doesNotContain("node/3");
        cluster.await(admin.remove(3));
        cluster.start(3);
        cluster.runFor(5_000);
        assertThat(requireNonNull(cluster.refusals.get("db3")).code()).isEqualTo(ErrorCode.CONFLICT);
    }

    @Test
    void theRecordOfANodeThatAnEarlierReleaseRemovedIsShed() {
        Card card = new Card(9, "db9:7400", "", "", "");
        int leader = cluster.status().shards().get(0).leader();
        cluster.await(cluster.node(leader)
                .control()
                .editor()
                .edit(draft -> draft.put(new Member(card, Duty.REMOVED, false))));

        cluster.kill(leader);
        cluster.start(leader);
        cluster.runFor(SHEDDING_MILLIS);

        assertThat(storedKeys()).doesNotContain("node/9");
        cluster.start(9);
        cluster.runFor(5_000);
        assertThat(requireNonNull(cluster.refusals.get("db9")).code()).isEqualTo(ErrorCode.CONFLICT);
    }

    private Feed createFeed(String name) {
        return cluster.await(admin.createFeed(name, List.of("orders"), 64));
    }

    private void makeResizeAndDrop() {
        createFeed("changes");
        cluster.await(admin.resize("changes", 32));
        cluster.await(admin.dropFeed("changes"));
    }

    private List<Fact> facts(int node) {
        return cluster.copy(node).factsAfter(Edition.NONE);
    }

    /** Returns the keys of the registers of every replica on node 0 to 2, the catalog's included. */
    private List<String> storedKeys() {
        return IntStream.range(0, 3)
                .mapToObj(node -> cluster.node(node).shards().all())
                .flatMap(List::stream)
                .flatMap(shard -> shard.registers().under("").stream())
                .map(Register::key)
                .sorted()
                .toList();
    }
}
