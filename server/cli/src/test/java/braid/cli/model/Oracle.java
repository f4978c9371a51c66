package braid.cli.model;

import braid.cli.model.History.Effect;
import braid.cli.model.History.Entry;
import braid.cli.model.History.Seen;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Holds a history to what a source promises. Each violation begins with the name of the promise. */
final class Oracle {
    /** A source that has vouched for a table this long after a step has no more to say about that step. */
    private static final long ANSWERED_MICROS = 20_000_000;

    private record Key(String table, String text) {}

    private final History history;
    private final List<Entry> ledger;
    private final List<String> violations = new ArrayList<>();
    private final Map<Key, List<Integer>> entriesById = new HashMap<>();
    private final Map<String, Gaps> gaps = new HashMap<>();
    private final BitSet delivered = new BitSet();

    /** For each key in Braid, the latest entry that its changes have shown. */
    private final Map<Key, Integer> reached = new HashMap<>();

    /** What the reader holds: for each id, the versions under the keys that have a row. A new type can give an id a second key. */
    private final Map<Key, Map<String, Integer>> held = new HashMap<>();

    private final Deque<Integer> notYetDue;
    private final Map<String, Set<Integer>> due = new HashMap<>();
    private final Map<String, Long> vouchedThrough = new HashMap<>();

    private Oracle(History history) {
        this.history = history;
        ledger = history.ledger();
        for (int i = 0; i < ledger.size(); i++) {
            entriesById
                    .computeIfAbsent(idOf(ledger.get(i)), id -> new ArrayList<>())
                    .add(i);
        }
        notYetDue = new ArrayDeque<>(IntStream.range(0, ledger.size())
                .boxed()
                .sorted(Comparator.comparingLong(i -> ledger.get(i).returnedAt()))
                .toList());
    }

    static List<String> violationsIn(History history) {
        Oracle oracle = new Oracle(history);
        history.feed().forEach(oracle::onSeen);
        oracle.checkNothingIsLost();
        oracle.checkEndsEqual();
        return oracle.violations;
    }

    private void onSeen(Seen seen) {
        switch (seen.table()) {
            case History.PROGRESS -> onProgress(seen.json());
            case History.NOTICES -> onNotice(seen);
            default -> onRow(seen);
        }
    }

    private void onRow(Seen seen) {
        Key id = new Key(seen.table(), seen.id());
        Map<String, Integer> rows = held.computeIfAbsent(id, unused -> new HashMap<>());
        rows.remove(seen.key());
        if (!seen.delete()) {
            rows.put(seen.key(), seen.json().at("/after/v").asInt());
        }
        boolean live = Set.of("c", "u", "d").contains(seen.op());
        if ((seen.delete() && !live) || wasUndone(seen) || !Application.isInLedger(seen.table())) {
            return;
        }
        Key key = new Key(seen.table(), seen.key());
        int before = reached.getOrDefault(key, -1);
        List<Integer> matches = entriesById.getOrDefault(id, List.of()).stream()
                .filter(i -> matches(ledger.get(i), seen, live))
                .toList();
        int entry = matches.stream()
                .filter(i -> live ? i > before : i >= before)
                .findFirst()
                .orElse(-1);
        if (entry >= 0) {
            reached.put(key, entry);
            delivered.set(entry, live || delivered.get(entry));
        } else {
            violations.add(
                    (matches.isEmpty() ? "invented: " : "order: repeated, or older than the one before: ") + seen);
        }
    }

    private static boolean matches(Entry entry, Seen seen, boolean live) {
        return entry.put() != seen.delete()
                && (seen.delete()
                        || entry.version() == seen.json().at("/after/v").asInt())
                && (!live
                        || (entry.logged()
                                && entry.xid() == seen.json().at("/source/txId").asLong()));
    }

    private boolean wasUndone(Seen seen) {
        return history.causes().stream()
                .anyMatch(cause -> cause.effect() == Effect.UNDONE
                        && cause.from() <= seen.committedAt()
                        && seen.committedAt() <= cause.to());
    }

    /** In a gap the source may not know of its cause yet, which the promise leaves out. */
    private void onProgress(JsonNode progress) {
        long through = History.throughOf(progress);
        while (!notYetDue.isEmpty() && ledger.get(notYetDue.element()).returnedAt() <= through) {
            int entry = notYetDue.remove();
            due.computeIfAbsent(ledger.get(entry).table(), table -> new HashSet<>())
                    .add(entry);
        }
        Set<String> except = new HashSet<>();
        progress.get("except").forEach(table -> except.add(table.asText()));
        for (String table : due.keySet()) {
            if (!except.contains(table) && !gapsOf(table).include(through)) {
                vouchedThrough.put(table, through);
                due.get(table).stream()
                        .filter(entry -> !isHeld(entry))
                        .findAny()
                        .ifPresent(entry -> violations.add("progress: " + progress + " precedes " + ledger.get(entry)));
                due.get(table).clear();
            }
        }
    }

    /** Returns whether the reader has the row as this entry or a later one left it. */
    private boolean isHeld(int entry) {
        Key id = idOf(ledger.get(entry));
        Map<String, Integer> rows = held.getOrDefault(id, Map.of());
        return entriesById.get(id).stream()
                .filter(i -> i >= entry)
                .map(ledger::get)
                .anyMatch(later -> later.put() ? rows.containsValue(later.version()) : rows.isEmpty());
    }

    private void onNotice(Seen notice) {
        String table = Gaps.tableOf(notice);
        long answered = vouchedThrough.getOrDefault(table, 0L) - ANSWERED_MICROS;
        long at = notice.committedAt();
        if (at > history.restedAt()
                || history.causes().stream()
                        .noneMatch(cause -> cause.concerns(table) && cause.from() <= at && cause.to() > answered)) {
            violations.add("notice without a cause: " + notice.json());
        }
    }

    private void checkNothingIsLost() {
        for (int i = 0; i < ledger.size(); i++) {
            Entry entry = ledger.get(i);
            if (entry.logged() && !delivered.get(i) && !gapsOf(entry.table()).excuse(entry)) {
                violations.add("lost: " + entry);
            }
        }
    }

    private void checkEndsEqual() {
        Set<String> tables = new TreeSet<>(history.database().keySet());
        tables.addAll(history.snapshots().keySet());
        for (String table : tables) {
            compare(table, "earliest", history.feed());
            compare(table, "snapshot", history.snapshots().getOrDefault(table, List.of()));
        }
    }

    private void compare(String table, String start, List<Seen> changes) {
        Map<String, Seen> latest = new HashMap<>();
        changes.stream().filter(seen -> seen.table().equals(table)).forEach(seen -> latest.put(seen.key(), seen));
        Map<String, JsonNode> missing = new HashMap<>(history.database().getOrDefault(table, Map.of()));
        for (Seen seen : latest.values()) {
            JsonNode row = seen.delete() ? null : missing.remove(seen.id());
            if (!seen.delete() && (row == null || !isSame(row, seen.json()))) {
                violations.add("unequal from %s: %s is %s, not %s"
                        .formatted(start, seen, seen.json().get("after"), row));
            }
        }
        missing.keySet().forEach(id -> violations.add("unequal from %s: %s lacks %s".formatted(start, table, id)));
    }

    /** A column that a change lacks is NULL, unless it is named as unchanged. */
    private static boolean isSame(JsonNode row, JsonNode change) {
        JsonNode after = change.get("after");
        return !change.has("unchanged")
                && row.properties().stream()
                        .allMatch(column -> after.has(column.getKey())
                                ? after.get(column.getKey()).equals(column.getValue())
                                : column.getValue().isNull());
    }

    private Gaps gapsOf(String table) {
        return gaps.computeIfAbsent(table, unused -> new Gaps(table, history));
    }

    private static Key idOf(Entry entry) {
        return new Key(entry.table(), entry.id());
    }
}
