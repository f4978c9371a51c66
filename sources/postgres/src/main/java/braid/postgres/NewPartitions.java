package braid.postgres;

import braid.postgres.TableSurvey.Finding;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides what becomes of the rows of a table that no survey has found yet. PostgreSQL sends a new partition's rows because its
 * root is published, but does not name that root. The catalog does, though it can say otherwise when the rows are sent again. So
 * each decision is added to the last checkpoint, and saved, before any row is passed on or left out.
 */
record NewPartitions(Database catalog, SourceConfig source, Checkpoints checkpoints, Continuity continuity) {
    /** How long all tables wait for a commit that was sent to become visible, as it does once a standby has it. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final long POLL_MS = 5;

    /** Returns the partition, if it can be adopted. Otherwise it tells the tracker that the table's rows are left out. */
    Optional<Table> decide(
            PgOutput.Relation relation, int xid, Collection<Table> captured, Set<String> takenIds, DoubtTracker doubts)
            throws SQLException, InterruptedException {
        List<Table> ofPublishedRoots =
                captured.stream().filter(table -> table.rootMembership() != 0).toList();
        // Until the history is proved, the rows are sent again, and every decision that let some pass is in the
        // checkpoint.
        if (ofPublishedRoots.isEmpty() || !continuity.isProved()) {
            doubts.onSkipped(relation.oid(), new Doubts.Skip(xid, null));
            return Optional.empty();
        }
        Optional<Finding> found = lookUp(relation.oid(), xid);
        Optional<Table> adopted = found.filter(
                        it -> !takenIds.contains(it.table().id()))
                .filter(it -> isSurelyOfItsRoot(it, ofPublishedRoots))
                .map(it -> it.table().withMembership(0));
        checkpoints.awaitAll();
        Checkpoint saved = checkpoints.saved();
        if (adopted.isPresent()) {
            Map<String, Table> more = new HashMap<>(saved.tables());
            more.put(adopted.get().id(), adopted.get());
            checkpoints.save(saved.withTables(Map.copyOf(more)));
        } else {
            boolean unwanted = found.filter(NewPartitions::isUnwanted).isPresent();
            Doubts.Skip skip = new Doubts.Skip(xid, unwanted ? null : standInFor(relation));
            doubts.onSkipped(relation.oid(), skip);
            checkpoints.save(saved.withDoubts(saved.doubts().with(relation.oid(), skip)));
        }
        checkpoints.awaitAll();
        return adopted;
    }

    private Optional<Finding> lookUp(long oid, int xid) throws SQLException, InterruptedException {
        TableSurvey survey = new TableSurvey(catalog, source);
        long began = System.nanoTime();
        while (true) {
            boolean isLast = catalog.snapshot().sees(xid) || System.nanoTime() - began > PATIENCE.toNanos();
            Optional<Finding> found = survey.find(oid);
            if (isLast || found.filter(NewPartitions::explainsItsRows).isPresent()) {
                return found;
            }
            Thread.sleep(POLL_MS);
        }
    }

    private static boolean explainsItsRows(Finding found) {
        return found.table().membership() != 0 || found.table().rootMembership() != 0;
    }

    private static boolean isUnwanted(Finding found) {
        return !found.selected() && explainsItsRows(found);
    }

    /** A table that was attached later may have got its rows under another root, if one has the same columns. */
    private static boolean isSurelyOfItsRoot(Finding found, List<Table> ofPublishedRoots) {
        Table table = found.table();
        Set<String> columns = Set.copyOf(table.layout().names());
        return found.selected()
                && found.problems().isEmpty()
                && ofPublishedRoots.stream().anyMatch(table::isSiblingOf)
                && (found.top().orElseThrow().fromBirth()
                        || ofPublishedRoots.stream()
                                .filter(other -> !other.root().equals(table.root()))
                                .noneMatch(other ->
                                        Set.copyOf(other.layout().names()).equals(columns)));
    }

    private Table standInFor(PgOutput.Relation relation) throws SQLException {
        String schema = relation.schema();
        String name = relation.name();
        String id = catalog.row("SELECT format('%I.%I', ?::text, ?::text)", row -> row.getString(1), schema, name);
        return new Table(id, schema, name, List.of(schema, name), relation.oid(), 0, 0, List.of(), List.of());
    }
}
