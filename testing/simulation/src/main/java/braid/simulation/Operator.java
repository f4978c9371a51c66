package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.Admin;
import braid.config.NodeConfig.Policy;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.Span;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Moves partitions, resizes a feed, changes the retention, and adds and removes nodes, with no regard for what else is going on. */
final class Operator {
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final Admin admin;
    private final int feedId;
    private final Consumer<String> log;
    private boolean removedOne;
    private int unanswered;

    Operator(SimCluster cluster, Feed feed, Consumer<String> log) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.admin = cluster.operator.admin();
        this.feedId = feed.id();
        this.log = log;
    }

    void reshape() {
        Feed feed = cluster.feed(feedId);
        int to = random.nextInt(feed.streams());
        int partition = random.nextInt(feed.tables().get(0).partitions());
        Shape shape = switch (random.nextInt(6)) {
            case 2 -> new Shape.Rebalance(5);
            case 0 -> new Shape.Resize(random.nextInt(1, 9));
            case 1 -> new Shape.Move(feed.tables().get(0).name(), List.of(new Span(partition / 2, partition)), to);
            default -> new Shape.Share(random.nextInt(feed.streams()), cluster.pick(List.of(30, 100)), to);
        };
        order(shape.toString(), admin.reshape(feed.name(), shape));
    }

    /** Makes a feed over the history already written, which readers may then choose. */
    void addFeed() {
        order(
                "a new feed",
                admin.createFeed("late", List.of("stock", "orders"), random.nextInt(1, 6))
                        .thenAccept(cluster::remember));
    }

    /** Raises the retention, or puts it back. It never goes below the plan's, by which the checks know what may be gone. */
    void changeRetention() {
        Policy least = cluster.plan.policy();
        int times = cluster.pick(List.of(1, 1, 2, 100));
        Duration retention = least.retention().multipliedBy(times);
        order(
                "the retention times " + times,
                admin.previewSettings(retention, least.retentionBytes() * times, null)
                        .thenCompose(admin::changeSettings)
                        .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CONFLICT)
                                ? CompletableFuture.completedFuture(null) // Another change came between.
                                : CompletableFuture.failedFuture(error)));
    }

    void changeNodes() {
        if (removedOne || random.nextBoolean()) {
            log.accept("adding " + cluster.addNode().name());
            return;
        }
        removedOne = true;
        SimNode leaver = cluster.pick(cluster.members());
        leaver.leaving = true;
        order("removing " + leaver.name(), admin.remove(leaver.id()));
    }

    boolean isDone() {
        return unanswered == 0;
    }

    private void order(String what, CompletableFuture<?> outcome) {
        log.accept(what);
        unanswered++;
        Futures.whenDone(
                cluster.operatorHost.loop(),
                outcome,
                done -> {
                    unanswered--;
                    log.accept("done: " + what);
                },
                refusal -> {
                    unanswered--;
                    log.accept("refused: " + what + ": " + refusal.getMessage());
                    // A shape may make no sense, a new node may not have joined, and too few may be left to remove one.
                    boolean senseless = refusal.code() == ErrorCode.INVALID_ARGUMENT
                            || refusal.code() == ErrorCode.NOT_FOUND
                            || (refusal.code() == ErrorCode.CONFLICT
                                    && refusal.getMessage().contains("Add a node first"));
                    check(
                            refusal.isRetryable() || senseless,
                            "An order was refused for good",
                            what,
                            refusal.code(),
                            refusal);
                });
    }
}
