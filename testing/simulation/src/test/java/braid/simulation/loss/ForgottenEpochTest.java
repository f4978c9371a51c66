package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard keeps only so many epochs below its last trim, and the cursor of a quiet table may be older. */
class ForgottenEpochTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {270, 4_200})
    void aCursorThatSawLostChangesIsRefusedAfterHundredsOfTermsAndATrim(int terms) {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(30)), SMALL), 5, 1);
        world.await(cluster.operator.admin().createTable("prices", 1));
        SimNode survivor = followerOf(0);
        List<SimNode> others =
                cluster.nodes.stream().filter(node -> node != survivor).toList();
        network.isolate(survivor.name());
        put("prices", 1);
        List<Change> lost = read(prices());
        Cursor cursor = lost.get(0).cursor();
        others.forEach(node -> node.host.crash());
        network.heal();
        pass(3);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        others.forEach(SimNode::restart);
        awaitHealth();

        passTermsAndATrim(terms);

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> read(prices().from(Start.after(cursor))));
    }

    @ParameterizedTest
    @ValueSource(ints = {270, 4_200})
    void aCursorWhoseChangesWereLostInAnUnnamedRollbackIsRefusedAfterManyTermsAndATrim(int terms) {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(30)), SMALL), 5, 1);
        world.await(cluster.operator.admin().createTable("prices", 1));
        var snapshot = backUp();
        put("prices", 1);
        ReadOptions resumed = prices().from(Start.after(read(prices()).get(0).cursor()));
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().restore(snapshot.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> read(resumed));

        passTermsAndATrim(terms);

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> read(resumed));
    }

    @Test
    void aSoundCursorResumesAfterThousands() {
        assertThat(read(soundCursorBefore(4_000))).hasSize(1);
    }

    @ExpectedToFail
    void anIdleCursorResumesAfterMoreLeadersThanAShardRemembers() {
        ReadOptions resumed = soundCursorBefore(4_200);

        assertThat(catchThrowable(() -> read(resumed)))
                .as(ExpectedToFail.SYMPTOM)
                .isNull();
    }

    private ReadOptions soundCursorBefore(int terms) {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(30)), SMALL), 5, 1);
        world.await(cluster.operator.admin().createTable("prices", 1));
        put("prices", 1);
        Cursor cursor = read(prices()).get(0).cursor();
        passTermsAndATrim(terms);
        return prices().from(Start.after(cursor));
    }

    private void passTermsAndATrim(int terms) {
        for (int passed = 0; passed < terms; passed++) {
            SimNode leader = leaderOf(0);
            SimNode next = followerOf(0);
            await(() -> {
                leader.node().shards().replicas().transferLeadership(0, next.id());
                return leaderOf(0) != leader;
            });
        }
        put("orders", 200);
        pass(45);
        put("prices", 1);
    }

    private static ReadOptions prices() {
        return ReadOptions.feed("prices").untilNow();
    }

    private void put(String table, int count) {
        BraidClient client = cluster.client(cluster.newHost("application"));
        for (int i = 0; i < count; i++) {
            world.await(client.writer().put(table, "key", world.noise(200)));
        }
    }
}
