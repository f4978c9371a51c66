package braid.client;

import static braid.protocol.Arguments.require;

import braid.host.Loop;
import braid.host.Network;
import braid.host.real.NettyLoop;
import braid.host.tls.Credentials;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.WriterFound;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import braid.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to a cluster, for any number of threads.
 *
 * <pre>{@code
 * try (BraidClient braid = BraidClient.connect("localhost:7400");
 *         Reader reader = braid.reader(ReadOptions.feed("orders").untilNow())) {
 *     while (!reader.isFinished()) {
 *         Batch batch = reader.poll(Duration.ofSeconds(1));
 *         if (batch != null) {
 *             batch.forEach(change -> System.out.println(change.keyText()));
 *         }
 *     }
 * }
 * }</pre>
 */
public final class BraidClient implements AutoCloseable {
    public static final String ZONE_VARIABLE = "BRAID_ZONE";

    private static final Logger LOG = LoggerFactory.getLogger(BraidClient.class);

    /** What the builder said of links and writers. Each named writer has its own of both. */
    private record Settings(
            Network network,
            List<String> servers,
            String token,
            String zone,
            Consumer<BraidException> retryListener,
            boolean searchesAddresses,
            long writeBufferBytes,
            boolean waitsWhenFull,
            boolean waitsForDiskSpace) {}

    private final Settings settings;
    private final List<NamedWriter> namedWriters = new ArrayList<>();
    private final @Nullable NettyLoop ownLoop;
    private final long timeoutMicros;
    private final LoopGate gate;
    private final Nodes nodes;
    private final PageRouter switchboard;
    private final Writer writer;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private volatile boolean aborted;

    private BraidClient(Builder builder, Loop loop, Network network, @Nullable NettyLoop ownLoop) {
        this.ownLoop = ownLoop;
        this.timeoutMicros = TimeUnit.MICROSECONDS.convert(builder.timeout);
        this.gate = new LoopGate(loop);
        this.settings = builder.settings(network);
        this.nodes = newNodes(loop);
        this.switchboard = new PageRouter(nodes);
        this.writer = newWriter(nodes);
    }

    private Nodes newNodes(Loop loop) {
        Nodes made = new Nodes(loop, settings.network, settings.servers, settings.token, settings.zone, timeoutMicros);
        made.onRetry(settings.retryListener);
        if (settings.searchesAddresses) {
            AddressSearch.start(made);
        }
        return made;
    }

    private Writer newWriter(Nodes through) {
        return new Writer(gate, through, settings.writeBufferBytes, settings.waitsWhenFull, settings.waitsForDiskSpace);
    }

    /**
     * Returns a client of the cluster that has any of these nodes: {@code host:port,...}. It dials on first use, with the
     * {@linkplain Credentials#from credentials that the environment names}, and the {@linkplain Builder#zone zone} in
     * {@value #ZONE_VARIABLE}.
     */
    public static BraidClient connect(String servers) {
        return builder()
                .servers(servers)
                .credentials(Credentials.from(System.getenv()))
                .zone(System.getenv().getOrDefault(ZONE_VARIABLE, ""))
                .build();
    }

    public static Builder builder() {
        return new Builder();
    }

    /** Returns the client's one writer. */
    public Writer writer() {
        return writer;
    }

    /** Opens a named writer, and waits until no earlier one of its name can save anything. That takes a leader in every shard. */
    public NamedWriter namedWriter(String name) {
        gate.checkMayBlock();
        return gate.await(openNamedWriter(name));
    }

    /** Opens a named writer without waiting. */
    public CompletableFuture<NamedWriter> openNamedWriter(String name) {
        return gate.submit(() -> bidFor(name, false).thenApply(found -> {
            Nodes own = newNodes(nodes.loop);
            own.learn(nodes.known());
            NamedWriter opened = new NamedWriter(name, found, gate, own, newWriter(own), namedWriters::remove);
            namedWriters.add(opened);
            return opened;
        }));
    }

    public NamedWriters namedWriters() {
        return new NamedWriters(this);
    }

    /** Takes a name's next epoch. */
    CompletableFuture<WriterFound> claim(String name, boolean acceptsLoss) {
        return gate.submit(() -> bidFor(name, acceptsLoss));
    }

    private CompletableFuture<WriterFound> bidFor(String name, boolean acceptsLoss) {
        return NamedWriterProtocol.open(name, nodes.loop.random().nextLong(), acceptsLoss, nodes::call);
    }

    /** Opens a reader, and waits until its start is fixed. */
    public Reader reader(ReadOptions options) {
        gate.checkMayBlock();
        return awaitOpen(openReader(options));
    }

    /** Opens a reader without waiting. */
    public CompletableFuture<Reader> openReader(ReadOptions options) {
        return handOver(gate.submit(new ReaderOpener(gate, switchboard, options)::openReader));
    }

    /** Joins a group, and waits until it has. */
    public GroupWorker join(GroupOptions options) {
        gate.checkMayBlock();
        return awaitOpen(joinAsync(options));
    }

    /** Joins a group without waiting. */
    public CompletableFuture<GroupWorker> joinAsync(GroupOptions options) {
        return handOver(gate.submit(() -> GroupWorker.join(gate, switchboard, options)));
    }

    public Groups groups() {
        return new Groups(this);
    }

    public Tokens tokens() {
        return new Tokens(this);
    }

    /** Looks up a table or a feed. */
    public CompletableFuture<Feed> describe(String name) {
        return call(new Describe(name)).thenApply(Described::feed);
    }

    public Admin admin() {
        return new Admin(this);
    }

    /** Sends a request to any node, and after a passing failure again to others, so it must be safe to repeat. */
    public <R extends Message> CompletableFuture<R> call(Request<R> request) {
        return gate.submit(() -> nodes.call(request));
    }

    CompletableFuture<Optional<String>> answerAt(String address) {
        return gate.submit(() -> nodes.answerAt(address));
    }

    Loop loop() {
        return nodes.loop;
    }

    /** Gives the outcome of work that would wait for ever, or {@code TIMED_OUT} once the client's timeout is over. */
    <T extends @Nullable Object> CompletableFuture<T> inTime(CompletableFuture<T> work, String problem) {
        return gate.submit(() -> {
            CompletableFuture<T> result = work.copy();
            Loop.Timer timer = nodes.loop.schedule(
                    timeoutMicros,
                    () -> result.completeExceptionally(new BraidException(ErrorCode.TIMED_OUT, problem)));
            return result.whenComplete((value, failure) -> timer.cancel());
        });
    }

    /** Returns when a call that begins now times out, by the loop's clock. */
    long deadlineMicros() {
        return nodes.loop.nowMicros() + nodes.timeoutMicros;
    }

    boolean hasPassed(long deadlineMicros) {
        return nodes.loop.nowMicros() >= deadlineMicros;
    }

    /** Waits for a result of this client, and throws a failure as the {@link BraidException} that it is. */
    public <T> T await(CompletableFuture<T> result) {
        return gate.await(result);
    }

    /**
     * Takes no more writes, gives the unsaved ones up to the timeout to finish, and then ends everything. On the loop it
     * cannot wait, and does what {@link #abort()} does.
     *
     * @throws BraidException {@code CLOSED} if any of those writes was not saved
     */
    @Override
    public void close() {
        if (aborted || !gate.mayBlock()) {
            abort();
            return;
        }
        boolean settled = writer.finish(closedError())
                .handle((saved, failure) -> true)
                .completeOnTimeout(false, timeoutMicros, TimeUnit.MICROSECONDS)
                .join();
        abort();
        stopped.completeOnTimeout(null, timeoutMicros, TimeUnit.MICROSECONDS).join();
        if (!settled) {
            throw new BraidException(
                    ErrorCode.CLOSED,
                    "The client closed with writes that were not acknowledged in time, and may or may not be saved.");
        }
        BraidException failure = writer.failureSinceClosing();
        if (failure != null) {
            throw new BraidException(
                    ErrorCode.CLOSED, "The client closed with writes that have failed. " + failure.getMessage());
        }
    }

    /** Ends everything without waiting, as a crash would. Unsaved writes fail, and workers do not leave their groups. */
    public void abort() {
        aborted = true;
        gate.execute(() -> stop(closedError()));
    }

    /** Closes a source that opens after its caller has cancelled or timed out, since nobody else could. */
    private static <T extends Source> CompletableFuture<T> handOver(CompletableFuture<T> opening) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var unused = opening.whenComplete((source, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (!result.complete(source)) {
                source.close();
            }
        });
        return result;
    }

    /** Does the same for a caller that is interrupted. */
    private <T extends Source> T awaitOpen(CompletableFuture<T> opening) {
        try {
            return gate.await(opening);
        } catch (BraidException failure) {
            var unused = opening.thenAccept(Source::close);
            throw failure;
        }
    }

    private static BraidException closedError() {
        return new BraidException(ErrorCode.CLOSED, "The client was closed.");
    }

    private void stop(BraidException reason) {
        if (stopped.isDone()) {
            return;
        }
        writer.close(reason);
        List.copyOf(namedWriters).forEach(named -> named.stop(reason));
        switchboard.close(reason);
        nodes.close(reason);
        gate.close(reason);
        stopped.complete(null);
        if (ownLoop != null) {
            ownLoop.close();
        }
    }

    private void onBug(Throwable bug) {
        LOG.error("The client has stopped", bug);
        stop(new BraidException(ErrorCode.INTERNAL, "The client has stopped because of a bug: " + bug));
    }

    /** The settings of a client. */
    public static final class Builder {
        private Consumer<BraidException> retryListener = refusal -> {};
        private List<String> servers = List.of();
        private Credentials credentials = Credentials.NONE;
        private String token = "";
        private String zone = "";
        private Duration timeout = Duration.ofSeconds(15);
        private long writeBufferBytes = 64 << 20;
        private boolean waitsWhenFull = true;
        private boolean waitsForDiskSpace = true;
        private boolean searchesAddresses = true;
        private @Nullable Loop loop;
        private @Nullable Network network;

        private Builder() {}

        /** Names any of the cluster's nodes: {@code host:port,...}. */
        public Builder servers(String addresses) {
            servers = Addresses.parse(addresses);
            return this;
        }

        public Builder servers(List<String> addresses) {
            return servers(String.join(",", addresses));
        }

        /** Connects to a secured cluster. A {@linkplain #loop shared loop} must be made with their network. */
        public Builder credentials(Credentials given) {
            credentials = given;
            return token(given.token());
        }

        /** Sets the token alone, for a {@linkplain #loop shared loop} whose network has TLS. */
        public Builder token(String credential) {
            token = credential;
            return this;
        }

        /**
         * Names the zone that the client runs in, as the nodes' {@code zone} setting does. It then reads from nodes
         * there, and from others only while those fail or if the zone has none.
         */
        public Builder zone(String name) {
            zone = name;
            return this;
        }

        /** Sets how long a request is retried; 15 s by default. Writes and open readers retry for ever. */
        public Builder timeout(Duration retryFor) {
            require(!retryFor.isNegative(), "The timeout cannot be negative.");
            timeout = retryFor.compareTo(Duration.ofDays(365)) < 0 ? retryFor : Duration.ofDays(365);
            return this;
        }

        /** Tells a listener why a request, such as the opening of a reader, is tried again. It must not block or throw. */
        public Builder onRetry(Consumer<BraidException> listener) {
            retryListener = listener;
            return this;
        }

        /** Bounds the writes that are not saved yet; 64 MiB by default. One shard may take half. */
        public Builder writeBufferBytes(long bytes) {
            require(bytes > 0, "The buffer must have a positive size.");
            writeBufferBytes = bytes;
            return this;
        }

        /** Makes a write throw {@code OVERLOADED} when the buffer is full, instead of waiting. */
        public Builder refuseWhenFull() {
            waitsWhenFull = false;
            return this;
        }

        /** Makes a write fail with {@code DISK_FULL} when its shard has no room, instead of waiting for some. */
        public Builder failOnFullDisk() {
            waitsForDiskSpace = false;
            return this;
        }

        /** Keeps the client from looking for other nodes when it has lost one, for a token that only the named ones know. */
        public Builder withoutAddressSearch() {
            searchesAddresses = false;
            return this;
        }

        /** Runs the client on a loop that the caller owns and may share, instead of on a thread of its own. */
        public Builder loop(Loop shared, Network itsNetwork) {
            loop = shared;
            network = itsNetwork;
            return this;
        }

        private Settings settings(Network used) {
            return new Settings(
                    used,
                    servers,
                    token,
                    zone,
                    retryListener,
                    searchesAddresses,
                    writeBufferBytes,
                    waitsWhenFull,
                    waitsForDiskSpace);
        }

        public BraidClient build() {
            require(!servers.isEmpty(), "Name at least one node of the cluster.");
            if (loop != null && network != null) {
                return new BraidClient(this, loop, network, null);
            }
            if (!token.isEmpty() && credentials.equals(Credentials.NONE)) {
                throw Credentials.onlyOverTls();
            }
            CompletableFuture<BraidClient> built = new CompletableFuture<>();
            NettyLoop own = new NettyLoop(
                    "braid-client", credentials.network(), bug -> built.join().onBug(bug));
            built.complete(new BraidClient(this, own, own.network(), own));
            return built.join();
        }
    }
}
