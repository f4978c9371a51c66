package braid.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.local.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the examples of {@code docs/http.md}, with only the address and the table's name changed. */
final class ManualTest extends DoorFixture {
    @Test
    void curl() throws Exception {
        assumeTrue(Tools.has("curl") && Tools.has("jq"));
        String script = String.join("\n", examples("sh", curl.address(), "orders"));
        assertThat(run("bash", "example.sh", "set -euo pipefail\n" + script))
                .contains("\"value\":\"placed\"", "\"saved\":2", "\"checkpoint\"")
                .doesNotContain("\"error\"");
    }

    @ParameterizedTest
    @CsvSource({"python, python3, example.py", "js, node, example.mjs", "java, java, Orders.java"})
    void aProgramReadsTheWholeFeed(String language, String program, String file) throws Exception {
        assumeTrue(Tools.has(program));
        curl.post(changes, lines(0, 2500)).ok();
        assertThat(run(program, file, examples(language, curl.address(), table).get(0)))
                .hasLineCount(2500)
                .contains("k49", "2499");
    }

    static List<String> examples(String language, String address, String table) throws IOException {
        return Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(Files.readString(Path.of("../docs/http.md")))
                .results()
                .map(block -> block.group(1).replace("127.0.0.1:7401", address).replace("/orders/", "/" + table + "/"))
                .toList();
    }

    private String run(String program, String file, String source) throws IOException, InterruptedException {
        Path output = folder.resolve("output");
        Path errors = folder.resolve("errors");
        int exitCode = new ProcessBuilder(
                        program, Files.writeString(folder.resolve(file), source).toString())
                .redirectOutput(output.toFile())
                .redirectError(errors.toFile())
                .start()
                .waitFor();
        assertThat(exitCode).as(Files.readString(errors)).isZero();
        return Files.readString(output);
    }
}
