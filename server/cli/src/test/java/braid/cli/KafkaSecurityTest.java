package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.cli.SecuredCluster.Issued;
import braid.client.Start;
import braid.host.tls.Secrets;
import braid.model.Right;
import braid.model.Right.Level;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.Use;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedSaslMechanismException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class KafkaSecurityTest extends SecuredFixture {
    @Test
    void aClientThatDoesNotLogInIsDisconnected() throws IOException {
        try (var consumer = consumer("", Map.of("security.protocol", "SSL"))) {
            while (!Files.readString(cluster.nodes.log(1)).contains("has not logged in")) {
                assertThatThrownBy(() -> consumer.listTopics(Duration.ofSeconds(1)))
                        .isInstanceOf(TimeoutException.class);
            }
        }
    }

    @Test
    void aRefusedHandshakeIsLoggedInOneLine() throws IOException {
        Map<String, Object> scram = Map.of(
                "client.id",
                "first\nsecond",
                "sasl.mechanism",
                "SCRAM-SHA-256",
                "sasl.jaas.config",
                "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"any\" password=\"none\";");
        while (!Files.readString(cluster.nodes.log(1)).contains("needs SaslHandshake version 1")) {
            try (var consumer = consumer("", scram)) {
                assertThatThrownBy(consumer::listTopics).isInstanceOf(UnsupportedSaslMechanismException.class);
            }
        }
        assertThat(Files.readString(cluster.nodes.log(1))).contains("(first?second) cannot log in");
    }

    @Test
    void aWrongTokenOrAnotherClustersCertificateIsRefused() {
        try (var consumer = consumer(Secrets.read(foreign.firstToken()), Map.of())) {
            assertThatThrownBy(consumer::listTopics)
                    .isInstanceOf(SaslAuthenticationException.class)
                    .hasMessageContaining("not one of this cluster's");
        }
        try (var consumer =
                consumer("", Map.of("ssl.truststore.location", foreign.ca().toString()))) {
            assertThatThrownBy(consumer::listTopics).isInstanceOf(SslAuthenticationException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aProducerWritesOnlyItsTables(boolean idempotent) throws Exception {
        Issued key = cluster.token("shop", List.of(new Right(Level.WRITE, "orders"), new Right(Level.READ, "wages")));
        Map<String, Object> settings = settings(key.secret(), Map.of("enable.idempotence", idempotent));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>("orders", "order-9", "placed")).get();
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("wages", "july", "doubled"))
                            .get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void authorizedOperationsAreThoseOfTheToken() throws Exception {
        Issued key = cluster.token(
                "till",
                List.of(
                        new Right(Level.WRITE, "unmade"),
                        new Right(Level.WRITE, "orders"),
                        new Right(Level.READ, "wages")));
        try (var admin = Admin.create(settings(key.secret(), Map.of()))) {
            var topics = admin.describeTopics(
                            List.of("orders", "wages"), new DescribeTopicsOptions().includeAuthorizedOperations(true))
                    .allTopicNames()
                    .get();
            var whole = admin.describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true));

            assertThat(topics.get("orders").authorizedOperations())
                    .containsOnly(AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS, AclOperation.WRITE);
            assertThat(topics.get("wages").authorizedOperations())
                    .containsOnly(AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS, AclOperation.READ);
            assertThat(whole.authorizedOperations().get())
                    .containsOnly(AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS, AclOperation.IDEMPOTENT_WRITE);
            var dryRun = admin.createTopics(
                    List.of(new NewTopic("unmade", 1, (short) 1)), new CreateTopicsOptions().validateOnly(true));
            assertThatThrownBy(dryRun.all()::get).hasCauseInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void onlyAnAdminOfATopicChangesIt() throws Exception {
        String user = cluster.token(
                        "user",
                        List.of(
                                new Right(Level.WRITE, "owned"),
                                new Right(Level.READ, "owned"),
                                new Right(Level.ADMIN, "other")))
                .secret();
        var shorter = Map.<ConfigResource, Collection<AlterConfigOp>>of(
                new ConfigResource(ConfigResource.Type.TOPIC, "owned"),
                List.of(new AlterConfigOp(new ConfigEntry("retention.ms", "1000"), AlterConfigOp.OpType.SET)));
        List<Function<Admin, KafkaFuture<Void>>> changes = List.of(
                admin -> admin.incrementalAlterConfigs(shorter).all(),
                admin -> admin.createPartitions(Map.of("owned", NewPartitions.increaseTo(2)))
                        .all(),
                admin -> admin.deleteRecords(Map.of(new TopicPartition("owned", 0), RecordsToDelete.beforeOffset(-1)))
                        .all(),
                admin -> admin.deleteTopics(List.of("owned")).all());
        try (var other = Admin.create(settings(user, Map.of()));
                var owner = Admin.create(
                        settings(cluster.token(Level.ADMIN, "owned").secret(), Map.of()))) {
            owner.createTopics(List.of(new NewTopic("owned", 1, (short) 3)))
                    .all()
                    .get();
            for (var change : changes) {
                assertThatThrownBy(change.apply(other)::get).hasCauseInstanceOf(TopicAuthorizationException.class);
                change.apply(owner).get();
            }
        }
    }

    @Test
    void onlyATokenThatMaySeeTheMetricsIsToldOfANodesDisk() throws Exception {
        try (var owner = Admin.create(
                        settings(cluster.token(Level.ADMIN, "wages").secret(), Map.of()));
                var watcher =
                        Admin.create(settings(cluster.token(Level.SEE, "*").secret(), Map.of()))) {
            assertThatThrownBy(owner.describeLogDirs(List.of(0)).allDescriptions()::get)
                    .hasCauseInstanceOf(ClusterAuthorizationException.class);
            assertThat(watcher.describeLogDirs(List.of(0))
                            .descriptions()
                            .get(0)
                            .get()
                            .values())
                    .singleElement()
                    .satisfies(folder -> assertThat(folder.usableBytes()).isPresent());
        }
    }

    /** Only decoding would show that the value is too large. */
    @Test
    void aBatchIsNotDecodedForATokenThatMayNotWrite() {
        Map<String, Object> settings = settings(
                cluster.token(Level.SEE, "wages").secret(),
                Map.of("enable.idempotence", false, "max.request.size", 4 << 20));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            assertThatThrownBy(producer.send(new ProducerRecord<>("wages", "july", "x".repeat(2 << 20)))::get)
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void whatTheFrontendHasCachedForOneTokenIsKeptFromAnother() {
        List<TopicPartition> partitions;
        try (var allowed = consumer(cluster.token(Level.READ, "wages").secret(), Map.of())) {
            assertThat(allowed.listTopics()).containsOnlyKeys("wages");
            partitions = allowed.partitionsFor("wages").stream()
                    .map(partition -> new TopicPartition("wages", partition.partition()))
                    .toList();
            allowed.assign(partitions);
            assertThat(firstValue(allowed)).isEqualTo("paid");
        }
        try (var writer = consumer(cluster.token(Level.WRITE, "wages").secret(), Map.of())) {
            writer.assign(partitions);
            partitions.forEach(partition -> writer.seek(partition, 0));
            assertThatThrownBy(() -> firstValue(writer)).isInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void whatAConsumerReadsCountsAgainstItsToken() {
        var key = cluster.token(Level.READ, "wages");
        try (var consumer = consumer(key.secret(), Map.of())) {
            consumer.assign(consumer.partitionsFor("wages").stream()
                    .map(partition -> new TopicPartition("wages", partition.partition()))
                    .toList());
            while (cluster.admin.call(new Diagnose()).join().heaviest().stream()
                    .noneMatch(use -> use.resource() == Use.Resource.READS
                            && use.tenant().equals(Use.Tenant.token(key.name())))) {
                cluster.admin.writer().put("wages", "ada", "paid").join();
                consumer.poll(Duration.ofMillis(100));
            }
        }
    }

    @Test
    void aGroupWithMembersIsKeptFromAnotherOwner() {
        Map<String, Object> group = Map.of("group.id", "index");
        try (var owner = consumer(cluster.token(Level.READ, "changes").secret(), group);
                var other = consumer(cluster.token(Level.READ, "changes").secret(), group)) {
            owner.subscribe(List.of("changes"));
            assertThat(firstValue(owner)).isEqualTo("placed");
            owner.commitSync();
            other.subscribe(List.of("changes"));
            assertThatThrownBy(() -> firstValue(other)).isInstanceOf(GroupAuthorizationException.class);
        }
    }

    @Test
    void aRightOnAllNamesShowsAnotherOwnersGroupAndAnAdminManagesItButNeitherJoins() throws Exception {
        Map<String, Object> group = Map.of("group.id", "watched");
        String ofWatcher = cluster.token(Level.READ, "*").secret();
        String ofAdmin = cluster.token(Level.ADMIN, "*").secret();
        TopicPartition partition = new TopicPartition("changes", 0);
        var rewound = Map.of(partition, new OffsetAndMetadata(0, "rewound"));
        try (var watcher = Admin.create(settings(ofWatcher, Map.of()));
                var admin = Admin.create(settings(ofAdmin, Map.of()))) {
            try (var owner = consumer(cluster.token(Level.READ, "changes").secret(), group);
                    var intruder = consumer(ofAdmin, group)) {
                owner.subscribe(List.of("changes"));
                firstValue(owner);
                owner.commitSync();

                assertThat(watcher.describeConsumerGroups(List.of("watched"))
                                .all()
                                .get()
                                .values())
                        .singleElement()
                        .satisfies(described -> assertThat(described.members()).hasSize(1));
                intruder.subscribe(List.of("changes"));
                assertThatThrownBy(() -> firstValue(intruder)).isInstanceOf(GroupAuthorizationException.class);
                assertThatThrownBy(
                                admin.deleteConsumerGroups(List.of("watched")).all()::get)
                        .hasCauseInstanceOf(GroupNotEmptyException.class);
            }
            assertThatThrownBy(watcher.alterConsumerGroupOffsets("watched", rewound)
                            .all()::get)
                    .hasCauseInstanceOf(GroupAuthorizationException.class);
            assertThatThrownBy(watcher.deleteConsumerGroups(List.of("watched")).all()::get)
                    .hasCauseInstanceOf(GroupAuthorizationException.class);

            admin.alterConsumerGroupOffsets("watched", rewound).all().get();

            assertThat(watcher.listConsumerGroupOffsets("watched")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .containsAllEntriesOf(rewound);
            admin.deleteConsumerGroups(List.of("watched")).all().get();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"READ", "ADMIN"})
    void aToolThatDescribesADeclaredGroupSeesItsLiveMembers(Level level) throws Exception {
        String name = "declared-" + level.name().toLowerCase(Locale.ROOT);
        cluster.admin.groups().declare(name, "changes", Start.earliest()).join();
        String ofTeam =
                cluster.token(name, List.of(new Right(Level.READ, "changes"))).secret();
        try (var tool = Admin.create(settings(cluster.token(level, "*").secret(), Map.of()))) {
            Callable<Collection<?>> members = () -> tool.describeConsumerGroups(List.of(name))
                    .all()
                    .get()
                    .get(name)
                    .members();
            try (var team = consumer(ofTeam, Map.of("group.id", name, "group.protocol", "classic"))) {
                team.subscribe(List.of("changes"));
                firstValue(team);
                assertThat(members.call()).hasSize(1);

                // This join waits for the first member, who no longer polls.
                try (var second = consumer(ofTeam, Map.of("group.id", name, "group.protocol", "classic"))) {
                    second.subscribe(List.of("changes"));
                    for (int look = 0; look < 100 && members.call().size() < 2; look++) {
                        second.poll(Duration.ofMillis(200));
                    }
                    assertThat(members.call()).hasSize(2);
                    team.unsubscribe();
                }
            }
        }
    }

    @Test
    void aGroupWithMembersGivesItsOwnersOtherTokensNoMoreThanTheirRights() {
        Map<String, Object> group = Map.of("group.id", "audit");
        String reader =
                cluster.token("team", List.of(new Right(Level.READ, "wages"))).secret();
        String writer =
                cluster.token("team", List.of(new Right(Level.WRITE, "wages"))).secret();
        String ofOrders =
                cluster.token("team", List.of(new Right(Level.READ, "orders"))).secret();
        try (var member = consumer(reader, group);
                var writing = consumer(writer, group);
                var elsewhere = consumer(ofOrders, group)) {
            member.subscribe(List.of("wages"));
            assertThat(firstValue(member)).isEqualTo("paid");
            member.commitSync();

            assertThatThrownBy(() -> elsewhere.committed(member.assignment()))
                    .isInstanceOf(GroupAuthorizationException.class);
            writing.subscribe(List.of("wages"));
            assertThatThrownBy(() -> {
                        while (true) {
                            member.poll(Duration.ofMillis(100));
                            writing.poll(Duration.ofMillis(100));
                        }
                    })
                    .isInstanceOf(GroupAuthorizationException.class);
        }
    }

    /** So it is while a team's token is replaced by one that reads a further topic. */
    @Test
    void tokensWithDifferentTopicsShareAGroupAndDeleteOnlyTheirOwnOffsets() throws Exception {
        Map<String, Object> group = Map.of("group.id", "shared");
        String narrow = cluster.token("pair", List.of(new Right(Level.READ, "orders"), new Right(Level.SEE, "wages")))
                .secret();
        String wide = cluster.token("pair", List.of(new Right(Level.READ, "*"))).secret();
        try (var first = consumer(narrow, group);
                var second = consumer(wide, group)) {
            first.subscribe(List.of("orders"));
            firstValue(first);
            first.commitSync();
            second.subscribe(List.of("wages"));
            while (second.poll(Duration.ofMillis(100)).isEmpty()) {
                first.poll(Duration.ofMillis(100));
            }
            second.commitSync();
        }
        TopicPartition own = new TopicPartition("orders", 0);
        TopicPartition closed = new TopicPartition("wages", 0);
        try (var ofOrders = Admin.create(settings(narrow, Map.of()));
                var ofAll = Admin.create(settings(wide, Map.of()))) {
            var deletion = ofOrders.deleteConsumerGroupOffsets("shared", Set.of(own, closed));

            deletion.partitionResult(own).get();
            assertThatThrownBy(deletion.partitionResult(closed)::get)
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(ofOrders.deleteConsumerGroups(List.of("shared")).all()::get)
                    .hasCauseInstanceOf(GroupAuthorizationException.class);
            assertThat(ofAll.listConsumerGroupOffsets("shared")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .containsKey(closed)
                    .doesNotContainKey(own);
        }
    }

    @Test
    void revokingEndsAConsumer() {
        Issued key = cluster.token(Level.READ, "changes");
        try (var consumer = consumer(key.secret(), Map.of())) {
            consumer.assign(List.of(new TopicPartition("changes", 0), new TopicPartition("changes", 1)));
            assertThat(firstValue(consumer)).isEqualTo("placed");
            cluster.revoke(key);
            assertThatThrownBy(() -> {
                        while (true) {
                            firstValue(consumer);
                        }
                    })
                    .isInstanceOf(SaslAuthenticationException.class)
                    .hasMessageContaining("revoked");
        } catch (KafkaException again) {
            // The client's close can meet the refusal again.
            assertThat(again)
                    .hasMessageContaining("Failed to close")
                    .hasCauseInstanceOf(SaslAuthenticationException.class);
        }
    }

    private static String firstValue(KafkaConsumer<String, String> consumer) {
        ConsumerRecords<String, String> records;
        do {
            records = consumer.poll(Duration.ofMillis(100));
        } while (records.isEmpty());
        return records.iterator().next().value();
    }

    private KafkaConsumer<String, String> consumer(String token, Map<String, Object> more) {
        Map<String, Object> settings = settings(token, more);
        settings.put("auto.offset.reset", "earliest");
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    private Map<String, Object> settings(String token, Map<String, Object> more) {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "bootstrap.servers",
                cluster.nodes.kafkaAddress(1),
                "security.protocol",
                "SASL_SSL",
                "ssl.truststore.type",
                "PEM",
                "ssl.truststore.location",
                cluster.ca().toString(),
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"any\" password=\"%s\";"
                        .formatted(token.isEmpty() ? "none" : token)));
        settings.putAll(more);
        return settings;
    }
}
