package braid.postgres;

import static braid.postgres.Database.quote;
import static java.util.stream.Collectors.joining;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The statement that reads one {@link Chunk}. It must run in the transaction in which it was made. */
final class ChunkQuery {
    /**
     * Puts the operators of the key's index in reach for one transaction. Otherwise a type from an extension, such as
     * citext, would be sorted in its own order but compared as text, and rows would be skipped.
     */
    private static final String USE_KEY_OPERATORS = """
            SELECT set_config('search_path', 'pg_catalog, ' || string_agg(opcnamespace::regnamespace::text, ', '), true)
            FROM pg_index JOIN pg_opclass c ON c.oid = ANY (indclass) WHERE indrelid = ? AND indisprimary""";

    /**
     * Keys are compared in these. A cast to a domain would run checks that old rows need not pass, and PostgreSQL finds no
     * operators for a domain over an enum.
     */
    private static final String BASE_TYPES = """
            WITH RECURSIVE chain (place, type, base) AS (
                SELECT place, oid, typbasetype FROM unnest(?::oid[]) WITH ORDINALITY k (oid, place) JOIN pg_type USING (oid)
                UNION ALL SELECT place, oid, typbasetype FROM chain JOIN pg_type ON oid = base)
            SELECT format_type(type, -1) FROM chain WHERE base = 0 ORDER BY place""";

    private final Database database;
    private final Chunk.Request request;
    private final ServerText text;
    private final List<String> keyTypes;
    private final List<String> parameters = new ArrayList<>();

    ChunkQuery(Database database, Chunk.Request request) throws SQLException {
        this.database = database;
        this.request = request;
        text = database.text();
        Table table = request.table();
        Layout layout = table.layout();
        database.row(USE_KEY_OPERATORS, row -> true, table.oid());
        List<Long> declared = table.key().stream()
                .map(column -> layout.typeOids().get(layout.names().indexOf(column)))
                .toList();
        keyTypes = database.rows(BASE_TYPES, row -> row.getString(1), Database.arrayOf(declared));
    }

    PreparedStatement prepare() throws SQLException {
        Table table = request.table();
        StringJoiner key = new StringJoiner(", ");
        for (int i = 0; i < keyTypes.size(); i++) {
            key.add(column(table.key().get(i)) + "::" + keyTypes.get(i));
        }
        String where = "";
        if (!request.isCopy()) {
            StringJoiner keys = new StringJoiner(", ");
            for (List<String> one : request.keys()) {
                keys.add(bind(one));
            }
            where = " WHERE (" + key + ") IN (" + keys + ")";
        } else if (!request.after().isEmpty()) {
            where = " WHERE (" + key + ") > " + bind(request.after());
        }
        String columns = table.layout().names().stream().map(this::selected).collect(joining(", "));
        String order = table.key().stream().map(ChunkQuery::column).collect(joining(", "));
        String sql = "SELECT " + columns + " FROM ONLY " + table.id() + " t" + where + " ORDER BY " + order + " LIMIT "
                + Chunk.MOST_ROWS;
        return database.prepare(sql, parameters);
    }

    @Nullable
    String valueOf(ResultSet row, int column) throws SQLException {
        String value = row.getString(column + 1);
        if (value == null || !text.isRaw()) {
            return value;
        }
        byte[] bytes = Base64.getMimeDecoder().decode(value);
        return text.decode(bytes, 0, bytes.length);
    }

    /** Only format prints every type as the slot does. A cast to text does not. */
    private String selected(String name) {
        return text.isRaw()
                ? "CASE num_nulls(%1$s) WHEN 0 THEN encode(convert_to(format('%%s', %1$s), getdatabaseencoding()), 'base64') END"
                        .formatted(column(name))
                : column(name);
    }

    private String bind(List<String> key) throws SQLException {
        StringJoiner places = new StringJoiner(", ", "(", ")");
        for (int i = 0; i < key.size(); i++) {
            boolean raw = text.hasStandIns(key.get(i));
            parameters.add(raw ? text.encode(key.get(i)) : key.get(i));
            places.add((raw ? "convert_from(?::bytea, getdatabaseencoding())::" : "?::") + keyTypes.get(i));
        }
        return places.toString();
    }

    private static String column(String name) {
        return "t." + quote(name);
    }
}
