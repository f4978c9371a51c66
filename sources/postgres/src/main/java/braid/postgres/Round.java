package braid.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Queries that run beside the stream and end by writing a marker. Their result takes effect when the marker comes
 * through the slot. A round that asks for nothing is a heartbeat, which lets the slot move while the tables are quiet.
 *
 * @param marker text that no other round uses
 */
record Round(String marker, boolean survey, Optional<Chunk.Request> request) {
    /**
     * What a round has found.
     *
     * @param chunk empty if none was asked for, or it could not be read yet
     * @param outdated whether that was because its table has been altered
     */
    record Result(
            Optional<List<TableSurvey.Finding>> findings,
            Optional<Chunk> chunk,
            boolean outdated,
            Snapshot snapshot,
            long markerXid) {}

    Round withoutRequest() {
        return new Round(marker, survey, Optional.empty());
    }

    Result run(Database database, SourceConfig source, FetchSizes sizes) throws SQLException {
        TableSurvey tables = new TableSurvey(database, source);
        Optional<List<TableSurvey.Finding>> findings = survey ? Optional.of(tables.publishAll()) : Optional.empty();
        database.connection().setAutoCommit(false);
        // The lock lasts until the marker is committed, so no TRUNCATE or migration comes between it and the chunk.
        boolean current = request.isPresent()
                && lock(database, request.get().table())
                && tables.isCurrent(request.get().table());
        Snapshot snapshot = database.snapshot();
        Optional<Chunk> chunk =
                current && request.get().demand().isMetFor(request.get().table(), snapshot, database)
                        ? Optional.of(Chunk.read(database, request.get(), sizes))
                        : Optional.empty();
        String emit = "SELECT pg_current_xact_id(), pg_logical_emit_message(true, ?, ?::text)";
        long xid = database.row(emit, row -> row.getLong(1), source.slot(), marker);
        database.connection().commit();
        database.connection().setAutoCommit(true);
        return new Result(findings, chunk, request.isPresent() && !current, snapshot, xid);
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
