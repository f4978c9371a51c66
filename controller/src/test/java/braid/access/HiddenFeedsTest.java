package braid.access;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.config.NodeConfig;
import braid.host.tls.Secrets;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Right;
import braid.model.Right.Level;
import braid.model.Token;
import braid.node.Node;
import braid.protocol.AdminProtocol.Stalled;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster that was secured after it had a Kafka group, and a token with no right on that group's topic. */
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
        world.await(anyone.admin().awaitReady());
        world.await(anyone.admin().createTable("orders", 100));
        Feed wages = world.await(anyone.admin().createTable("wages", 100));
        List<KafkaOffset> offsets = List.of(new KafkaOffset("wages", 0, 0, "", wages.identity()));
        stored = world.await(anyone.groups()
                .change(
                        "payroll",
                        ticket -> new WriteKafkaGroup(
                                "payroll", new KafkaGroup(0, List.of(), offsets, Bytes.EMPTY), ticket)));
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
        BraidClient stranger = readerOf("orders");
        assertThat(isForbidden(stranger.call(
                        new WriteKafkaGroup("payroll", KafkaGroup.NONE.at(stored.revision()), GroupTicket.NONE))))
                .isTrue();
        assertThat(isForbidden(stranger.call(new ReadKafkaGroup("payroll")))).isTrue();
        assertThat(world.await(readerOf("wages").call(new ReadKafkaGroup("payroll"))))
                .isEqualTo(stored);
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
        String secret = world.await(admin.tokens().create(feed, feed, List.of(new Right(Level.READ, feed))));
        world.runFor(Duration.ofSeconds(1));
        return connect(secret);
    }

    private BraidClient connect(String token) {
        SimHost host = world.host("client");
        return BraidClient.builder()
                .servers("db0:1")
                .token(token)
                .loop(host.loop(), host.network())
                .build();
    }

    private boolean isForbidden(CompletableFuture<?> result) {
        return world.await(
                result.handle((value, failure) -> failure != null && Futures.isRefusal(failure, ErrorCode.FORBIDDEN)));
    }
}
