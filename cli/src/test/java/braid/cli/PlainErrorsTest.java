package braid.cli;

import static braid.model.ErrorCode.INVALID_ARGUMENT;

import org.junit.jupiter.api.Test;

class PlainErrorsTest {
    @Test
    void aPathThatNoShellHasExpandedIsRefused() {
        Shell shell = new Shell("127.0.0.1:1");

        shell.run("cluster", "down", "--dir=~/braid").failedWith(INVALID_ARGUMENT, "no shell expands");
        shell.run("node", "run", "--config=$HOME/braid.conf").failedWith(INVALID_ARGUMENT, "no shell expands");
    }
}
