package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchCommandTest {
    private static final String SMALL = "../../workloads/small.json";

    private final Shell shell = new Shell("");

    @TempDir
    Path folder;

    @Test
    void realNodesPassEveryCheckThroughAKillAMoveAndACut() throws IOException {
        Path file = folder.resolve("report.json");
        Path cluster = folder.resolve("cluster");
        String events = """
                events=[{"at_s": 1, "do": "kill", "nodes": "busiest"},
                        {"at_s": 1.5, "do": "move", "from": 0, "to": 1, "share": 0.5},
                        {"at_s": 2, "do": "restart", "nodes": "down"},
                        {"at_s": 5, "do": "cut", "nodes": [0], "for_s": 1.5}]""";

        Shell.Result result = shell.run(
                "bench",
                SMALL,
                "--time-scale=0.4",
                "--rate-scale=0.2",
                "--set",
                events,
                "--dir",
                cluster,
                "--report",
                file);

        assertThat(result.exitCode()).as(result.out() + result.err()).isZero();
        JsonNode report = Shell.json(Files.readString(file));
        assertThat(report.at("/teams/live/deliveries").asLong())
                .isPositive()
                .isEqualTo(2 * report.at("/writes/acknowledged").asLong());
        assertThat(report.at("/teams/live/wait_ms/p99").asDouble()).isPositive();
        assertThat(report.at("/cores/servers").asDouble()).isPositive();
        assertThat(report.at("/trace/stages").fieldNames())
                .toIterable()
                .containsSubsequence("arrived", "gathered", "encoded", "applied", "merged", "sent", "delivered");
        assertThat(report.at("/cursor_bytes_max").asInt()).isBetween(1, 48);
        assertThat(report.at("/partition_reads/total").asLong()).isPositive();
        assertThat(report.at("/partition_reads/empty").asText()).isEqualTo("0");
        assertThat(cluster).doesNotExist();
    }

    @Test
    void whatCannotWorkIsRefusedBeforeAnythingStarts() {
        shell.run("bench", folder.resolve("none.json")).failedWith(ErrorCode.NOT_FOUND, "none.json");
        shell.run("bench", SMALL, "--report", folder.resolve("absent/report.json"))
                .failedWith(ErrorCode.INVALID_ARGUMENT, "Cannot write the report");
        shell.run("bench", SMALL, "--generators=2").failedWith(ErrorCode.INVALID_ARGUMENT, "--meet-at");
        shell.run("bench", SMALL, "--set", "writers=0")
                .failedWith(ErrorCode.INVALID_ARGUMENT, "writers must be from 1");
    }
}
