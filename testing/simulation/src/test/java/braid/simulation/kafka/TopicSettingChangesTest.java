package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.catalog.RangeMove;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.model.ClusterSettings;
import braid.model.Table;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster.Plan;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No setting of a topic removes a record before its time, or hides that one is gone. */
final class TopicSettingChangesTest extends TopicStory {
    private static final Fetched REFUSED = new Fetched(List.of(), Errors.TOPIC_AUTHORIZATION_FAILED);

    @Test
    void compactedRecordsOutlastTheEndOfCompactionUntilTheirRetentionIsOver() {
        startCluster(Policy.DEFAULT);
        create("cleanup.policy=compact", "max.compaction.lag.ms=4000");
        write("a=1", "b=1", "a=2");
        pass(PAST_HISTORY);
        alter("max.compaction.lag.ms");

        alter("cleanup.policy=delete", "retention.ms=100000");
        pass(80);
        assertThat(world.await(kafka.produceWithoutKey(TOPIC)).errorCode()).isZero();
        write("c=1", "c=2");
        assertThat(readFromTheBeginning()).isEqualTo(all(1, 2, 3, 4, 5));

        pass(30);
        await(() -> !hasFilesOfValues());
        assertThat(readFrom(1)).isEqualTo(REFUSED);
        assertThat(readFromTheBeginning()).isEqualTo(all(3, 4, 5));
    }

    @Test
    void offsetsOfReplacedRecordsOutlastTheEndOfCompaction() {
        // Without a margin, a record goes while its replacement is still in the history.
        startCluster(new Policy(Duration.ofSeconds(40), 1 << 30, Policy.DEFAULT.replaceAfter()));
        create("cleanup.policy=compact");
        write("a=1");
        pass(25);
        write("a=2");
        await(() -> readFromTheBeginning().equals(all(1)));

        alter("cleanup.policy=delete", "retention.ms=-1");
        pass(60);

        assertThat(seek(ListOffsetsRequest.EARLIEST_TIMESTAMP).offset()).isZero();
        assertThat(readFrom(0)).isEqualTo(all(1));
    }

    @Test
    void compactedRecordsOutlastAMoveAfterTheEndOfCompaction() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(4)), SMALL.withMoves(new Moves(false, 20_000_000))), 4, 1);
        connect();
        create("cleanup.policy=compact");
        write("a=1", "b=1", "a=2");
        pass(PAST_HISTORY);
        alter("cleanup.policy=delete", "retention.ms=120000");
        RangeMoves.start(
                cluster, List.of(0), List.of(new RangeMove.Successor(0, Table.SLOTS_PER_SHARD, List.of(0, 1, 2))));

        await(() ->
                leaderOf(Catalog.SHARD).node().context().catalog().shardMap().range(0) == null);
        pass(PAST_HISTORY);

        assertThat(readFromTheBeginning()).isEqualTo(all(1, 2));
    }

    @Test
    void anOperatorWhoLiftsTheSizeLimitLiftsItForTheCompactedRecordsToo() {
        startCluster();
        create("cleanup.policy=compact,delete", "retention.ms=-1", "retention.bytes=20000");
        var admin = cluster.operator.admin();
        world.await(admin.previewRetention(TOPIC, null, ClusterSettings.NO_SIZE_LIMIT)
                .thenCompose(admin::changeRetention));
        for (int i = 0; i < 300; i++) {
            write(i + "=" + world.noise(1_000));
        }
        pass(PAST_HISTORY);

        assertThat(readFromTheBeginning().offsets()).hasSize(300);
    }

    @Test
    void nothingThatIsSavedAfterTheEndOfCompactionIsCompacted() {
        startCluster();
        create("cleanup.policy=compact");
        write("a=1");
        pass(PAST_HISTORY);
        alter("cleanup.policy=delete", "retention.ms=-1", "retention.bytes=20000");

        for (int i = 0; i < 200; i++) {
            write("b=" + world.noise(1_000));
        }
        await(() -> seek(ListOffsetsRequest.EARLIEST_TIMESTAMP).offset() > 1
                || readFrom(1).offsets().size() < 200);

        assertThat(readFrom(1)).isEqualTo(REFUSED);
    }

    @Test
    void retentionBytesHasNoEffectUntilThePolicyDeletes() {
        startCluster(Policy.DEFAULT);
        create("cleanup.policy=compact", "retention.bytes=20000");
        flood();
        assertThat(readFromTheBeginning().offsets()).hasSize(300);

        alter("cleanup.policy=compact,delete");
        await(() -> readFromTheBeginning().offsets().size() < 300);
    }

    @Test
    void retentionBytesLimitsTheCompactedRecordsTooIfThePolicyDeletes() {
        startCluster();
        create("cleanup.policy=compact,delete", "retention.ms=-1", "retention.bytes=20000");
        for (int i = 0; i < 300; i++) {
            write(i + "=" + world.noise(1_000));
        }
        pass(PAST_HISTORY);

        assertThat(readFromTheBeginning().offsets()).hasSizeBetween(20, 60).endsWith(298L, 299L);
        assertThat(readFrom(0)).isEqualTo(REFUSED);
    }

    @Test
    void recordsThatTheClustersLimitTakesWithinTheLagAreNotSkippedInSilence() {
        startCluster(new Policy(Duration.ofDays(1), 100_000, Policy.DEFAULT.replaceAfter()));
        create("cleanup.policy=compact", "min.compaction.lag.ms=3600000");
        flood();
        assertThat(readFrom(1)).isEqualTo(REFUSED);

        alter("min.compaction.lag.ms");
        pass(2);
        assertThat(readFrom(1).offsets()).endsWith(299L);
    }

    @Test
    void aLongerLagRefusesNothingThatWasCompactedInItsTime() {
        startCluster();
        create("cleanup.policy=compact");
        write("a=1", "a=2");
        pass(PAST_HISTORY);

        alter("min.compaction.lag.ms=3600000");

        assertThat(readFromTheBeginning()).isEqualTo(all(1));
    }

    @Test
    void keepLatestKeepsTheValuesOfATopicThatDeletesThem() {
        startCluster();
        create("cleanup.policy=compact,delete", "retention.ms=6000");
        world.await(cluster.operator.admin().keepLatest(TOPIC));
        write("a=1", "b=1");

        pass(60);

        assertThat(keysOfASnapshot()).containsExactly("a", "b");
        assertThat(readFromTheBeginning()).isEqualTo(all());
    }

    @Test
    void aSnapshotIsRefusedOnceAKeyHasExpired() {
        startCluster();
        create("cleanup.policy=compact,delete", "retention.ms=6000");
        write("a=1");
        assertThat(keysOfASnapshot()).containsExactly("a");

        pass(60);
        assertThatThrownBy(this::keysOfASnapshot).hasMessageContaining("would be incomplete");

        write("b=1");
        world.await(cluster.operator.admin().declareComplete(TOPIC));
        pass(60);
        assertThat(keysOfASnapshot()).containsExactly("b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "compact,delete"})
    void noPolicyRemovesTheValuesThatAnOperatorKeeps(String policy) {
        startCluster();
        create();
        world.await(cluster.operator.admin().keepLatest(TOPIC));
        write("a=1", "b=1");
        pass(PAST_HISTORY);

        alter("cleanup.policy=compact");
        alter("cleanup.policy=" + policy, "retention.ms=2000");
        pass(60);

        assertThat(keysOfASnapshot()).containsExactly("a", "b");
    }

    @Test
    void aDeleteThatIsStillInTheHistoryWhenCompactionBeginsIsKept() {
        startCluster(keeping(Duration.ofSeconds(20)));
        create();
        world.await(cluster.operator.admin().keepLatest(TOPIC));
        write("a=1", "a", "b=1");
        assertThat(keysOfASnapshot()).containsExactly("b");

        alter("cleanup.policy=compact");
        pass(60);

        assertThat(readFrom(1)).isEqualTo(all(1, 2));
    }

    /** Writes far more of one key than any limit here. */
    private void flood() {
        for (int i = 0; i < 300; i++) {
            write("a=" + world.noise(1_000));
        }
        pass(PAST_HISTORY);
    }
}
