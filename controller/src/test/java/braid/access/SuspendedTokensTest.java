package braid.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.catalog.Catalog;
import braid.client.BraidClient;
import braid.control.ForcedRecovery;
import braid.host.Disk;
import braid.host.tls.Secrets;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Right;
import braid.model.Right.Level;
import braid.model.Token;
import braid.node.Node;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.recovery.ReturningNodes;
import braid.shard.loss.Anchor;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A catalog that may have lost a revocation serves no token until an operator vouches for it. */
final class SuspendedTokensTest {
    private static final List<Right> EVERYTHING = List.of(new Right(Level.ADMIN, "*"));
    private static final Pattern FILE = Pattern.compile("accept-tokens-\\w+");
    private static final String SERVED = "served";

    private final World world = new World(1);
    private final String first = Secrets.newToken();
    private final BraidClient admin = connect(first);
    private String leaver;
    private String stayer;

    @BeforeEach
    void startCluster() throws IOException {
        start(0, 1, 2);
        world.await(admin.admin().initCluster());
        world.await(admin.admin().awaitReady());
        world.await(admin.admin().createTable("orders", 10));
        leaver = world.await(admin.tokens().create("leaver", "leaver", EVERYTHING));
        stayer = world.await(admin.tokens().create("stayer", "stayer", EVERYTHING));
        world.runFor(Duration.ofSeconds(1));
    }

    @Test
    void aTokenThatWasRevokedAfterABackupIsNeverServedAgain() throws IOException {
        List<SimDisk.Image> backup = backUp();
        world.await(admin.tokens().revoke("leaver"));

        restore(backup);
        assertThat(List.of(leaver, stayer, first))
                .allMatch(token -> outcomeFor(token).contains("suspended"));

        String file = fileToWrite(world, admin);
        write(world, "db1", file, "first\n");
        world.await(admin.tokens().revoke("leaver"));
        assertThat(outcomeFor(stayer)).contains("suspended");
        assertThat(outcomeFor(world.await(admin.tokens().create("new", "new", EVERYTHING))))
                .isEqualTo(SERVED);

        write(world, "db1", file, "*");
        assertThat(outcomeFor(stayer)).isEqualTo(SERVED);
        assertThat(outcomeFor(leaver)).contains("revoked");
        assertThat(host(1).disk().list("accept-tokens")).isEmpty();
    }

    @Test
    void theDoctorAndTheStatusShowASuspensionUntilAllTokensAreAccepted() throws IOException {
        restore(backUp());
        String file = fileToWrite(world, admin);
        assertThat(suspensionsFound()).singleElement().asString().contains(file);

        write(world, "db1", file, "first");
        assertThat(suspensionsFound()).singleElement().asString().contains(file);
        assertThat(world.await(admin.admin().status()).problems()).anyMatch(problem -> problem.contains(file));

        write(world, "db1", file, "*");
        assertThat(suspensionsFound()).isEmpty();
        assertThat(world.await(admin.admin().status()).problems()).isEmpty();
    }

    private List<String> suspensionsFound() {
        world.runFor(Duration.ofSeconds(5));
        return world.await(admin.call(new Diagnose())).findings().stream()
                .filter(finding -> finding.ailment() == Ailment.TOKENS_SUSPENDED)
                .map(Finding::cause)
                .toList();
    }

    @Test
    void aByteOrderMarkHidesNoNameAndACommentAcceptsNone() throws IOException {
        restore(backUp());

        write(world, "db1", fileToWrite(world, admin), "\uFEFFstayer # not *\r\n# leaver\r\n");

        assertThat(outcomeFor(stayer)).isEqualTo(SERVED);
        assertThat(outcomeFor(leaver)).contains("suspended");
    }

    @Test
    void aFileWithAWordThatNamesNoTokenAcceptsNone() throws IOException {
        restore(backUp());
        String file = fileToWrite(world, admin);

        write(world, "db1", file, "* but leaver");

        assertThat(outcomeFor(leaver)).contains("suspended");
        assertThat(host(1).disk().list(file)).containsExactly(file);
    }

    @Test
    void aFileForAnEarlierRestoreAcceptsNothing() throws IOException {
        List<SimDisk.Image> backup = backUp();
        restore(backup);
        String file = fileToWrite(world, admin);

        restore(backup);
        write(world, "db1", file, "*");

        assertThat(outcomeFor(leaver)).contains("suspended");
    }

    @Test
    void anAnnouncedRollbackSuspendsThemToo() throws IOException {
        List<SimDisk.Image> backup = backUp();
        kill(0, 1, 2);
        IntStream.range(0, 3).forEach(node -> host(node).disk().restore(backup.get(node)));
        start(0, 1, 2);

        world.await(admin.admin().recordRestore());
        world.runFor(Duration.ofSeconds(1));

        assertThat(outcomeFor(leaver)).contains("suspended");
    }

    @Test
    void aRecoveryOfTheCatalogFromANodeThatMissedARevocationDoesNotUndoIt() throws IOException {
        kill(0);
        revokeWithoutNodeZero(first, "leaver");
        kill(1, 2);
        start(0);
        world.runFor(Duration.ofSeconds(4));

        recover(world, "db0", admin, world.await(admin.admin().previewRecovery()));

        assertThat(outcomeFor(leaver)).contains("suspended");
    }

    @Test
    void aRecoveryFromTwoSurvivorsSuspendsThemToo() throws IOException {
        kill(0, 1, 2);
        start(0, 1);
        world.runFor(Duration.ofSeconds(4));

        recover(world, "db0", admin, world.await(admin.admin().previewRecovery()));

        assertThat(outcomeFor(stayer)).contains("suspended");
    }

    @ParameterizedTest
    @CsvSource({"leaver, 0", "leaver, 11", "first, 0", "first, 11"})
    void nodesThatTookARevocationBesideARecoverySaveItHoweverLongAgo(String token, int minutes) throws IOException {
        kill(0);
        world.runFor(Duration.ofSeconds(11));
        kill(1, 2);
        start(0);
        world.runFor(Duration.ofSeconds(4));
        recover(world, "db0", admin, world.await(admin.admin().previewRecovery()));
        kill(0);
        start(1, 2);
        world.runFor(Duration.ofSeconds(5));
        revokeWithoutNodeZero(stayer, token);
        world.runFor(Duration.ofMinutes(minutes));

        start(0);
        world.runFor(Duration.ofSeconds(10));

        for (int node : List.of(1, 2)) {
            assertThat(ReturningNodes.salvage(host(node).disk()).records())
                    .containsExactly("revocation of token " + token);
        }
    }

    @Test
    void aRecoveryOfTheCatalogFromNodesThatTookARevocationDoesNotServeTheToken() throws IOException {
        kill(0);
        world.runFor(Duration.ofSeconds(11));
        kill(1, 2);
        start(0);
        world.runFor(Duration.ofSeconds(4));
        recover(world, "db0", admin, world.await(admin.admin().previewRecovery()));
        write(world, "db0", fileToWrite(world, admin), "*");
        assertThat(outcomeFor(leaver)).isEqualTo(SERVED);
        kill(0);
        start(1, 2);
        world.runFor(Duration.ofSeconds(5));
        revokeWithoutNodeZero(first, "leaver");
        start(0);
        world.runUntil(() -> IntStream.of(1, 2)
                .noneMatch(node -> host(node).disk().list("lost.catalog").isEmpty()));
        kill(0, 1, 2);
        start(1, 2);
        world.runFor(Duration.ofSeconds(5));

        recoverCatalog();

        assertThat(outcomeFor(leaver)).contains("suspended");
    }

    @Test
    void aSuspendedAdminForcesNoRecovery() throws IOException {
        kill(1, 2);
        world.runFor(Duration.ofSeconds(4));
        recover(world, "db0", admin, List.of(world.await(admin.admin().previewRecovery(Catalog.SHARD))));

        assertThatThrownBy(
                        () -> world.await(ForcedRecovery.ofAll(connect(leaver).admin())))
                .hasMessageContaining("allow-recovery-");
    }

    private void recoverCatalog() throws IOException {
        BraidClient client = connect(first);
        recover(world, "db1", client, List.of(world.await(client.admin().previewRecovery(Catalog.SHARD))));
    }

    /** Applies a plan as an operator does who has a host's data folder. */
    static void recover(World world, String host, BraidClient client, List<Recovered> plan) throws IOException {
        write(world, host, permitFor(world, client, plan), "");
        world.await(client.admin().recover(plan));
    }

    /** Returns the name of the file that allows a plan, as its refusal gives it. */
    static String permitFor(World world, BraidClient client, List<Recovered> plan) {
        Throwable refusal = catchThrowable(() -> world.await(client.admin().recover(plan)));
        Matcher name = Pattern.compile("allow-recovery-\\w+").matcher(String.valueOf(refusal));
        assertThat(name.find()).as("a file's name in %s", refusal).isTrue();
        return name.group();
    }

    /** Returns the name of the file that accepts tokens, as the status gives it. */
    static String fileToWrite(World world, BraidClient client) {
        world.runFor(Duration.ofSeconds(2));
        Matcher name =
                FILE.matcher(world.await(client.admin().status()).problems().toString());
        assertThat(name.find()).isTrue();
        return name.group();
    }

    static void write(World world, String host, String name, String text) throws IOException {
        try (Disk.File file = world.host(host).disk().create(name)) {
            file.write(0, Bytes.utf8(text));
        }
        world.runFor(Duration.ofSeconds(2));
    }

    /** Gives up the wait for that node once the catalog has the revocation. */
    private void revokeWithoutNodeZero(String secret, String name) {
        BraidClient client = connect(secret);
        CompletableFuture<List<Integer>> waiting = new CompletableFuture<>();
        var unused = client.tokens().revoke(name, waiting::complete);
        assertThat(world.await(waiting)).containsExactly(0);
        client.abort();
    }

    private List<SimDisk.Image> backUp() {
        return IntStream.range(0, 3).mapToObj(node -> host(node).disk().copy()).toList();
    }

    private void restore(List<SimDisk.Image> backup) throws IOException {
        kill(0, 1, 2);
        IntStream.range(0, 3).forEach(node -> host(node).disk().copyIn(backup.get(node)));
        for (int node = 0; node < 3; node++) {
            Anchor.nameRestore(host(node).disk(), "at-" + world.nowMicros());
        }
        start(0, 1, 2);
    }

    private void kill(int... nodes) {
        IntStream.of(nodes).forEach(node -> host(node).kill());
    }

    private void start(int... nodes) throws IOException {
        for (int node : nodes) {
            if (!host(node).isUp()) {
                host(node).restart();
            }
            Node.start(host(node), LaggingNodeTest.configOf(node, 3), Security.of(Token.hashOf(first), "none"));
        }
    }

    private SimHost host(int node) {
        return world.host("db" + node);
    }

    /** Asks again and again until the client gives up, so a moment in which the token is served would show. */
    private String outcomeFor(String token) {
        return world.await(connect(token)
                .describe("orders")
                .handle((feed, failure) ->
                        failure == null ? SERVED : ((BraidException) Futures.cause(failure)).getMessage()));
    }

    private BraidClient connect(String token) {
        SimHost host = world.host("client");
        return BraidClient.builder()
                .servers("db0:1,db1:1,db2:1")
                .token(token)
                .loop(host.loop(), host.network())
                .build();
    }
}
