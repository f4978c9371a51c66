package braid.postgres;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The live changes of a table between the request for a chunk and the chunk's marker. The query saw all that came before
 * the window, and nothing that comes after it. So a row of the chunk, with the window's changes, is the row at the marker.
 */
final class Window {
    private static final int MOST_KEYS = 500_000;

    final Chunk.Request request;

    /** The keys whose row in the chunk no longer counts. */
    private final Set<List<String>> replaced = new HashSet<>();

    /** For rows that were only updated in part, the values that those updates had. */
    private final Map<List<String>, Row> updated = new HashMap<>();

    private boolean spoiled;

    Window(Chunk.Request request) {
        this.request = request;
    }

    boolean isOn(String table) {
        return !spoiled && request.table().id().equals(table);
    }

    void onReplaced(List<String> key) {
        replaced.add(key);
        updated.remove(key);
        spoilIfFull();
    }

    void onUpdatedInPart(List<String> key, Row row) {
        updated.merge(key, row, (earlier, later) -> later.completedFrom(earlier));
        spoilIfFull();
    }

    /** Gives the chunk up. It will be asked for again. */
    void spoil() {
        spoiled = true;
        replaced.clear();
        updated.clear();
    }

    boolean isSpoiled() {
        return spoiled;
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

    private void spoilIfFull() {
        if (replaced.size() + updated.size() > MOST_KEYS) {
            spoil();
        }
    }
}
