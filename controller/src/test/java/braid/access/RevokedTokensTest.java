package braid.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.BraidClient;
import braid.config.NodeConfig;
import braid.host.tls.Secrets;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Right;
import braid.model.Right.Level;
import braid.model.Token;
import braid.node.Node;
import braid.protocol.SecurityProtocol.CreateToken;
import braid.protocol.SecurityProtocol.WhoAmI;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RevokedTokensTest {
    private static final String ADDRESS = "db0:1";
    private static final List<Right> EVERYTHING = List.of(new Right(Level.ADMIN, "*"));
    private static final Duration A_WHILE = Duration.ofMinutes(11);

    private final World world = new World(1);
    private final String first = Secrets.newToken();
    private final BraidClient admin = connect(first);

    @BeforeEach
    void start() throws IOException {
        NodeConfig config = new NodeConfig(
                0,
                ADDRESS,
                ADDRESS,
                "",
                List.of(ADDRESS),
                1,
                1,
                "",
                "",
                NodeConfig.Policy.DEFAULT,
                NodeConfig.Tuning.DEFAULT);
        Node.start(world.host("db0"), config, Security.of(Token.hashOf(first), "none"));
        world.await(admin.admin().initCluster());
        world.await(admin.admin().awaitReady());
    }

    @Test
    void aRevokedTokenLeavesTheListAndStaysRefusedAndKeepsItsName() {
        String secret = world.await(admin.tokens().create("leaver", "leaver", EVERYTHING));
        world.await(admin.tokens().revoke("leaver"));

        world.runFor(A_WHILE);

        assertThat(world.await(admin.tokens().list())).extracting(Token::name).containsExactly("first");
        assertThatThrownBy(() -> world.await(admin.tokens().create("leaver", "leaver", EVERYTHING)))
                .hasMessageContaining("There is or was a token 'leaver'");
        assertRefused(secret);
    }

    @Test
    void aLateRepeatOfItsCreationDoesNotBringATokenBack() {
        String secret = world.await(admin.tokens().create("leaver", "leaver", EVERYTHING));
        world.await(admin.tokens().revoke("leaver"));
        world.runFor(Duration.ofMinutes(4));

        assertThatThrownBy(() -> world.await(admin.tokens().register(secret, "leaver", "leaver", EVERYTHING)))
                .hasMessageContaining("There is or was a token 'leaver'");
        assertRefused(secret);
    }

    @Test
    void aCopyOfItsCreationDoesNotBringBackATokenThatIsForgotten() {
        List<CreateToken> sent = new ArrayList<>();
        world.network().intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof CreateToken create) {
                sent.add(create);
            }
            forward.accept(envelope, 0);
        });
        String secret = world.await(admin.tokens().create("leaver", "leaver", EVERYTHING));
        world.await(admin.tokens().revoke("leaver"));
        world.runFor(A_WHILE);

        assertThatThrownBy(() -> world.await(admin.call(sent.get(0)))).hasMessageContaining("There is or was a token");
        assertRefused(secret);
    }

    @Test
    void theFirstTokenStaysRevokedThoughEveryNodeHasItInAFile() {
        BraidClient heir = connect(world.await(admin.tokens().create("heir", "heir", EVERYTHING)));
        world.await(heir.tokens().revoke("first"));

        world.runFor(A_WHILE);

        assertRefused(first);
    }

    @Test
    void aTokenThatRevokesItselfGetsTheAnswerAndNothingMore() {
        world.await(admin.tokens().create("heir", "heir", EVERYTHING));

        world.await(admin.tokens().revoke("first"));

        assertThatThrownBy(() -> world.await(admin.tokens().list())).hasMessageContaining("was revoked");
        assertRefused(first);
    }

    private void assertRefused(String secret) {
        assertThatThrownBy(() -> world.await(connect(secret).call(new WhoAmI())))
                .isInstanceOfSatisfying(
                        BraidException.class, why -> assertThat(why.code()).isEqualTo(ErrorCode.UNAUTHENTICATED));
    }

    private BraidClient connect(String token) {
        SimHost host = world.host("client");
        return BraidClient.builder()
                .servers(ADDRESS)
                .token(token)
                .loop(host.loop(), host.network())
                .build();
    }
}
