package braid.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.host.Loop;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.link.RequestBoundary;
import braid.model.ErrorCode;
import braid.model.Invariants;
import braid.model.Lineage;
import braid.model.Position;
import braid.model.View;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.ReadProtocol.Subscribe;
import braid.simulation.Story;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bug that one request meets costs only that request. */
class RequestBoundaryTest extends Story {
    private final RuntimeException bug = new IndexOutOfBoundsException(-1);
    private final List<Throwable> counted = new ArrayList<>();
    private final List<Throwable> fatal = new ArrayList<>();
    private Link link;

    @BeforeEach
    void start() {
        start(3, 1, 20, 1);
        cluster.nodes.forEach(node -> node.host.onInternalError(counted::add));
        node(0).host.onFailure(fatal::add);
        SimHost host = cluster.newHost("asker");
        link = new Links(host.loop(), host.network(), new Dispatcher(), () -> Hello.of(0, LinkProtocol.CLIENT, ""))
                .dial(node(0).address());
    }

    @Test
    void aBugThatIsThrownIsAnswered() {
        answerWith(() -> {
            throw bug;
        });
        assertSurvived();
    }

    @Test
    void aBugInALaterTryIsAnswered() {
        Loop loop = node(0).host.loop();
        long later = loop.nowMicros() + 500_000;
        answerWith(() -> Futures.retrying(loop, 1_000_000, () -> {
            if (loop.nowMicros() > later) {
                throw bug;
            }
            return Futures.refused(ErrorCode.BUSY, "Not yet.");
        }));
        assertSurvived();
    }

    @Test
    void aBugInAClientsMessageEndsOnlyItsLink() {
        node(0).node().context().dispatcher().guard(new Dispatcher.Guard() {
            @Override
            public void deliver(Link from, Message message, Consumer<Message> handler) {
                if (message instanceof Subscribe) {
                    throw bug;
                }
                handler.accept(message);
            }
        });
        link.send(new Subscribe(1, View.of(changes, 0), Position.START, Lineage.NONE, 1000));
        assertSurvived();
        assertThat(link.isOpen()).isFalse();
    }

    @Test
    void aBrokenInvariantStillStopsTheNode() {
        answerWith(() -> {
            Invariants.check(false, "Broken");
            return new CompletableFuture<>();
        });
        assertRefused(ErrorCode.UNAVAILABLE, this::ask);
        assertThat(fatal).singleElement().isInstanceOf(Invariants.Broken.class);
    }

    @Test
    void aFailedDiskStillStopsTheNode() {
        answerWith(() -> CompletableFuture.failedFuture(new IOException("Input/output error")));
        assertRefused(ErrorCode.UNAVAILABLE, this::ask);
        assertThat(fatal).singleElement().isInstanceOf(IOException.class);
    }

    @Test
    void aSimulationFailsAtABugThatIsSurvived() {
        World other = new World(2);
        Loop loop = other.host("db").loop();
        loop.execute(() -> RequestBoundary.refusalFor(loop, bug));
        assertThatThrownBy(() -> other.runFor(1000)).hasRootCause(bug);
    }

    private void answerWith(Supplier<CompletableFuture<Message>> answer) {
        node(0).node().context().dispatcher().guard(new Dispatcher.Guard() {
            @Override
            public CompletableFuture<? extends Message> answer(
                    Link from, Message request, Function<Message, CompletableFuture<? extends Message>> handler) {
                return request instanceof GetGroupTicket ? answer.get() : handler.apply(request);
            }
        });
    }

    private void ask() {
        world.await(link.call(new GetGroupTicket("team")));
    }

    private void assertSurvived() {
        assertRefused(ErrorCode.INTERNAL, this::ask);
        assertThat(counted).containsExactly(bug);
        assertThat(fatal).isEmpty();
        save("key");
    }
}
