package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.simulation.SimCluster.Plan;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shards are trimmed to different stamps, and the earliest change of each is still read. */
class UnevenTrimsTest extends Story {
    @Test
    void trimmedChangesWithStampsFromTheFutureHideNothing() {
        trimAChangeFromTheFuture(2);
        Write retained = save(keyIn(0));

        SimReader reader = reader().open();
        await(reader::isOpen);
        Write later = save(keyIn(0));
        pass(2);

        assertThat(reader.changes).containsExactly(retained, later);
    }

    @Test
    void norFromAKafkaConsumerWhoseOffsetsCannotSkipThem() {
        trimAChangeFromTheFuture(1);
        save(5, i -> keyIn(0));

        Offset earliest = world.await(cluster.operator.call(new FindOffset(changes.id(), 0, Goal.EARLIEST, 0)));

        assertThat(earliest.changes())
                .as("only the trimmed change lies before it")
                .isEqualTo(1);
    }

    @Test
    void aFloodInOneShardHidesNothingOfAnother() {
        List<Write> quiet = floodOneShard();
        assertThat(readToEnd(reader()).changes).containsAll(quiet);
    }

    @Test
    void aCursorFromBeforeTheFloodsOldestChangeResumesOnAnyNode() {
        List<Write> quiet = floodOneShard();
        Cursor early = readToEnd(reader().limit(1)).lastCursor();
        List<Write> all = readToEnd(reader()).changes;

        assertThat(all).startsWith(quiet.get(0));
        for (SimNode node : cluster.nodes) {
            assertThat(readToEnd(reader().after(early).via(node)).changes).isEqualTo(all.subList(1, all.size()));
        }
    }

    @Test
    void aWholeFeedsCursorFromTheFirstLayoutResumesWithoutThatOption() {
        floodOneShard();
        readToEnd(reader()); // The checker learns where changes are that the next flood has trimmed.
        flood();
        Cursor early = readToEnd(reader().firstLayout().limit(1)).lastCursor();
        List<Write> rest = readToEnd(reader().after(early)).changes;

        List<Write> all = readToEnd(reader()).changes;
        assertThat(rest).isEqualTo(all.subList(1, all.size()));
    }

    @Test
    void itExpiresOnceAChangeThatItWouldHaveGotIsTrimmed() {
        floodOneShard();
        Cursor early = readToEnd(reader().limit(1)).lastCursor();
        flood();
        assertThat(readToEnd(reader().after(early)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void aNewGroupsLagCountsWhatItWillGet() {
        floodOneShard();
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.earliest()));
        long lag = world.await(cluster.operator.groups().show("search")).streams().stream()
                .mapToLong(stream -> stream.lag().changes())
                .sum();
        assertThat(lag).isEqualTo(readToEnd(reader()).changes.size()).isGreaterThan(20);
    }

    private List<Write> floodOneShard() {
        start(
                new Plan(3, 2, new Policy(Policy.DEFAULT.retention(), 40_000, Policy.DEFAULT.replaceAfter()), SMALL),
                20,
                1);
        List<Write> quiet = save(20, i -> keyIn(0));
        flood();
        return quiet;
    }

    private void flood() {
        String key = keyIn(1);
        for (int round = 0; round < 100; round++) {
            save(200, i -> key);
        }
        pass(15);
    }

    private void trimAChangeFromTheFuture(int streams) {
        start(new Plan(6, 2, keeping(Duration.ofSeconds(8)), SMALL), 20, streams);
        List<SimNode> fast = cluster.replicasOf(1);
        fast.forEach(node -> node.setClockOffset(Duration.ofMinutes(10)));
        pass(1);
        save(keyIn(1));
        fast.forEach(node -> node.setClockOffset(Duration.ZERO));
        pass(30);
    }
}
