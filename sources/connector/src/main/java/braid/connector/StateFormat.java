package braid.connector;

import braid.postgres.Checkpoint;
import braid.postgres.Table;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Since;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint as the state of a named writer: the source's identity and beginning, two parts of compressed JSON, and whether its
 * {@link Leftovers} are gone and which {@link Deletions} are not, which release 0.7.0 neither writes nor reads. The
 * tables' definitions are most of it and seldom change, so they are compressed only when they do.
 */
final class StateFormat {
    /** Before this cluster version, each run looks for leftovers anew. */
    static final int SWEPT_SINCE = 9;

    /** Beyond this the keys that wait for a reread are left out, and a successor copies their tables instead. */
    private static final int MOST_CHANGING_BYTES = 128 << 10;

    /** {@code targets} has for each table the identity of the one in Braid that its rows went to. */
    record State(
            long beginning,
            Checkpoint checkpoint,
            Map<String, Long> targets,
            boolean isSwept,
            List<Deletions.Due> sweeps) {}

    private record Definitions(Map<String, Table> tables, Map<String, Long> targets) {}

    private @Nullable Map<String, Table> lastTables;
    private Bytes lastDefinitions = Bytes.EMPTY;

    @SuppressWarnings("ReferenceEquality") // A capture keeps the object until a definition changes.
    Bytes write(
            long identity,
            long beginning,
            Checkpoint checkpoint,
            ToLongFunction<Table> targetOf,
            boolean isSwept,
            List<Deletions.Due> sweeps) {
        if (checkpoint.tables() != lastTables) {
            lastTables = checkpoint.tables();
            lastDefinitions = compress(new Definitions(
                    lastTables,
                    lastTables.values().stream().collect(Collectors.toMap(Table::id, targetOf::applyAsLong))));
        }
        Checkpoint rest = checkpoint.withTables(Map.of());
        Bytes changing = compress(rest);
        ByteWriter out = new ByteWriter();
        out.writeFixed(identity, Long.BYTES);
        out.writeSigned(beginning);
        out.writeSized(lastDefinitions);
        out.writeSized(changing.length() <= MOST_CHANGING_BYTES ? changing : compress(rest.withCopiesForRereads()));
        if (isSwept || !sweeps.isEmpty()) {
            noteSweeps(out, isSwept, sweeps);
        }
        return out.view();
    }

    @Since(SWEPT_SINCE)
    private static void noteSweeps(ByteWriter out, boolean isSwept, List<Deletions.Due> sweeps) {
        out.writeSigned(isSwept ? 1 : 0);
        if (!sweeps.isEmpty()) {
            out.writeSized(compress(sweeps));
        }
    }

    /** Returns nothing for the state of an earlier source, or any other writer, that had the name. */
    static Optional<State> read(Bytes state, long identity) {
        ByteReader in = state.reader();
        if (state.length() < Long.BYTES || in.readFixed(Long.BYTES) != identity) {
            return Optional.empty();
        }
        long beginning = in.readSigned();
        Definitions definitions = expand(in.readSized(), Definitions.class);
        Checkpoint rest = expand(in.readSized(), Checkpoint.class);
        boolean isSwept = in.hasRemaining() && in.readSigned() != 0;
        List<Deletions.Due> sweeps =
                in.hasRemaining() ? List.of(expand(in.readSized(), Deletions.Due[].class)) : List.of();
        return Optional.of(
                new State(beginning, rest.withTables(definitions.tables), definitions.targets, isSwept, sweeps));
    }

    private static Bytes compress(Object value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new DeflaterOutputStream(bytes)) {
            Json.MAPPER.writeValue(out, value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Bytes.of(bytes.toByteArray());
    }

    private static <T> T expand(Bytes bytes, Class<T> type) {
        try (InputStream in =
                new InflaterInputStream(new ByteArrayInputStream(bytes.array(), bytes.offset(), bytes.length()))) {
            return Json.MAPPER.readValue(in, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
