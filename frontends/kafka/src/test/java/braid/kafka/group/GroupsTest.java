package braid.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.GroupOptions;
import braid.client.Start;
import braid.kafka.ClusterFixture;
import braid.kafka.TestCluster;
import braid.kafka.Wire;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Brokers;
import braid.protocol.KafkaProtocol.FindBrokers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupsTest extends ClusterFixture {
    private static final TopicPartition FIRST = new TopicPartition("orders", 0);

    @BeforeAll
    void createOrders() {
        cluster.createTable("orders", 4);
        cluster.write("orders", 0, 200);
    }

    @Test
    void bothKindsOfToolReportAGroupsMembersAndOffsets() throws Exception {
        try (var admin = cluster.admin()) {
            try (var consumer = member("billing", "orders", "client.id", "till")) {
                TestCluster.take(consumer, 200);
                consumer.commitSync();
                consumer.commitSync(Map.of(FIRST, new OffsetAndMetadata(consumer.position(FIRST) - 7, "note")));

                GroupStatus status = cluster.braid.await(cluster.braid.groups().show("billing"));
                assertThat(status.group().kind()).isEqualTo(Kind.KAFKA);
                assertThat(status.streams())
                        .map(stream -> stream.lag().changes())
                        .containsExactly(7L, 0L, 0L, 0L);
                assertThat(status.streams()).allMatch(stream -> stream.worker().startsWith("till-"));

                var described = admin.describeConsumerGroups(List.of("billing"))
                        .all()
                        .get()
                        .get("billing");
                assertThat(described.groupState()).isEqualTo(GroupState.STABLE);
                assertThat(described.members().iterator().next().assignment().topicPartitions())
                        .hasSize(4);
                assertThat(admin.listGroups().all().get())
                        .map(GroupListing::groupId)
                        .containsOnlyOnce("billing");
                assertThatThrownBy(
                                admin.deleteConsumerGroups(List.of("billing")).all()::get)
                        .hasCauseInstanceOf(GroupNotEmptyException.class);
            }
            var offsets = admin.listConsumerGroupOffsets("billing")
                    .partitionsToOffsetAndMetadata()
                    .get();
            assertThat(offsets).hasSize(4);
            assertThat(offsets.get(FIRST).metadata()).isEqualTo("note");

            admin.alterConsumerGroupOffsets("billing", Map.of(FIRST, new OffsetAndMetadata(2)))
                    .all()
                    .get();
            try (var consumer = member("billing", "orders")) {
                assertThat(TestCluster.take(consumer, 1).get(0).offset()).isEqualTo(2);
            }
            admin.deleteConsumerGroupOffsets("billing", Set.of(FIRST)).all().get();
            assertThat(admin.listConsumerGroupOffsets("billing")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .hasSize(3);
            admin.deleteConsumerGroups(List.of("billing")).all().get();
            assertThat(admin.listGroups().all().get())
                    .map(GroupListing::groupId)
                    .doesNotContain("billing");
        }
    }

    @Test
    void runningGroupLosesOnlyTheOffsetsOfATopicThatItNoLongerReads() throws Exception {
        TopicPartition former = new TopicPartition("former", 0);
        TopicPartition present = new TopicPartition("present", 0);
        for (String topic : List.of("former", "present")) {
            cluster.createTable(topic, 1);
            cluster.write(topic, 0, 3);
        }
        try (var consumer = member("moved-on", "former")) {
            TestCluster.take(consumer, 3);
            consumer.commitSync();
        }
        try (var consumer = member("moved-on", "present");
                var admin = cluster.admin()) {
            TestCluster.take(consumer, 3);
            consumer.commitSync();
            int generation = consumer.groupMetadata().generationId();

            var deleted = admin.deleteConsumerGroupOffsets("moved-on", Set.of(former, present));

            deleted.partitionResult(former).get();
            assertThatThrownBy(deleted.partitionResult(present)::get)
                    .hasCauseInstanceOf(GroupSubscribedToTopicException.class);
            assertThat(admin.listConsumerGroupOffsets("moved-on")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .containsOnlyKeys(present);
            assertThat(cluster.braid
                            .await(cluster.braid.groups().show("moved-on"))
                            .group()
                            .feeds())
                    .containsExactly("present");
            cluster.write("present", 3, 4);
            assertThat(TestCluster.take(consumer, 1).get(0).offset()).isEqualTo(3);
            consumer.commitSync();
            assertThat(consumer.groupMetadata().generationId()).isEqualTo(generation);
        }
    }

    @ParameterizedTest
    @ValueSource(classes = {RangeAssignor.class, CooperativeStickyAssignor.class})
    void membersShareThePartitionsAndOneThatLeavesGivesItsOwnBack(Class<?> assignor) {
        Object[] settings = {"partition.assignment.strategy", assignor.getName()};
        try (var staying = member(assignor.getSimpleName(), "orders", settings)) {
            awaitShares(4, List.of(staying));
            try (var leaving = member(assignor.getSimpleName(), "orders", settings)) {
                awaitShares(2, List.of(staying, leaving));
                assertThat(staying.assignment()).doesNotContainAnyElementsOf(leaving.assignment());
            }
            awaitShares(4, List.of(staying));
        }
    }

    @Test
    void staticMemberRestartsWithoutARebalanceAndFencesItsOldSelf() throws IOException {
        try (var old = member("static", "orders", "group.instance.id", "a");
                var restarted = member("static", "orders", "group.instance.id", "a")) {
            awaitShares(4, List.of(old));
            ConsumerGroupMetadata before = old.groupMetadata();
            awaitShares(4, List.of(restarted));
            assertThat(restarted.groupMetadata().generationId()).isEqualTo(before.generationId());

            // What the Java client throws depends on whether its heartbeat or its commit is refused first.
            Brokers brokers = cluster.braid.await(cluster.braid.call(new FindBrokers()));
            try (Wire wire =
                    new Wire(CoordinatorLocator.coordinatorOf(brokers, "static").address())) {
                assertThat(wire.commit(before, "orders", 1)).isEqualTo(Errors.FENCED_INSTANCE_ID);
                assertThat(restarted.committed(Set.of(FIRST)).get(FIRST)).isNull();
                assertThat(wire.commit(restarted.groupMetadata(), "orders", 1)).isEqualTo(Errors.NONE);
            }
        }
    }

    @Test
    void silentMemberLosesItsPartitions() {
        // A static member does not say goodbye.
        try (var staying = member("silent", "orders")) {
            try (var silent = member("silent", "orders", "group.instance.id", "b", "session.timeout.ms", 3000)) {
                awaitShares(2, List.of(staying, silent));
            }
            awaitShares(4, List.of(staying));
        }
    }

    @Test
    void outsiderCannotCommitToAGroupThatHasMembers() {
        try (var inside = member("closed", "orders");
                var outside = cluster.consumer("group.id", "closed")) {
            awaitShares(4, List.of(inside));
            assertThatThrownBy(() -> outside.commitSync(Map.of(FIRST, new OffsetAndMetadata(1))))
                    .isInstanceOf(CommitFailedException.class);
        }
    }

    @Test
    void nativeGroupsNameIsRefused() {
        var worker = cluster.braid.join(GroupOptions.of("native", "orders").startingAt(Start.earliest()));
        try (worker;
                var consumer = member("native", "orders")) {
            assertThatThrownBy(() -> TestCluster.take(consumer, 1)).isInstanceOf(KafkaException.class);
        }
    }

    @Test
    void offsetInADroppedFeedSkipsNothingOfANewOneWithItsName() {
        cluster.braid.await(cluster.braid.admin().createFeed("again", List.of("orders"), 1));
        try (var consumer = member("again", "again")) {
            TestCluster.take(consumer, 200);
            consumer.commitSync();
        }
        cluster.braid.await(cluster.braid.admin().dropFeed("again"));
        cluster.createTable("other", 1);
        cluster.write("other", 0, 300);
        cluster.braid.await(cluster.braid.admin().createFeed("again", List.of("other"), 1));
        try (var consumer = member("again", "again")) {
            assertThat(TestCluster.take(consumer, 1))
                    .map(ConsumerRecord::offset)
                    .startsWith(KafkaProtocol.LEAST_JUMP);
        }
    }

    private KafkaConsumer<String, String> member(String group, String topic, Object... more) {
        var consumer = cluster.consumer(Stream.concat(
                        Stream.of(
                                "group.id",
                                group,
                                "auto.offset.reset",
                                "earliest",
                                "enable.auto.commit",
                                false,
                                "heartbeat.interval.ms",
                                200),
                        Stream.of(more))
                .toArray());
        consumer.subscribe(List.of(topic));
        return consumer;
    }

    private void awaitShares(int partitions, List<KafkaConsumer<String, String>> members) {
        TestCluster.await(partitions + " partitions each", () -> {
            members.forEach(member -> member.poll(Duration.ofMillis(20)));
            return members.stream().allMatch(member -> member.assignment().size() == partitions);
        });
    }
}
