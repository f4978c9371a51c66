package braid.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * The tables that a survey has found for the first time, and whose {@link FirstChanges} end at its marker: every transaction that is
 * committed later has written to them only while they were published.
 *
 * @param lsn where the log was before the survey
 */
record NewTables(long lsn, Set<Long> oids) {
    static final NewTables NONE = new NewTables(0, Set.of());

    /** The round's marker is also the heartbeat. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final long POLL_MS = 5;

    /** Waits for their writers. A table that was attached later may have had its keys while a sibling had them too. */
    static NewTables await(long lsn, TableSurvey.Result survey, LongPredicate isNew, Database database)
            throws SQLException, InterruptedException {
        List<Long> oids = survey.findings().stream()
                .filter(found ->
                        isNew.test(found.table().oid()) && found.problems().isEmpty())
                .filter(found -> found.top().map(TableSurvey.Top::fromBirth).orElse(true))
                .map(found -> found.table().oid())
                .toList();
        if (oids.isEmpty()) {
            return new NewTables(lsn, Set.of());
        }
        Map<Long, List<Integer>> writers = Visibility.writersOf(oids, database);
        long began = System.nanoTime();
        while (!writers.isEmpty() && System.nanoTime() - began < PATIENCE.toNanos()) {
            Thread.sleep(POLL_MS);
            Snapshot snapshot = database.snapshot();
            writers.values().removeIf(xids -> xids.stream().allMatch(snapshot::sees));
        }
        return new NewTables(
                lsn, oids.stream().filter(oid -> !writers.containsKey(oid)).collect(Collectors.toSet()));
    }
}
