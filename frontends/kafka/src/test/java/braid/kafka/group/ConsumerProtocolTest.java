package braid.kafka.group;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.kafka.ClusterFixture;
import braid.kafka.TestCluster;
import braid.kafka.Wire;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InconsistentGroupProtocolException;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnreleasedInstanceIdException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Java's consumer with {@code group.protocol=consumer}. */
class ConsumerProtocolTest extends ClusterFixture {
    @Test
    void membersShareATopicAndHandPartitionsOverWithNoRecordLostOrRepeated() throws Exception {
        cluster.createTable("shared", 6);
        List<String> seen = new ArrayList<>();
        try (var first = member("sharing");
                Admin admin = cluster.admin()) {
            first.subscribe(List.of("shared"));
            pollUntil(() -> first.assignment().size() == 6, seen, List.of(first));
            cluster.write("shared", 0, 300);
            try (var second = member("sharing")) {
                second.subscribe(List.of("shared"));
                pollUntil(() -> second.assignment().size() == 3, seen, List.of(first, second));
                assertThat(first.assignment()).hasSize(3).doesNotContainAnyElementsOf(second.assignment());
                cluster.write("shared", 300, 600);
                pollUntil(() -> seen.size() >= 600, seen, List.of(first, second));

                var described = requireNonNull(admin.describeConsumerGroups(List.of("sharing"))
                        .all()
                        .get()
                        .get("sharing"));
                assertThat(described.type()).isEqualTo(GroupType.CONSUMER);
                assertThat(described.groupState()).isEqualTo(GroupState.STABLE);
                assertThat(described.members())
                        .extracting(each -> each.assignment().topicPartitions())
                        .containsExactlyInAnyOrderElementsOf(List.of(first.assignment(), second.assignment()));
                assertThat(admin.listGroups(new ListGroupsOptions().withTypes(Set.of(GroupType.CONSUMER)))
                                .all()
                                .get())
                        .extracting(GroupListing::groupId)
                        .contains("sharing");
            }
            cluster.write("shared", 600, 900);
            pollUntil(() -> seen.size() >= 900, seen, List.of(first));
        }
        assertThat(seen).hasSize(900).doesNotHaveDuplicates();
    }

    @Test
    void aCommitFromBeforeARevocationCountsOnlyForThePartitionsThatWereKept() throws Exception {
        cluster.createTable("crossed", 2);
        List<String> seen = new ArrayList<>();
        try (var first = member("crossing");
                Admin admin = cluster.admin()) {
            first.subscribe(List.of("crossed"));
            pollUntil(() -> first.assignment().size() == 2, seen, List.of(first));
            ConsumerGroupMetadata before = first.groupMetadata();
            Node coordinator = requireNonNull(admin.describeConsumerGroups(List.of("crossing"))
                            .all()
                            .get()
                            .get("crossing"))
                    .coordinator();
            int kept;
            try (var second = member("crossing")) {
                second.subscribe(List.of("crossed"));
                pollUntil(() -> second.assignment().size() == 1, seen, List.of(first, second));
                kept = first.assignment().iterator().next().partition();
                assertThat(commit(coordinator, before, kept)).isEqualTo(Errors.NONE);
                assertThat(commit(coordinator, before, 1 - kept)).isEqualTo(Errors.STALE_MEMBER_EPOCH);
            }
            pollUntil(() -> first.assignment().size() == 2, seen, List.of(first));
            assertThat(commit(coordinator, before, kept)).isEqualTo(Errors.NONE);
            assertThat(commit(coordinator, before, 1 - kept))
                    .as("it would undo the other member's")
                    .isEqualTo(Errors.STALE_MEMBER_EPOCH);
        }
    }

    private static Errors commit(Node coordinator, ConsumerGroupMetadata member, int partition) throws IOException {
        try (Wire wire = new Wire(coordinator.host() + ":" + coordinator.port())) {
            return wire.commit(member, "crossed", partition, 0);
        }
    }

    @Test
    void aGroupKeepsItsOffsetsWhenItChangesItsProtocolButCannotMixTheTwo() {
        cluster.createTable("switching", 2);
        cluster.write("switching", 0, 100);
        try (var classic = cluster.consumer("group.id", "switchers", "auto.offset.reset", "earliest");
                var early = member("switchers")) {
            classic.subscribe(List.of("switching"));
            assertThat(TestCluster.take(classic, 100)).hasSize(100);
            early.subscribe(List.of("switching"));
            assertThatThrownBy(() -> TestCluster.take(early, 1)).hasStackTraceContaining("group.protocol=classic");
        }
        cluster.write("switching", 100, 150);
        try (var modern = member("switchers");
                var late = cluster.consumer("group.id", "switchers")) {
            modern.subscribe(List.of("switching"));
            assertThat(TestCluster.take(modern, 50))
                    .hasSize(50)
                    .allMatch(record -> Integer.parseInt(record.value()) >= 100);
            late.subscribe(List.of("switching"));
            assertThatThrownBy(() -> TestCluster.take(late, 1)).isInstanceOf(InconsistentGroupProtocolException.class);
        }
    }

    @Test
    void aStaticMemberThatWasClosedComesBackWithTheOtherProtocol() {
        cluster.createTable("restarting", 2);
        for (String protocol : List.of("classic", "consumer", "classic")) {
            try (var consumer = member("restarters", "group.instance.id", "a", "group.protocol", protocol)) {
                consumer.subscribe(List.of("restarting"));
                pollUntil(() -> consumer.assignment().size() == 2, new ArrayList<>(), List.of(consumer));
            }
        }
    }

    @Test
    void aPatternFindsLaterTopicsFromTheirFirstRecords() throws Exception {
        cluster.createTable("found-1", 1);
        List<String> seen = new ArrayList<>();
        try (var consumer = member("finders");
                Admin admin = cluster.admin()) {
            consumer.subscribe(new SubscriptionPattern("found-[0-9]{1,2}"));
            pollUntil(() -> consumer.assignment().size() == 1, seen, List.of(consumer));
            admin.createTopics(List.of(new NewTopic("found-2", 3, (short) 3)))
                    .all()
                    .get();
            try (var producer = cluster.producer()) {
                producer.send(new ProducerRecord<>("found-2", 2, "key", "value"))
                        .get();
            }
            pollUntil(() -> !seen.isEmpty(), seen, List.of(consumer));
            assertThat(consumer.assignment()).hasSize(4);
        }
    }

    @Test
    void aTopicThatIsMadeAgainHasAnotherIdAndIsReadFromItsBeginning() throws Exception {
        cluster.createTable("again", 2);
        List<String> seen = new ArrayList<>();
        try (var consumer = member("stayers");
                Admin admin = cluster.admin()) {
            consumer.subscribe(List.of("again"));
            pollUntil(() -> consumer.assignment().size() == 2, seen, List.of(consumer));
            cluster.write("again", 0, 100);
            pollUntil(() -> seen.size() == 100, seen, List.of(consumer));
            Uuid id = requireNonNull(admin.describeTopics(List.of("again"))
                            .allTopicNames()
                            .get()
                            .get("again"))
                    .topicId();
            TopicCollection.TopicIdCollection byId = TopicCollection.ofTopicIds(List.of(id));
            assertThat(admin.describeTopics(byId).allTopicIds().get().values())
                    .extracting(TopicDescription::name)
                    .containsExactly("again");

            var tables = cluster.braid.admin();
            cluster.braid.await(tables.previewDropTable("again").thenCompose(tables::dropTable));
            cluster.createTable("again", 2);
            try (var producer = cluster.producer()) {
                for (int i = 100; i < 300; i++) {
                    var unused = producer.send(new ProducerRecord<>("again", "k" + i, Integer.toString(i)));
                }
            }

            TestCluster.await("the new records", () -> {
                try {
                    consumer.poll(Duration.ofMillis(20)).forEach(record -> seen.add(record.value()));
                } catch (TopicAuthorizationException offsetOfTheDroppedTopic) {
                    // It may fetch the new topic before its next heartbeat.
                }
                return seen.size() >= 300;
            });
            assertThat(seen).hasSize(300).doesNotHaveDuplicates();
            assertThatThrownBy(() -> admin.describeTopics(byId).allTopicIds().get())
                    .hasCauseInstanceOf(UnknownTopicIdException.class);
        }
    }

    @ParameterizedTest
    @MethodSource("badPatterns")
    void aBadPatternIsRefused(String pattern) {
        try (var consumer = member("patterns")) {
            consumer.subscribe(new SubscriptionPattern(pattern));
            assertThatThrownBy(() -> TestCluster.take(consumer, 1)).isInstanceOf(InvalidRegularExpression.class);
        }
    }

    static List<String> badPatterns() {
        return List.of(
                "(",
                "((a{1000}){1000}){1000}",
                "((a{1000})\\Q\\E{1000})\\Q\\E{1000}",
                "((a{1000})(?i){1000})(?s){1000}",
                "(?i)[a-\\x{10ffff}]");
    }

    @Test
    void aPatternThatRecursesDeeplyEndsNoNode() {
        cluster.createTable("deep", 1);
        cluster.write("deep", 0, 1);
        try (var consumer = member("deep", "auto.offset.reset", "earliest")) {
            consumer.subscribe(new SubscriptionPattern("x?".repeat(9_000) + "deep"));
            assertThat(catchThrowable(() -> TestCluster.take(consumer, 1)))
                    .as("whether the stack is enough depends on the compiler")
                    .matches(refusal -> refusal == null || refusal instanceof InvalidRegularExpression);
        }
        try (var consumer = member("wide", "auto.offset.reset", "earliest")) {
            consumer.subscribe(new SubscriptionPattern(
                    IntStream.range(0, 500).mapToObj(n -> n + "-topic|").collect(joining()) + "deep"));
            assertThat(TestCluster.take(consumer, 1)).hasSize(1);
        }
    }

    @Test
    void aStaticMemberGetsItsPartitionsBackAndItsIdIsNotShared() {
        cluster.createTable("static", 4);
        List<String> seen = new ArrayList<>();
        try (var other = member("statics", "group.instance.id", "b", "group.remote.assignor", "range")) {
            other.subscribe(List.of("static"));
            for (int start = 0; start < 2; start++) {
                try (var restarted = member("statics", "group.instance.id", "a")) {
                    restarted.subscribe(List.of("static"));
                    pollUntil(
                            () -> restarted.assignment().size() == 2
                                    && other.assignment().size() == 2,
                            seen,
                            List.of(other, restarted));
                    assertThat(restarted.assignment())
                            .extracting(TopicPartition::partition)
                            .containsExactlyInAnyOrder(0, 1);
                }
            }
            try (var twin = member("statics", "group.instance.id", "b")) {
                twin.subscribe(List.of("static"));
                assertThatThrownBy(() -> TestCluster.take(twin, 1)).isInstanceOf(UnreleasedInstanceIdException.class);
            }
        }
    }

    private KafkaConsumer<String, String> member(String group, Object... more) {
        return cluster.consumer(
                Stream.concat(Stream.of("group.id", group, "group.protocol", "consumer"), Stream.of(more))
                        .toArray());
    }

    private static void pollUntil(
            BooleanSupplier done, List<String> seen, List<KafkaConsumer<String, String>> members) {
        TestCluster.await("the group", () -> {
            members.forEach(member -> member.poll(Duration.ofMillis(20)).forEach(record -> seen.add(record.value())));
            return done.getAsBoolean();
        });
    }
}
