package braid.audit.drive;

import braid.audit.record.Event.Counters;
import braid.audit.record.Event.Health;
import braid.audit.record.Event.Step;
import braid.client.BraidClient;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.Span;
import braid.protocol.StatsProtocol.GetStats;
import braid.protocol.StatsProtocol.Stats;
import java.util.List;
import java.util.Random;

/** Watches the cluster, and keeps moving and resizing the feed. */
final class AuditOperator {
    private final Scene scene;
    volatile boolean quiet;

    AuditOperator(Scene scene) {
        this.scene = scene;
    }

    void watchHealth() {
        try (BraidClient client = scene.connect()) {
            while (scene.reading) {
                long askedAt = scene.now();
                boolean healthy = !scene.faulty;
                try {
                    ClusterStatus status = client.await(client.admin().status());
                    healthy &= status.healthy();
                    if (status.healthy()) {
                        scene.nodes = status.nodes();
                    }
                } catch (BraidException refusal) {
                    scene.refused("status", refusal);
                    healthy = false;
                }
                scene.recorder.add(new Health(askedAt, scene.now(), healthy && !scene.faulty));
                Scene.sleep(250);
            }
        }
    }

    void watchCounters(String node) {
        try (BraidClient client = scene.login.connect(node, Scene.TIMEOUT)) {
            while (scene.reading) {
                boolean wasQuiet = quiet;
                try {
                    Stats stats = client.await(client.call(new GetStats()));
                    scene.recorder.add(new Counters(
                            stats.node(),
                            wasQuiet,
                            stats.get("partition_reads_total"),
                            stats.get("empty_partition_reads_total")));
                } catch (BraidException refusal) {
                    scene.refused("counters", refusal);
                }
                Scene.sleep(500);
            }
        }
    }

    void reshape(Random random) {
        try (BraidClient client = scene.connect()) {
            for (Scene.sleep(2_000); scene.writing; Scene.sleep(500 + random.nextInt(3_000))) {
                Shape shape = anyShape(describe(client).streams(), random);
                try {
                    Reshaped done = client.await(client.admin().reshape(scene.feed, shape));
                    scene.recorder.add(new Step(
                            scene.now(), shape + " moved " + done.partitionsMoved() + " at stamp " + done.stamp()));
                } catch (BraidException refusal) {
                    // A resize that timed out may still take effect, and remove the stream that this move names.
                    if (refusal.code() != ErrorCode.INVALID_ARGUMENT) {
                        scene.refused(shape.toString(), refusal);
                    }
                }
                describe(client);
            }
        }
    }

    Feed describe(BraidClient client) {
        Feed feed = scene.retrying("describe", () -> client.await(client.describe(scene.feed)));
        feed.layouts().forEach(layout -> scene.streamsEver.accumulateAndGet(layout.streams(), Math::max));
        return feed;
    }

    private Shape anyShape(int streams, Random random) {
        int to = random.nextInt(streams);
        int first = random.nextInt(Scene.PARTITIONS / 2);
        return switch (random.nextInt(6)) {
            case 0, 1 -> new Shape.Resize(2 + random.nextInt(Scene.MOST_STREAMS - 1));
            case 2, 3 -> new Shape.Share((to + 1 + random.nextInt(streams - 1)) % streams, 1 + random.nextInt(100), to);
            case 4 -> new Shape.Move(scene.tables.get(0), List.of(new Span(first, first + random.nextInt(500))), to);
            default -> new Shape.Rebalance(10);
        };
    }
}
