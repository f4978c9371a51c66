package braid.simulation;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Groups that are made just as shard 1 fails. Shard 0 is on other nodes. */
final class NewGroupsTest extends Story {
    private final String besideTheOutage = LostGroupsTest.groupIn(0, "team");
    private final String inLostShard = LostGroupsTest.groupIn(1, "team");
    private BraidClient client;

    @BeforeEach
    void startCluster() {
        start(6, 2, 20, 2);
        client = cluster.client(cluster.newHost("application"));
    }

    @Test
    void aGroupThatStartsAfterAStampNeedsOnlyItsWorkersShards() {
        GroupOptions options = GroupOptions.of(besideTheOutage, "changes").startingAt(startBeforeAnOutage());

        GroupWorker worker = world.await(client.joinAsync(options.streams(0)));

        assertThat(keysGivenTo(worker)).containsExactly(keyIn(0));
    }

    @Test
    void soDoesOneWithoutWorkers() {
        Start start = startBeforeAnOutage();

        assertThat(world.await(client.groups().checkpoints(besideTheOutage, "changes", start)))
                .hasSize(2);
    }

    @Test
    void aWorkerWithAnAgeIsToldOfALostDropIfItsNewGroupBeganEarlierByASlowClock() {
        assertThat(errorsAfterARecovery(true)).containsExactly(ErrorCode.CURSOR_UNSAFE);
    }

    /** The survivor holds the same as above. */
    @ExpectedToFail
    void butNotIfNoDropWasLost() {
        assertThat(errorsAfterARecovery(false)).as(SYMPTOM).isEmpty();
    }

    private Start startBeforeAnOutage() {
        Write before = save(keyIn(0));
        save(keyIn(0));
        cluster.replicasOf(1).forEach(node -> node.host.crash());
        pass(3);
        return Start.afterStamp(before.position().stamp());
    }

    private List<ErrorCode> errorsAfterARecovery(boolean losesADrop) {
        String feed = GroupSetbacks.tableIn(cluster, 0);
        cluster.replicasOf(1).forEach(node -> node.setClockOffset(Duration.ofMillis(-900)));
        pass(3);
        SimNode survivor = followerOf(1);
        world.await(client.writer().put(feed, "older", "value"));
        world.runFor(1_100_000);
        world.await(client.writer().put(feed, "newer", "value"));
        assertThat(workOnce(feed, node(0))).containsExactly("newer");

        network.isolate(survivor.name());
        if (losesADrop) {
            world.await(client.groups().drop(inLostShard));
            assertThat(workOnce(feed, leaderOf(1))).containsExactly("older", "newer");
        }
        new TwoStreamWorker(this).loseAllBut(survivor);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
        try {
            workOnce(feed, node(0));
            return List.of();
        } catch (BraidException refusal) {
            return List.of(refusal.code());
        }
    }

    /** It saves no cursor, and so depends on the group's start. */
    private List<String> workOnce(String feed, SimNode via) {
        GroupWorker worker = world.await(client.joinAsync(GroupOptions.of(inLostShard, feed)
                .startingAt(Start.ago(Duration.ofSeconds(1)))
                .ownCursors((stream, epoch) -> null)
                .via(via.address())));
        List<String> keys = keysGivenTo(worker);
        world.await(worker.leave());
        return keys;
    }

    private List<String> keysGivenTo(GroupWorker worker) {
        List<String> keys = new ArrayList<>();
        await(() -> {
            for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                batch.forEach(change -> keys.add(change.keyText()));
            }
            return !keys.isEmpty();
        });
        return keys;
    }
}
