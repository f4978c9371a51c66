package braid.http;

import static braid.model.ErrorCode.CONFLICT;
import static braid.model.ErrorCode.FENCED;
import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static braid.model.ErrorCode.WRITER_FORGOTTEN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class NamedWriteTest extends FrontendFixture {
    @Test
    void aSuccessorOnAnotherNodeSavesOnlyWhatIsNew() {
        String first = open().get("epoch").asText();
        write(curl, first, "", 0, 100).ok();
        JsonNode retried = write(node(1), first, "", 0, 100).ok();
        assertThat(retried.toString()).isEqualTo("{\"saved\":0,\"dropped\":100,\"position\":\"1099\"}");

        JsonNode second = open();
        assertThat(second.get("position").asText()).isEqualTo("1099");
        assertThat(second.get("state").asText()).isEqualTo("to 100");
        assertThat(second.get("lost_history").asBoolean()).isFalse();
        write(curl, first, "1099", 100, 200).isRefusal(409, FENCED, "opened again");
        assertThat(write(node(2), second.get("epoch").asText(), "1049", 50, 150)
                        .ok()
                        .get("saved")
                        .asInt())
                .isEqualTo(50);

        assertThat(saved()).containsExactlyInAnyOrderElementsOf(numbers(0, 150));
    }

    @Test
    void aRequestThatFillsSeveralBatchesOfOneShardIsSavedWhole() {
        String value = "v".repeat(600_000);
        String body = IntStream.range(1, 5)
                .mapToObj(i -> "{\"position\":\"" + i + "\",\"key\":\"k\",\"value\":\"" + value + "\"}\n")
                .collect(Collectors.joining());
        String path = changes + "?as=" + table + "&after=&epoch="
                + open().get("epoch").asText();

        assertThat(curl.post(path, body).ok().get("saved").asInt()).isEqualTo(4);
        assertThat(curl.post(path, body).ok().get("dropped").asInt()).isEqualTo(4);
    }

    @Test
    void aRequestThatLeavesAGapOrIsMalformedSavesNothing() {
        String epoch = open().get("epoch").asText();
        String path = changes + "?as=" + table + "&after=&epoch=" + epoch;
        String nine = "{\"position\":9,\"key\":\"k\",\"value\":\"v\"}\n";

        write(curl, epoch, "1009", 10, 20).isRefusal(409, CONFLICT, "Send the changes after it first");
        curl.post(path, nine + nine.replace("9", "10")).isRefusal(400, INVALID_ARGUMENT, "leading zeros");
        curl.post(path, nine.replace("9", '"' + "9".repeat(65) + '"')).isRefusal(400, INVALID_ARGUMENT, "64 bytes");
        curl.post(path, nine + lines(0, 1)).isRefusal(400, INVALID_ARGUMENT, "Line 2");
        curl.post(changes, nine).isRefusal(400, INVALID_ARGUMENT, "Only a named writer");
        curl.post(changes + "?as=" + table, nine).isRefusal(400, INVALID_ARGUMENT, "epoch and after");
        curl.post(path + "x", nine).isRefusal(400, INVALID_ARGUMENT, "Not an epoch");
        curl.post("/v1/writers/-a/open", "").isRefusal(400, INVALID_ARGUMENT, "A name has");

        assertThat(saved()).isEmpty();
    }

    @Test
    void aDroppedNameIsNoLongerListedOrWritten() {
        String epoch = open().get("epoch").asText();
        assertThat(curl.get("/v1/writers").ok().findValuesAsText("name")).contains(table);

        curl.send("DELETE", "/v1/writers/" + table, "").ok();

        assertThat(curl.get("/v1/writers").ok().findValuesAsText("name")).doesNotContain(table);
        write(curl, epoch, "", 0, 1).isRefusal(410, WRITER_FORGOTTEN, "dropped");
    }

    @Test
    void theManualsScriptRuns() throws Exception {
        try (Script script = Script.start("sh", "set -euo pipefail\n" + example("sh"), folder)) {
            assertThat(String.join("\n", script.succeeds()))
                    .contains("\"saved\":2", "\"position\":\"0042\",\"state_bytes\":0", "\"dropped\":\"")
                    .doesNotContain("\"error\"");
        }
    }

    @Test
    void theManualsProgramSavesEachRowOnceOverTwoRuns() throws Exception {
        Path program = Files.writeString(folder.resolve("Copy.java"), """
                import braid.client.*;
                import braid.protocol.NamedWriterProtocol.Checkpoint;
                import braid.wire.Bytes;
                import java.util.*;
                class Copy { public static void main(String[] servers) {
                    TreeMap<String, String> source = new TreeMap<>();
                    try (BraidClient braid = BraidClient.connect(servers[0])) {
                        for (String id : List.of("0", "1")) {
                            source.put(id, id);
                            %s
                }}}}
                """.formatted(example("java")));
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String command = "'%s' -cp '%s' '%s' %s"
                .formatted(java, System.getProperty("java.class.path"), program, cluster.servers());
        try (Script script = Script.start("sh", command, folder)) {
            script.succeeds();
        }
        assertThat(saved()).containsExactly("0", "1");
    }

    private String example(String language) throws IOException {
        return Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(Files.readString(Path.of("../../docs/named-writers.md")))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1)
                .replace("127.0.0.1:7401", curl.address())
                .replace("orders", table);
    }

    private JsonNode open() {
        return curl.post("/v1/writers/" + table + "/open", "").ok();
    }

    private Curl.Reply write(Curl node, String epoch, String after, int from, int to) {
        return node.post(
                changes + "?as=" + table + "&epoch=" + epoch + "&after=" + after + "&state=to+" + to,
                IntStream.range(from, to)
                        .mapToObj(i -> "{\"position\":\"" + (1000 + i) + "\","
                                + lines(i, i + 1).substring(1))
                        .collect(Collectors.joining()));
    }
}
