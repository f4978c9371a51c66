package braid.postgres;

import java.sql.SQLException;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Queries that run beside the stream and end by writing a marker. Their result takes effect when the marker comes
 * through the slot. A round that asks for nothing is a heartbeat, which lets the slot move while the tables are quiet.
 *
 * @param marker text that no other round uses
 * @param isNew tells by its OID whether a table may have been made since the last survey
 */
record Round(String marker, boolean survey, LongPredicate isNew, Optional<Chunk.Request> request, int clusterVersion) {
    /**
     * What a round has found.
     *
     * @param chunk empty if none was asked for, or it could not be read yet
     * @param outdated whether that was because its table has been altered
     * @param failure the server's refusal, if that was why
     */
    record Result(
            Optional<TableSurvey.Result> survey,
            NewTables newTables,
            Optional<Chunk.Request> request,
            Optional<Chunk> chunk,
            boolean outdated,
            Optional<String> failure,
            Snapshot snapshot,
            long markerXid) {}

    Round withoutRequest() {
        return new Round(marker, survey, isNew, Optional.empty(), clusterVersion);
    }

    Result run(Database database, SourceConfig source, FetchSizes sizes) throws SQLException, InterruptedException {
        TableSurvey tables = new TableSurvey(database, source);
        Optional<TableSurvey.Result> findings = Optional.empty();
        NewTables newTables = NewTables.NONE;
        if (survey) {
            long lsn = database.currentLsn();
            findings = Optional.of(new Publisher(database, source).publishAll(clusterVersion));
            newTables = NewTables.await(lsn, findings.get(), isNew, database);
        }
        database.connection().setAutoCommit(false);
        // The lock lasts until the marker is committed, so no TRUNCATE or migration comes between it and the chunk.
        boolean current = request.isPresent()
                && lock(database, request.get().table())
                && tables.isCurrent(request.get().table());
        Snapshot snapshot = database.snapshot();
        Optional<Chunk> chunk = Optional.empty();
        Optional<String> failure = Optional.empty();
        if (current && request.get().demand().isMetFor(request.get().table(), snapshot, database)) {
            try {
                chunk = Optional.of(Chunk.read(database, request.get(), sizes));
            } catch (SQLException e) {
                if (database.connection().isClosed() || e instanceof FetchSizes.Shrunk) {
                    throw e;
                }
                database.connection().rollback();
                failure = Optional.of(String.valueOf(e.getMessage()));
            }
        }
        String emit = "SELECT pg_current_xact_id(), pg_logical_emit_message(true, ?, ?::text)";
        long xid = database.row(emit, row -> row.getLong(1), source.slot(), marker);
        database.connection().commit();
        database.connection().setAutoCommit(true);
        return new Result(findings, newTables, request, chunk, request.isPresent() && !current, failure, snapshot, xid);
    }

    private static boolean lock(Database database, Table table) throws SQLException {
        try {
            database.execute("LOCK TABLE ONLY " + table.id() + " IN ACCESS SHARE MODE NOWAIT");
            return true;
        } catch (SQLException e) {
            if (!Migrations.gotInTheWay(e)) {
                throw e;
            }
            database.connection().rollback();
            return false;
        }
    }
}
