package braid.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One small node whose HTTP has several loops. */
final class LargeBodiesTest extends FrontendFixture {
    @Override
    ClusterPlan plan() {
        return ClusterPlan.of(1).withJavaOptions(List.of("-Xms256m", "-Xmx256m", "-XX:ActiveProcessorCount=8"));
    }

    @Test
    void bodiesOfManyChangesThatComeTogetherAreSavedOrRefused() {
        List<String> tables =
                IntStream.range(0, 8).mapToObj(i -> "t".repeat(127) + i).toList();
        tables.forEach(name -> curl.post("/v1/tables", "{\"name\": \"" + name + "\", \"partitions\": 100}")
                .ok());
        String body = IntStream.range(0, 100_000)
                .mapToObj(i -> "{\"key\": \"k" + i + "\", \"value\": \"v\"}")
                .collect(joining("\n"));

        List<CompletableFuture<Integer>> statuses = tables.stream()
                .map(name -> CompletableFuture.supplyAsync(
                        () -> curl.post("/v1/tables/" + name + "/changes", body).status(),
                        task -> new Thread(task).start()))
                .toList();

        assertThat(statuses.stream().map(CompletableFuture::join)).contains(200).isSubsetOf(200, 429, 503);
        assertThat(cluster.running()).containsExactly(0);
    }

    @ParameterizedTest
    @CsvSource({"262000, 413", "39000, 400"})
    void longListsThatComeTogetherAreRefused(int names, int refusal) {
        String body = "{\"name\": \"x\", \"tables\": [" + "\"a\",".repeat(names) + "\"a\"]}";

        List<CompletableFuture<Integer>> statuses = IntStream.range(0, 60)
                .mapToObj(i -> CompletableFuture.supplyAsync(
                        () -> curl.post("/v1/feeds", body).status(), task -> new Thread(task).start()))
                .toList();

        assertThat(statuses.stream().map(CompletableFuture::join))
                .contains(refusal)
                .isSubsetOf(refusal, 429, 503);
        assertThat(cluster.running()).containsExactly(0);
    }
}
