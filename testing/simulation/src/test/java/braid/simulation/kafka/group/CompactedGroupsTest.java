package braid.simulation.kafka.group;

import static braid.model.CompactionRules.FOR_EVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.SkipOptions;
import braid.client.Skipped;
import braid.client.Start;
import braid.model.CompactionRules;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.model.TableRetention;
import braid.model.TopicPolicy;
import braid.protocol.KafkaProtocol;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimNode;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Groups that stand among the compacted records of a topic. */
final class CompactedGroupsTest extends KafkaGroupStory {
    private static final String PRICES = "prices";
    private static final TableRetention HISTORY = TableRetention.of(Duration.ofSeconds(4));
    private static final int PAST_HISTORY = 15;

    private Feed topic;

    @Test
    void aCompactedRecordCanBeSkippedAlsoFromTheGapBeforeIt() {
        startWith(new CompactionRules(FOR_EVER, FOR_EVER));
        write("a=1", "b=1", "bad=1", "b=2");
        pass(PAST_HISTORY);
        commit(PRICES, "", 1, 0);

        assertThatThrownBy(() -> world.await(cluster.operator.groups().skip(group, SkipOptions.offset(0, 1))))
                .hasMessageContaining("compacted away");
        assertRefused(
                ErrorCode.CONFLICT, () -> world.await(cluster.operator.groups().skip(group, SkipOptions.offset(0, 3))));
        Skipped skipped = world.await(cluster.operator.groups().skip(group, SkipOptions.offset(0, 2)));

        assertThat(skipped.change().keyText()).isEqualTo("bad");
        assertThat(starts(PRICES)).containsExactly(3L, 0L);
    }

    @Test
    void aGroupThatHasMissedATombstoneIsToldUntilItIsMoved() {
        startWith(new CompactionRules(10_000, FOR_EVER));
        join(PRICES);
        write("a=1");
        commit(PRICES, "", 1, 0);
        write("a", "b=1");
        pass(PAST_HISTORY);
        assertThat(starts(PRICES)).containsExactly(1L, 0L);

        pass(40);
        commit(PRICES, "", 1, 0);
        assertThat(errors()).containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED, Errors.NONE);

        call(new LeaveGroupRequestData().setGroupId(group).setMemberId(member), 1, LeaveGroupResponseData.class);
        assertThat(starts(PRICES)).containsExactly(1L, 0L);
        world.await(cluster.operator.groups().seek(group, Start.earliest()));
        member = "";
        await(() -> !tryCommit(PRICES, "", 0).contains(Errors.NOT_COORDINATOR));
        join(PRICES);
        assertThat(starts(PRICES)).containsExactly(0L, 0L);
    }

    @Test
    void aGroupThatBeganAfterATombstoneHadGoneResumesBeforeIt() {
        startWith(new CompactionRules(0, FOR_EVER));
        write("a=1", "b=1", "b", "c=1");
        pass(60);
        join(PRICES);

        commit(PRICES, "", 1, 0);
        pass(60);

        assertThat(starts(PRICES)).containsExactly(1L, 0L);
    }

    @Test
    void aGroupIsToldOfADeleteThatWentBeforeItsTopicWasCompacted() {
        startWith(null);
        world.await(cluster.operator.admin().keepLatest(PRICES));
        join(PRICES);
        write("a=1");
        commit(PRICES, "", 1, 0);
        write("a", "b=1");
        pass(PAST_HISTORY);

        world.await(cluster.operator
                .admin()
                .changeTopic(
                        topic,
                        new TopicPolicy(HISTORY, null, List.of()),
                        new TopicPolicy(HISTORY, new CompactionRules(86_400_000, FOR_EVER), List.of())));
        pass(1);

        assertThat(errors()).containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED, Errors.NONE);
    }

    @Test
    void aGroupThatABackupRestoresResumesAtItsRecordsNewOffset() {
        restoreAGroupAt(1);
        join(PRICES);

        assertThat(starts(PRICES).get(0)).isGreaterThan(KafkaProtocol.LEAST_JUMP);
        assertThat(starts(PRICES).get(0) % KafkaProtocol.SHIFT_STEP).isEqualTo(1);
    }

    @Test
    void anOldOffsetThatWasReachedTooLateIsRefused() {
        restoreAGroupAt(1);

        commit(PRICES, "", 2, 0);

        join(PRICES);
        assertThat(errors()).containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED, Errors.NONE);
    }

    @Test
    void withoutAMarginAGroupResumesIfItCommittedWellBeforeTheLossOfAnIdleShard() {
        startWith(new CompactionRules(FOR_EVER, FOR_EVER));
        var admin = cluster.operator.admin();
        world.await(admin.previewRetention(PRICES, null, 1L << 30).thenCompose(admin::changeRetention));
        for (int partition : List.of(0, 1, 0, 1)) {
            var sent = new SimpleRecord(0, Utils.utf8("key" + partition), Utils.utf8("value"));
            world.await(kafka.producePlainly(SimNode.kafkaAddressOf(0), PRICES, partition, sent));
        }
        pass(20);
        commit(PRICES, "", 2, 2);
        pass(45);

        List.of(node(1), node(2)).forEach(node -> node.host.kill());
        node(0).host.kill();
        node(0).restart();
        pass(5);
        world.await(ForcedRecovery.ofAll(admin));
        List.of(node(1), node(2)).forEach(node -> node.restart());
        awaitHealth();
        world.await(cluster.operator.groups().resume(group));
        pass(3);
        connectAsJava();
        join(PRICES);

        assertThat(starts(PRICES))
                .allMatch(start -> start > KafkaProtocol.LEAST_JUMP && start % KafkaProtocol.SHIFT_STEP == 2);
    }

    @ExpectedToFail
    void aConsumerWithoutAGroupIsToldOfATombstoneThatItHasMissed() {
        startWith(new CompactionRules(0, FOR_EVER));
        write("a=1", "a", "b=1");
        pass(60);

        var asked = new FetchTopic()
                .setTopic(PRICES)
                .setPartitions(List.of(new FetchPartition().setFetchOffset(1).setPartitionMaxBytes(1 << 20)));
        var answer = call(
                new FetchRequestData().setMinBytes(1).setMaxWaitMs(2_000).setTopics(List.of(asked)),
                12,
                FetchResponseData.class);

        assertThat(answer.responses().get(0).partitions().get(0).errorCode())
                .as(ExpectedToFail.SYMPTOM)
                .isNotZero();
    }

    private void restoreAGroupAt(long offset) {
        startWith(new CompactionRules(FOR_EVER, FOR_EVER));
        write("a=1", "b=1", "c=1");
        pass(PAST_HISTORY);
        commit(PRICES, "", offset, 0);
        var copies = backUp();
        pass(PAST_HISTORY);
        restore(copies, Duration.ZERO);
        world.await(cluster.operator.groups().resume(group));
        pass(3);
        connectAsJava();
    }

    private List<Errors> errors() {
        return fetch(PRICES).topics().get(0).partitions().stream()
                .map(each -> Errors.forCode(each.errorCode()))
                .toList();
    }

    private void startWith(@Nullable CompactionRules rules) {
        start(3, SHARDS, 4, 1);
        topic = world.await(cluster.operator
                .admin()
                .keeping(new TopicPolicy(HISTORY, rules, List.of()))
                .createPinnedTable(PRICES, 2, Partitioner.ANY));
        connectAsJava();
    }

    /** Takes {@code key=value}, or a key alone for its tombstone. */
    private void write(String... records) {
        for (String record : records) {
            String[] parts = record.split("=", -1);
            var sent = new SimpleRecord(0, Utils.utf8(parts[0]), parts.length == 1 ? null : Utils.utf8(parts[1]));
            assertThat(world.await(kafka.producePlainly(SimNode.kafkaAddressOf(0), topic.name(), 0, sent))
                            .errorCode())
                    .isZero();
        }
    }
}
