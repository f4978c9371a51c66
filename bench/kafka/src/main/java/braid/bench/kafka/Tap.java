package braid.bench.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import braid.bench.system.BenchWrite;
import braid.bench.system.Logs;
import braid.bench.system.Sender.Receipt;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Scan;
import braid.model.ChangeFormat;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Supplies what a Kafka acknowledgement lacks and the checker needs: the change's sequence number. It reads the feed,
 * and reports a write as saved once it has been both acknowledged and seen.
 */
final class Tap {
    /** One keeps up with about 600,000 writes a second. */
    private static final int THREADS = 4;

    private static final class Expected implements Callback {
        final Receipt receipt;
        final Logs logs;
        final int table;
        final AtomicInteger missing = new AtomicInteger(2);
        int log;
        long sequence;

        Expected(Receipt receipt, Logs logs, int table) {
            this.receipt = receipt;
            this.logs = logs;
            this.table = table;
        }

        @Override
        public void onCompletion(RecordMetadata saved, @Nullable Exception failure) {
            if (failure == null) {
                arrive();
            } else {
                receipt.onFailed(failure);
            }
        }

        void onSeen(Scan change) {
            log = logs.of(table, change.partition());
            sequence = change.sequence();
            arrive();
        }

        private void arrive() {
            if (missing.decrementAndGet() == 0) {
                receipt.onSaved(log, sequence);
            }
        }
    }

    /** Each body holds its write's id. */
    private final Map<Bytes, Expected> byBody = new ConcurrentHashMap<>();

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    /** Otherwise the feed has other generators' writes too, and the final counts show a write that was saved twice. */
    private final boolean expectsAll;

    Tap(BraidClient client, String feed, boolean expectsAll) {
        this.expectsAll = expectsAll;
        int streams = client.await(client.describe(feed)).streams();
        for (int first = 0; first < Math.min(streams, THREADS); first++) {
            int[] share = IntStream.iterate(first, stream -> stream < streams, stream -> stream + THREADS)
                    .toArray();
            Reader reader = client.reader(ReadOptions.feed(feed).streams(share).firstLayout());
            Thread thread = new Thread(() -> run(reader), "tap");
            thread.setDaemon(true);
            thread.start();
        }
    }

    Callback expect(BenchWrite write, Logs logs, Receipt receipt) {
        Expected expected = new Expected(receipt, logs, write.table());
        byBody.put(Bytes.of(write.body()), expected);
        return expected;
    }

    void onFailure(Consumer<Throwable> listener) {
        var unused = failure.thenAccept(listener);
    }

    private void run(Reader reader) {
        try {
            while (true) {
                Batch batch = reader.poll(Duration.ofSeconds(1));
                for (Scan scan = batch == null ? null : batch.scan(); scan != null && scan.next(); ) {
                    ChangeFormat change = scan.bytes();
                    Bytes body = requireNonNullElseGet(
                            change.value(),
                            () -> requireNonNull(change.headers().get(0).value()));
                    Expected expected = byBody.remove(body);
                    if (expected != null) {
                        expected.onSeen(scan);
                    } else if (expectsAll) {
                        throw new IllegalStateException("A write was saved twice: " + body.text());
                    }
                }
            }
        } catch (RuntimeException e) {
            failure.complete(e);
        }
    }
}
