package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.control.TestCluster;
import braid.link.Links;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.CreateTable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/**
 * When a restore is recorded, a node judges its open links anew. One that leads to a process which has since died has a greeting that
 * the record does not know, so it is closed as one to another history.
 */
class PartedLinkTest {
    @Test
    void aRequestThatWasPassedOnOverSuchALinkIsRetried() {
        TestCluster cluster = TestCluster.of(6);
        BraidClient client = cluster.connect(5);
        cluster.await(client.admin().createTable("earlier", 1));
        AtomicBoolean passedOn = new AtomicBoolean();
        cluster.world.network().intercept((from, to, envelope, wire) -> {
            if (!(from.equals("db5") && envelope.message() instanceof CreateTable && !passedOn.getAndSet(true))) {
                wire.accept(envelope, 0);
            }
        });
        CompletableFuture<?> made = client.admin().createTable("orders", 1);
        cluster.world.runUntil(passedOn::get);

        partFromAllPeers(cluster.node(5).context().peers().links());

        cluster.await(made);
        assertThat(cluster.refusals).isEmpty();
    }

    private static void partFromAllPeers(Links links) {
        AtomicBoolean reviewing = new AtomicBoolean(true);
        links.checkGreetings((link, other) -> {
            if (reviewing.get() && link.isDialled()) {
                throw new BraidException(ErrorCode.WRONG_CLUSTER, "A restore has parted the two.");
            }
        });
        links.review();
        reviewing.set(false);
    }
}
