package braid.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.access.Security;
import braid.catalog.Catalog;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.config.NodeConfig;
import braid.host.tls.Secrets;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.Right;
import braid.model.Table;
import braid.model.Token;
import braid.node.Node;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.SecurityProtocol.WhoAmI;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The Kafka frontend of a secured node has a token of its own, which only that node knows, and which is never suspended. */
final class FrontendTokenTest {
    private final World world = new World(1);
    private final String first = Secrets.newToken();
    private final SimHost host = world.host("client");
    private final SimKafkaClient consumer = new SimKafkaClient(null, host); // It needs a cluster only to choose nodes.
    private final BraidClient admin = BraidClient.builder()
            .servers(SimNode.addressOf(1))
            .token(first)
            .loop(host.loop(), host.network())
            .build();

    @BeforeEach
    void startCluster() throws IOException {
        for (int node = 0; node < 3; node++) {
            start(node);
        }
        world.await(admin.admin().initCluster());
        world.await(admin.admin().awaitReady());
    }

    /** librdkafka would go on to ask for the topics' metadata, and after a few failures not again for five minutes. */
    @Test
    void aSuspendedTokenIsNamedNoCoordinator() throws IOException {
        List<SimHost> nodes = List.of(world.host("node0"), world.host("node1"), world.host("node2"));
        world.runFor(Duration.ofSeconds(2));
        nodes.forEach(SimHost::kill);
        for (int node = 0; node < 3; node++) {
            nodes.get(node).disk().copyIn(nodes.get(node).disk().copy());
            nodes.get(node).restart();
            start(node);
        }
        world.runFor(Duration.ofSeconds(10));
        Matcher file = Pattern.compile("accept-tokens-\\w+")
                .matcher(world.await(admin.admin().status()).problems().toString());
        assertThat(file.find()).isTrue();
        consumer.introduceAs("librdkafka");
        logIn(first);

        // After a few closed connections librdkafka would give this up, and wait for minutes before it joins.
        var topics = new MetadataRequestData()
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("orders")));
        var described = world.await(
                consumer.patiently().call(SimNode.kafkaAddressOf(0), topics, 4, MetadataResponseData.class));
        assertThat(described.topics().find("orders").errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
        assertThat(described.brokers()).isEmpty();

        var find = new FindCoordinatorRequestData().setKey("group");
        var answer = consumer.call(SimNode.kafkaAddressOf(0), find, 3, FindCoordinatorResponseData.class);
        world.runFor(Duration.ofSeconds(1));
        assertThat(answer).isNotDone();

        try (var names = nodes.get(0).disk().create(file.group())) {
            names.write(0, Bytes.utf8("*"));
        }
        assertThat(world.await(answer).errorCode()).isZero();
    }

    @Test
    void aConsumerIsNotCalledUnauthorizedWhileTheFrontendsNodeIsSlowToAnswer() {
        for (String table : List.of("orders", "wages")) {
            world.await(admin.admin().createTable(table, 1));
            world.await(admin.writer().put(table, "key", "value"));
        }
        logIn(first);
        assertGetsItsRecord("orders");

        keepFrontendFromItsNode();
        world.runFor(Duration.ofSeconds(4)); // A client that has lost a node asks for the others' addresses.
        keepFrontendFromItsNode();
        world.runFor(Duration.ofMillis(800));

        assertGetsItsRecord("wages");
    }

    /** The frontend watches a token on one link, and uses it on others. */
    @Test
    void aRevokedConsumerLearnsTheTrueCauseWhicheverLinkHearsFirst() {
        world.await(admin.admin().createTable("orders", 1));
        world.await(admin.admin().createTable("wages", 1));
        world.await(admin.writer().put("orders", "key", "value"));
        String secret =
                world.await(admin.tokens().create("search", "search", List.of(new Right(Right.Level.READ, "*"))));
        assertThat(logIn(secret).errorCode()).isZero();
        assertGetsItsRecord("orders");

        // The watcher's link is the oldest, so it is the first to be refused, and to greet again.
        Set<Class<?>> toDelay = new HashSet<>(Set.of(Failure.class, Hello.class, WhoAmI.class));
        world.network().intercept((from, to, envelope, wire) -> {
            boolean isWatchers =
                    from.equals(to) && toDelay.remove(envelope.message().getClass());
            wire.accept(envelope, isWatchers ? 200_000 : 0);
        });
        var unused = admin.tokens().revoke("search");
        while (!toDelay.isEmpty()) {
            world.runFor(Duration.ofMillis(1));
        }

        assertThat(Errors.forCode(fetch("wages").errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        world.runFor(Duration.ofSeconds(1));
        assertThat(logIn(secret).errorMessage()).contains("revoked");
    }

    @ExpectedToFail
    void aRevokedTokenIsRefusedAfterARollbackThatNobodyNames() throws IOException {
        List<SimHost> nodes = List.of(world.host("node0"), world.host("node1"), world.host("node2"));
        world.await(admin.admin().createTable("orders", 1));
        String secret =
                world.await(admin.tokens().create("leaver", "leaver", List.of(new Right(Right.Level.READ, "*"))));
        world.runFor(Duration.ofSeconds(1));
        var snapshot = nodes.stream().map(node -> node.disk().copy()).toList();
        world.await(admin.tokens().revoke("leaver"));
        nodes.forEach(SimHost::kill);
        for (int node = 0; node < 3; node++) {
            nodes.get(node).disk().restore(snapshot.get(node));
            nodes.get(node).restart();
            start(node);
        }
        world.runFor(Duration.ofSeconds(10));

        var described = BraidClient.builder()
                .servers(SimNode.addressOf(1))
                .token(secret)
                .loop(host.loop(), host.network())
                .build()
                .describe("orders");
        world.runUntil(described::isDone);

        assertThat(described).as(ExpectedToFail.SYMPTOM).isCompletedExceptionally();
    }

    @ExpectedToFail
    void aNodeThatIsCutOffGivesARevokedTokenNoStatus() {
        String secret =
                world.await(admin.tokens().create("leaver", "leaver", List.of(new Right(Right.Level.READ, "*"))));
        world.runFor(Duration.ofSeconds(1));
        world.network().cut("node2", "node0");
        world.network().cut("node2", "node1");
        var revoked = admin.tokens().revoke("leaver");
        world.runFor(Duration.ofSeconds(70));
        assertThat(revoked).isCompleted();

        SimHost leaver = world.host("leaver");
        world.network().cut("leaver", "node0");
        world.network().cut("leaver", "node1");
        var status = BraidClient.builder()
                .servers(SimNode.addressOf(2))
                .token(secret)
                .loop(leaver.loop(), leaver.network())
                .build()
                .admin()
                .status();
        world.runUntil(status::isDone);

        assertThat(status).as(ExpectedToFail.SYMPTOM).isCompletedExceptionally();
    }

    @ExpectedToFail
    void theIdsOfVisibleTablesSayNothingOfHiddenOnes() {
        int before = world.await(admin.admin().createTable("own-first", 1)).id();
        int after = world.await(admin.admin().createTable("own-second", 1)).id();
        IntStream.range(0, 5).forEach(i -> world.await(admin.admin().createTable("hidden" + i, 1)));
        world.await(admin.admin().createTable("own-third", 1));
        String secret =
                world.await(admin.tokens().create("team", "team", List.of(new Right(Right.Level.READ, "own-*"))));
        world.runFor(Duration.ofSeconds(1));

        int last = world.await(BraidClient.builder()
                        .servers(SimNode.addressOf(1))
                        .token(secret)
                        .loop(host.loop(), host.network())
                        .build()
                        .describe("own-third"))
                .id();

        assertThat((last - after) - (after - before)).as(ExpectedToFail.SYMPTOM).isNotEqualTo(5);
    }

    @Test
    void aHiddenFeedsNumberIsRefusedLikeOneThatIsNotInUse() {
        int hidden = world.await(admin.admin().createTable("wages", 1)).id();
        String secret = world.await(
                admin.tokens().create("stranger", "stranger", List.of(new Right(Right.Level.READ, "orders"))));
        BraidClient stranger = BraidClient.builder()
                .servers(SimNode.addressOf(1))
                .token(secret)
                .loop(host.loop(), host.network())
                .build();

        List<String> refusals = Stream.of(hidden, hidden + 1)
                .map(feed -> catchThrowable(() -> world.await(stranger.call(new FindOffset(feed, 0, Goal.LATEST, 0)))))
                .map(refusal ->
                        ((BraidException) refusal).code() + refusal.getMessage().replaceAll("\\d+", ""))
                .toList();

        assertThat(refusals.get(0)).isEqualTo(refusals.get(1));
    }

    @Test
    void aNodeThatIsCutOffRefusesATokenOnceItsRevocationHasReturned() {
        world.await(admin.admin().createTable("orders", 1));
        String secret =
                world.await(admin.tokens().create("leaver", "leaver", List.of(new Right(Right.Level.READ, "*"))));
        world.runFor(Duration.ofSeconds(1));
        List.of("node0", "node1").forEach(peer -> world.network().cut("node2", peer));
        world.runFor(Duration.ofSeconds(5));
        var revoked = admin.tokens().revoke("leaver");
        world.runUntil(revoked::isDone, Duration.ofSeconds(65));
        assertThat(revoked).isCompleted();

        var described = BraidClient.builder()
                .servers(SimNode.addressOf(2))
                .token(secret)
                .loop(host.loop(), host.network())
                .build()
                .describe("orders");
        world.runUntil(described::isDone);

        assertThat(described).isCompletedExceptionally();
    }

    @Test
    void aTokenThatHasRevokedItselfReadsNoLaterChange() {
        world.await(admin.admin().createTable("orders", 1));
        String secret =
                world.await(admin.tokens().create("leaver", "leaver", List.of(new Right(Right.Level.ADMIN, "*"))));
        world.runFor(Duration.ofSeconds(1));
        BraidClient leaver = BraidClient.builder()
                .servers(SimNode.addressOf(1))
                .token(secret)
                .loop(host.loop(), host.network())
                .build();
        Reader reader = world.await(leaver.openReader(ReadOptions.feed("orders")));
        world.runFor(Duration.ofSeconds(1));

        world.await(leaver.tokens().revoke("leaver"));
        world.runFor(Duration.ofMillis(200));
        world.await(admin.writer().put("orders", "later", "value"));

        List<Change> got = new ArrayList<>();
        Throwable end = catchThrowable(() -> world.runUntil(() -> {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                got.addAll(batch.changes());
            }
            return false;
        }));
        assertThat(end).hasMessageContaining("was revoked");
        assertThat(got).isEmpty();
    }

    @ExpectedToFail
    void aHealthyShardTakesWritesThroughALongOutageOfTheCatalog() throws IOException {
        for (int node = 3; node < 6; node++) {
            start(node);
        }
        Table orders =
                world.await(admin.admin().createTable("orders", 48)).tables().get(0);
        world.runFor(Duration.ofMinutes(2));
        Map<Integer, List<Integer>> replicas = world.await(admin.admin().status()).shards().stream()
                .collect(Collectors.toMap(ShardStatus::shard, ShardStatus::replicas));
        List<Integer> dead = replicas.get(Catalog.SHARD).stream()
                .filter(node -> node != 1)
                .limit(2)
                .toList();
        String key = IntStream.range(0, 1_000)
                .mapToObj(i -> "key" + i)
                .filter(each -> !replicas.get(orders.foundingShardOf(orders.partitionOf(Bytes.utf8(each))))
                        .containsAll(dead))
                .findFirst()
                .orElseThrow();
        world.await(admin.writer().put("orders", key, "before"));

        dead.forEach(node -> world.host("node" + node).kill());
        world.runFor(Duration.ofSeconds(5));
        world.await(admin.writer().put("orders", key, "early"));
        world.runFor(Duration.ofSeconds(65));
        var late = admin.writer().put("orders", key, "late");
        world.runFor(Duration.ofSeconds(20));

        assertThat(late).as(ExpectedToFail.SYMPTOM).isCompleted();
    }

    /** librdkafka gives up its queued requests if a handshake is broken off. */
    @Test
    void aNodeInTroubleHangsUpOnlyAfterTheHandshake() {
        world.host("node1").kill();
        world.host("node2").kill();
        world.runFor(Duration.ofSeconds(5));
        List<String> events = new ArrayList<>();
        SimSocket socket = SimSocket.dial(
                consumer.host, SimNode.kafkaAddressOf(0), bytes -> events.add("answered"), why -> events.add("closed"));
        world.runFor(Duration.ofSeconds(1));
        assertThat(events).isEmpty();

        socket.send(Bytes.of(ByteBuffer.allocate(14)
                .putInt(10)
                .putShort(ApiKeys.API_VERSIONS.id)
                .array()));
        world.runFor(Duration.ofSeconds(1));

        assertThat(events).containsExactly("closed");
    }

    private SaslAuthenticateResponseData logIn(String token) {
        var login = new SaslAuthenticateRequestData().setAuthBytes(("\0any\0" + token).getBytes(UTF_8));
        return world.await(consumer.call(SimNode.kafkaAddressOf(0), login, 1, SaslAuthenticateResponseData.class));
    }

    private void keepFrontendFromItsNode() {
        long until = world.nowMicros() + 1_500_000;
        world.network()
                .intercept((from, to, envelope, wire) -> wire.accept(
                        envelope,
                        from.equals("node0") && to.equals(from) ? Math.max(0, until - world.nowMicros()) : 0));
    }

    private void assertGetsItsRecord(String topic) {
        PartitionData answer = fetch(topic);
        assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.NONE);
        assertThat(FetchResponse.recordsOrFail(answer).records()).hasSize(1);
    }

    private PartitionData fetch(String topic) {
        var partition = new FetchPartition().setPartitionMaxBytes(1 << 20);
        var request = new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(4_000)
                .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(List.of(partition))));
        return world.await(consumer.call(SimNode.kafkaAddressOf(0), request, 11, FetchResponseData.class))
                .responses()
                .get(0)
                .partitions()
                .get(0);
    }

    private void start(int id) throws IOException {
        String address = SimNode.addressOf(id);
        NodeConfig config = new NodeConfig(
                id,
                address,
                address,
                "",
                List.of(SimNode.addressOf(0), SimNode.addressOf(1), SimNode.addressOf(2)),
                3,
                0,
                SimNode.httpAddressOf(id),
                SimNode.kafkaAddressOf(id),
                NodeConfig.Policy.DEFAULT,
                NodeConfig.Tuning.DEFAULT);
        SimHost machine = world.host("node" + id);
        String own = Secrets.newToken();
        Node node = Node.start(machine, config, Security.of(Token.hashOf(first), Token.hashOf(own)));
        SimFrontends.open(machine, SimFrontends.sharedOf(machine, node, own));
    }
}
