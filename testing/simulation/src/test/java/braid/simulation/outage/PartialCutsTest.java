package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Futures;
import braid.protocol.AdminProtocol.Shape;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Stopwatch;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Cuts that only some nodes can see, around each node in turn, while partitions move between the streams. */
public final class PartialCutsTest extends Story {
    /** Half of what is promised. */
    private static final Duration LIMIT = Duration.ofMillis(1_500);

    public enum Cut {
        HEARS_NOBODY,
        NOBODY_HEARS_IT,
        FOLLOWER_DOES_NOT_HEAR_IT,
        DOES_NOT_HEAR_FOLLOWER,
        FROM_ONE_FOLLOWER,
        FROM_BOTH_FOLLOWERS,
        FROM_ALL_BUT_FOLLOWERS;

        public void begin(SimCluster cluster, SimNode node) {
            List<SimNode> followers = cluster.nodes.stream()
                    .filter(other -> other != node && other.id() / 3 == node.id() / 3)
                    .toList();
            List<SimNode> others = switch (this) {
                case HEARS_NOBODY, NOBODY_HEARS_IT -> cluster.nodes;
                case FOLLOWER_DOES_NOT_HEAR_IT, DOES_NOT_HEAR_FOLLOWER, FROM_ONE_FOLLOWER ->
                    List.of(cluster.pick(followers));
                case FROM_BOTH_FOLLOWERS -> followers;
                case FROM_ALL_BUT_FOLLOWERS ->
                    cluster.nodes.stream()
                            .filter(other -> !followers.contains(other))
                            .toList();
            };
            for (SimNode other : others) {
                if (this != Cut.HEARS_NOBODY && this != Cut.DOES_NOT_HEAR_FOLLOWER) {
                    cluster.world.network().cutOneWay(node.name(), other.name());
                }
                if (this != Cut.NOBODY_HEARS_IT && this != Cut.FOLLOWER_DOES_NOT_HEAR_IT) {
                    cluster.world.network().cutOneWay(other.name(), node.name());
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void nobodyWaitsLong(Cut cut) {
        start(6, 12, 2_000, 4);
        Stopwatch stopwatch = new Stopwatch(this, 2, 2);
        keepMoving();
        pass(8);
        for (SimNode node : cluster.nodes) {
            cut.begin(cluster, node);
            assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(3))).isLessThan(LIMIT);
            network.heal();
            assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(2))).isLessThan(LIMIT);
        }
    }

    private void keepMoving() {
        int from = world.random().nextInt(changes.streams());
        Shape shape = new Shape.Share(from, 30, (from + 1) % changes.streams());
        Runnable again = () -> world.schedule(world.random().nextLong(100_000, 700_000), this::keepMoving);
        Futures.whenDone(
                cluster.operatorHost.loop(),
                cluster.operator.admin().reshape(changes.name(), shape),
                done -> again.run(),
                refusal -> again.run());
    }
}
