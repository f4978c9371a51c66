package braid.connector;

import braid.client.BraidClient;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The tables that a source writes to. They are made as they are needed, and keep their latest values. */
final class TargetTables {
    private final BraidClient client;
    private final Map<String, Feed> known = new HashMap<>();
    private final Map<Integer, String> namesById = new HashMap<>();
    private final Set<String> prepared = new HashSet<>();
    private final Set<String> made = new HashSet<>();

    TargetTables(BraidClient client) {
        this.client = client;
        client.await(client.admin().list()).forEach(this::learn);
    }

    /** Returns what tells a table from a later one of its name, or 0 if there is none. */
    long identityOf(String name) {
        Feed table = known.get(name);
        return table == null ? 0 : table.identity();
    }

    Stream<String> names() {
        return known.values().stream().filter(Feed::isTable).map(Feed::name);
    }

    /** Returns the empty string for a table that was dropped, or that only other sources have written to since this run began. */
    String nameOf(int id) {
        return namesById.getOrDefault(id, "");
    }

    /** Finds out the name of a table that only other sources have written to since this run began. */
    void learnOf(int id) {
        if (!namesById.containsKey(id)) {
            client.await(client.admin().list()).stream()
                    .filter(table -> table.id() == id)
                    .forEach(this::learn);
        }
    }

    /** Returns a table, which may be new and not keep its values yet. Another source may be making the same. */
    Feed make(String name, int partitions) {
        if (!known.containsKey(name)) {
            learn(create(name, partitions));
        }
        return Objects.requireNonNull(known.get(name));
    }

    /** Returns whether this run has made a table, so that no earlier one has written to it. */
    boolean isNew(String name) {
        return made.contains(name);
    }

    /** An earlier run may have ended half way. */
    Feed prepare(String name, int partitions) {
        Feed table = make(name, partitions);
        if (!prepared.contains(name)) {
            client.await(client.admin().keepLatest(name));
            prepared.add(name);
        }
        return table;
    }

    private void learn(Feed table) {
        known.put(table.name(), table);
        namesById.put(table.id(), table.name());
    }

    private Feed create(String name, int partitions) {
        try {
            Feed table = client.await(client.admin().createTable(name, partitions));
            made.add(name);
            return table;
        } catch (BraidException refusal) {
            if (refusal.code() != ErrorCode.ALREADY_EXISTS) {
                throw refusal;
            }
            return client.await(client.describe(name));
        }
    }
}
