package braid.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.ReadOptions;
import braid.client.Source;
import braid.client.Start;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Writes the numbers 1, 2, 3 and so on to each key of a table, and checks that a reader and a group get each once and in order. */
final class NumberedLoad implements AutoCloseable {
    private static final String TABLE = "numbers";
    private static final int KEYS = 200;
    private static final String PADDING = " " + "padding".repeat(30);
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final long PAUSE_MILLIS = 10;

    private final String servers;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<BraidClient> clients = new ArrayList<>();
    private final List<Future<?>> tasks = new ArrayList<>();
    private final AtomicInteger rounds = new AtomicInteger();
    private volatile boolean isStopping;
    private volatile boolean isWritten;

    NumberedLoad(String servers) {
        this.servers = servers;
        BraidClient writer = connect();
        writer.await(writer.admin().createTable(TABLE, 100));
        startReader();
        startReading(client -> client.join(GroupOptions.of("team", TABLE).startingAt(Start.earliest())), false);
        start(() -> write(writer));
    }

    /** Starts another reader, from the first change. */
    void startReader() {
        startReading(client -> client.reader(ReadOptions.feed(TABLE).wholeFeed().from(Start.earliest())), true);
    }

    /** Waits until more writes are acknowledged, and throws if a client has failed. */
    void awaitProgress() throws InterruptedException, ExecutionException {
        for (int goal = rounds.get() + 20; rounds.get() < goal; Thread.sleep(PAUSE_MILLIS)) {
            for (Future<?> task : tasks) {
                if (task.isDone()) {
                    task.get();
                }
            }
        }
    }

    /** Stops writing, and waits until all readers have everything. */
    void verify() throws InterruptedException, ExecutionException {
        isStopping = true;
        for (Future<?> task : tasks) {
            task.get();
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        clients.forEach(BraidClient::abort);
    }

    private boolean write(BraidClient client) throws InterruptedException {
        try {
            while (!isStopping) {
                String value = (rounds.get() + 1) + PADDING;
                client.await(CompletableFuture.allOf(IntStream.range(0, KEYS)
                        .mapToObj(key -> client.writer().put(TABLE, Integer.toString(key), value))
                        .toArray(CompletableFuture<?>[]::new)));
                rounds.incrementAndGet();
                Thread.sleep(PAUSE_MILLIS);
            }
            return true;
        } finally {
            isWritten = true;
        }
    }

    private void startReading(Function<BraidClient, Source> open, boolean isExact) {
        Source source = open.apply(connect());
        start(() -> read(source, isExact));
    }

    /** A group whose coordinator has changed may go back to its checkpoint, but never skips. */
    private boolean read(Source source, boolean isExact) {
        int[] last = new int[KEYS];
        while (!isWritten || IntStream.of(last).anyMatch(number -> number < rounds.get())) {
            Batch batch = source.poll(Duration.ofMillis(100));
            for (Change change : batch == null ? List.<Change>of() : batch.changes()) {
                int key = Integer.parseInt(change.keyText());
                int number = Integer.parseInt(requireNonNull(change.valueText()).replace(PADDING, ""));
                assertThat(number)
                        .as("the next number of key %d", key)
                        .isBetween(isExact ? last[key] + 1 : 1, last[key] + 1);
                last[key] = Math.max(last[key], number);
            }
        }
        return true;
    }

    private void start(Callable<?> task) {
        tasks.add(threads.submit(task));
    }

    private BraidClient connect() {
        BraidClient client =
                BraidClient.builder().servers(servers).timeout(PATIENCE).build();
        clients.add(client);
        return client;
    }
}
