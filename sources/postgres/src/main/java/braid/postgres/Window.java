package braid.postgres;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The live changes of a table between the request for a chunk and the chunk's marker. The query saw all that came before
 * the window, and nothing that comes after it. So a row of the chunk, with the window's changes, is the row at the marker.
 */
final class Window implements AutoCloseable {
    /** Room for the largest row, and little enough to leave the budget to the keys. */
    private static final long MOST_VALUE_BYTES = 2L * CapturedChange.MOST_BYTES;

    final Chunk.Request request;

    /** The keys whose row in the chunk no longer counts. */
    private final Set<List<String>> replaced = new HashSet<>();

    /** For rows that were only updated in part, the values that those updates had. */
    private final Map<List<String>, Row> updated = new HashMap<>();

    private final Tally memory;
    private long updatedBytes;
    private boolean spoiled;

    Window(Chunk.Request request, Budget budget) {
        this.request = request;
        this.memory = new Tally(budget);
    }

    boolean isOn(String table) {
        return !spoiled && request.table().id().equals(table);
    }

    void onReplaced(List<String> key) {
        takeUpdate(key);
        if (replaced.add(key) && !memory.tryAdd(Tally.bytesOf(key))) {
            spoil();
        }
    }

    /** If there is no room for the values, the chunk's row no longer counts. It waits for a reread anyway. */
    void onUpdatedInPart(List<String> key, Row row) {
        Row earlier = takeUpdate(key);
        Row merged = earlier == null ? row : row.completedFrom(earlier);
        if (updatedBytes + merged.bytes() <= MOST_VALUE_BYTES && memory.tryAdd(merged.bytes())) {
            updated.put(key, merged);
            updatedBytes += merged.bytes();
        } else {
            onReplaced(key);
        }
    }

    /** Gives the chunk up. It will be asked for again. */
    void spoil() {
        spoiled = true;
        replaced.clear();
        updated.clear();
        close();
    }

    @Override
    public void close() {
        memory.close();
    }

    boolean isSpoiled() {
        return spoiled;
    }

    boolean hasChanges() {
        return !replaced.isEmpty() || !updated.isEmpty();
    }

    boolean wasReplaced(List<String> key) {
        return replaced.contains(key);
    }

    /** Returns a row of the chunk as it is at the marker, unless a live change has replaced it. */
    Optional<Row> bringUpToDate(List<String> key, Row read) {
        if (replaced.contains(key)) {
            return Optional.empty();
        }
        Row update = updated.get(key);
        return Optional.of(update == null ? read : update.completedFrom(read));
    }

    private @Nullable Row takeUpdate(List<String> key) {
        Row update = updated.remove(key);
        if (update != null) {
            updatedBytes -= update.bytes();
            memory.remove(update.bytes());
        }
        return update;
    }
}
