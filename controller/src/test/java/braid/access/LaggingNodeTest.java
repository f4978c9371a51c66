package braid.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.client.BraidClient;
import braid.config.NodeConfig;
import braid.control.ForcedRecovery;
import braid.host.tls.Secrets;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Feed;
import braid.model.Right;
import braid.model.Right.Level;
import braid.model.Token;
import braid.node.Node;
import braid.protocol.AdminProtocol.Recover;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.SecurityProtocol.WhoAmI;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens on node 3, which holds no replica of the catalog, while its copy is behind. */
final class LaggingNodeTest {
    private static final List<String> FOUNDERS = List.of("db0:1", "db1:1", "db2:1");
    private static final List<Right> EVERYTHING = List.of(new Right(Level.ADMIN, "*"));

    private final World world = new World(1);
    private final String first = Secrets.newToken();
    private final BraidClient admin = connect(0, first);

    @BeforeEach
    void start() throws IOException {
        for (int node = 0; node < 4; node++) {
            NodeConfig config = configOf(node, 4);
            Node.start(world.host("db" + node), config, Security.of(Token.hashOf(first), "none"));
        }
        world.await(admin.admin().initCluster());
        world.await(admin.admin().awaitReady());
    }

    @Test
    void aKnownTokenWorksWhileTheCatalogIsOutOfReachAndANewOneIsNotCalledWrong() {
        String known = create("known");
        cutOff();
        String fresh = create("fresh");
        assertThat(outcome(connect(3, known).call(new WhoAmI()))).isEqualTo("OK");
        assertThat(outcome(connect(3, fresh).call(new WhoAmI()))).isEqualTo("UNAVAILABLE");

        world.network().heal();
        assertThat(outcome(connect(3, fresh).call(new WhoAmI()))).isEqualTo("OK");
    }

    @Test
    void aNodeThatMissedARevocationActsOnItWhenItIsBack() {
        BraidClient leaver = connect(3, create("leaver"));
        cutOff();
        CompletableFuture<Void> revoked = revokeUnconfirmed(admin);
        assertThat(outcome(leaver.call(new WhoAmI()))).isEqualTo("OK");

        world.network().heal();
        world.runFor(Duration.ofSeconds(3));
        assertThat(revoked).isCompleted();
        assertThat(outcome(leaver.call(new WhoAmI()))).isEqualTo("UNAUTHENTICATED");
    }

    /** Node 3 may also be drained and removed while it is cut off. Any other node may be paused, the catalog's leader too. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void noNodeServesATokenOnceItsRevocationHasReturned(int seed) {
        Random random = new Random(seed);
        world.await(admin.admin().createTable("orders", 10));
        String secret = create("leaver");
        world.runFor(Duration.ofSeconds(random.nextInt(40)));
        cutOff();
        if (seed % 3 == 0) {
            world.await(admin.admin().removeByForce(3));
        }
        CompletableFuture<Void> revoked = admin.tokens().revoke("leaver");
        world.runFor(random.nextLong(5_000_000));
        SimHost paused = world.host("db" + random.nextInt(3));
        paused.pause();
        world.runFor(random.nextLong(10_000_000));
        paused.resume();

        world.runUntil(revoked::isDone, Duration.ofMinutes(2));
        world.await(revoked);

        List<CompletableFuture<Feed>> answers = IntStream.range(0, 4)
                .mapToObj(node -> connect(node, secret).describe("orders"))
                .toList();
        assertThat(answers).map(this::outcome).doesNotContain("OK");
    }

    @Test
    void aTokenThatRevokesItselfIsToldWhichNodesMayStillServeIt() {
        BraidClient leaver = connect(0, create("leaver"));
        cutOff();

        assertThatThrownBy(() -> world.await(leaver.tokens().revoke("leaver")))
                .hasMessageContaining("is revoked, but the nodes [3] may serve it");
    }

    @Test
    void aRevokedAdminMakesNoTokenThroughANodeThatHasNotHeard() {
        BraidClient leaver = connect(3, create("leaver"));
        cutOff();
        var unused = revokeUnconfirmed(admin);
        CompletableFuture<String> backDoor = leaver.tokens().create("back-door", "leaver", EVERYTHING);
        world.runFor(Duration.ofSeconds(4));
        world.network().heal();

        assertThat(outcome(backDoor)).isEqualTo("UNAUTHENTICATED");
        assertThat(world.await(admin.tokens().list())).extracting(Token::name).containsExactly("first", "leaver");
    }

    @Test
    void aNodeThatStaysCutOffServesNoTokenAfterAMinuteButStillShowsItsStatus() {
        world.await(admin.admin().createTable("orders", 10));
        BraidClient leaver = connect(3, create("leaver"));
        world.runFor(Duration.ofMinutes(2));
        cutOff();
        CompletableFuture<Void> revoked = revokeUnconfirmed(admin);
        assertThat(outcome(leaver.describe("orders"))).isEqualTo("OK");

        world.runFor(Duration.ofMinutes(1));
        assertThat(outcome(leaver.describe("orders"))).isEqualTo("UNAVAILABLE");
        assertThat(revoked).isCompleted();
        assertThat(outcome(connect(3, first).admin().status())).isEqualTo("OK");

        world.network().heal();
        assertThat(outcome(connect(3, first).describe("orders"))).isEqualTo("OK");
    }

    @Test
    void aNodeThatServesNoTokenIsNotReadyAndCallsTheClusterUnavailable() throws IOException {
        world.host("db3").restart();
        Node node = Node.start(world.host("db3"), configOf(3, 4), Security.of(Token.hashOf(first), "none"));
        world.await(admin.admin().awaitReady());
        world.host("db1").kill();
        world.host("db2").kill();

        world.runFor(Duration.ofMinutes(2));

        assertThat(world.await(node.monitor().readiness()).reasons()).anyMatch(why -> why.contains("tokens"));
        assertThat(world.await(connect(3, first).admin().status()).problems().get(0))
                .contains("No client is served");
    }

    @Test
    void aNodeThatStartsCutOffServesNoTokenFromItsDisk() throws IOException {
        world.await(admin.admin().createTable("orders", 10));
        String leaver = create("leaver");
        world.host("db3").kill();
        var unused = revokeUnconfirmed(admin);
        cutOff();
        restart(3, first);

        assertThat(outcome(connect(3, leaver).describe("orders"))).isEqualTo("UNAVAILABLE");
    }

    @Test
    void anOperatorRecoversTheCatalogOfNodesThatServeNoToken() throws IOException {
        world.await(admin.admin().createTable("orders", 10));
        world.host("db1").kill();
        world.host("db2").kill();
        world.runFor(Duration.ofMinutes(2));
        assertThat(outcome(admin.describe("orders"))).isEqualTo("UNAVAILABLE");

        SuspendedTokensTest.recover(
                world, "db3", admin, world.await(admin.admin().previewRecovery()));
        SuspendedTokensTest.write(world, "db0", SuspendedTokensTest.fileToWrite(world, admin), "first");
        assertThat(outcome(admin.describe("orders"))).isEqualTo("OK");
    }

    @Test
    void aRevokedAdminForcesNoRecoveryOnANodeThatHasNotHeard() throws IOException {
        BraidClient leaver = connect(0, create("leaver"));
        for (String other : List.of("db1", "db2", "db3")) {
            world.network().cut("db0", other);
        }
        var unused = revokeUnconfirmed(connect(1, first));
        List.of("db1", "db2", "db3").forEach(other -> world.network().cut("client", other));
        world.runFor(Duration.ofSeconds(5));
        List<Recovered> plan = List.of(world.await(leaver.admin().previewRecovery(Catalog.SHARD)));
        assertThat(outcome(leaver.call(new Recover(plan)))).isEqualTo("FORBIDDEN");

        SuspendedTokensTest.write(world, "db0", SuspendedTokensTest.permitFor(world, admin, plan), "");

        assertThat(outcome(leaver.call(new Recover(plan)))).isEqualTo("FORBIDDEN");
        assertThat(outcome(admin.call(new Recover(List.of())))).isEqualTo("FORBIDDEN");
        assertThat(outcome(admin.call(new Recover(plan)))).isEqualTo("OK");
    }

    @Test
    void aRecoveryNeedsNoFileWhileTheCatalogConfirmsItsToken() {
        world.host("db2").kill();
        world.host("db3").kill();
        world.runFor(Duration.ofSeconds(5));

        assertThat(world.await(ForcedRecovery.ofAll(admin.admin()))).isNotEmpty();
    }

    @Test
    void aHostsOwnFirstTokenIsListedAndEndsWithTheOthers() throws IOException {
        BraidClient heir = connect(0, create("heir"));
        String other = Secrets.newToken();
        world.host("db3").kill();
        restart(3, other);
        world.runFor(Duration.ofSeconds(3));
        assertThat(world.await(heir.tokens().list())).extracting(Token::name).containsExactly("first", "first", "heir");
        assertThat(outcome(connect(3, first).call(new WhoAmI()))).isEqualTo("OK");

        world.await(heir.tokens().revoke("first"));
        world.runFor(Duration.ofSeconds(1));
        assertThat(outcome(connect(3, other).call(new WhoAmI()))).isEqualTo("UNAUTHENTICATED");
    }

    static NodeConfig configOf(int node, int nodes) {
        String address = "db" + node + ":1";
        return new NodeConfig(
                node,
                address,
                address,
                "",
                FOUNDERS,
                nodes,
                0,
                "",
                "",
                NodeConfig.Policy.DEFAULT,
                NodeConfig.Tuning.DEFAULT);
    }

    /** Returns once the catalog has the revocation, which then waits for a node. */
    private CompletableFuture<Void> revokeUnconfirmed(BraidClient by) {
        CompletableFuture<List<Integer>> waiting = new CompletableFuture<>();
        CompletableFuture<Void> revoked = by.tokens().revoke("leaver", waiting::complete);
        assertThat(world.await(waiting)).hasSize(1);
        return revoked;
    }

    private String create(String name) {
        String secret = world.await(admin.tokens().create(name, name, EVERYTHING));
        world.runFor(Duration.ofSeconds(1));
        return secret;
    }

    private void restart(int node, String firstToken) throws IOException {
        world.host("db" + node).restart();
        Node.start(world.host("db" + node), configOf(node, 4), Security.of(Token.hashOf(firstToken), "none"));
    }

    private void cutOff() {
        List.of("db0", "db1", "db2").forEach(other -> world.network().cut("db3", other));
    }

    private BraidClient connect(int node, String token) {
        SimHost host = world.host("client");
        return BraidClient.builder()
                .servers("db" + node + ":1")
                .token(token)
                .loop(host.loop(), host.network())
                .build();
    }

    private String outcome(CompletableFuture<?> result) {
        return world.await(result.handle((value, failure) -> failure == null
                ? "OK"
                : ((BraidException) Futures.cause(failure)).code().name()));
    }
}
