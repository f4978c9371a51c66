package braid.cli;

import braid.client.BraidClient;
import braid.client.Saved;
import braid.json.Receipt;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.server.Values;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code put} and {@code delete} share. */
abstract class WriteCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table to write to.")
    String table = "";

    @Option(names = "--header", paramLabel = "NAME=VALUE", description = "A header for the change. May be repeated.")
    List<String> headers = new ArrayList<>();

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long to wait for a write while the cluster cannot take it. Default: 60s.")
    String timeout = "60s";

    @Override
    final BraidClient.Builder configure(BraidClient.Builder client) {
        return client.timeout(patience());
    }

    /** Saves one change, and prints where it went. */
    final void write(BraidClient client, String key, @Nullable String value) {
        Duration patience = patience();
        List<Header> parsed = headers.stream().map(WriteCommand::header).toList();
        Saved saved = await(
                client.writer().write(table, Bytes.utf8(key), value == null ? null : Bytes.utf8(value), parsed),
                patience);
        output().print(
                        Receipt.of(table, saved),
                        "Saved in %s, partition %d, sequence %d."
                                .formatted(table, saved.partition(), saved.sequence()));
    }

    final Duration patience() {
        return Values.positiveDuration(timeout);
    }

    static <T> T await(CompletableFuture<T> write, Duration patience) {
        try {
            return write.get(patience.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof BraidException refusal ? refusal : new IllegalStateException(e);
        } catch (TimeoutException | InterruptedException e) {
            throw new BraidException(
                    ErrorCode.TIMED_OUT,
                    "A write was not acknowledged in time, and may or may not be saved. 'braid cluster status' shows"
                            + " what it waits for.",
                    1000);
        }
    }

    private static Header header(String argument) {
        int equals = argument.indexOf('=');
        if (equals < 1) {
            throw invalid("'" + argument + "' is not a header. Write --header NAME=VALUE.");
        }
        return new Header(argument.substring(0, equals), Bytes.utf8(argument.substring(equals + 1)));
    }
}
