package braid.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Holding;
import braid.client.Admin;
import braid.link.Futures;
import braid.link.Request;
import braid.metadata.ControlProtocol.Arrived;
import braid.metadata.ControlProtocol.Join;
import braid.metadata.RequestOrdering;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.ChangeSettings;
import braid.protocol.AdminProtocol.CreateFeed;
import braid.protocol.AdminProtocol.DrainNode;
import braid.protocol.AdminProtocol.RemoveNode;
import braid.protocol.AdminProtocol.Reshape;
import braid.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy of a request reaches the catalog's leader after its sender has gone on, as from a node that was paused. */
class LateOrdersTest {
    private final TestCluster cluster = TestCluster.of(5);
    private final Admin admin = cluster.admin;

    @BeforeEach
    void createTable() {
        cluster.await(admin.createTable("orders", 100, "", 4));
    }

    @Test
    void shorterRetentionDoesNotComeBack() {
        Request<?> late = copyOf(ChangeSettings.class, () -> setRetention(Duration.ofSeconds(5)));
        cluster.await(setRetention(Duration.ofDays(1)));

        assertThat(cluster.refusal(deliver(late)).code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(cluster.copy(0).retentionMillis())
                .isEqualTo(Duration.ofDays(1).toMillis());
    }

    @Test
    void droppedFeedDoesNotComeBackHoweverManyOrdersFollow() {
        Request<?> late = copyOf(CreateFeed.class, () -> admin.createFeed("changes", List.of("orders"), 2));
        cluster.await(admin.dropFeed("changes"));

        assertThat(cluster.refusal(deliver(late)).code()).isEqualTo(ErrorCode.CONFLICT);
        for (int i = 0; i <= RequestOrdering.MOST_SUBJECTS; i++) {
            cluster.await(admin.createFeed("other" + i, List.of("orders"), 1));
            cluster.await(admin.dropFeed("other" + i));
        }
        assertThat(cluster.refusal(deliver(late)).code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(cluster.copy(0).feed("changes")).isNull();
        cluster.await(admin.createFeed("changes", List.of("orders"), 2));
    }

    @Test
    void resizeThatChangedNothingDoesNotUndoALaterOne() {
        Request<?> late = copyOf(Reshape.class, () -> admin.resize("orders", 4));
        cluster.await(admin.resize("orders", 8));

        cluster.refusal(deliver(late));
        assertThat(requireNonNull(cluster.copy(0).feed("orders")).streams()).isEqualTo(8);
    }

    @Test
    void resizeThatTimedOutDoesNotFollowOneThatChangedNothing() {
        Request<?> late = withheld(Reshape.class, () -> admin.resize("orders", 8));
        cluster.await(admin.resize("orders", 4));

        cluster.refusal(deliver(late));
        assertThat(requireNonNull(cluster.copy(0).feed("orders")).streams()).isEqualTo(4);
    }

    @Test
    void resizesThatAreAskedForTogetherAreAllMade() {
        cluster.await(Futures.all(
                IntStream.range(5, 13).mapToObj(n -> admin.resize("orders", n)).toList()));

        assertThat(requireNonNull(cluster.copy(0).feed("orders")).layouts()).hasSize(9);
    }

    @Test
    void drainDoesNotUndoItsCancellation() {
        Request<?> late = copyOf(DrainNode.class, () -> admin.drain(4));
        cluster.await(admin.cancelDrain(4));

        assertThat(cluster.refusal(deliver(late)).code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(requireNonNull(cluster.copy(0).member(4)).duty()).isEqualTo(Duty.SERVING);
    }

    @Test
    void removalThatTimedOutAndWasCancelledDoesNotHappen() {
        Request<?> late = withheld(RemoveNode.class, () -> admin.remove(4));
        cluster.await(admin.cancelDrain(4));

        assertThat(cluster.refusal(deliver(late)).code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(requireNonNull(cluster.copy(0).member(4)).duty()).isEqualTo(Duty.SERVING);
    }

    @Test
    void joinOfAnEarlierProcessDoesNotBringBackItsAddress() {
        List<Message> joins = cluster.record(Join.class::isInstance);
        for (String address : List.of("db4:7500", "db4:7600")) {
            cluster.kill(4);
            cluster.start(cluster.config(4, address, cluster.founders()));
            cluster.runFor(2000);
        }
        cluster.kill(4);

        cluster.await(deliver((Join) joins.get(0)));

        assertThat(cluster.copy(0).addressOf(4)).isEqualTo("db4:7600");
    }

    @Test
    void reportOfAnEarlierMoveDoesNotEndALaterOneToTheSameNodes() {
        List<Message> reports = cluster.record(Arrived.class::isInstance);
        cluster.await(admin.drain(4));
        cluster.awaitStatus(now -> now.healthy() && now.nodes().get(4).replicas() == 0);
        Arrived late = (Arrived) reports.get(0);
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof Arrived fresh) || fresh.equals(late)) {
                forward.accept(envelope, 0);
            }
        });
        Holding again = new Holding(late.moved(), List.of(4), late.target());
        cluster.await(cluster.node(0).control().editor().edit(draft -> draft.put(again)));

        cluster.await(deliver(late));

        assertThat(cluster.copy(0).holding(late.moved())).isEqualTo(again);
    }

    private CompletableFuture<Void> setRetention(Duration retention) {
        return admin.previewSettings(retention, null, null).thenCompose(admin::changeSettings);
    }

    /** Makes a call that succeeds, and returns its request. */
    private Request<?> copyOf(Class<? extends Request<?>> type, Supplier<CompletableFuture<?>> call) {
        List<Message> sent = cluster.record(type::isInstance);
        cluster.await(call.get());
        return type.cast(sent.get(0));
    }

    /** Makes a call that times out, since no copy of its request arrives, and returns that request. */
    private Request<?> withheld(Class<? extends Request<?>> type, Supplier<CompletableFuture<?>> call) {
        List<Message> held = new ArrayList<>();
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (type.isInstance(envelope.message())) {
                held.add(envelope.message());
            } else {
                forward.accept(envelope, 0);
            }
        });
        CompletableFuture<?> outcome = call.get();
        cluster.runFor(60_000);
        assertThat(outcome).isCompletedExceptionally();
        cluster.world.network().intercept(null);
        return type.cast(held.get(0));
    }

    /** Node 0 leads the catalog. */
    private CompletableFuture<?> deliver(Request<?> request) {
        return cluster.node(1).context().peers().call(0, request);
    }
}
