package braid.connector;

import static braid.connector.PostgresConnector.configOf;

import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.host.tls.Secrets;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Token;
import braid.postgres.Capture;
import braid.postgres.SourceConfig;
import braid.postgres.SourceException;
import braid.postgres.Table;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.protocol.SourceProtocol.SourceState;
import braid.source.Connector;
import braid.source.Source;
import braid.wire.Bytes;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does what one revision of a source wishes. After a failure it starts over from the last checkpoint, in a new epoch. */
final class SourceRun implements Connector.Run {
    private static final Logger LOG = LoggerFactory.getLogger(SourceRun.class);
    private static final Duration RETRY = Duration.ofSeconds(1);
    private static final Duration RETRY_AFTER_A_MOVE = Duration.ofMillis(20);

    private static final String AFTER_LOSS =
            "Braid was restored, or recovered by force. A repair cannot delete a row that Braid"
                    + " has lost, so empty each copy that may have one, and fill it from a snapshot.";

    private final Source source;
    private final SourceSpec spec;
    private final boolean afterLoss;
    private final Connector.Registry registry;
    private final SharedBySources shared;
    private final RunStatus status;
    private final String secret = Secrets.newToken();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();

    private SourceRun(Source source, boolean afterLoss, Connector.Registry registry, SharedBySources shared) {
        this.source = source;
        this.spec = source.spec();
        this.afterLoss = afterLoss;
        this.registry = registry;
        this.shared = shared;
        this.status = new RunStatus(spec);
    }

    static SourceRun start(Source source, boolean afterLoss, Connector.Registry registry, SharedBySources shared) {
        SourceRun run = new SourceRun(source, afterLoss, registry, shared);
        Thread worker = PostgresConnector.startThread("source-" + source.name(), run::work);
        Thread watcher = PostgresConnector.startThread("source-" + source.name() + "-slot", run.status::watchSlot);
        var unused = run.stopped.thenRun(() -> List.of(worker, watcher).forEach(Thread::interrupt));
        return run;
    }

    @Override
    public SourceProgress progress() {
        return status.progress();
    }

    @Override
    public CompletableFuture<Void> backfill(List<String> names) {
        Capture capture = status.runningCapture();
        List<CompletableFuture<Void>> accepted =
                status.tablesCalled(names).stream().map(capture::backfill).toList();
        return Futures.all(accepted)
                .thenAccept(all -> {})
                .exceptionallyCompose(ended -> Futures.refused(ErrorCode.BUSY, "The source is starting over."));
    }

    @Override
    public List<Bytes> spellingsOf(String table, Bytes key, boolean isSourced) {
        List<Table> followed = status.tablesWrittenTo(table);
        return isSourced || !followed.isEmpty() ? KeySpellings.of(key, followed) : List.of();
    }

    @Override
    public void stop() {
        stopped.complete(null);
    }

    private void work() {
        try {
            for (Duration pause = attempt(); pause != null; pause = attempt()) {
                Thread.sleep(pause.toMillis());
            }
        } catch (InterruptedException e) {
            LOG.debug("Source {} has left this node", spec.name());
        }
    }

    /** Returns the pause before the next attempt, or null if none could do more. */
    private @Nullable Duration attempt() throws InterruptedException {
        try {
            registry.claim(Token.hashOf(secret)).get();
            BraidClient client = shared.openClient(secret);
            try {
                doAsWished(client);
                return null;
            } finally {
                client.abort();
            }
        } catch (SQLException | ExecutionException | RuntimeException failure) {
            return stopped.isDone() ? null : after(Futures.cause(failure));
        }
    }

    private @Nullable Duration after(Throwable failure) {
        if (Futures.isRefusal(failure, ErrorCode.WRITER_FORGOTTEN) || Futures.isRefusal(failure, ErrorCode.FENCED)) {
            status.set(SourceState.STARTING, "");
            return Futures.isRefusal(failure, ErrorCode.FENCED) ? RETRY : RETRY_AFTER_A_MOVE;
        }
        boolean needsRepair = failure instanceof SourceException fault && fault.needsRepair();
        boolean isExpected = failure instanceof SourceException
                || failure instanceof SQLException
                || failure instanceof BraidException;
        String problem = isExpected ? String.valueOf(failure.getMessage()) : "This is a bug in Braid: " + failure;
        if (status.set(needsRepair ? SourceState.NEEDS_REPAIR : SourceState.FAILING, problem)) {
            LOG.warn("Source {} has stopped: {}", spec.name(), problem, isExpected ? null : failure);
        }
        return needsRepair ? null : RETRY;
    }

    private void doAsWished(BraidClient client) throws SQLException, InterruptedException {
        String writerName = spec.writerName();
        if (source.wish() == Source.Wish.DROP) {
            Capture.drop(configOf(spec, SourceConfig.LAST_EPOCH));
            client.await(client.namedWriters().drop(writerName));
            status.set(SourceState.DROPPED, "");
            return;
        }
        try (NamedWriter writer = open(client)) {
            TableSink sink = new TableSink(client, writer, source, registry, shared, status::onSaved);
            sink.load().ifPresent(status::onLoaded);
            if (source.wish() == Source.Wish.PAUSE) {
                status.set(SourceState.PAUSED, "");
            } else {
                capture(sink, writer);
            }
        }
    }

    /** Marks above a new generation, as another program could leave under release 0.7.0, would hide all that follows a repair. */
    private NamedWriter open(BraidClient client) {
        NamedWriter writer = client.namedWriter(spec.writerName());
        if (afterLoss
                || Positions.decode(writer.highestPosition()).generation() < writer.epoch()
                || TableSink.hasBegun(writer, source)) {
            return writer;
        }
        writer.close();
        client.await(client.namedWriters().drop(spec.writerName()));
        return client.namedWriter(spec.writerName());
    }

    private void capture(TableSink sink, NamedWriter writer) throws SQLException, InterruptedException {
        SourceConfig config = configOf(spec, writer.epoch());
        if (afterLoss || (sink.hasBegun() && writer.hasLostHistory())) {
            throw SourceException.historyLost(AFTER_LOSS);
        }
        if (!sink.hasBegun()) {
            Capture.begin(config, sink, writer.epoch());
        }
        Capture capture = new Capture(config, sink, shared.memory());
        status.onCapturing(capture);
        try {
            capture.run();
        } catch (SourceException stop) {
            sink.flush();
            throw stop;
        }
    }
}
