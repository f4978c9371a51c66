package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.model.Table;
import braid.protocol.GroupProtocol.Lag;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The feed {@code mine} shares its only partition with other keys. */
class PrefixLagTest extends Story {
    private Table stock;

    @Test
    void lagCountsOnlyTheFeedsKeysAndIsAsOldAsTheFirstOfThem() {
        startWith(Policy.DEFAULT);
        write(10, "theirs/");
        pass(20);
        assertThat(lag("search")).isEqualTo(Lag.NONE);

        write(1, "mine/");
        write(10, "theirs/");
        pass(5);
        assertThat(lag("search").changes()).isEqualTo(1);
        assertThat(lag("search").millis()).isBetween(4_500L, 6_000L);
    }

    @Test
    void itIsExactFromEveryCursorOfALongBacklogAndUnderANewLeader() {
        startWith(Policy.DEFAULT);
        for (int round = 1; round <= 12; round++) {
            write(300, "theirs/", "mine/", "others/");
            assertThat(lag("search").changes()).isEqualTo(round * 100L);
        }
        List<Change> all = read(ReadOptions.feed("mine").untilNow());
        for (int done : List.of(700, 1, 701, 1_199, 350, 1_200, 2)) {
            world.await(cluster.operator.groups().checkpoints("at" + done, "mine", Start.earliest()));
            world.await(cluster.operator
                    .groups()
                    .seek("at" + done, Start.after(all.get(done - 1).cursor())));
            assertThat(lag("at" + done).changes()).isEqualTo(1_200 - done);
        }
        leaderOf(stock.foundingShardOf(0)).host.kill();
        pass(5);
        assertThat(lag("search").changes()).isEqualTo(1_200);
    }

    @Test
    void aGroupIsCalledExpiredOnlyOnceAChangeOfItsOwnIsTrimmed() {
        startWith(keeping(Duration.ofSeconds(10)));
        write(10, "theirs/");
        pass(20);
        write(2, "mine/");
        assertThat(lag("search")).extracting(Lag::changes, Lag::problem).containsExactly(2L, "");

        pass(20);
        assertThat(lag("search").problem()).contains("retention has removed");
    }

    @Test
    void theRowsOfASnapshotThatAreStillToComeCount() {
        startWith(Policy.DEFAULT);
        world.await(cluster.operator.admin().keepLatest("stock"));
        write(100, "mine/");
        Change first =
                read(ReadOptions.feed("mine").from(Start.snapshot()).untilNow()).get(0);

        world.await(cluster.operator.groups().seek("search", Start.after(first.cursor())));

        assertThat(lag("search").changes()).isEqualTo(99);
    }

    private void startWith(Policy policy) {
        start(new Plan(3, 2, policy, tuning(200_000, 4, 64 << 10, 1 << 20)), 1, 1);
        stock = cluster.createTable("stock", 1, "/");
        cluster.createFeed("mine", List.of("stock"), List.of("mine/"), 1);
        world.await(cluster.operator.groups().checkpoints("search", "mine", Start.earliest()));
    }

    private void write(int count, String... prefixes) {
        IntStream.range(0, count)
                .forEach(i -> writer.write(stock, prefixes[i % prefixes.length] + i, "x".repeat(1_000)));
        world.runUntil(writer::isDone);
    }

    private Lag lag(String group) {
        return world.await(cluster.operator.groups().show(group))
                .streams()
                .get(0)
                .lag();
    }
}
