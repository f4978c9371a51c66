package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.client.BraidClient;
import braid.link.Request;
import braid.model.Feed;
import braid.protocol.AdminProtocol.DropFeed;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimNode;
import braid.simulation.SimSocket;
import braid.simulation.Story;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An HTTP request that waited in a paused node must not undo what its client has done elsewhere since. */
final class LateAdminRequestsTest extends Story {
    private Admin admin;

    @BeforeEach
    void startCluster() {
        start(3, 3, 30, 1);
        admin = cluster.operator.admin();
        world.await(make());
    }

    @Test
    void aLateDropLeavesTheNewFeedOfThatName() {
        overtake("DELETE /v1/feeds/billing", "", () -> admin.dropFeed("billing").thenCompose(dropped -> make()));

        assertThat(world.await(admin.list())).extracting(Feed::name).contains("billing");
    }

    @Test
    void aLateResizeDoesNotUndoALaterOne() {
        overtake("POST /v1/feeds/billing/resize", "{\"streams\": 3}", () -> admin.resize("billing", 6));

        assertThat(world.await(cluster.operator.describe("billing")).streams()).isEqualTo(6);
    }

    @Test
    void aLateCreateDoesNotBringBackADroppedFeed() {
        overtake(
                "POST /v1/feeds", "{\"name\": \"billing\", \"tables\": [\"orders\"]}", () -> admin.dropFeed("billing"));

        assertThat(world.await(admin.list())).extracting(Feed::name).doesNotContain("billing");
    }

    @Test
    void aRequestThatHasTimedOutTakesNoEffectLater() {
        List<Request<?>> withheld = new ArrayList<>();
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof DropFeed drop) {
                withheld.add(drop);
            } else {
                wire.accept(envelope, 0);
            }
        });
        var dropped = admin.dropFeed("billing");
        pass(180);
        assertThatThrownBy(() -> world.await(dropped)).hasMessageContaining("The outcome is unknown");
        network.intercept(null);

        world.await(cluster.operator.call(withheld.get(0)).handle((done, refusal) -> true));

        assertThat(world.await(admin.list()).stream().map(Feed::name)).contains("billing");
    }

    @Test
    void aCallThatOutlastsItsTicketTakesAnother() {
        List<Long> tickets = new ArrayList<>();
        long until = world.nowMicros() + 90_000_000;
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof DropFeed drop) {
                tickets.add(drop.ticket());
            }
            if (!(envelope.message() instanceof DropFeed) || world.nowMicros() > until) {
                wire.accept(envelope, 0);
            }
        });
        SimHost host = cluster.newHost("patient");
        BraidClient patient = BraidClient.builder()
                .servers(SimNode.addressOf(0))
                .timeout(Duration.ofMinutes(3))
                .loop(host.loop(), host.network())
                .build();

        var dropped = patient.admin().dropFeed("billing");
        pass(120);

        assertThat(dropped).isCompleted();
        assertThat(Set.copyOf(tickets)).hasSize(2);
        assertThat(world.await(admin.list())).extracting(Feed::name).doesNotContain("billing");
    }

    /** No deadline could stop this one: it was in time, and only its answer is missing. */
    @ExpectedToFail
    void aRequestThatTimedOutInTheCatalogsLogTakesNoEffectLater() {
        SimNode leader = leaderOf(Catalog.SHARD);
        List<SimNode> followers =
                cluster.nodes.stream().filter(node -> node != leader).toList();
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof DropFeed && to.equals(leader.name())) {
                followers.forEach(node -> node.host.pause());
            }
            wire.accept(envelope, 0);
        });
        var dropped = admin.dropFeed("billing");
        pass(180);
        assertThat(dropped).isCompletedExceptionally();
        assertThat(leader.node().context().catalog().feed("billing")).isNotNull();
        network.intercept(null);

        followers.get(0).host.resume();
        pass(10);
        followers.get(1).host.resume();
        awaitHealth();

        assertThat(world.await(admin.list()).stream().map(Feed::name))
                .as(ExpectedToFail.SYMPTOM)
                .contains("billing");
    }

    /** The pause is too short for the node to send all its clients away. */
    private void overtake(String request, String body, Supplier<CompletableFuture<?>> later) {
        SimSocket socket = SimSocket.dial(cluster.newHost("client"), SimNode.httpAddressOf(2), bytes -> {}, why -> {});
        pass(1);
        node(2).host.pause();
        socket.send(Bytes.utf8("%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(request, body.length(), body)));
        world.runFor(100_000);
        socket.close();
        CompletableFuture<?> done = later.get();
        pass(1);
        node(2).host.resume();
        world.await(done);
        pass(3);
    }

    private CompletableFuture<Feed> make() {
        return admin.createFeed("billing", List.of("orders"), 2);
    }
}
