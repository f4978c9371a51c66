package braid.simulation.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.ReadOptions;
import braid.client.SeekOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.model.Earliest;
import braid.model.Table;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.simulation.SimCluster.Plan;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a Kafka group starts in a partition from which the size limit has removed records within their retention. */
final class TrimmedStartsTest extends KafkaGroupStory {
    /** The size limit has removed the only record of its second partition. */
    private static final String TRIMMED = "trimmed";

    private static final long EXPIRED = 0;
    private static final long FIRST_KEPT = 1;

    @Test
    void groupIsNotStartedBehindKeptRecordsThatALimitOfSizeHasCutOff() {
        start(new Plan(3, SHARDS, new Policy(Duration.ofDays(1), 40_000, Policy.DEFAULT.replaceAfter()), SMALL), 20, 1);
        Table quiet = cluster.createTable("quiet", 20, "", 1);
        for (int i = 0; i < 20; i++) {
            world.await(cluster.operator.writer().put(quiet.name(), "key" + i, "kept"));
        }
        var oldest = new FindOffset(quiet.id(), 0, Goal.EARLIEST, 0);
        world.await(cluster.operator.writer().put(quiet.name(), keyOfShardOne(quiet), beyondTheLimit()));
        while (world.await(cluster.operator.call(oldest)).stranded() == 0) {
            IntStream.range(0, 100).forEach(round -> save(200, i -> keyIn(1)));
            pass(15);
        }
        connect();

        join(quiet.name());

        assertThat(starts(quiet.name()).get(0)).isEqualTo(NO_OFFSET);
    }

    @Test
    void groupIsNotStartedBehindRemovedRecordsUntilItIsSoughtThereAndTold() {
        startWithAQuietTableAndASizeLimit();
        floodOutTheQuietTable();
        connect();

        join("quiet");
        assertThat(starts("quiet").get(0)).isEqualTo(NO_OFFSET);

        pass(700);
        var moved = world.await(cluster.operator.groups().seek(group, Start.earliest()));
        assertThat(moved.group().trimmedThrough()).isPresent();
        assertThat(starts("quiet").get(0)).isEqualTo(1);
    }

    @Test
    void groupThatResumesIsOwedNothingThatTheLimitTookBeforeItChoseItsStart() {
        startWithAQuietTableAndASizeLimit();
        floodOutTheQuietTable();
        connect();
        join(TOPIC, "quiet");
        assertThat(starts("quiet").get(0)).isEqualTo(NO_OFFSET);
        commit(TOPIC, "", 5);
        world.await(cluster.operator.writer().put("quiet", "news", "kept"));

        join(TOPIC, "quiet");

        assertThat(starts("quiet").get(0)).isEqualTo(FIRST_KEPT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void consumerThatFirstAsksAfterAnotherHasCommittedIsToldUntilItIsMoved(boolean subscribes) {
        loseOnePartitionToTheLimit(subscribes);
        commit(TRIMMED, "", 1);

        assertThat(starts(TRIMMED)).containsExactly(1L, EXPIRED);
        commit(TRIMMED, "", 1);
        assertThat(starts(TRIMMED)).containsExactly(1L, EXPIRED);

        if (subscribes) {
            call(new LeaveGroupRequestData().setGroupId(group).setMemberId(member), 1, LeaveGroupResponseData.class);
        }
        world.await(cluster.operator.groups().seek(group, SeekOptions.to(Start.earliest()).feed(TRIMMED).stream(1)));
        assertThat(starts(TRIMMED)).containsExactly(1L, FIRST_KEPT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void consumerThatHasChosenItsOwnStartRestartsWithoutAnError(boolean subscribes) {
        loseOnePartitionToTheLimit(subscribes);
        assertThat(starts(TRIMMED).get(1)).isEqualTo(NO_OFFSET);
        commit(TRIMMED, "", 1);

        connectAsJava();

        assertThat(starts(TRIMMED)).containsExactly(1L, FIRST_KEPT);
    }

    @Test
    void heartbeatIsEnoughForAMemberThatHasNothingToCommit() {
        loseOnePartitionToTheLimit(true);
        starts(TRIMMED);
        heartbeat();

        connectAsJava();
        commit(TRIMMED, "", 1);

        assertThat(starts(TRIMMED)).containsExactly(1L, FIRST_KEPT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void toolThatShowsLagChoosesNoStart(boolean subscribes) {
        loseOnePartitionToTheLimit(subscribes);
        assertThat(starts(TRIMMED).get(1)).isEqualTo(NO_OFFSET);

        connectAsJava();
        commit(TRIMMED, "", 1);

        assertThat(starts(TRIMMED)).containsExactly(1L, EXPIRED);
    }

    @Test
    void feedThatOwesOnlyWhatIsKeptRefusesNobody() {
        loseOnePartitionToTheLimit(false);
        world.await(cluster.operator.admin().setEarliest(TRIMMED, Earliest.KEPT));
        pass(1);
        commit(TRIMMED, "", 1);

        assertThat(starts(TRIMMED)).containsExactly(1L, FIRST_KEPT);
    }

    @Test
    void declarationAtTheEarliestIsRefusedAsItsConsumerWouldBe() {
        loseOnePartitionToTheLimit(false);

        assertThatThrownBy(() -> world.await(cluster.operator.groups().declare(group, TRIMMED, Start.earliest())))
                .hasMessageContaining("retention.size has removed");
        assertThat(world.await(cluster.operator.groups().list())).isEmpty();
    }

    private void loseOnePartitionToTheLimit(boolean subscribes) {
        startWithAQuietTableAndASizeLimit();
        int id = world.await(cluster.operator.admin().createTable(TRIMMED, 20, "", 2))
                .id();
        world.await(cluster.operator.writer().put(TRIMMED, keyIn(1), beyondTheLimit()));
        floodOutTheQuietTable();
        assertThat(world.await(cluster.operator.call(new FindOffset(id, 1, Goal.EARLIEST, 0)))
                        .isTrimmedBySize())
                .isTrue();
        world.await(cluster.operator.writer().put(TRIMMED, keyIn(0), "kept"));
        connectAsJava();
        if (subscribes) {
            join(TRIMMED);
        }
    }

    private void startWithAQuietTableAndASizeLimit() {
        start(new Plan(3, SHARDS, new Policy(Duration.ofDays(1), 40_000, Policy.DEFAULT.replaceAfter()), SMALL), 20, 1);
        Table quiet = cluster.createTable("quiet", 20, "", 1);
        world.await(cluster.operator.writer().put(quiet.name(), keyOfShardOne(quiet), beyondTheLimit()));
    }

    private void floodOutTheQuietTable() {
        while (!read(ReadOptions.feed("quiet").untilNow()).isEmpty()) {
            IntStream.range(0, 100).forEach(round -> save(200, i -> keyIn(1)));
            pass(15);
        }
    }

    /** A table within its share loses nothing. */
    private String beyondTheLimit() {
        return world.noise(100_000);
    }

    private static String keyOfShardOne(Table table) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "last" + i)
                .filter(key -> table.foundingShardOf(table.partitionOf(Bytes.utf8(key))) == 1)
                .findFirst()
                .orElseThrow();
    }
}
