package braid.cli;

import braid.client.BraidClient;
import braid.client.Saved;
import braid.json.ChangeInput;
import braid.json.ChangeLines;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.Values;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "put",
        description = {
            "Save a value under a key, or a file of changes.",
            "A file has one JSON object a line, with key and value, and optionally headers or \"op\": \"delete\". It is"
                    + " checked whole before anything is saved; a pipe is saved up to its first bad line."
        },
        footer = {
            "  braid put orders order-17 placed --header trace=a1",
            "  braid put orders --file changes.jsonl",
            "  echo '{\"key\": \"order-17\", \"op\": \"delete\"}' | braid put orders --file -"
        })
final class PutCommand extends WriteCommand {
    private static final String STANDARD_INPUT = "-";

    private record Summary(String table, long saved) {}

    @Parameters(index = "1", arity = "0..1", paramLabel = "KEY", description = "The key.")
    @Nullable
    String key;

    @Parameters(index = "2", arity = "0..1", paramLabel = "VALUE", description = "The value.")
    @Nullable
    String value;

    @Option(names = "--file", paramLabel = "FILE", description = "A file of changes, or - for standard input.")
    @Nullable
    String file;

    @Override
    void run(BraidClient client) throws IOException {
        String source = file == null && value == null && STANDARD_INPUT.equals(key) ? key : file;
        if (source == null && key != null && value != null) {
            write(client, key, value);
        } else if (source == null || (file != null && key != null) || !headers.isEmpty()) {
            throw invalid("Give either a KEY and a VALUE, with any --header, or only --file. See 'braid put --help'.");
        } else if (source.equals(STANDARD_INPUT)) {
            load(client, terminal().in());
        } else {
            try (InputStream in = openChecked(Values.path(source))) {
                load(client, in);
            }
        }
    }

    private static InputStream openChecked(Path path) throws IOException {
        if (Files.isDirectory(path) || !Files.isReadable(path)) {
            throw new BraidException(ErrorCode.NOT_FOUND, "There is no file " + path + " that can be read.");
        }
        if (Files.isRegularFile(path)) {
            try (InputStream in = Files.newInputStream(path)) {
                ChangeLines lines = new ChangeLines(in);
                while (lines.next() != null) {}
            } catch (BraidException bad) {
                throw new BraidException(bad.code(), path + ": " + bad.getMessage() + " Nothing was saved.");
            }
        }
        return Files.newInputStream(path);
    }

    private void load(BraidClient client, InputStream in) throws IOException {
        Window window = new Window(patience());
        if (!client.await(client.describe(table)).isTable()) {
            throw invalid("'" + table + "' is a feed, which can only be read. Write to one of its tables.");
        }
        ChangeLines lines = new ChangeLines(in);
        for (ChangeInput change = next(lines, window); change != null; change = next(lines, window)) {
            window.add(client.writer().write(table, change.key(), change.value(), change.headers()), change.bytes());
        }
        window.drainTo(0);
        output().print(new Summary(table, window.saved), "Saved " + changes(window.saved) + " in " + table + ".");
    }

    private static @Nullable ChangeInput next(ChangeLines lines, Window window) throws IOException {
        try {
            return lines.next();
        } catch (BraidException bad) {
            window.drainTo(0);
            throw new BraidException(
                    bad.code(),
                    bad.getMessage()
                            + (window.saved == 0
                                    ? " Nothing was saved."
                                    : " Saved the " + changes(window.saved) + " before it, and no more."));
        }
    }

    private static String changes(long count) {
        return count + (count == 1 ? " change" : " changes");
    }

    /** The writes in flight: fewer than fill the client's buffer, where a write would wait with no timeout. */
    private static final class Window {
        private static final long BYTES = 16 << 20;
        private static final int OVERHEAD_BYTES = 256;

        private record Write(CompletableFuture<Saved> result, int weight) {}

        private final Duration patience;
        private final Queue<Write> writes = new ArrayDeque<>();
        private long weight;
        private long saved;

        Window(Duration patience) {
            this.patience = patience;
        }

        void add(CompletableFuture<Saved> result, int bytes) {
            writes.add(new Write(result, bytes + OVERHEAD_BYTES));
            weight += bytes + OVERHEAD_BYTES;
            drainTo(BYTES);
        }

        void drainTo(long bytes) {
            while (weight > bytes) {
                Write oldest = writes.remove();
                try {
                    await(oldest.result, patience);
                } catch (BraidException refusal) {
                    String progress = " Saved the first " + changes(saved) + ", and perhaps some later ones.";
                    throw new BraidException(
                            refusal.code(), refusal.getMessage() + progress, refusal.retryAfterMillis());
                }
                weight -= oldest.weight;
                saved++;
            }
        }
    }
}
