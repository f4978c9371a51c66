package braid.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses one connection's messages of pgoutput's protocol, version 1, with values as text. */
final class PgOutput {
    /** PostgreSQL counts time from the year 2000. */
    private static final long EPOCH_MICROS = 946_684_800_000_000L;

    sealed interface Message {}

    /** The start of a transaction, with the lower 32 bits of its number. */
    record Begin(long commitLsn, long commitMicros, int xid) implements Message {}

    record Commit(long endLsn, long commitMicros) implements Message {}

    /**
     * A table as it was when the following rows changed.
     *
     * @param identity the columns that an old row has
     * @param fullIdentity whether those are all columns rather than the key
     */
    record Relation(long oid, String schema, String name, Layout layout, Set<String> identity, boolean fullIdentity)
            implements Message {}

    /** The LSN is where its record is in the log. The rows of a COPY share records. */
    record RowChange(long lsn, Relation relation, RowImages images) implements Message {}

    record Truncate(long lsn, List<Relation> relations) implements Message {}

    /** Names a type of the next table, or for a domain the type beneath it. The schema is empty for pg_catalog. */
    record Type(long oid, String schema, String name) implements Message {}

    /** What some session passed to {@code pg_logical_emit_message}. */
    record Emitted(String prefix, String content) implements Message {}

    private final Map<Long, Relation> relations = new HashMap<>();
    private final ServerText serverText;

    PgOutput(ServerText serverText) {
        this.serverText = serverText;
    }

    /** Returns nothing for the messages that name an origin. */
    Optional<Message> parse(ByteBuffer in, long lsn) throws SQLException {
        char kind = (char) in.get();
        return switch (kind) {
            case 'B' -> Optional.of(new Begin(in.getLong(), in.getLong() + EPOCH_MICROS, in.getInt()));
            case 'C' -> {
                skipFlagsAndLsn(in);
                yield Optional.of(new Commit(in.getLong(), in.getLong() + EPOCH_MICROS));
            }
            case 'R' -> Optional.of(relation(in));
            case 'I' -> Optional.of(rowChange(in, lsn, CapturedChange.Op.CREATE));
            case 'U' -> Optional.of(rowChange(in, lsn, CapturedChange.Op.UPDATE));
            case 'D' -> Optional.of(rowChange(in, lsn, CapturedChange.Op.DELETE));
            case 'T' -> Optional.of(truncate(in, lsn));
            case 'M' -> {
                skipFlagsAndLsn(in);
                yield Optional.of(new Emitted(
                        terminated(in),
                        UTF_8.decode(in.position(in.position() + Integer.BYTES)).toString()));
            }
            case 'Y' -> Optional.of(new Type(oid(in), terminated(in), terminated(in)));
            case 'O' -> Optional.empty();
            default -> throw new IllegalStateException("pgoutput sent a message of the unknown kind " + kind + ".");
        };
    }

    private Relation relation(ByteBuffer in) throws SQLException {
        long oid = oid(in);
        String schema = terminated(in);
        String name = terminated(in);
        boolean fullIdentity = in.get() == 'f';
        List<String> names = new ArrayList<>();
        List<Long> types = new ArrayList<>();
        Set<String> identity = new HashSet<>();
        for (int left = in.getShort(); left > 0; left--) {
            boolean identifies = (in.get() & 1) != 0;
            String column = terminated(in);
            names.add(column);
            types.add(oid(in));
            in.getInt(); // The type's modifier, such as a length.
            if (identifies) {
                identity.add(column);
            }
        }
        Relation relation = new Relation(oid, schema, name, new Layout(names, types), identity, fullIdentity);
        relations.put(oid, relation);
        return relation;
    }

    private RowChange rowChange(ByteBuffer in, long lsn, CapturedChange.Op op) throws SQLException {
        Relation relation = knownRelation(in);
        Row before = null;
        Row after = null;
        while (in.hasRemaining()) {
            byte part = in.get();
            Row row = row(in, relation, part == 'K');
            if (part == 'N') {
                after = before == null ? row : row.completedFrom(before);
            } else {
                before = row;
            }
        }
        return new RowChange(lsn, relation, new RowImages(op, before, after));
    }

    /** An old key is sent as a whole row, with nulls that are not the row's values. */
    private Row row(ByteBuffer in, Relation relation, boolean onlyKey) throws SQLException {
        @Nullable String[] values = new String[in.getShort()];
        BitSet absent = new BitSet();
        for (int column = 0; column < values.length; column++) {
            char kind = (char) in.get();
            switch (kind) {
                case 't' -> values[column] = text(in, in.getInt());
                case 'n' -> absent.set(column, onlyKey);
                case 'u' -> absent.set(column);
                default -> throw new IllegalStateException("pgoutput sent a value of the unknown kind " + kind + ".");
            }
        }
        return new Row(relation.layout, values, absent);
    }

    private Truncate truncate(ByteBuffer in, long lsn) {
        int count = in.getInt();
        in.get(); // Whether it cascaded or restarted sequences.
        List<Relation> truncated = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            truncated.add(knownRelation(in));
        }
        return new Truncate(lsn, truncated);
    }

    private Relation knownRelation(ByteBuffer in) {
        return requireNonNull(relations.get(oid(in)), "pgoutput sent a change of a table that it had not described");
    }

    private static void skipFlagsAndLsn(ByteBuffer in) {
        in.position(in.position() + 1 + Long.BYTES);
    }

    private static long oid(ByteBuffer in) {
        return Integer.toUnsignedLong(in.getInt());
    }

    private String terminated(ByteBuffer in) throws SQLException {
        int length = 0;
        while (in.get(in.position() + length) != 0) {
            length++;
        }
        String text = text(in, length);
        in.get();
        return text;
    }

    private String text(ByteBuffer in, int length) throws SQLException {
        String text = serverText.decode(in.array(), in.arrayOffset() + in.position(), length);
        in.position(in.position() + length);
        return text;
    }
}
