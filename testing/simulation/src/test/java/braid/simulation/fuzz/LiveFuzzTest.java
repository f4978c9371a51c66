package braid.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Dispatcher;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.link.Request;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.model.View;
import braid.protocol.AdminProtocol;
import braid.protocol.ReadProtocol.Deliver;
import braid.protocol.ReadProtocol.Ended;
import braid.protocol.ReadProtocol.Shortcut;
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.Written;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import braid.wire.Message;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that sends well-formed nonsense stops no node, and harms no other client. */
class LiveFuzzTest extends Story {
    /** Sent with a real id, these do what they say, and the readers of this test would rightly be cut off. */
    private static final List<Class<?>> DESTRUCTIVE =
            List.of(AdminProtocol.DropFeed.class, AdminProtocol.RemoveNode.class);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void nonsenseStopsNoNode(int seed) {
        start(3, 2, 20, 2);
        Write first = save("key");
        Nonsense nonsense = new Nonsense(new SplittableRandom(seed));
        nonsense.knowOf(
                changes.id(),
                changes.identity(),
                orders.id(),
                PartitionIds.of(orders.id(), 0),
                first.position().stamp());
        nonsense.knowOf(
                View.of(changes, 0), View.of(changes, -1), View.of(changes, 7), Position.START, first.position());
        List<Class<?>> all = Nonsense.messageTypes().stream()
                .filter(type -> !DESTRUCTIVE.contains(type))
                .toList();
        List<Class<?>> forClients = all.stream()
                .filter(type -> type.getPackage() == Deliver.class.getPackage())
                .toList();

        Links links = deafClient();
        Link link = links.dial(node(0).address());
        SimReader live = reader().open();
        startLoad(i -> "key" + i);
        for (int i = 0; i < 15_000; i++) {
            link = link.isOpen() ? link : links.dial(cluster.pick(cluster.nodes).address());
            Message message = nonsense.message(i % 50 == 0 ? all : forClients);
            if (message instanceof Request<?> request) {
                var unused = link.call(request);
            } else {
                link.send(message);
            }
            world.runFor(500);
        }
        stopLoad();
        awaitCaughtUp(live);
        assertThat(live.changes).hasSameSizeAs(cluster.history.writes());
        assertThat(cluster.nodes).allMatch(SimNode::isRunning);
    }

    private Links deafClient() {
        SimHost host = cluster.newHost("fuzzer");
        Dispatcher dispatcher = new Dispatcher();
        List.of(Deliver.class, Shortcut.class, Ended.class, Written.class, Resend.class)
                .forEach(type -> dispatcher.on(type, (link, message) -> {}));
        return new Links(host.loop(), host.network(), dispatcher, () -> Hello.of(0, LinkProtocol.CLIENT, ""));
    }
}
