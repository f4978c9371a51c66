package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.Start;
import braid.group.CoordinatorProtocol.Forward;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.link.Request;
import braid.protocol.AdminProtocol.DrainNode;
import braid.protocol.AdminProtocol.GetTicket;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.ShowGroup;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client keeps thousands of requests of one kind in flight on node 0, through which an operator must still get. */
class FloodTest {
    private static final String NODE = "db0:1";
    private static final String GROUP = "search";

    private final Rig rig = new Rig(1, 1);
    private final SimHost desk = rig.world.host("operator");
    private final BraidClient operator = BraidClient.builder()
            .servers(NODE)
            .withoutAddressSearch()
            .loop(desk.loop(), desk.network())
            .build();

    @Test
    void ticketsDoNotKeepOutALowerRetention() {
        flood(new GetTicket(), 5_000);
        assertLowersRetention();
    }

    @Test
    void changesOfTheCatalogDoNotKeepOutALowerRetention() {
        flood(new DrainNode(1, 77, true), 5_000);
        assertLowersRetention();
    }

    @Test
    void statusesDoNotKeepOutASeekOrADrop() {
        rig.world.await(operator.groups().checkpoints(GROUP, Rig.FEED, Start.earliest()));
        flood(new ShowGroup(GROUP), 5_000);
        assertSeeksAndDrops();
    }

    @Test
    void questionsThatAShardIsSlowToAnswerDoNotKeepOutASeekOrADrop() {
        rig.world.await(operator.groups().checkpoints(GROUP, Rig.FEED, Start.earliest()));
        String far = Stream.iterate("far", name -> name + "r")
                .filter(name -> rig.leadingShardOf(name).replica().leader() != 0)
                .findFirst()
                .orElseThrow();
        rig.world.network().intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof Forward forward && forward.request() instanceof ReadKafkaGroup)) {
                wire.accept(envelope, 0);
            }
        });
        for (int i = 0; i < 3; i++) {
            flood(new ReadKafkaGroup(far), 11_000);
        }
        assertSeeksAndDrops();
    }

    private void assertLowersRetention() {
        assertPrompt(operator.admin()
                .previewSettings(Duration.ofHours(1), null, null)
                .thenCompose(operator.admin()::changeSettings));
    }

    private void assertSeeksAndDrops() {
        assertPrompt(operator.groups().seek(GROUP, Start.latest()));
        assertPrompt(operator.groups().drop(GROUP));
    }

    private void assertPrompt(CompletableFuture<?> cure) {
        long deadline = rig.world.nowMicros() + 400_000; // A refusal would cost more.
        rig.world.runUntil(() -> cure.isDone() || rig.world.nowMicros() > deadline);
        assertThat(cure).isCompleted();
    }

    private void flood(Request<?> request, int inFlight) {
        SimHost host = rig.world.host("flooder");
        Link link = new Links(host.loop(), host.network(), new Dispatcher(), () -> Hello.of(0, LinkProtocol.CLIENT, ""))
                .dial(NODE);
        for (int i = 0; i < inFlight; i++) {
            repeat(host, link, request);
        }
        rig.runFor(20);
    }

    private static void repeat(SimHost host, Link link, Request<?> request) {
        Runnable again = () -> repeat(host, link, request);
        Futures.whenDone(
                host.loop(),
                link.call(request),
                answer -> again.run(),
                refusal -> host.loop().schedule(50_000, again));
    }
}
