package braid.postgres;

import braid.postgres.TableSurvey.Finding;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a source's publication in step with its tables. It lists each table and partition. It also lists the root of a partitioned
 * table whose partitions may all be published, so that PostgreSQL sends a later one's changes from its first row.
 */
final class Publisher {
    /** Longer than the server's default deadlock_timeout, after which an autovacuum gives way. */
    private static final String LONG_WAIT = "2s";

    private static final String SHORT_WAIT = "20ms";
    private static final String LOCKED = "is locked, and will be published once it is free.";

    /** The first cluster version whose sources all take a root out again when one of its partitions loses its key. */
    private static final int ROOTS_SINCE = 9;

    /** The members that this role may take out. */
    private static final String MEMBERS = """
            SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
            WHERE pubname = ? AND pg_has_role(pubowner, 'USAGE')""";

    private static final String BREAKING_MEMBERS = "WITH RECURSIVE covered (member, oid) AS ("
            + "SELECT prrelid, prrelid FROM (" + MEMBERS + ") members " + """
                UNION ALL
                SELECT member, inhrelid FROM covered JOIN pg_class parent USING (oid)
                JOIN pg_inherits ON inhparent = parent.oid AND parent.relkind = 'p' AND NOT inhdetachpending)
            SELECT DISTINCT member::regclass::text FROM covered JOIN pg_class c USING (oid) WHERE c.relkind = 'r' AND
            """ + TableProblems.BREAKS_WRITES;

    /** Leaves those that this role could not put back. */
    private static final String OTHER_MEMBERS = "SELECT oid::regclass::text FROM pg_class WHERE oid IN (" + MEMBERS
            + " EXCEPT SELECT unnest(?::oid[])) AND pg_has_role(relowner, 'USAGE')";

    private final Database database;
    private final SourceConfig source;
    private final Map<String, String> refusals = new HashMap<>();

    /** Only one locked table is waited for long, so that many of them do not hold up the others. */
    private String lockWait = LONG_WAIT;

    Publisher(Database database, SourceConfig source) {
        this.database = database;
        this.source = source;
    }

    /** For a connection that others wait for. */
    static Publisher impatient(Database database, SourceConfig source) {
        Publisher publisher = new Publisher(database, source);
        publisher.lockWait = SHORT_WAIT;
        return publisher;
    }

    /** Takes out the tables whose updates and deletes fail for being published. This is cheap, and needs no running capture. */
    void releaseBroken() throws SQLException {
        alter("DROP", database.rows(BREAKING_MEMBERS, row -> row.getString(1), source.slot()));
    }

    /** Surveys and publishes the tables. Each finding that it returns has a problem, or else is published. */
    TableSurvey.Result publishAll(int clusterVersion) throws SQLException {
        releaseBroken();
        TableSurvey tables = new TableSurvey(database, source);
        TableSurvey.Result survey = tables.all();
        Set<Long> unfitRoots = new HashSet<>(survey.selectedInPart());
        survey.findings().stream()
                .filter(found -> found.breaksWrites() || !found.table().sharesKeys())
                .forEach(found -> found.top().ifPresent(top -> unfitRoots.add(top.oid())));
        Set<Long> wanted = new HashSet<>();
        Set<String> missing = new LinkedHashSet<>();
        for (Finding found : survey.findings()) {
            wanted.add(found.table().oid());
            found.top().filter(top -> !unfitRoots.contains(top.oid())).ifPresent(root -> {
                wanted.add(root.oid());
                if (clusterVersion >= ROOTS_SINCE
                        && root.owned()
                        && found.table().rootMembership() == 0) {
                    missing.add(root.id());
                }
            });
            if (awaitsPublication(found)) {
                missing.add(found.table().id());
            }
        }
        List<String> others =
                database.rows(OTHER_MEMBERS, row -> row.getString(1), source.slot(), Database.arrayOf(wanted));
        if (!missing.isEmpty() && !Publication.isOwn(database, source)) {
            missing.clear();
        }
        alter("DROP", others);
        alter("ADD", missing);
        return withUnpublishedSuspended(
                others.isEmpty() && missing.isEmpty() ? survey : withoutTablesMadeMeanwhile(tables.all(), wanted));
    }

    /** The next survey publishes those, so they need no suspension. A partition's rows may have come already, through its root. */
    private static TableSurvey.Result withoutTablesMadeMeanwhile(TableSurvey.Result survey, Set<Long> earlier) {
        return survey.with(survey.findings().stream()
                .filter(found ->
                        earlier.contains(found.table().oid()) || found.top().isPresent() || !awaitsPublication(found))
                .toList());
    }

    private TableSurvey.Result withUnpublishedSuspended(TableSurvey.Result survey) {
        List<Finding> settled = new ArrayList<>();
        for (Finding found : survey.findings()) {
            String id = found.table().id();
            String why = refusals.getOrDefault(id, LOCKED);
            settled.add(awaitsPublication(found) ? found.with(found.table(), List.of(id + " " + why)) : found);
        }
        return survey.with(settled);
    }

    /** Returns whether all that is wrong with a table is that it was locked, or was made while the others were published. */
    static boolean willListLater(Finding found) {
        return found.problems().equals(List.of(found.table().id() + " " + LOCKED));
    }

    private static boolean awaitsPublication(Finding found) {
        return found.problems().isEmpty() && found.table().membership() == 0;
    }

    private void alter(String verb, Collection<String> tables) throws SQLException {
        for (String table : tables) {
            try {
                database.execute("SELECT set_config('lock_timeout', '%s', true); ALTER PUBLICATION %s %s TABLE ONLY %s"
                        .formatted(lockWait, source.slot(), verb, table));
            } catch (SQLException e) {
                if (Migrations.gotInTheWay(e)) {
                    lockWait = SHORT_WAIT;
                } else if (database.connection().isClosed()) {
                    throw e;
                } else {
                    refusals.put(table, "cannot be published: " + e.getMessage());
                }
            }
        }
    }
}
