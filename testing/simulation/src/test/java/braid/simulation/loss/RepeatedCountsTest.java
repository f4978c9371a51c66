package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.Numbering;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimHttp;
import braid.simulation.Story;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The cluster is recovered from node 2, loses that too, and is recovered from node 0, which has missed all that. Both
 * histories have equally many recoveries, and clients come with what they got in the first.
 */
final class RepeatedCountsTest extends Story {
    private SimHttp http;

    private void recoverFromNodeTwo(Duration clockAhead) {
        start(3, 2, 20, 1);
        put(10);
        http = new SimHttp(cluster, "http");
        call("POST /v1/groups/team/workers", "{\"feed\":\"changes\"}");
        cluster.nodes.forEach(node -> node.host.crash());
        node(2).setClockOffset(clockAhead);
        node(2).restart();
        recoverAll();
    }

    @Test
    void anOffsetOfTheLostHistoryIsRefused() {
        recoverFromNodeTwo(Duration.ZERO);
        put(20);
        Offset lost = end();
        long offset = Numbering.of(lost).offsetAt(lost.changes());

        recoverFromNodeZero();
        put(50);

        Offset end = end();
        assertThat(end.recoveries()).isEqualTo(lost.recoveries());
        long position = world.await(CompletableFuture.completedFuture(end)
                .thenApply(it -> Numbering.of(it).positionOf(offset))
                .exceptionally(unsafe -> Long.MAX_VALUE));
        assertThat(position).isGreaterThan(end.changes());
    }

    /** With the clock ahead, the writer's stamp is above those of the second history. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anHttpWriterOfTheLostHistoryIsToldAndANewOneWrites(int hoursAhead) {
        recoverFromNodeTwo(Duration.ofHours(hoursAhead));
        String writer = newWriter();
        assertThat(SimHttp.errorIn(write(writer, 1))).isNull();

        recoverFromNodeZero();

        assertThat(SimHttp.errorIn(write(writer, 2))).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
        assertThat(SimHttp.errorIn(write(newWriter(), 1))).isNull();
    }

    @Test
    void anHttpWorkerOfTheLostHistoryIsToldAndANewOneReads() {
        recoverFromNodeTwo(Duration.ZERO);
        String worker = newWorker();
        put(20);
        assertThat(SimHttp.errorIn(read(worker))).isNull();

        recoverFromNodeZero();

        assertThat(SimHttp.errorIn(read(worker))).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        assertThat(SimHttp.errorIn(read(newWorker()))).isNull();
    }

    @Test
    void anIdempotentKafkaProducerOfTheLostHistoryIsTold() {
        recoverFromNodeTwo(Duration.ZERO);
        long producer = world.await(cluster.operator.call(new NewProducer())).id();
        assertThat(produce(producer, 0)).isNull();

        recoverFromNodeZero();

        ErrorCode refusal = produce(producer, 1);
        for (int retry = 0; retry < 20 && refusal == ErrorCode.OUT_OF_ORDER; retry++) {
            pass(1);
            refusal = produce(producer, 1);
        }
        assertThat(refusal).isEqualTo(ErrorCode.FENCED);
    }

    /** Both histories have one restore. */
    @Test
    void aKafkaProducerFromBetweenTwoRestoresIsToldInAPartitionThatItBegins() {
        start(3, 2, 20, 1);
        Table others = cluster.createTable("others", 20, "");
        var backup = backUp();
        restore(backup, Duration.ZERO);
        long producer = world.await(cluster.operator.call(new NewProducer())).id();
        assertThat(produce(producer, 0)).isNull();

        restore(backup, Duration.ZERO);

        assertThat(end().changes()).isZero();
        assertThat(produce(others, producer, 0)).isEqualTo(ErrorCode.FENCED);
    }

    private @Nullable ErrorCode produce(long producer, int sequence) {
        return produce(orders, producer, sequence);
    }

    private @Nullable ErrorCode produce(Table table, long producer, int sequence) {
        ByteWriter record = new ByteWriter();
        long now = cluster.operatorHost.loop().wallMicros() / 1000;
        ChangeFormat.writeRecord(record, Bytes.utf8(keyIn(0)), 0, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, now);
        var batch = new ProducerBatch(table.id(), 0, producer, 0, sequence, 1, record.view());
        var refusal = world.await(cluster.operator.call(new Produce(0, List.of(batch))))
                .outcomes()
                .get(0)
                .refusal();
        return refusal == null ? null : refusal.code();
    }

    private void recoverFromNodeZero() {
        node(2).host.crash();
        node(0).restart();
        recoverAll();
    }

    private void recoverAll() {
        pass(4);
        try (BraidClient client = cluster.client(cluster.newHost("operator"))) {
            world.await(ForcedRecovery.ofAll(client.admin()));
        }
    }

    private String newWriter() {
        return call("POST /v1/tables/orders/writers", "").required("writer").asText();
    }

    private JsonNode write(String writer, int number) {
        return call(
                "POST /v1/tables/orders/changes?writer=" + writer + "&number=" + number,
                "{\"key\":\"key\",\"value\":\"value\"}");
    }

    /** The last recovery has stopped the group. */
    private String newWorker() {
        assertThat(SimHttp.errorIn(join())).isEqualTo(ErrorCode.CURSOR_UNSAFE);
        world.await(cluster.client(cluster.newHost("operator")).groups().resume("team"));
        return join().required("worker").asText();
    }

    private JsonNode join() {
        return call("POST /v1/groups/team/workers", "{\"feed\":\"changes\"}");
    }

    private JsonNode read(String worker) {
        return call("GET /v1/feeds/changes/changes?wait=1s&group=team&worker=" + worker, "");
    }

    private JsonNode call(String request, String body) {
        CompletableFuture<JsonNode> answer = new CompletableFuture<>();
        http.call(request, body, answer::complete);
        return world.await(answer);
    }

    private void put(int count) {
        try (BraidClient client = cluster.client(cluster.newHost("application"))) {
            IntStream.range(0, count)
                    .mapToObj(i -> client.writer().put("orders", "key" + i, "value"))
                    .toList()
                    .forEach(world::await);
        }
    }

    private Offset end() {
        return world.await(cluster.operator.call(new FindOffset(changes.id(), 0, Goal.LATEST, 0)));
    }
}
