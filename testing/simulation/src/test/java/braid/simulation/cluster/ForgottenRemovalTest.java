package braid.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.access.Security;
import braid.client.BraidClient;
import braid.config.NodeConfig;
import braid.link.LinkProtocol.Hello;
import braid.model.Token;
import braid.node.Node;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.AdminProtocol.Recover;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.shard.loss.Anchor;
import braid.simulation.ExpectedToFail;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import braid.wire.Envelope;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A catalog that may lack the certificate of a removed host lets no unknown one in without an operator. */
class ForgottenRemovalTest {
    private static final String TOKEN = "first";
    private static final String LEAVER = Token.hashOf("leaver");
    private static final String NEWCOMER = Token.hashOf("newcomer");
    private static final List<String> FOUNDERS = List.of("db0:1", "db1:1", "db2:1");

    private final World world = new World(1);
    private final Map<Integer, String> certificates = new HashMap<>();
    private final BraidClient client = BraidClient.builder()
            .servers(FOUNDERS)
            .token(TOKEN)
            .loop(world.host("client").loop(), world.host("client").network())
            .build();

    @BeforeEach
    void startCluster() throws IOException {
        world.network().intercept((from, to, envelope, forward) -> forward.accept(certify(envelope), 0));
        for (int node = 0; node < 3; node++) {
            start(node, "founder");
        }
        world.await(client.admin().initCluster());
        world.await(client.admin().awaitReady());
    }

    @Test
    void aNewHostNeedsNoAdmissionWhileEveryRemovalIsOnRecord() throws IOException {
        start(3, LEAVER);
        world.await(client.admin().remove(3));

        start(4, NEWCOMER);

        assertThat(members()).containsExactly(0, 1, 2, 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aHostThatWasRemovedWithoutARecordOfItsCertificateMakesNoNode(int node) throws IOException {
        world.await(client.admin().removeByForce(3));

        start(node, LEAVER);

        assertThat(members()).containsExactly(0, 1, 2);
        assertThat(problems()).contains("node " + node + " with " + LEAVER);
    }

    @Test
    void aCertificateThatItsRemovedNodeHadRenewedManyTimesMakesNoNode() throws IOException {
        Node leaver = start(3, LEAVER);
        for (int renewal = 0; renewal < 8; renewal++) {
            String renewed = Token.hashOf("renewal " + renewal);
            world.host("db3").loop().execute(() -> leaver.access().renewCertificate(renewed));
            world.runFor(Duration.ofSeconds(3));
        }
        world.await(client.admin().remove(3));

        start(4, LEAVER);

        assertThat(members()).containsExactly(0, 1, 2);
    }

    @Test
    void aNodeThatHasMissedARemovalGivesTheHostNoCatalogUnderAnotherId() throws IOException {
        assertThat(membersKnownToARemovedHostByANodeThatMissedIt(7)).isEmpty();
    }

    @ExpectedToFail
    void aNodeThatHasMissedARemovalGivesTheHostNoCatalogUnderItsOldId() throws IOException {
        assertThat(membersKnownToARemovedHostByANodeThatMissedIt(3))
                .as(ExpectedToFail.SYMPTOM)
                .isEmpty();
    }

    private Collection<?> membersKnownToARemovedHostByANodeThatMissedIt(int id) throws IOException {
        start(3, LEAVER);
        start(5, NEWCOMER);
        world.host("db2").kill();
        world.await(client.admin().remove(3));
        Stream.of("db0", "db1", "db3", "db5")
                .map(world::host)
                .filter(SimHost::isUp)
                .forEach(SimHost::kill);
        world.host("db2").restart();
        start(2, "founder");
        world.host("db3").disk().wipe();
        world.host("db3").restart();
        return start(id, LEAVER).context().catalog().members();
    }

    @Test
    void aClusterWhoseHostsMustBeAdmittedStartsThoughOneWasRenewedWhileAllWereStopped() throws IOException {
        world.await(client.admin().removeByForce(3));
        world.runFor(Duration.ofSeconds(5));
        IntStream.range(0, 3).forEach(node -> world.host("db" + node).crash());

        for (int node = 0; node < 3; node++) {
            world.host("db" + node).restart();
            start(node, node == 2 ? NEWCOMER : "founder");
        }
        world.runFor(Duration.ofSeconds(60));

        assertThat(world.await(client.admin().status()).healthy()).isTrue();
        start(4, LEAVER);
        assertThat(members()).containsExactly(0, 1, 2);
    }

    @Test
    void aCertificateThatAMemberSharesNeedsNoAdmission() throws IOException {
        world.await(client.admin().removeByForce(3));

        start(4, "founder");

        assertThat(members()).containsExactly(0, 1, 2, 4);
    }

    @Test
    void afterARestoreOnlyAnAdmittedHostJoins() throws IOException {
        List<SimDisk.Image> backup = backUp();
        start(3, LEAVER);
        world.await(client.admin().remove(3));
        restore(backup, node -> "founder");

        start(4, LEAVER);
        start(5, NEWCOMER);
        assertThat(members()).containsExactly(0, 1, 2);
        assertThat(problems()).contains(LEAVER, NEWCOMER, "braid node admit");
        assertThat(world.await(client.call(new Diagnose())).findings())
                .map(Finding::ailment)
                .contains(Ailment.HOSTS_WAIT);
        assertThatThrownBy(() -> world.await(client.tokens().admitHost("5")))
                .hasMessageContaining("64 hexadecimal digits");
        assertThatThrownBy(() -> world.await(client.tokens().admitHost(Token.hashOf("mistyped"))))
                .hasMessageContaining("No host with that certificate waits");

        world.await(client.tokens().admitHost(NEWCOMER));
        world.await(client.tokens().admitHost(NEWCOMER));
        world.runFor(Duration.ofSeconds(30));

        assertThat(members()).containsExactly(0, 1, 2, 5);
        assertThat(problems()).contains(LEAVER).doesNotContain(NEWCOMER);
    }

    @Test
    void aHostThatIsLinkedBeforeTheRestoreIsOnRecordIsTurnedAwayToo() throws IOException {
        List<SimDisk.Image> backup = backUp();
        IntStream.range(0, 3).forEach(node -> world.host("db" + node).kill());
        start(4, LEAVER);

        restore(backup, node -> "founder");
        world.runFor(Duration.ofSeconds(25));

        assertThat(problems()).contains(LEAVER);
        assertThat(world.await(client.admin().status()).nodes())
                .filteredOn(NodeStatus::up)
                .hasSize(3);
    }

    @Test
    void aRemovedHostGetsNoCatalogWhileARestoreIsNotYetOnRecord() throws IOException {
        assertThat(membersKnownToARemovedHostAfterARestore("founder")).isEmpty();
    }

    @ExpectedToFail
    void aRemovedHostGetsNoCatalogFromNodesWhoseOwnCertificatesAreNew() throws IOException {
        assertThat(membersKnownToARemovedHostAfterARestore(NEWCOMER))
                .as(ExpectedToFail.SYMPTOM)
                .isEmpty();
    }

    @ExpectedToFail
    void aHostThatWasRemovedAfterTheBackupStaysRemoved() throws IOException {
        start(3, LEAVER);
        List<SimDisk.Image> backup = backUp();
        world.await(client.admin().remove(3));
        assertThat(members()).containsExactly(0, 1, 2);

        restore(backup, node -> "founder");

        assertThat(members()).as(ExpectedToFail.SYMPTOM).containsExactly(0, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aBackupIsRestoredOnHostsWithNewCertificates(int unchanged) throws IOException {
        restore(backUp(), node -> node < unchanged ? "founder" : Token.hashOf("new" + node));
        world.runFor(Duration.ofSeconds(25));

        for (int node = unchanged; node < 3; node++) {
            if (problems().contains(Token.hashOf("new" + node))) {
                world.await(client.tokens().admitHost(Token.hashOf("new" + node)));
            }
        }

        world.await(client.admin().awaitReady());
    }

    @Test
    void noShardIsRecoveredWhileAHostWaitsWhoseLogsThePlanMayLack() throws IOException {
        world.await(client.admin().removeByForce(3));
        start(4, LEAVER);
        assertThatThrownBy(() -> world.await(client.call(new Recover(List.of()))))
                .hasMessageContaining("may lack the logs");

        world.host("db4").kill();
        world.runFor(Duration.ofSeconds(25));

        assertThat(problems()).doesNotContain(LEAVER);
    }

    private Collection<?> membersKnownToARemovedHostAfterARestore(String certificate) throws IOException {
        List<SimDisk.Image> backup = backUp();
        start(3, LEAVER);
        world.await(client.admin().remove(3));
        IntStream.range(0, 3).forEach(node -> world.host("db" + node).kill());
        Node leaver = start(4, LEAVER);

        restore(backup, node -> certificate);
        return leaver.context().catalog().members();
    }

    private List<SimDisk.Image> backUp() {
        return IntStream.range(0, 3)
                .mapToObj(node -> world.host("db" + node).disk().copy())
                .toList();
    }

    private void restore(List<SimDisk.Image> backup, IntFunction<String> certificate) throws IOException {
        IntStream.range(0, 4)
                .mapToObj(node -> world.host("db" + node))
                .filter(SimHost::isUp)
                .forEach(SimHost::kill);
        for (int node = 0; node < 3; node++) {
            SimHost host = world.host("db" + node);
            host.disk().copyIn(backup.get(node));
            Anchor.nameRestore(host.disk(), "second");
            host.restart();
            start(node, certificate.apply(node));
        }
        Matcher file = Pattern.compile("accept-tokens-\\w+").matcher(problems());
        assertThat(file.find()).isTrue();
        try (var names = world.host("db0").disk().create(file.group())) {
            names.write(0, Bytes.utf8("*"));
        }
        world.runFor(Duration.ofSeconds(2));
    }

    private String problems() {
        return world.await(client.admin().status()).problems().toString();
    }

    /** Does what TLS does on a real network. */
    private Envelope certify(Envelope envelope) {
        return envelope.message() instanceof Hello hello
                ? new Envelope(envelope.call(), hello.withToken(certificates.getOrDefault(hello.node(), hello.token())))
                : envelope;
    }

    private List<Integer> members() {
        return world.await(client.admin().status()).nodes().stream()
                .map(NodeStatus::id)
                .toList();
    }

    private Node start(int node, String certificate) throws IOException {
        SimHost host = world.host("db" + node);
        String address = host.name() + ":1";
        certificates.put(node, certificate);
        host.onFailure(stop ->
                assertThat(node).as("the node that stopped with %s", stop).isEqualTo(3));
        Node started = Node.start(
                host,
                new NodeConfig(
                        node,
                        address,
                        address,
                        "",
                        FOUNDERS,
                        3,
                        1,
                        "",
                        "",
                        NodeConfig.Policy.DEFAULT,
                        NodeConfig.Tuning.DEFAULT),
                Security.of(Token.hashOf(TOKEN), "none").withCertificate(certificate));
        world.runFor(Duration.ofSeconds(5));
        return started;
    }
}
