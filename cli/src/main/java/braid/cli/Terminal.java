package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.InputStream;
import java.io.PrintStream;
import java.util.Map;

/** What a command reads and writes, so that a test can run one in its own process. Text is always UTF-8. */
public record Terminal(InputStream in, PrintStream out, PrintStream err, Map<String, String> environment) {
    static Terminal ofProcess() {
        return new Terminal(
                System.in,
                new PrintStream(new FileOutputStream(FileDescriptor.out), false, UTF_8),
                new PrintStream(new FileOutputStream(FileDescriptor.err), false, UTF_8),
                System.getenv());
    }
}
