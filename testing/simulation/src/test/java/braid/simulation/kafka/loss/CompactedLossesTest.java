package braid.simulation.kafka.loss;

import static braid.model.CompactionRules.FOR_EVER;

import braid.client.Admin;
import braid.model.CompactionRules;
import braid.model.TableRetention;
import braid.simulation.CompactedTopic;
import braid.simulation.Disaster;
import braid.simulation.Faults;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import braid.testing.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A restore or a forced recovery gives up records that have been compacted, and have replaced older values of their keys. */
final class CompactedLossesTest extends Story {
    private static final long DOOMED_MICROS = 8_000_000;

    private CompactedTopic topic;

    @ParameterizedTest
    @MethodSource("seeds")
    void eachKeyHasItsLastKeptRecordAtItsOffset(long seed) {
        World storm = new World(seed);
        cluster =
                new SimCluster(storm, new Plan(3, 3, keeping(Duration.ofSeconds(8)), tuning(2_000, 3, 1_024, 20_000)));
        topic = new CompactedTopic(
                cluster,
                cluster.pick(List.of(1, 4)),
                TableRetention.of(Duration.ofSeconds(1)),
                new CompactionRules(FOR_EVER, FOR_EVER));
        awaitHealth();
        writeAndMove();
        int[] mustBeKept = topic.saved();

        for (long at = 100_000; at < DOOMED_MICROS; at += 500_000) {
            storm.schedule(at, topic::writeSome);
        }
        storm.schedule(DOOMED_MICROS - 1, topic::abandon);
        Disaster disaster = new Disaster(
                cluster,
                new Faults(cluster, false, new ArrayList<>(List.of(cluster.newHost("bystander"))), line -> {}),
                line -> {});
        if (seed % 2 == 0) {
            disaster.restoreAfter(DOOMED_MICROS);
        } else {
            disaster.loseMajorityAfter(DOOMED_MICROS);
        }
        awaitHealth();
        Admin admin = cluster.operator.admin();
        storm.await(admin.previewSettings(Duration.ofSeconds(8), null, null).thenCompose(admin::changeSettings));
        storm.await(admin.acceptNewGroups());

        topic.resume(mustBeKept);
        topic.verify();
        writeAndMove();
        topic.awaitCompaction();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 8));
    }

    private void writeAndMove() {
        RangeMoves moves = new RangeMoves(cluster, cluster.random(), line -> {});
        for (int i = 0; i < 16; i++) {
            topic.writeSome();
            if (i % 6 == 3) {
                moves.moveSome();
            }
            cluster.world.runFor(500_000);
        }
        await(() -> topic.isAllSaved() && RangeMoves.areDone(cluster) && cluster.isHealthy());
        cluster.world.runFor(1_000_000);
    }
}
