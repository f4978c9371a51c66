package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.access.Security;
import braid.client.BraidClient;
import braid.config.NodeConfig;
import braid.link.LinkProtocol.Hello;
import braid.model.Token;
import braid.node.Node;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Envelope;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The catalog knows neither node 3 nor its certificate, as after the restore of a backup from before that node joined. */
class ForgottenRemovalTest {
    private static final String TOKEN = "first";
    private static final String LEAVER = "leaver";
    private static final List<String> FOUNDERS = List.of("db0:1", "db1:1", "db2:1");

    private final World world = new World(1);
    private final List<Throwable> stops = new ArrayList<>();
    private final Map<Integer, String> certificates = new HashMap<>();
    private final BraidClient client = BraidClient.builder()
            .servers(FOUNDERS)
            .token(TOKEN)
            .loop(world.host("client").loop(), world.host("client").network())
            .build();

    @BeforeEach
    void removeNodeThreeAgain() throws IOException {
        world.network().intercept((from, to, envelope, forward) -> forward.accept(certify(envelope), 0));
        for (int node = 0; node < 3; node++) {
            start(node, "founder");
        }
        world.await(client.admin().initCluster());
        world.await(client.admin().awaitReady());
        world.await(client.admin().removeByForce(3));
    }

    @Test
    void theCertificateThatItReturnsWithIsEnded() throws IOException {
        start(3, LEAVER);
        start(4, LEAVER);

        assertThat(stops).hasSize(2).last().asString().contains("has ended its certificate");
        assertThat(members()).isEqualTo(3);
    }

    @Test
    void butNotOneThatItSharesWithAMember() throws IOException {
        start(3, "founder");
        start(4, "founder");

        assertThat(members()).isEqualTo(4);
    }

    @ExpectedToFail
    void itsCertificateMakesNoNodeUnderAnotherId() throws IOException {
        start(4, LEAVER);

        assertThat(members()).as(ExpectedToFail.SYMPTOM).isEqualTo(3);
    }

    /** Does what TLS does on a real network. */
    private Envelope certify(Envelope envelope) {
        return envelope.message() instanceof Hello hello
                ? new Envelope(envelope.call(), hello.withToken(certificates.getOrDefault(hello.node(), hello.token())))
                : envelope;
    }

    private int members() {
        return world.await(client.admin().status()).nodes().size();
    }

    private void start(int node, String certificate) throws IOException {
        SimHost host = world.host("db" + node);
        String address = host.name() + ":1";
        certificates.put(node, certificate);
        host.onFailure(stops::add);
        Node.start(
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
    }
}
