package braid.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Admin;
import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.client.Start;
import braid.config.NodeConfig;
import braid.host.tls.Secrets;
import braid.link.Futures;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.Earliest;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Right;
import braid.model.Right.Level;
import braid.model.TableRetention;
import braid.model.Token;
import braid.node.Node;
import braid.protocol.AdminProtocol.Stalled;
import braid.protocol.ErasureProtocol.Erase;
import braid.protocol.ErasureProtocol.ErasurePlan;
import braid.protocol.ErasureProtocol.ErasureState;
import braid.protocol.ErasureProtocol.PlanErasure;
import braid.protocol.GroupProtocol.Choice;
import braid.protocol.GroupProtocol.DeclareGroup;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.JoinedAfter;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaMember;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KafkaPartition;
import braid.protocol.GroupProtocol.KafkaStart;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Purpose;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.Skip;
import braid.protocol.GroupProtocol.SkipChange;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.protocol.NamedWriterProtocol.DropWriter;
import braid.protocol.NamedWriterProtocol.ResumeWriter;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.TableProtocol.RetentionChange;
import braid.protocol.TableProtocol.TableDrop;
import braid.protocol.WriteProtocol.Batch;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster that was secured after it had groups, and tokens with no right on what those read. */
final class HiddenFeedsTest {
    private static final int NODES = 3;

    private final World world = new World(1);
    private final String first = Secrets.newToken();
    private final BraidClient admin = connect(first);
    private KafkaGroup stored = KafkaGroup.NONE;

    @BeforeEach
    void secureARunningCluster() throws IOException {
        startNodes(null);
        BraidClient anyone = connect("");
        world.await(anyone.admin().initCluster());
        world.await(anyone.admin().awaitReady());
        world.await(anyone.admin().createTable("orders", 100));
        Feed wages = world.await(anyone.admin().createTable("wages", 100));
        List<KafkaOffset> offsets = List.of(new KafkaOffset("wages", 0, 0, "", wages.identity()));
        stored = world.await(anyone.groups()
                .change(
                        "payroll",
                        ticket -> new WriteKafkaGroup(
                                "payroll", new KafkaGroup(0, List.of(), offsets, Bytes.EMPTY), ticket)));
        world.await(anyone.groups().checkpoints("billing", "wages", Start.earliest()));
        anyone.abort();

        for (int node = 0; node < NODES; node++) {
            world.host("db" + node).kill();
            world.host("db" + node).restart();
        }
        startNodes(Security.of(Token.hashOf(first), "none"));
        world.await(admin.admin().awaitReady());
    }

    @Test
    void aKafkaGroupWithNoOwnerIsOnlyForReadersOfItsTopics() {
        BraidClient stranger = holderOf("a", "payroll", Level.READ, "orders");
        assertThat(isForbidden(stranger.call(
                        new WriteKafkaGroup("payroll", KafkaGroup.NONE.at(stored.revision()), GroupTicket.NONE))))
                .isTrue();
        assertThat(isForbidden(stranger.call(new ReadKafkaGroup("payroll")))).isTrue();
        assertThat(world.await(holderOf("b", "payroll", Level.READ, "wages").call(new ReadKafkaGroup("payroll"))))
                .isEqualTo(stored);
    }

    @Test
    void aNativeGroupWithNoOwnerIsOnlyForReadersOfItsFeed() {
        BraidClient reader = holderOf("a", "billing", Level.READ, "wages");
        int feed = world.await(reader.describe("wages")).id();
        Member member = new Member(7, "worker", Choice.AUTOMATIC, 60_000);
        world.await(reader.groups()
                .change("billing", ticket -> new Join("billing", feed, Kind.CHECKPOINTS, member, null, ticket)));

        BraidClient stranger = holderOf("b", "billing", Level.READ, "orders");
        assertThat(isForbidden(stranger.groups().show("billing"))).isTrue();
        assertThat(isForbidden(stranger.call(
                        new Sync("billing", member.id(), Purpose.LEAVE, 0, 0, List.of(), new JoinedAfter(0, 0)))))
                .isTrue();
        assertThat(world.await(reader.groups().show("billing")).group().workers())
                .containsExactly("worker");
    }

    @Test
    void anOwnersTokenWithNoRightOnTheFeedCannotSeeOrDropItsGroup() {
        world.await(holderOf("a", "team", Level.READ, "wages").groups().checkpoints("own", "wages", Start.earliest()));

        BraidClient colleague = holderOf("b", "team", Level.READ, "orders");
        assertThat(isForbidden(colleague.groups().show("own"))).isTrue();
        assertThat(isForbidden(colleague.groups().drop("own"))).isTrue();
        assertThat(world.await(colleague.groups().list())).isEmpty();
    }

    @Test
    void onlyAnOwnersReaderOfTheFeedOrAnAdminSkipsInAGroup() {
        BraidClient owner = holderOf("a", "team", Level.READ, "wages");
        Cursor at = world.await(owner.groups().checkpoints("own", "wages", Start.earliest()))
                .get(0);
        SkipChange preview = new SkipChange("own", new Skip("wages", at, "", null), true, GroupTicket.NONE);

        assertThat(isForbidden(holderOf("b", "team", Level.READ, "orders").call(preview)))
                .isTrue();
        assertThat(isForbidden(holderOf("c", "rival", Level.READ, "wages").call(preview)))
                .isTrue();
        assertThat(isForbidden(holderOf("d", "monitor", Level.SEE, "*").call(preview)))
                .isTrue();
        world.await(owner.call(preview));
        world.await(admin.call(preview));
    }

    @Test
    void anOwnersTokenWithNoRightOnTheTopicCannotUseItsKafkaGroup() {
        KafkaGroup made = world.await(make(holderOf("a", "team", Level.READ, "wages"), withOffsetsIn("wages")));

        BraidClient colleague = holderOf("b", "team", Level.READ, "orders");
        assertThat(isForbidden(colleague.call(new ReadKafkaGroup("free")))).isTrue();
        assertThat(isForbidden(colleague.call(new WriteKafkaGroup("free", made, GroupTicket.NONE))))
                .isTrue();
        assertThat(isForbidden(colleague.groups().show("free"))).isTrue();
        assertThat(isForbidden(colleague.groups().drop("free"))).isTrue();
        assertThat(world.await(colleague.groups().list())).isEmpty();
    }

    @Test
    void aReaderOfSomeOfAKafkaGroupsTopicsChangesOnlyTheirOffsets() {
        BraidClient ofAll = holderOf("a", "team", Level.READ, "*");
        long revision =
                world.await(make(ofAll, withOffsetsIn("orders", "wages"))).revision();

        BraidClient colleague = holderOf("b", "team", Level.READ, "orders");
        assertThat(isForbidden(make(colleague, withOffsetsIn("orders").at(revision))))
                .isTrue();
        assertThat(isForbidden(colleague.groups().drop("free"))).isTrue();
        world.await(make(colleague, withOffsetsIn("wages").at(revision)));
        world.await(ofAll.groups().drop("free"));
    }

    @Test
    void aGroupWithNoOwnerGoesToNobodyWhoMerelyComesFirst() {
        BraidClient other = holderOf("other", "other", Level.READ, "wages");
        stored = world.await(admin.call(new WriteKafkaGroup("payroll", stored, GroupTicket.NONE)));

        assertThat(world.await(admin.groups().list()))
                .map(group -> group.owner())
                .containsExactly("", "");
        assertThat(isForbidden(other.call(new WriteKafkaGroup("payroll", stored, GroupTicket.NONE))))
                .isTrue();
        assertThat(isForbidden(other.groups().checkpoints("billing", "wages", null)))
                .isTrue();
        assertThat(isForbidden(other.call(new ReadKafkaGroup("payroll")))).isTrue();
    }

    @Test
    void aTopicThatItsGroupWasOnlyAssignedDoesNotLockATokenOut() {
        BraidClient team = readerOf("orders");
        List<KafkaOffset> offsets = withOffsetsIn("orders").offsets();
        world.await(make(
                team,
                new KafkaGroup(
                        0,
                        List.of(),
                        offsets,
                        Bytes.EMPTY,
                        0,
                        List.of("orders", "wages"),
                        false,
                        0,
                        false,
                        List.of(0L, 0L))));

        world.await(team.groups().drop("free"));
    }

    private KafkaGroup withOffsetsIn(String... topics) {
        List<KafkaOffset> offsets = Arrays.stream(topics)
                .map(topic -> new KafkaOffset(
                        topic, 0, 0, "", world.await(admin.describe(topic)).identity()))
                .toList();
        return new KafkaGroup(0, List.of(), offsets, Bytes.EMPTY);
    }

    @Test
    void onlyAReaderOfATopicDeclaresAGroupThereAndOnlyItsOwn() {
        List<KafkaOffset> starts = withOffsetsIn("wages").offsets();
        BraidClient stranger = holderOf("a", "other", Level.READ, "orders");
        assertThat(isForbidden(stranger.groups()
                        .change("new", ticket -> new DeclareGroup("new", KafkaStart.DECLARED, starts, ticket))))
                .isTrue();

        BraidClient team = holderOf("b", "team", Level.READ, "wages");
        assertThat(world.await(team.groups().declare("new", "wages", Start.latest()))
                        .group()
                        .owner())
                .isEqualTo("team");

        assertThat(isForbidden(stranger.groups().declare("new", "orders", Start.latest())))
                .isTrue();
        assertThat(isForbidden(team.admin().setEarliest("wages", Earliest.KEPT)))
                .isTrue();
    }

    @Test
    void aGroupThatAnAdminDeclaresGoesToTheOwnerThatItNames() {
        world.await(admin.groups().declare("new", "wages", Start.latest()));
        world.await(admin.groups().setOwner("new", "team"));
        BraidClient team = holderOf("b", "team", Level.READ, "wages");
        KafkaGroup declared = world.await(team.call(new ReadKafkaGroup("new")));

        KafkaGroup joined = new KafkaGroup(declared.revision(), List.of(), declared.offsets(), Bytes.utf8("state"));
        KafkaGroup written =
                world.await(team.groups().change("new", ticket -> new WriteKafkaGroup("new", joined, ticket)));

        assertThat(written.start()).isEqualTo(KafkaStart.DECLARED);
        assertThat(world.await(admin.groups().show("new")).group().owner()).isEqualTo("team");
    }

    @Test
    void onlyAReaderOfItsTopicsMakesAKafkaGroup() {
        KafkaMember member = new KafkaMember("consumer", List.of(new KafkaPartition("wages", 0)), 0);
        KafkaGroup group = new KafkaGroup(0, List.of(member), List.of(), Bytes.EMPTY);
        BraidClient monitor = holderOf("monitor", "monitor", Level.SEE, "*");

        assertThat(isForbidden(make(monitor, group))).isTrue();
        assertThat(isForbidden(make(monitor, KafkaGroup.NONE))).isTrue();
        assertThat(isForbidden(make(holderOf("writer", "writer", Level.WRITE, "wages"), group)))
                .isTrue();
        assertThat(isForbidden(make(readerOf("orders"), group))).isTrue();
        world.await(make(readerOf("wages"), group));
    }

    @Test
    void aRefusalOfARequestByNumberNamesNoHiddenFeed() {
        int wages = world.await(admin.describe("wages")).id();
        BraidClient stranger = readerOf("orders");

        assertThatThrownBy(() -> world.await(stranger.call(new FindOffset(wages, 0, Goal.LATEST, 0))))
                .hasMessageContaining("that this token may see")
                .hasMessageNotContaining("wages");
    }

    /** A new kind of request fails here until it needs a right, or is shown to need none. */
    @Test
    void aTokenWithNoRightOnAnythingThatExistsIsRefusedEveryRequestButThoseForAll() {
        BraidClient nobody = holderOf("nobody", "nobody", Level.SEE, "nothing");
        int wages = world.await(admin.describe("wages")).id();

        assertThat(RightsTest.requests().stream()
                        .filter(type -> !refusalOf(nobody.call(sampleOf(type, wages)))
                                .matches("FORBIDDEN.*|NOT_FOUND.*that this token may see.*"))
                        .map(Class::getSimpleName))
                .containsExactlyInAnyOrder(
                        "GetRoutes",
                        "OpenSession",
                        "CheckSaved",
                        "GetTicket",
                        "GetStatus",
                        "CheckReady",
                        "FindBrokers",
                        "NewProducer",
                        "GetStats",
                        "WhoAmI",
                        // It needs a right for each table that it names, and this one names none.
                        "ListKeptTables",
                        "ReadRetentions",
                        // Cut down to the token's rights.
                        "Produce",
                        "ListFeeds",
                        "ListGroups");
    }

    @Test
    void noRequestOrWriteTellsAHiddenNumberFromOneThatIsNotInUse() {
        BraidClient stranger = holderOf("stranger", "stranger", Level.ADMIN, "orders");
        int wages = world.await(admin.describe("wages")).id();

        for (Class<?> type : RightsTest.requests()) {
            assertThat(refusalOf(stranger.call(sampleOf(type, wages))))
                    .as(type.getSimpleName())
                    .isEqualTo(refusalOf(stranger.call(sampleOf(type, wages + 1))));
        }
        List<String> verdicts = IntStream.of(wages, wages + 1)
                .mapToObj(table -> (ProducerBatch) requireNonNull(valueOf(ProducerBatch.class, table)))
                .map(batch -> world.await(stranger.call(new Produce(0, List.of(batch)))))
                .map(produced -> produced.outcomes().toString().replaceAll("\\d+", ""))
                .toList();
        assertThat(verdicts.get(0)).contains("has not heard of table").isEqualTo(verdicts.get(1));
    }

    @Test
    void theStatusOfStalledShardsNamesOnlyFeedsThatTheTokenMaySee() {
        BraidClient stranger = readerOf("orders");
        world.host("db1").kill();
        world.host("db2").kill();
        world.runFor(Duration.ofSeconds(10));
        assertThat(world.await(stranger.admin().status()).shards())
                .flatMap(shard -> shard.stalls().stream().map(Stalled::feed).toList())
                .containsOnly("orders");
    }

    private void startNodes(@Nullable Security security) throws IOException {
        for (int node = 0; node < NODES; node++) {
            NodeConfig config = LaggingNodeTest.configOf(node, NODES);
            Node.start(world.host("db" + node), config, security);
        }
    }

    private BraidClient readerOf(String feed) {
        return holderOf(feed, feed, Level.READ, feed);
    }

    private BraidClient holderOf(String name, String owner, Level level, String names) {
        String secret = world.await(admin.tokens().create(name, owner, List.of(new Right(level, names))));
        world.runFor(Duration.ofSeconds(1));
        return connect(secret);
    }

    private static CompletableFuture<KafkaGroup> make(BraidClient client, KafkaGroup group) {
        return client.groups().change("free", ticket -> new WriteKafkaGroup("free", group, ticket));
    }

    /** Returns a request whose every number is that of a feed, and whose every name is that of a group. */
    private static Request<?> sampleOf(Class<?> type, int feed) {
        return (Request<?>) requireNonNull(valueOf(type, feed));
    }

    private static @Nullable Object valueOf(Class<?> type, int feed) {
        if (type.isRecord() && type != Bytes.class) {
            Class<?>[] fields = Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new);
            try {
                return type.getConstructor(fields)
                        .newInstance(Arrays.stream(fields)
                                .map(field -> valueOf(field, feed))
                                .toArray());
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(type.getName(), e);
            }
        } else if (type.isSealed() && type.isInterface()) {
            return valueOf(type.getPermittedSubclasses()[0], feed);
        } else if (type.isEnum()) {
            return type.getEnumConstants()[0];
        } else if (type.isArray()) {
            return Array.newInstance(type.getComponentType(), 0);
        }
        return Map.<Class<?>, Object>of(
                        int.class,
                        feed,
                        long.class,
                        0L,
                        boolean.class,
                        false,
                        String.class,
                        "billing",
                        List.class,
                        List.of(),
                        Bytes.class,
                        Bytes.EMPTY)
                .get(type);
    }

    private BraidClient connect(String token) {
        SimHost host = world.host("client");
        return BraidClient.builder()
                .servers("db0:1")
                .token(token)
                .loop(host.loop(), host.network())
                .build();
    }

    /** Returns the code and the message without its numbers, or nothing for an answer. */
    private String refusalOf(CompletableFuture<?> result) {
        return world.await(result.handle(
                (value, failure) -> failure != null && Futures.cause(failure) instanceof BraidException why
                        ? why.code() + " " + why.getMessage().replaceAll("\\d+", "")
                        : ""));
    }

    private boolean isForbidden(CompletableFuture<?> result) {
        return world.await(
                result.handle((value, failure) -> failure != null && Futures.isRefusal(failure, ErrorCode.FORBIDDEN)));
    }

    @Test
    void aNamedWriterNeedsTheRightToWriteItsNameAndItsTables() {
        BraidClient owner = holderOf("a", "team", Level.WRITE, "orders*");
        BraidClient stranger = holderOf("b", "team", Level.WRITE, "orders");
        NamedWriter own = world.await(owner.openNamedWriter("orders.outbox"));
        Checkpoint forged = new Checkpoint(Bytes.utf8("9"), Bytes.EMPTY);

        assertThat(isForbidden(stranger.openNamedWriter("orders.outbox"))).isTrue();
        assertThat(isForbidden(stranger.call(new ResumeWriter("orders.outbox", own.epoch(), List.of()))))
                .isTrue();
        assertThat(isForbidden(stranger.call(new SaveCheckpoint("orders.outbox", own.epoch(), 0, forged))))
                .isTrue();
        assertThat(isForbidden(stranger.call(new DropWriter("orders.outbox", own.epoch()))))
                .isTrue();
        assertThat(isForbidden(stranger.namedWriters().list())).isTrue();

        own.put("orders", Bytes.utf8("a"), Bytes.utf8("b"), Bytes.utf8("1"));
        world.await(own.checkpoint(Bytes.EMPTY));
        own.put("wages", Bytes.utf8("a"), Bytes.utf8("b"), Bytes.utf8("2"));
        assertThat(isForbidden(own.flush())).isTrue();
    }

    @Test
    void aBatchCannotMoveTheMarkOfANameThatItsTokenMayNotWrite() {
        Token token = new Token("b", "team", "", List.of(new Right(Level.WRITE, "orders")), false);
        WriteAuthorizer authorizer = new WriteAuthorizer(null, token);
        Batch plain = new Batch(0, 1, 0, 1, 0, Bytes.EMPTY, false);

        assertThat(authorizer.refusalOf(plain.spanning(new Span("orders", 1, Bytes.EMPTY, Bytes.utf8("1"), 0))))
                .isNull();
        assertThat(authorizer.refusalOf(plain.spanning(new Span("outbox", 1, Bytes.EMPTY, Bytes.utf8("1"), 0))))
                .extracting(BraidException::code)
                .isEqualTo(ErrorCode.FORBIDDEN);
    }

    @Test
    void onlyAnAdminOfATableErasesAKeyOrHearsOfThat() {
        BraidClient reader = readerOf("wages");
        Bytes key = Bytes.utf8("ada");
        ErasurePlan plan = world.await(admin.call(new PlanErasure("wages", key)));

        assertThat(isForbidden(reader.admin().erase("wages", key))).isTrue();
        assertThat(isForbidden(reader.call(new Erase("wages", key, plan)))).isTrue();
        assertThat(isForbidden(reader.admin().erasureOf("wages", key))).isTrue();
        assertThat(world.await(admin.admin().erase("wages", key)).state()).isEqualTo(ErasureState.ERASING);
    }

    @Test
    void onlyAnAdminOfATableChangesItsRetentionOrDropsIt() {
        Admin reader = readerOf("wages").admin();
        RetentionChange change = world.await(admin.admin().previewRetention("wages", 1L, null));
        TableDrop drop = world.await(admin.admin().previewDropTable("wages"));

        assertThat(isForbidden(reader.previewRetention("wages", 1L, null))).isTrue();
        assertThat(isForbidden(reader.changeRetention(change))).isTrue();
        assertThat(isForbidden(reader.previewDropTable("wages"))).isTrue();
        assertThat(isForbidden(reader.dropTable(drop))).isTrue();
        assertThat(isForbidden(reader.retentionsOf(List.of("orders")))).isTrue();
        assertThat(isForbidden(reader.tablesKeepingLatest(List.of("orders")))).isTrue();
        assertThat(isForbidden(reader.keepLatest("wages"))).isTrue();
        assertThat(world.await(reader.retentionsOf(List.of("wages")))).containsExactly(TableRetention.DEFAULT);
    }
}
