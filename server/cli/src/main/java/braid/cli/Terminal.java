package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Map;

/** What a command reads and writes, so that a test can run one in its own process. Text is always UTF-8. */
public record Terminal(InputStream in, PrintStream out, PrintStream err, Map<String, String> environment) {
    static Terminal ofProcess() {
        return new Terminal(
                System.in,
                new PrintStream(new StrictOutput(new FileOutputStream(FileDescriptor.out)), false, UTF_8),
                new PrintStream(new FileOutputStream(FileDescriptor.err), false, UTF_8),
                System.getenv());
    }

    /** A PrintStream hides failures. That suits a reader that has had enough, as head has, but not a full disk. */
    private static final class StrictOutput extends FilterOutputStream {
        StrictOutput(OutputStream out) {
            super(out);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            try {
                out.write(bytes, offset, length);
            } catch (IOException e) {
                if (String.valueOf(e.getMessage()).contains("Broken pipe")) {
                    throw e;
                }
                throw new BraidException(ErrorCode.INTERNAL, "Cannot write the output: " + e.getMessage() + ".");
            }
        }
    }
}
