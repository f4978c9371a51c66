package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.Test;

/** A writer whose uplink takes longer for one value than a copy usually lives. */
final class UploadsTest extends Story {
    private static final int BYTES_A_SECOND = 200_000;
    private static final int SHARDS = 12;

    @Test
    void aBurstToManyShardsIsSavedAtThePaceOfTheUplink() {
        start(new Plan(3, SHARDS, Policy.DEFAULT, Tuning.DEFAULT), 200, 2);
        save(100, i -> "key" + i);
        network.hinder(writer.host.name(), 0, BYTES_A_SECOND);

        for (int shard = 0; shard < SHARDS; shard++) {
            byte[] noise = new byte[BYTES_A_SECOND];
            world.random().nextBytes(noise);
            writer.write(orders, keyIn(shard), Base64.getEncoder().encodeToString(noise));
        }

        // Each takes 1.3 s. The first few copies are late, until the writer knows how slow its way is. If each shard's
        // first were, all would take over twice as long.
        assertThat(await(writer::isDone)).isLessThan(Duration.ofMillis(SHARDS * 1_333 * 3 / 2));
    }
}
