package braid.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.bench.crew.Crew;
import braid.bench.crew.Share;
import braid.bench.run.MemoryTarget.Change;
import braid.bench.workload.Overrides;
import braid.bench.workload.Workload;
import braid.bench.workload.WorkloadFile;
import braid.local.Ports;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Whole runs against a system in memory: a correct one passes, and each planted fault fails the run. */
@Execution(ExecutionMode.CONCURRENT)
class BenchRunTest {
    private static final String WORKLOAD = """
            {"seed": 1, "nodes": 1, "streams": 4, "tables": {"t": 40}, "warmup_s": 0.2, "measure_s": 1, "writers": 3,
             "loads": [{"table": "t", "rate": 2000, "busy": 40, "keys": 5, "delete_share": 0.1,
                        "value_bytes": {"mean": 100, "sigma": 0.5, "max": 500}}],
             "teams": [{"name": "live", "count": 2, "workers": 2}]}""";
    private static final String REWINDING = """
            teams=[{"name": "r", "count": 1, "workers": 2, "reconnect_every_s": 0.4, "rewind_s": 0.3}]""";
    private static final Observer UNHEARD = new Observer() {
        @Override
        public void onSecond(Second second) {}

        @Override
        public void onEvent(String description) {}
    };

    @Test
    void aCorrectSystemPassesWithEveryKindOfTeam() throws Exception {
        JsonNode report = run(target -> target.refusalsLeft = 20, """
                teams=[{"name": "live", "count": 2, "workers": 2},
                       {"name": "late", "count": 1, "workers": 3, "join_s": 0.9},
                       {"name": "slow", "count": 1, "workers": 1, "max_rate": 100},
                       {"name": "rewinding", "count": 1, "workers": 2,
                        "reconnect_every_s": 0.3, "reconnect_gap_s": 0.05, "rewind_s": 0.4}]""");

        assertThat(report.get("violations")).isEmpty();
        assertThat(report.get("ok").booleanValue()).isTrue();
        long writes = report.at("/writes/acknowledged").asLong();
        long timed = report.at("/writes/acknowledged_ms/count").asLong();
        assertThat(writes).isBetween(2200L, 2600L);
        assertThat(report.at("/teams/live/deliveries").asLong()).isEqualTo(2 * writes);
        assertThat(report.at("/teams/live/wait_ms/count").asLong()).isEqualTo(2 * timed);
        assertThat(report.at("/teams/rewinding/wait_ms/count").asLong()).isEqualTo(timed);
        assertThat(report.at("/teams/late/wait_ms/max").asDouble()).isGreaterThan(850);
        assertThat(report.at("/teams/slow/wait_ms/max").asDouble()).isGreaterThan(850);
        assertThat(report.at("/teams/late/longest_catch_up/changes").asLong()).isPositive();
    }

    @Test
    void aLostChangeFails() throws Exception {
        assertThat(tampered(changes -> changes.remove(10))).contains("got change 12 of log 0 right after change 10");
    }

    @Test
    void aRepeatedChangeFails() throws Exception {
        assertThat(tampered(changes -> changes.add(10, changes.get(10))))
                .contains("got change 11 of log 0 right after change 11");
    }

    @Test
    void swappedChangesFail() throws Exception {
        assertThat(tampered(changes -> Collections.swap(changes, 10, 11)))
                .contains("got change 12 of log 0 right after");
    }

    @Test
    void swappedChangesFailEvenIfTheSystemNumbersThemInOrder() throws Exception {
        assertThat(tampered(changes -> {
                    Change first = changes.get(10);
                    Change second = changes.get(11);
                    changes.set(10, new Change(11, second.key(), second.isDelete(), second.body()));
                    changes.set(11, new Change(12, first.key(), first.isDelete(), first.body()));
                }))
                .contains("got changes of log 0 that differ");
    }

    @Test
    void oneFlippedBitFails() throws Exception {
        assertThat(tampered(changes -> changes.set(10, corrupted(changes.get(10)))))
                .contains("got changes of log 0 that differ");
    }

    @Test
    void aChangeThatNobodyWroteFails() throws Exception {
        assertThat(tampered(changes -> changes.add(new Change(changes.size() + 1, new byte[16], false, new byte[48]))))
                .contains("were acknowledged");
    }

    @Test
    void aCursorThatSkipsAChangeFails() throws Exception {
        assertThat(violations(run(target -> target.resumeSkips = 1, REWINDING))).contains("lost or overtaken");
    }

    @Test
    void aCursorThatExpiresEarlyFails() throws Exception {
        assertThat(violations(run(target -> target.expired = index -> index > 100, "retention_s=5")))
                .contains("its next change was within retention");
    }

    @Test
    void aTeamWhoseNextChangeIsPastRetentionStopsAndIsReported() throws Exception {
        JsonNode report = run(target -> target.expired = index -> index == 0, "retention_s=1", "measure_s=2", """
                teams=[{"name": "late", "count": 1, "workers": 1, "join_s": 1.9}]""");

        assertThat(report.get("violations")).isEmpty();
        assertThat(report.at("/teams/late/expired_at_s/late-0").asDouble()).isGreaterThanOrEqualTo(1.9);
    }

    @Test
    void aRefusedEventIsTriedAgainASecondLater() throws Exception {
        JsonNode report = run(target -> {}, """
                events=[{"at_s": 0.1, "do": "move", "from": 0, "to": 1, "share": 0.5}]""");

        assertThat(report.get("violations")).isEmpty();
        assertThat(report.at("/events/0/refusals").asInt()).isEqualTo(1);
        assertThat(report.at("/events/0/finished_s").asDouble()).isGreaterThanOrEqualTo(1.1);
    }

    @Test
    void threeGeneratorsSendAndCheckTheSameWritesAsOne() throws Exception {
        JsonNode alone = run(target -> {});
        JsonNode crew = runOnThree(target -> {});

        assertThat(crew.get("violations")).isEmpty();
        assertThat(crew.at("/generators/count").asInt()).isEqualTo(3);
        assertThat(crew.at("/generators/wait_error_ms").asDouble()).isPositive();
        assertThat(crew.at("/server_counters/size/at_end").asLong()).isEqualTo(54_321);
        assertThat(crew.at("/server_counters/size/largest_server").asLong()).isEqualTo(50_000);
        assertThat(crew.at("/silent_servers").asInt()).isEqualTo(1);
        for (String field : List.of("/writes/acknowledged", "/teams/live/deliveries", "/teams/live/wait_ms/count")) {
            assertThat(crew.at(field).asLong()).isEqualTo(alone.at(field).asLong());
        }
    }

    @Test
    void threeGeneratorsNoticeACorruptedChange() throws Exception {
        assertThat(violations(runOnThree(planting(changes -> changes.set(10, corrupted(changes.get(10)))))))
                .contains("got changes of log 0 that differ");
    }

    private static Change corrupted(Change change) {
        byte[] body = change.body().clone();
        body[body.length - 1] ^= 1;
        return new Change(change.sequence(), change.key(), change.isDelete(), body);
    }

    /** Holds stream 0 back until it has twenty changes, and from then on shows them with a fault. */
    private static Consumer<MemoryTarget> planting(Consumer<List<Change>> fault) {
        return target -> target.tamper = changes -> {
            if (changes.size() < 20) {
                return List.of();
            }
            fault.accept(changes);
            return changes;
        };
    }

    private static String tampered(Consumer<List<Change>> fault) throws Exception {
        return violations(run(planting(fault)));
    }

    private static String violations(JsonNode report) {
        assertThat(report.get("ok").booleanValue()).isFalse();
        return report.get("violations").toString();
    }

    private static Workload workload(String... fields) {
        return WorkloadFile.parse(WORKLOAD.getBytes(UTF_8), new Overrides(List.of(fields), 1, 1));
    }

    private static JsonNode run(Consumer<MemoryTarget> setUp, String... fields) throws Exception {
        Workload workload = workload(fields);
        try (MemoryTarget target = new MemoryTarget(workload)) {
            setUp.accept(target);
            return BenchRun.conduct(workload, target, Crew.alone(), UNHEARD).json();
        }
    }

    private static JsonNode runOnThree(Consumer<MemoryTarget> setUp) throws Exception {
        Workload workload = workload();
        InetSocketAddress leader = new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.reserveOne());
        ExecutorService threads = Executors.newCachedThreadPool();
        try (MemoryTarget target = new MemoryTarget(workload)) {
            setUp.accept(target);
            List<Callable<Report>> generators = new ArrayList<>();
            for (int index = 0; index < 3; index++) {
                Share share = new Share(index, 3);
                generators.add(() -> {
                    try (Crew crew = Crew.meet(share, leader, workload)) {
                        return BenchRun.conduct(workload, target, crew, UNHEARD);
                    }
                });
            }
            List<Future<Report>> reports = threads.invokeAll(generators);
            assertThat(reports.get(2).get().summary())
                    .isEqualTo(reports.get(0).get().summary());
            return reports.get(0).get().json();
        } finally {
            threads.shutdownNow();
        }
    }
}
