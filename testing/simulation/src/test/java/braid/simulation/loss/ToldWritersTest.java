package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.ProducerConnection;
import braid.protocol.ProducerConnection.Answered;
import braid.protocol.ProducerConnection.Client;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How often writers that can keep no position are told of a loss, and how they go on. */
final class ToldWritersTest extends Story {
    private long producer;
    private long connection;
    private Answered answered = Answered.nothingIn(0);

    @Test
    void afterARestoreAProducerSavesNothingAgainAndANewOneGoesOn() {
        startProducer();
        assertThat(produce(0, 0, "unanswered", 1)).isNull();
        var backup = backUp();
        assertThat(produce(0, 1, "lost", 2)).isNull();
        restore(backup, Duration.ZERO);

        assertThat(produce(0, 2, "told", 3)).isEqualTo(ErrorCode.FENCED);
        assertThat(produce(0, 0, "unanswered", 1)).isEqualTo(ErrorCode.FENCED);
        assertThat(produce(1, 0, "unanswered", 1)).isEqualTo(ErrorCode.FENCED);
        makeProducer();
        assertThat(produce(0, 0, "new", 4)).isNull();

        assertThat(values()).containsExactly("unanswered", "new");
    }

    /** librdkafka takes a new epoch when a batch expires, and then never hears that batch's refusal. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProducerIsToldHoweverManyOfItsRefusalsAreLost(boolean backupHasItsMark) {
        startProducer();
        int sequence = 0;
        if (backupHasItsMark) {
            assertThat(produce(0, sequence++, "kept", 1)).isNull();
        }
        var backup = backUp();
        assertThat(produce(0, sequence++, "lost", 2)).isNull();
        restore(backup, Duration.ZERO);
        assertThat(produce(0, sequence, "its refusal never arrives", 3)).isEqualTo(ErrorCode.FENCED);

        for (int epoch = 1; epoch < 50; epoch++) {
            connection++;
            assertThat(produce(epoch, 0, "new " + epoch, 3 + epoch)).isEqualTo(ErrorCode.FENCED);
        }
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        assertThat(produce(50, 0, "after a restart", 100)).isEqualTo(ErrorCode.FENCED);
    }

    /** kafkajs keeps its epoch, gives a refused batch's number to other records, and dates its retries anew. */
    @Test
    void aProducerThatKeepsItsEpochSavesNothingAgainAfterARestore() {
        startProducer();
        assertThat(produce(0, 0, "unanswered", 1)).isNull();
        restore(backUp(), Duration.ZERO);

        assertThat(produce(0, 0, "told", 2)).isEqualTo(ErrorCode.FENCED);
        answered = new Answered(0, 0, 0, new int[] {0}, Answered.NO_NUMBER);
        assertThat(produce(0, 0, "unanswered", 4)).isEqualTo(ErrorCode.FENCED);
        assertThat(produce(0, 1, "unanswered", 6)).isEqualTo(ErrorCode.FENCED);

        assertThat(values()).containsExactly("unanswered");
    }

    @Test
    void anotherShardsRecoveryDoesNotHideARollbackFromAnHttpWriter() {
        start(6, 2, 20, 1);
        SimHttp http = new SimHttp(cluster, "http");
        var snapshot = backUp();
        String write = newHttpWriter(http);
        assertThat(SimHttp.errorIn(call(http, write + 1, change()))).isNull();
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().restore(snapshot.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        cluster.replicasOf(1).subList(1, 3).forEach(node -> node.host.crash());
        pass(4);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));

        assertThat(SimHttp.errorIn(call(http, write + 2, change()))).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    @ExpectedToFail
    void aRecoveryThatLosesNothingFailsNoWriter() {
        startProducer();
        SimHttp http = new SimHttp(cluster, "http");
        String write = newHttpWriter(http);
        assertThat(SimHttp.errorIn(call(http, write + 1, change()))).isNull();
        assertThat(produce(0, 0, "kept", 1)).isNull();
        world.await(cluster.operator.writer().put("orders", keyIn(0), "kept"));
        pass(1);
        node(0).host.crash();
        node(1).host.crash();
        pass(4);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        assertThat(values()).hasSize(3);

        List<ErrorCode> errors = Stream.of(SimHttp.errorIn(call(http, write + 2, change())), produce(0, 1, "next", 2))
                .filter(Objects::nonNull)
                .toList();
        world.await(cluster.operator.writer().put("orders", keyIn(0), "new"));

        assertThat(SimHttp.errorIn(call(http, newHttpWriter(http) + 1, change())))
                .isNull();
        makeProducer();
        assertThat(produce(0, 0, "new", 3)).isNull();
        assertThat(values()).hasSize(8 - errors.size());
        assertThat(errors).isSubsetOf(ErrorCode.WRITER_FORGOTTEN, ErrorCode.FENCED);
        assertThat(errors.size()).as("both are told, or neither").isEven();
        assertThat(errors).as(ExpectedToFail.SYMPTOM).isEmpty();
    }

    /** Returns a request that lacks only its number. */
    private String newHttpWriter(SimHttp http) {
        String id = call(http, "POST /v1/tables/orders/writers", "")
                .required("writer")
                .asText();
        return "POST /v1/tables/orders/changes?writer=" + id + "&number=";
    }

    private String change() {
        return "{\"key\":\"%s\",\"value\":\"value\"}".formatted(keyIn(0));
    }

    private void startProducer() {
        start(3, 2, 20, 1);
        makeProducer();
    }

    private void makeProducer() {
        producer = world.await(cluster.operator.call(new NewProducer())).id();
    }

    /** Sends one record, as a client that may have batches under way at every node. */
    private @Nullable ErrorCode produce(int epoch, int sequence, String value, long timestamp) {
        ByteWriter record = new ByteWriter();
        ChangeFormat.writeRecord(
                record, Bytes.utf8(keyIn(1)), 0, Bytes.utf8(value), Bytes.EMPTY, Bytes.EMPTY, timestamp);
        var batch = new ProducerBatch(
                orders.id(),
                0,
                producer,
                epoch,
                sequence,
                1,
                record.view(),
                0,
                new ProducerConnection(connection, Client.OTHER, answered));
        var refusal = world.await(cluster.operator.call(new Produce(0, List.of(batch))))
                .outcomes()
                .get(0)
                .refusal();
        return refusal == null ? null : refusal.code();
    }

    private List<String> values() {
        return read(ReadOptions.feed("orders").untilNow()).stream()
                .map(Change::valueText)
                .toList();
    }

    private JsonNode call(SimHttp http, String request, String body) {
        CompletableFuture<JsonNode> answer = new CompletableFuture<>();
        http.call(request, body, answer::complete);
        return world.await(answer);
    }
}
