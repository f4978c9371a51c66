package braid.connector;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.postgres.Capture;
import braid.postgres.DatabaseUrl;
import braid.postgres.History;
import braid.postgres.Password;
import braid.postgres.SourceCheck;
import braid.postgres.SourceConfig;
import braid.postgres.SourceException;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.server.ConnectorProvider;
import braid.source.Connector;
import braid.source.Source;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** A node's way to PostgreSQL. All that may block runs on threads of its own, of which an idle node has none. */
public final class PostgresConnector implements Connector {
    private static final int MOST_CHECKS = 64;

    public static final class Provider implements ConnectorProvider {
        @Override
        public Connector open(Context context) {
            return new PostgresConnector(context);
        }
    }

    private interface Check {
        void run(SourceConfig config) throws SQLException;
    }

    private final int node;
    private final SharedBySources shared;
    private final Semaphore checks = new Semaphore(MOST_CHECKS);

    private PostgresConnector(ConnectorProvider.Context context) {
        this.node = context.node();
        this.shared = new SharedBySources(context);
    }

    @Override
    public CompletableFuture<Void> checkNew(SourceSpec spec) {
        return check(spec, SourceCheck::requireNew);
    }

    @Override
    public CompletableFuture<Void> checkSettings(SourceSpec spec, SourceSpec before) {
        return check(spec, config -> SourceCheck.requireReplacing(config, configOf(before, SourceConfig.LAST_EPOCH)));
    }

    @Override
    public CompletableFuture<Void> reach(SourceSpec spec) {
        return check(spec, Capture::heldWalBytes);
    }

    @Override
    public CompletableFuture<Void> requireUnread(SourceSpec spec) {
        return check(spec, History::requireUnread);
    }

    @Override
    public Run start(Source source, boolean afterLoss, Registry registry) {
        return SourceRun.start(source, afterLoss, registry, shared);
    }

    static SourceConfig configOf(SourceSpec spec, long epoch) {
        Password password = !spec.passwordFile().isEmpty()
                ? new Password.InFile(Path.of(spec.passwordFile()))
                : !spec.passwordVariable().isEmpty()
                        ? new Password.InEnvironment(spec.passwordVariable())
                        : new Password.None();
        return new SourceConfig(
                spec.name(), DatabaseUrl.parse(spec.url()), password, spec.tables(), spec.excluded(), epoch);
    }

    static Thread startThread(String name, Runnable work) {
        Thread thread = new Thread(work, name);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    private CompletableFuture<Void> check(SourceSpec spec, Check check) {
        SourceConfig config;
        try {
            config = configOf(spec, SourceConfig.LAST_EPOCH);
        } catch (SourceException | InvalidPathException wrong) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, String.valueOf(wrong.getMessage()));
        }
        if (!checks.tryAcquire()) {
            throw new BraidException(ErrorCode.OVERLOADED, "Node " + node + " is checking many databases.", 500);
        }
        return CompletableFuture.runAsync(() -> run(check, config), work -> startThread("source-check", work))
                .whenComplete((done, failure) -> checks.release());
    }

    private void run(Check check, SourceConfig config) {
        try {
            check.run(config);
        } catch (SQLException | SourceException failure) {
            boolean answered =
                    failure instanceof SourceException fault && fault.kind() == SourceException.Kind.NOT_READY;
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    (answered ? "The database is not ready. " : "Node " + node + " cannot use the database. ")
                            + failure.getMessage());
        }
    }
}
