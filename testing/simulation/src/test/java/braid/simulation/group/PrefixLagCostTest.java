package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.CountMatching;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the lag of a feed with many prefixes and many streams asks of the shards' leaders. */
class PrefixLagCostTest {
    private static final int PREFIXES = 1000;
    private static final int TABLES = 4;

    @Test
    void aShardGetsFewCountsAtOnceAndOnlyThePrefixesOfEach() {
        Rig rig = new Rig(1, 1);
        List<String> tables =
                IntStream.range(0, TABLES).mapToObj(i -> "shops" + i).toList();
        List<String> prefixes =
                IntStream.range(0, PREFIXES).mapToObj(i -> i + "/stock").toList();
        tables.forEach(table -> rig.world.await(rig.client.admin().createTable(table, 40_000, "/", 1)));
        rig.world.await(rig.client.admin().createFeed("stock", tables, prefixes, 1000));
        rig.world.await(rig.client.groups().checkpoints("team", "stock", Start.earliest()));
        for (String table : tables) {
            for (int i = 0; i < PREFIXES; i++) {
                var unusedOwn = rig.client.writer().put(table, i + "/stock1", "");
                var unusedOther = rig.client.writer().put(table, i + "/staff1", "");
            }
        }
        rig.world.await(rig.client.writer().flush());
        List<Integer> prefixesSent = new ArrayList<>();
        Map<Long, Integer> countsAt = new HashMap<>();
        rig.world.network().intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof CountMatching count) {
                prefixesSent.add(count.prefixes().size());
            } else if (envelope.message() instanceof Count) {
                countsAt.merge(rig.world.nowMicros(), 1, Integer::sum);
            }
            wire.accept(envelope, 0);
        });

        GroupStatus status = rig.world.await(rig.client.groups().show("team"));

        assertThat(rig.lagOf(status)).isEqualTo(TABLES * PREFIXES);
        assertThat(prefixesSent.stream().mapToInt(size -> size).max().orElseThrow())
                .isLessThan(20);
        assertThat(countsAt.values()).isNotEmpty().allMatch(counts -> counts < 600);
    }
}
