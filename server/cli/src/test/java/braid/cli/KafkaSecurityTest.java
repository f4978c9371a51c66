package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.cli.SecuredCluster.Issued;
import braid.host.real.Address;
import braid.host.tls.Secrets;
import braid.model.Right;
import braid.model.Right.Level;
import braid.wire.Bytes;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnsupportedSaslMechanismException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        while (!Files.readString(cluster.nodes.log(1)).contains("needs the mechanism PLAIN")) {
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
    void onlyAnAdminOfATopicChangesItAndItsIdTellsOthersNothing() throws Exception {
        Issued user =
                cluster.token("user", List.of(new Right(Level.WRITE, "managed"), new Right(Level.READ, "managed")));
        try (var owner = Admin.create(
                        settings(cluster.token(Level.ADMIN, "managed").secret(), Map.of()));
                var member = Admin.create(settings(user.secret(), Map.of()));
                var stranger =
                        Admin.create(settings(cluster.token(Level.READ, "wages").secret(), Map.of()))) {
            var id = owner.createTopics(List.of(new NewTopic("managed", 1, (short) 1)))
                    .topicId("managed")
                    .get();
            assertThatThrownBy(stranger.describeTopics(TopicCollection.ofTopicIds(List.of(id)))
                            .allTopicIds()::get)
                    .hasCauseInstanceOf(UnknownTopicIdException.class)
                    .hasMessageNotContaining("managed");
            assertThat(stranger.describeLogDirs(List.of(0))
                            .allDescriptions()
                            .get()
                            .toString())
                    .contains("wages")
                    .doesNotContain("managed");

            List<Function<Admin, KafkaFuture<Void>>> changes = List.of(
                    admin -> admin.createPartitions(Map.of("managed", NewPartitions.increaseTo(2)))
                            .all(),
                    admin -> admin.deleteRecords(
                                    Map.of(new TopicPartition("managed", 0), RecordsToDelete.beforeOffset(0)))
                            .all(),
                    admin -> admin.deleteTopics(List.of("managed")).all());
            for (var change : changes) {
                assertThatThrownBy(change.apply(member)::get).hasCauseInstanceOf(TopicAuthorizationException.class);
                change.apply(owner).get();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void afterTheFirstHandshakeAPasswordComesInABareFrame(boolean isRight) throws Exception {
        Address node = Address.parse(cluster.nodes.kafkaAddress(1));
        byte[] message = Bytes.utf8(
                        "\0\0" + (isRight ? cluster.token(Level.READ, "wages").secret() : "wrong"))
                .copy();
        try (var socket = HttpSecurityTest.contextTrusting(cluster.ca())
                .getSocketFactory()
                .createSocket(node.host(), node.port())) {
            var out = new DataOutputStream(socket.getOutputStream());
            var in = new DataInputStream(socket.getInputStream());
            out.write(ByteBuffer.allocate(14)
                    .putInt(17)
                    .putShort(ApiKeys.SASL_HANDSHAKE.id)
                    .array());
            out.writeUTF("PLAIN");
            assertThat(ByteBuffer.wrap(in.readNBytes(in.readInt())).getShort(Integer.BYTES))
                    .as("the error code")
                    .isZero();

            out.writeInt(message.length);
            out.write(message);

            assertThat(in.readNBytes(Integer.BYTES)).isEqualTo(new byte[isRight ? Integer.BYTES : 0]);
            if (isRight) {
                out.write(ByteBuffer.allocate(18)
                        .putInt(14)
                        .putShort(ApiKeys.METADATA.id)
                        .array());
                assertThat(in.readNBytes(in.readInt()))
                        .asString()
                        .contains("wages")
                        .doesNotContain("orders");
            }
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
                    .isInstanceOf(TopicAuthorizationException.class);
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

    @Test
    void revokingEndsAConsumer() {
        Issued key = cluster.token(Level.READ, "changes");
        var consumer = consumer(key.secret(), Map.of());
        try {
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
        } finally {
            try {
                consumer.close();
            } catch (KafkaException refused) {
                // Closing ends the fetch session, which may need a new connection.
                assertThat(refused).hasRootCauseInstanceOf(SaslAuthenticationException.class);
            }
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
