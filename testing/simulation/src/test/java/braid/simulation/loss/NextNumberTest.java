package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.model.ErrorCode;
import braid.protocol.WriteProtocol.Written;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An HTTP writer may have lost writes though it comes with the number after the last that a recovered shard has of it. */
final class NextNumberTest extends Story {
    private SimHttp http;
    private String write;
    private SimNode survivor;

    @BeforeEach
    void startWriter() {
        start(6, 2, 20, 1);
        survivor = followerOf(1);
        http = new SimHttp(cluster, "http").preferring(leaderOf(0));
        write = "POST /v1/tables/orders/changes?writer="
                + world.await(call("POST /v1/tables/orders/writers", ""))
                        .required("writer")
                        .asText() + "&number=";
    }

    /** A proxy has held the copy since before the writer's retry was acknowledged. */
    @Test
    void aLateCopyOfALostRequestIsNotSavedOverNewerWrites() {
        assertThat(errorOf(1, line("kept"))).isNull();
        pass(1);
        network.isolate(survivor.name());
        assertThat(errorOf(2, line("lost"))).isNull();
        recover();
        world.await(cluster.operator.writer().put("orders", keyIn(1), "newer"));

        ErrorCode answer = errorOf(2, line("lost"));

        assertThat(values()).containsExactly("kept", "newer");
        assertThat(answer).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    @Test
    void aWriterIsToldThatTheLastPartOfItsRequestIsLost() {
        String large = line("v".repeat(600_000));
        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, envelope.message() instanceof Written ? 500_000 : 0));
        CompletableFuture<JsonNode> first = call(write + 1, large + large);
        while (values().isEmpty() && !first.isDone()) {
            world.runFor(10_000);
        }
        world.runFor(100_000);
        network.isolate(survivor.name());
        assertThat(SimHttp.errorIn(world.await(first))).isNull();
        network.intercept(null);
        recover();
        assertThat(values().size()).isOne();

        assertThat(errorOf(2, line("next"))).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    private void recover() {
        cluster.replicasOf(1).stream().filter(node -> node != survivor).forEach(node -> node.host.crash());
        network.blackHoleConnections(survivor.name());
        network.heal();
        pass(3);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
    }

    private String line(String value) {
        return "{\"key\":\"%s\",\"value\":\"%s\"}\n".formatted(keyIn(1), value);
    }

    private List<String> values() {
        return read(ReadOptions.feed("changes").untilNow()).stream()
                .map(Change::valueText)
                .toList();
    }

    private ErrorCode errorOf(int number, String body) {
        return SimHttp.errorIn(world.await(call(write + number, body)));
    }

    private CompletableFuture<JsonNode> call(String request, String body) {
        CompletableFuture<JsonNode> answer = new CompletableFuture<>();
        http.call(request, body, answer::complete);
        return answer;
    }
}
