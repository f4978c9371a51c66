package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.BraidClient;
import braid.host.tls.Credentials;
import braid.link.Futures;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Right;
import braid.model.Right.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Three secured node processes, with the tables {@code orders} and {@code wages} and the feed {@code changes}. */
final class SecuredCluster implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(90);

    /** A token's name and secret. */
    record Issued(String name, String secret) {}

    final LocalCluster nodes;
    final BraidClient admin;
    final List<Issued> keys = new ArrayList<>();
    private final List<BraidClient> clients = new ArrayList<>();

    SecuredCluster(Path folder) {
        nodes = LocalCluster.up(folder, ClusterPlan.of(3).withSecurity(true));
        admin = connect(nodes.credentials());
        admin.await(admin.admin().createTable("orders", 20));
        admin.await(admin.admin().createTable("wages", 20));
        admin.await(admin.admin().createFeed("changes", List.of("orders"), 2));
        admin.await(admin.writer().put("orders", "order-1", "placed"));
        admin.await(admin.writer().put("wages", "june", "paid"));
    }

    static void assertRefused(ErrorCode code, String phrase, ThrowingCallable attempt) {
        assertThatThrownBy(attempt).extracting(Futures::cause).isInstanceOfSatisfying(BraidException.class, refusal -> {
            assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(code);
            assertThat(refusal).hasMessageContaining(phrase);
        });
    }

    Path ca() {
        return nodes.authority().ca();
    }

    /** Makes a token with an owner of its own. */
    Issued token(Level level, String names) {
        return token("owner" + keys.size(), List.of(new Right(level, names)));
    }

    Issued token(String owner, List<Right> rights) {
        String name = "token" + keys.size();
        Issued key = new Issued(name, admin.await(admin.tokens().create(name, owner, rights)));
        keys.add(key);
        return key;
    }

    void revoke(Issued key) {
        admin.await(admin.tokens().revoke(key.name));
    }

    BraidClient connect(Issued key) {
        return connect(Credentials.of(ca(), key.secret));
    }

    BraidClient connect(Credentials credentials) {
        BraidClient client = BraidClient.builder()
                .servers(nodes.servers())
                .credentials(credentials)
                .timeout(PATIENCE)
                .build();
        clients.add(client);
        return client;
    }

    @Override
    public void close() {
        clients.forEach(BraidClient::abort);
        nodes.close();
    }
}
