package braid.postgres;

import static java.util.Objects.requireNonNull;

import braid.postgres.CapturedChange.Op;
import braid.postgres.Checkpoint.Copy;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends rows that are read by query, one chunk at a time, among the live changes. It copies whole tables, and rereads
 * single rows whose change lacked an unchanged large value. The tables and the two kinds of work take turns.
 */
final class Copier implements AutoCloseable {
    /** Beyond this, a table is copied instead, which keeps the checkpoint small. */
    private static final int MOST_REREADS = 10_000;

    private static final long REST_NANOS = Duration.ofSeconds(5).toNanos();

    record Due(Table table, List<Row> rows) {}

    private final Output output;
    private final ChangeJson json;
    private final Visibility visibility;
    private final Budget notes;
    private final Tally rereadMemory;
    private final Map<String, Copy> copies = new LinkedHashMap<>();
    private final Map<String, Copy> unswept = new LinkedHashMap<>();
    private final Map<String, Set<List<String>>> rereads = new LinkedHashMap<>();
    private final Map<String, Long> restingSince = new HashMap<>();
    private @Nullable Window window;
    private boolean copiedLast;

    Copier(Checkpoint start, Output output, ChangeJson json, Visibility visibility, Budget notes) {
        this.notes = notes;
        this.rereadMemory = new Tally(notes);
        this.output = output;
        this.json = json;
        this.visibility = visibility;
        start.copies().forEach((table, copy) -> (copy.allRead() ? unswept : copies).put(table, copy));
        Position now = new Position(start.generation(), start.lsn(), 0);
        start.rereads().forEach((table, keys) -> keys.forEach(key -> wantReread(table, key, now)));
    }

    Map<String, Copy> copies() {
        Map<String, Copy> all = new HashMap<>(copies);
        all.putAll(unswept);
        return all;
    }

    Map<String, Set<List<String>>> rereads() {
        Map<String, Set<List<String>>> keys = new HashMap<>();
        rereads.forEach((table, waiting) -> keys.put(table, Set.copyOf(waiting)));
        return keys;
    }

    private boolean hasWork() {
        return !copies.isEmpty() || !rereads.isEmpty();
    }

    boolean hasWindow() {
        return window != null;
    }

    /** Returns whether a chunk could be asked for now. */
    boolean hasDueWork() {
        return hasDue(copies) || hasDue(rereads);
    }

    /** Lets a table whose chunk has failed rest, while the others go on. */
    void putOff(String table) {
        restingSince.put(table, System.nanoTime());
    }

    /** Starts from the first row, also if a copy is under way. Must be called at a marker. */
    void startCopy(String table) {
        forget(table);
        copies.put(table, Copy.from(output.nextPlace().position()));
        visibility.wantBarrier();
    }

    /** Must be called at a marker. */
    void readAgain(ChangeSink.WantedRow row) {
        Position now = output.nextPlace().position();
        if (row.key().isEmpty()) {
            wantCopy(row.table(), now);
        } else {
            wantReread(row.table(), row.key(), now);
        }
    }

    /** The server may have refused a wanted key, as one that fits no value of its type. Must be called at a marker. */
    void copyInsteadOfRereading(String table) {
        if (rereads.containsKey(table)) {
            wantCopy(table, output.nextPlace().position());
        }
    }

    void forget(String table) {
        copies.remove(table);
        unswept.remove(table);
        cancelRereads(table);
        windowOn(table).ifPresent(Window::spoil);
    }

    /** The row was deleted, or sent whole. */
    void onSettled(Table table, Row row) {
        if (hasWork() || window != null) {
            List<String> key = row.valuesOf(table.key());
            windowOn(table.id()).ifPresent(open -> open.onReplaced(key));
            cancelReread(table.id(), key);
        }
    }

    /** The row was sent without some values. If it moved, those are not the values of any earlier row with its key. */
    void onSentInPart(Table table, Row row, boolean moved, Position position) {
        List<String> key = row.valuesOf(table.key());
        if (moved) {
            windowOn(table.id()).ifPresent(open -> open.onReplaced(key));
        } else {
            windowOn(table.id()).ifPresent(open -> open.onUpdatedInPart(key, row));
        }
        wantReread(table.id(), key, position);
    }

    /** Chooses the next chunk, and starts to watch the live changes of its table. */
    Optional<Chunk.Request> openWindow(Map<String, Table> tables) {
        restingSince.values().removeIf(since -> System.nanoTime() - since >= REST_NANOS);
        if (!hasDueWork() || !visibility.hasBarrier()) {
            return Optional.empty();
        }
        copiedLast = !hasDue(rereads) || (hasDue(copies) && !copiedLast);
        Chunk.Request request;
        if (copiedLast) {
            Map.Entry<String, Copy> turn = rotate(copies);
            Table table = requireNonNull(tables.get(turn.getKey()));
            request = new Chunk.Request(table, List.of(), turn.getValue().after(), visibility.demand());
        } else {
            Map.Entry<String, Set<List<String>>> turn = rotate(rereads);
            List<List<String>> keys =
                    turn.getValue().stream().limit(Chunk.MOST_KEYS).toList();
            request =
                    new Chunk.Request(requireNonNull(tables.get(turn.getKey())), keys, List.of(), visibility.demand());
        }
        window = new Window(request, notes);
        return Optional.of(request);
    }

    /** Returns what is to be sent of the chunk, if there is one, at its marker. Those rows count as sent from here on. */
    Optional<Due> closeWindow(Optional<Chunk> chunk) {
        Window closed = window;
        window = null;
        try (closed) {
            return closed == null || closed.isSpoiled() ? Optional.empty() : chunk.map(read -> dueOf(read, closed));
        }
    }

    void send(Due due) throws SQLException, InterruptedException {
        for (Row row : due.rows) {
            output.hand(json.row(output.nextPlace(), Op.READ, due.table, row, null));
        }
    }

    private Due dueOf(Chunk chunk, Window closed) {
        Table table = closed.request.table();
        List<Row> rows = chunk.rows();
        if (closed.hasChanges() || rereads.containsKey(table.id())) {
            rows = new ArrayList<>();
            for (Row read : chunk.rows()) {
                List<String> key = read.valuesOf(table.key());
                Optional<Row> row = closed.bringUpToDate(key, read).filter(Row::isWhole);
                if (row.isPresent()) {
                    rows.add(row.get());
                    cancelReread(table.id(), key);
                }
            }
        }
        if (closed.request.isCopy()) {
            advance(table, chunk);
        } else if (chunk.last()) {
            // The other keys name no row, as when their text was changed by altering a type.
            closed.request.keys().stream()
                    .filter(key -> !closed.wasReplaced(key))
                    .forEach(key -> cancelReread(table.id(), key));
        }
        return new Due(table, rows);
    }

    /** Ends the copies that have read all rows, as far as the sink is ready. Must be called at a marker. */
    void sweep(Map<String, Table> tables) throws SQLException, InterruptedException {
        for (Map.Entry<String, Copy> waiting : new LinkedHashMap<>(unswept).entrySet()) {
            Table table = requireNonNull(tables.get(waiting.getKey()));
            Copy copy = waiting.getValue();
            if (output.isReadyToSweep(table, copy.since())) {
                output.hand(json.sweep(output.nextPlace(), table, copy.since()));
                unswept.remove(table.id());
                if (copy.again()) {
                    startCopy(table.id());
                }
            }
        }
    }

    private void advance(Table table, Chunk chunk) {
        Copy copy = requireNonNull(copies.remove(table.id()));
        if (chunk.last()) {
            unswept.put(table.id(), new Copy(copy.since(), List.of(), copy.again(), true));
        } else {
            Row last = chunk.rows().get(chunk.rows().size() - 1);
            copies.put(table.id(), new Copy(copy.since(), last.valuesOf(table.key()), copy.again(), false));
        }
    }

    private void wantReread(String table, List<String> key, Position position) {
        Set<List<String>> waiting = rereads.computeIfAbsent(table, id -> new LinkedHashSet<>());
        if (waiting.contains(key)) {
            return;
        }
        if (waiting.size() < MOST_REREADS && rereadMemory.tryAdd(Tally.bytesOf(key))) {
            waiting.add(key);
        } else {
            wantCopy(table, position);
        }
    }

    private void wantCopy(String table, Position position) {
        cancelRereads(table);
        // A copy that is under way goes on, or steady updates would keep it from ever ending.
        (unswept.containsKey(table) ? unswept : copies)
                .merge(table, Copy.from(position), (running, fresh) -> running.andAgain());
    }

    private void cancelReread(String table, List<String> key) {
        Set<List<String>> waiting = rereads.get(table);
        if (waiting != null && waiting.remove(key)) {
            rereadMemory.remove(Tally.bytesOf(key));
            if (waiting.isEmpty()) {
                rereads.remove(table);
            }
        }
    }

    private void cancelRereads(String table) {
        Set<List<String>> waiting = rereads.remove(table);
        if (waiting != null) {
            waiting.forEach(key -> rereadMemory.remove(Tally.bytesOf(key)));
        }
    }

    @Override
    public void close() {
        rereadMemory.close();
        Optional.ofNullable(window).ifPresent(Window::close);
    }

    private Optional<Window> windowOn(String table) {
        return Optional.ofNullable(window).filter(open -> open.isOn(table));
    }

    private boolean hasDue(Map<String, ?> queue) {
        return !restingSince.keySet().containsAll(queue.keySet());
    }

    /** Returns the first entry that does not rest, and moves it to the end. */
    private <T> Map.Entry<String, T> rotate(Map<String, T> queue) {
        Map.Entry<String, T> first = Map.Entry.copyOf(queue.entrySet().stream()
                .filter(entry -> !restingSince.containsKey(entry.getKey()))
                .findFirst()
                .orElseThrow());
        queue.remove(first.getKey());
        queue.put(first.getKey(), first.getValue());
        return first;
    }
}
