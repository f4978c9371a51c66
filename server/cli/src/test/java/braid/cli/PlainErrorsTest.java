package braid.cli;

import static braid.model.ErrorCode.INVALID_ARGUMENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlainErrorsTest {
    @Test
    void aPathThatNoShellHasExpandedIsRefused() {
        Shell shell = new Shell("127.0.0.1:1");

        shell.run("cluster", "down", "--dir=~/braid").failedWith(INVALID_ARGUMENT, "no shell expands");
        shell.run("node", "run", "--config=$HOME/braid.conf").failedWith(INVALID_ARGUMENT, "no shell expands");
    }

    @Test
    void anEmptyTokenFileIsNamed(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("search.token"), "\n");

        new Shell("127.0.0.1:1")
                .run("token", "list", "--token-file", file)
                .failedWith(INVALID_ARGUMENT, "search.token is empty");
    }
}
