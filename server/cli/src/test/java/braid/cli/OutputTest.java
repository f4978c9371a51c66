package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OutputTest {
    private static final String ODD = "x\u001b[2J\nMADE-UP";

    @Test
    void othersTextCanNeitherSteerTheTerminalNorAddARow() {
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        Output output = new Output(new PrintStream(printed, true, UTF_8), false);

        output.print("", Output.table(List.of("WORKER"), List.of(List.of(ODD))));
        output.error(new BraidException(ErrorCode.CONFLICT, ODD));

        assertThat(printed.toString(UTF_8))
                .startsWith("WORKER\nx\\u001b[2J\\nMADE-UP\n")
                .doesNotContain("\u001b");
    }
}
