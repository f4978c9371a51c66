package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.config.NodeConfig.Policy;
import braid.protocol.KafkaProtocol;
import braid.protocol.TopicAdminProtocol.DeleteRecords;
import braid.protocol.TopicAdminProtocol.NewStart;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A loss takes away the record that had replaced a compacted topic's first, which is then its key's latest again. */
final class CompactedRestoreTest extends TopicStory {
    private static final Fetched REFUSED = new Fetched(List.of(), Errors.TOPIC_AUTHORIZATION_FAILED);
    private static final int LONG_HISTORY_SECONDS = 120;

    enum Loss {
        RESTORE,
        RECOVERY
    }

    private Loss loss = Loss.RESTORE;
    private List<SimDisk.Image> copies = List.of();

    /** It had got the record at 1, or also that at 2, and none of the key a. */
    @ParameterizedTest
    @EnumSource
    void aConsumerThatWasLoadingTheTopicGetsTheKeyOrAnError(Loss loss) {
        loseAnOldReplacement(loss);

        assertThat(readFrom(2)).isEqualTo(REFUSED);
        assertThat(readFrom(3)).isEqualTo(REFUSED);
        assertThat(readFrom(0).offsets()).hasSize(3);
    }

    @ParameterizedTest
    @EnumSource
    void aConsumerThatBeginsAfterTheLossCanStopAndResumeAnywhere(Loss loss) {
        loseAnOldReplacement(loss);
        var offsets = readFromTheBeginning().offsets();
        assertThat(offsets).hasSize(3);
        kafka.close();

        assertThat(readFrom(offsets.get(2))).isEqualTo(all(offsets.get(2)));
    }

    @ParameterizedTest
    @EnumSource
    void aLossWithinTheMarginHidesNoKeyAndChangesNoOffset(Loss loss) {
        startWithCompactedRecords(keeping(Duration.ofSeconds(LONG_HISTORY_SECONDS)), "a=1");
        write("b=1", "c=1");
        pass(1);
        beginToLose(loss);
        replaceUntilTheFilesAreMerged("a");

        assertThat(readFromTheBeginning().offsets()).startsWith(0L, 1L, 2L);
        lose();
        write("d=1");

        assertThat(readFrom(1).offsets()).hasSize(3).startsWith(1L);
        assertThat(readFrom(2).offsets()).hasSize(2);
    }

    @Test
    void aTombstoneIsReadUntilItsReplacementIsOldAndThenGoes() {
        startWithCompactedRecords(keeping(Duration.ofSeconds(LONG_HISTORY_SECONDS)), "a=1", "a", "b=1");
        replaceUntilTheFilesAreMerged("a");
        assertThat(readFrom(1).offsets()).startsWith(1L, 2L);

        pass(2 * LONG_HISTORY_SECONDS);

        assertThat(readFrom(1).offsets()).startsWith(2L);
    }

    @Test
    void aConsumerThatHadReadToTheBackupsEndGoesOnWithinTheMargin() {
        startWithCompactedRecords(keeping(Duration.ofSeconds(LONG_HISTORY_SECONDS)), "a=1", "b=1", "c=1");
        beginToLose(Loss.RESTORE);
        replaceUntilTheFilesAreMerged("a");
        lose();

        write("d=1");

        assertThat(readFrom(3).offsets()).hasSize(1);
    }

    @Test
    void noConsumerIsSparedARecordWhoseReplacementIsWithinTheMargin() {
        startCluster(keeping(Duration.ofSeconds(8)));
        create("cleanup.policy=compact");
        List<String> keys = new ArrayList<>();
        List<Long> sentAt = new ArrayList<>();
        int spared = 0;
        for (int step = 0; step < 300; step++) {
            String key = "key" + world.random().nextInt(1 + world.random().nextInt(30));
            keys.add(key);
            sentAt.add(nowMillis());
            write(world.random().nextInt(5) == 0 ? key : key + "=" + step);
            world.runFor(world.random().nextLong(400_000));
            List<Long> read = readFromTheBeginning().offsets();
            for (int offset = 0; offset < keys.size(); offset++) {
                if (!read.contains((long) offset)) {
                    int later = keys.subList(offset + 1, keys.size()).indexOf(keys.get(offset));
                    assertThat(later).isNotNegative();
                    assertThat(nowMillis() - sentAt.get(offset + 1 + later)).isGreaterThanOrEqualTo(6_000);
                    spared++;
                }
            }
        }
        assertThat(spared).isPositive();
    }

    @Test
    void aSizeLimitLeavesNoMargin() {
        startCluster(new Policy(Duration.ofDays(1), 1 << 30, Policy.DEFAULT.replaceAfter()));
        create("cleanup.policy=compact");
        write("a=1", "b=1");
        beginToLose(Loss.RESTORE);
        lose();

        assertThat(readFrom(1)).isEqualTo(REFUSED);
    }

    /** A recovery of the catalog gives all its facts new stamps. */
    @Test
    void aHistoryThatIsLengthenedDuringALossCountsAsItWas() {
        startInSeparateReplicaSets(Duration.ofSeconds(HISTORY_SECONDS));
        pass(PAST_HISTORY);
        setRetention(Duration.ofDays(1));

        recoverFrom(node(0), node(3));

        assertThat(readFrom(1)).isEqualTo(REFUSED);
    }

    @Test
    void settingsThatShortenNoHistoryLeaveTheMargin() {
        startInSeparateReplicaSets(Duration.ofHours(1));
        Admin admin = cluster.operator.admin();
        world.await(admin.previewSettings(null, null, Duration.ofHours(1)).thenCompose(admin::changeSettings));
        setRetention(Duration.ofDays(1));

        recoverFrom(node(0), node(1), node(2), node(3));

        assertThat(readFrom(1).offsets()).startsWith(1L);
    }

    @ParameterizedTest
    @EnumSource
    void aShardThatWasIdleForLongerThanTheMarginKeepsItsOffsets(Loss loss) {
        startWithCompactedRecords(keeping(Duration.ofSeconds(LONG_HISTORY_SECONDS)), "a=1", "b=1");
        beginToLose(loss);
        lose();

        assertThat(readFrom(1)).isEqualTo(all(1));
    }

    /** The restored cluster is the same as if the setting had stayed. */
    @ExpectedToFail
    void aConsumerIsToldThoughOnlyTheLostHistoryHadAShortRetention() {
        startCluster(keeping(Duration.ofDays(1)));
        create("cleanup.policy=compact");
        write("a=1", "b=1", "c=1");
        beginToLose(Loss.RESTORE);
        alter("max.compaction.lag.ms=4000");
        write("a=2");
        pass(4 * PAST_HISTORY);
        assertThat(readFromTheBeginning()).isEqualTo(all(1, 2, 3));
        lose();

        assertThat(readFrom(2)).as(ExpectedToFail.SYMPTOM).isEqualTo(REFUSED);
    }

    @Test
    void streamsIsToldToEmptyItsStoresAndConnectGetsAllRecordsAgain() {
        loseAnOldReplacement(Loss.RESTORE);
        Fetched whole = readFromTheBeginning();

        for (String id : List.of("shop-restore-consumer", "shop-global-consumer")) {
            kafka.nameItself(id);
            assertThat(fetch(3).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        }
        kafka.nameItself("connect-cluster-worker-configs");
        assertThat(readFrom(3)).isEqualTo(REFUSED);
        beginAGroupOfConnect("connect-cluster");
        assertThat(readFrom(3)).isEqualTo(whole);
    }

    @Test
    void offsetsStayWhenTheCompactionEndsAndAreGivenAnewAtTheNextLoss() {
        loseAnOldReplacement(Loss.RESTORE);
        write("d=1");
        var first = readFromTheBeginning().offsets();
        long end = seek(ListOffsetsRequest.LATEST_TIMESTAMP).offset();
        beginToLose(Loss.RESTORE);
        pass(PAST_HISTORY);
        lose();

        var second = readFromTheBeginning().offsets();
        assertThat(second).hasSize(4).allMatch(offset -> offset > end + KafkaProtocol.LEAST_JUMP / 2);
        assertThat(readFrom(first.get(1))).isEqualTo(REFUSED);
        assertThat(readFrom(end)).isEqualTo(REFUSED);

        alter("cleanup.policy=delete", "retention.ms=-1");
        assertThat(readFromTheBeginning().offsets()).isEqualTo(second);
    }

    @Test
    void deletedRecordsStayDeletedUnderTheirNewOffsets() {
        startCluster();
        create("cleanup.policy=compact,delete", "retention.ms=3600000", "max.compaction.lag.ms=4000");
        write("a=1", "b=1", "c=1");
        deleteBelow(1);
        beginToLose(Loss.RESTORE);
        pass(PAST_HISTORY);
        lose();

        var offsets = readFromTheBeginning().offsets();
        assertThat(offsets).hasSize(2).allMatch(offset -> offset > KafkaProtocol.LEAST_JUMP);
        assertThat(seek(0).errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        deleteBelow(offsets.get(1));
        assertThat(readFromTheBeginning()).isEqualTo(all(offsets.get(1)));
    }

    @Test
    void aTopicThatIsCompactedOnlyAfterALossKeepsItsOffsets() {
        startCluster();
        create("retention.ms=-1");
        write("a=1", "b=1");
        beginToLose(Loss.RESTORE);
        lose();

        alter("cleanup.policy=compact");

        assertThat(readFrom(1)).isEqualTo(all(1));
    }

    /** Leaves the topic's shard, which is not on the catalog's nodes, with only node 3. */
    private void startInSeparateReplicaSets(Duration retention) {
        start(new Plan(6, 2, keeping(retention), SMALL), 4, 1);
        connect();
        world.await(cluster.operator.admin().createPinnedTable("in-the-first-shard", 1));
        create("cleanup.policy=compact");
        long slot =
                world.await(cluster.operator.describe(TOPIC)).tables().get(0).slotOf(0);
        assertThat(cluster.votersOf(
                        node(0).node().context().catalog().shardMap().now().shardAt(slot)))
                .contains(node(3));
        assertThat(cluster.votersOf(Catalog.SHARD)).containsExactlyInAnyOrder(node(0), node(1), node(2));
        write("a=1", "b=1", "c=1");
        pass(1);
        List.of(node(4), node(5)).forEach(node -> node.host.kill());
        pass(3);
    }

    private void setRetention(Duration retention) {
        Admin admin = cluster.operator.admin();
        world.await(admin.previewSettings(retention, null, null).thenCompose(admin::changeSettings));
        pass(1);
    }

    private void recoverFrom(SimNode... survivors) {
        List<SimNode> others = cluster.nodes.stream()
                .filter(node -> !List.of(survivors).contains(node))
                .toList();
        others.stream().filter(node -> node.host.isUp()).forEach(node -> node.host.kill());
        pass(5);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        others.forEach(SimNode::restart);
        awaitHealth();
        acceptTheLoss();
    }

    private void beginAGroupOfConnect(String name) {
        var join = new JoinGroupRequestData()
                .setGroupId(name)
                .setProtocolType("connect")
                .setSessionTimeoutMs(30_000)
                .setRebalanceTimeoutMs(30_000);
        join.protocols().add(new JoinGroupRequestProtocol().setName("sessioned"));
        for (SimNode node : cluster.nodes) {
            String address = SimNode.kafkaAddressOf(node.id());
            var joined = world.await(kafka.call(address, join, 2, JoinGroupResponseData.class));
            if (joined.errorCode() == 0) {
                var sync = new SyncGroupRequestData()
                        .setGroupId(name)
                        .setMemberId(joined.memberId())
                        .setGenerationId(joined.generationId());
                assertThat(world.await(kafka.call(address, sync, 1, SyncGroupResponseData.class))
                                .errorCode())
                        .isZero();
                return;
            }
        }
        throw new AssertionError("No node took the join");
    }

    private void deleteBelow(long offset) {
        long identity = world.await(cluster.operator.describe(TOPIC)).identity();
        world.await(cluster.operator.call(new DeleteRecords(TOPIC, identity, List.of(new NewStart(0, offset)))));
        pass(1);
    }

    private void startWithCompactedRecords(Policy policy, String... records) {
        startCluster(policy);
        create("cleanup.policy=compact");
        write(records);
        pass(2 * LONG_HISTORY_SECONDS);
    }

    private void replaceUntilTheFilesAreMerged(String key) {
        IntStream.range(0, 20).forEach(n -> write(key + "=" + n, "other" + n + "=" + n));
        pass(LONG_HISTORY_SECONDS / 3);
    }

    private void loseAnOldReplacement(Loss how) {
        startCluster();
        create("cleanup.policy=compact");
        write("a=1", "b=1", "c=1");
        pass(1);
        beginToLose(how);
        write("a=2");
        pass(4 * PAST_HISTORY);
        assertThat(readFromTheBeginning()).isEqualTo(all(1, 2, 3));
        lose();
    }

    private void beginToLose(Loss how) {
        loss = how;
        copies = backUp();
        if (loss == Loss.RECOVERY) {
            node(0).host.kill();
            pass(3);
            entry = 1;
        }
    }

    private void lose() {
        if (loss == Loss.RESTORE) {
            restore(copies, Duration.ZERO);
        } else {
            List.of(node(1), node(2)).forEach(node -> node.host.kill());
            node(0).restart();
            pass(5);
            world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
            List.of(node(1), node(2)).forEach(node -> node.restart());
            awaitHealth();
        }
        acceptTheLoss();
    }

    private void acceptTheLoss() {
        world.await(cluster.operator.admin().acceptNewGroups());
        pass(1);
        kafka.close();
    }
}
