package braid.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WideGroupTest extends FrontendFixture {
    @Override
    ClusterPlan plan() {
        return ClusterPlan.of(1).withJavaOptions(List.of("-Xms256m", "-Xmx256m"));
    }

    @Test
    void manyRequestsForAGroupOfManyStreamsWaitOrAreRefused() {
        curl.post("/v1/tables", "{\"name\": \"wide\", \"partitions\": 40000, \"streams\": 4096}")
                .ok();
        curl.get("/v1/feeds/wide/changes?group=search&stream=0&wait=0s").ok();

        List<CompletableFuture<Integer>> statuses = IntStream.range(0, 200)
                .mapToObj(i -> CompletableFuture.supplyAsync(
                        () -> curl.get("/v1/groups/search").status(), task -> new Thread(task).start()))
                .toList();

        assertThat(statuses.stream().map(CompletableFuture::join)).contains(200).isSubsetOf(200, 429, 503);
        curl.post(changes, lines(0, 1)).ok();
    }
}
