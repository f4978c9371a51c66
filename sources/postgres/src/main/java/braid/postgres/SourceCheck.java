package braid.postgres;

import static braid.postgres.Database.quote;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds what keeps a database from being captured, and changes nothing. */
public final class SourceCheck {
    private static final String SERVER = """
            SELECT current_setting('wal_level') AS wal_level,
                   current_setting('server_encoding') AS encoding,
                   pg_is_in_recovery() AS standby,
                   current_setting('synchronous_standby_names') LIKE '%*%' AS any_standby,
                   (SELECT rolreplication OR rolsuper FROM pg_roles WHERE rolname = current_user) AS replicates,
                   has_database_privilege(current_database(), 'CREATE')
                       OR EXISTS (SELECT FROM pg_publication WHERE pubname = ?) AS publishes,
                   (SELECT bool_and(has_function_privilege(oid, 'EXECUTE')) FROM pg_proc
                       WHERE proname = 'pg_logical_emit_message') AS marks,
                   current_setting('max_replication_slots')::int
                       > (SELECT count(*) FROM pg_replication_slots WHERE slot_name <> ?) AS free_slot,
                   current_setting('max_wal_senders')::int
                       > (SELECT count(*) FROM pg_stat_replication WHERE NOT starts_with(application_name, ?)) AS free_sender""";

    private final SourceConfig source;
    private final List<String> problems = new ArrayList<>();

    private SourceCheck(SourceConfig source) {
        this.source = source;
    }

    /** Throws unless a new source can capture all its tables, and would take no other's slot. */
    public static void requireNew(SourceConfig source) throws SQLException {
        requireReady(source);
        if (hasSlot(source)) {
            requireNone(List.of("The slot " + source.slot() + " exists already. Give the source another name, or if"
                    + " nothing needs that slot, run SELECT pg_drop_replication_slot('" + source.slot() + "')."));
        }
    }

    /** Throws unless a source can capture all its tables with other settings, and would not forget a slot that keeps its server's log. */
    public static void requireReplacing(SourceConfig source, SourceConfig before) throws SQLException {
        requireReady(source);
        if (!hasSlot(source) && answersWithSlot(before)) {
            requireNone(List.of(
                    "The slot " + source.slot() + " is not at this URL, and would stay behind at the present one."
                            + " To follow another server, drop the source and add it again."));
        }
    }

    private static boolean answersWithSlot(SourceConfig source) {
        try {
            return hasSlot(source);
        } catch (SQLException | SourceException goneAsAfterAFailover) {
            return false;
        }
    }

    private static boolean hasSlot(SourceConfig source) throws SQLException {
        try (Database database = Database.forQueries(source)) {
            return Slot.find(database, source).isPresent();
        }
    }

    private static void requireReady(SourceConfig source) throws SQLException {
        source.url().requireNoIdleOption();
        requireNone(problems(source));
    }

    /** Throws unless a capture can run. It would suspend the tables that have problems. */
    static void requireServer(SourceConfig source) throws SQLException {
        requireNone(problems(source, false));
    }

    private static void requireNone(List<String> problems) {
        if (!problems.isEmpty()) {
            throw new SourceException(SourceException.Kind.NOT_READY, String.join("\n", problems));
        }
    }

    /** Returns every problem, each with its remedy. Throws if it cannot log in. */
    static List<String> problems(SourceConfig source) throws SQLException {
        return problems(source, true);
    }

    private static List<String> problems(SourceConfig source, boolean ofEachTable) throws SQLException {
        try (Database database = Database.forQueries(source)) {
            Optional<String> tooOld = ServerVersion.of(database).problem();
            if (tooOld.isPresent()) {
                return List.of(tooOld.get());
            }
            SourceCheck check = new SourceCheck(source);
            check.problems.addAll(
                    database.row(SERVER, check::ofServer, source.slot(), source.slot(), source.slot() + " "));
            check.checkSlot(database);
            check.checkTables(database, ofEachTable);
            return check.problems;
        }
    }

    private List<String> ofServer(ResultSet server) throws SQLException {
        String role = quote(source.url().user());
        List<String> found = new ArrayList<>();
        if (!server.getString("wal_level").equals("logical")) {
            found.add("wal_level is " + server.getString("wal_level")
                    + ". Run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL.");
        }
        if (server.getString("encoding").equals("SQL_ASCII")) {
            found.add("The database's encoding is SQL_ASCII, which leaves open what its text means."
                    + " Move it to a database in UTF8.");
        }
        if (server.getBoolean("standby")) {
            found.add("The server is a standby. Give the address of the primary.");
        }
        if (server.getBoolean("any_standby")) {
            found.add("synchronous_standby_names has a star, so commits could wait for the capture instead of a"
                    + " standby. List the standbys by name.");
        }
        if (!server.getBoolean("replicates")) {
            found.add("The role may not replicate. Run ALTER ROLE " + role + " REPLICATION.");
        }
        if (!server.getBoolean("publishes")) {
            found.add("The role may not make a publication. Run GRANT CREATE ON DATABASE "
                    + quote(source.url().database()) + " TO " + role + ".");
        }
        if (!server.getBoolean("marks")) {
            found.add("The role may not write markers. Grant it EXECUTE on the functions pg_logical_emit_message.");
        }
        if (!server.getBoolean("free_slot")) {
            found.add("No replication slot is free. Drop one, or raise max_replication_slots and restart PostgreSQL.");
        }
        if (!server.getBoolean("free_sender")) {
            found.add("No WAL sender is free. Raise max_wal_senders, and restart PostgreSQL.");
        }
        return found;
    }

    private void checkSlot(Database database) throws SQLException {
        Slot.find(database, source)
                .filter(slot -> !slot.fits())
                .ifPresent(slot -> problems.add("The slot " + source.slot()
                        + " serves another database or plugin. Give the source another name."));
    }

    private void checkTables(Database database, boolean each) throws SQLException {
        Optional<Publication> publication = Publication.find(database, source);
        publication.flatMap(Publication::problem).ifPresent(problems::add);
        TableSurvey.Result survey = new TableSurvey(database, source).all();
        if (survey.findings().isEmpty()) {
            problems.add("No table matches " + String.join(" or ", source.tables()) + ". Correct the pattern.");
        } else if (each) {
            problems.addAll(source.idlePatterns(new TableSurvey(database, source).allNames()));
        }
        if (!each) {
            return;
        }
        if (publication.isEmpty() && survey.findings().stream().anyMatch(TableSurvey.Finding::needsSuperuser)) {
            problems.add(
                    "Some tables belong to a superuser, who must publish them. Run CREATE PUBLICATION %s; ALTER PUBLICATION %s OWNER TO %s."
                            .formatted(
                                    source.slot(),
                                    source.slot(),
                                    quote(source.url().user())));
        }
        survey.findings().forEach(found -> problems.addAll(found.problems()));
    }
}
