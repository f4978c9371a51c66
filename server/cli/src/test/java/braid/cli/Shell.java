package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.json.Json;
import braid.model.ErrorCode;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Runs command lines in the test's process, as a user with {@code BRAID_SERVER} set would. */
record Shell(String servers) {
    record Result(int exitCode, String out, String err) {
        String succeeded() {
            assertThat(exitCode).as(err).isZero();
            return out;
        }

        List<JsonNode> jsonLines() {
            return succeeded().lines().map(Shell::json).toList();
        }

        void failedWith(ErrorCode code, String... phrases) {
            assertThat(exitCode).as(out).isNotZero();
            assertThat(err).startsWith("error " + code + ": ").hasLineCount(1);
            Arrays.stream(phrases).forEach(phrase -> assertThat(err).contains(phrase));
        }
    }

    Result run(Object... arguments) {
        return pipe("", arguments);
    }

    Result pipe(String input, Object... arguments) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        Terminal terminal = new Terminal(
                new ByteArrayInputStream(input.getBytes(UTF_8)),
                new PrintStream(out, true, UTF_8),
                new PrintStream(err, true, UTF_8),
                Map.of("BRAID_SERVER", servers));
        int exitCode = Braid.run(
                terminal, Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        return new Result(exitCode, out.toString(UTF_8), err.toString(UTF_8));
    }

    static JsonNode json(String text) {
        try {
            return Json.mapper().readTree(text);
        } catch (JsonProcessingException e) {
            throw new AssertionError(text, e);
        }
    }
}
