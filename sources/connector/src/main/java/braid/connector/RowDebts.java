package braid.connector;

import static java.util.stream.Collectors.groupingBy;

import braid.catalog.OwedRows;
import braid.client.BraidClient;
import braid.postgres.ChangeSink.WantedRow;
import braid.postgres.Checkpoint;
import braid.postgres.Table;
import braid.source.Connector;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Has the capture read the {@link OwedRows} of erasures, and tells the catalog when those and the first copies are saved. No sweep finds
 * an erased row, so the last source that fails to find it in its database writes its delete.
 */
final class RowDebts {
    private record Key(String table, Bytes key) {}

    private final BraidClient client;
    private final Connector.Registry registry;
    private final TargetTables targets;
    private final Function<Table, String> nameOf;

    /** The debts that the capture has taken on, each with the rows that it was asked for. */
    private final Map<OwedRows, List<WantedRow>> taken = new HashMap<>();

    /** The erased rows among those that have had no change since. */
    private final Set<Key> unwritten = new HashSet<>();

    private CompletableFuture<?> telling = CompletableFuture.completedFuture(null);
    private boolean isAtMarker;

    RowDebts(BraidClient client, Connector.Registry registry, TargetTables targets, Function<Table, String> nameOf) {
        this.client = client;
        this.registry = registry;
        this.targets = targets;
        this.nameOf = nameOf;
    }

    /** Takes on the debts that are new at a marker, and returns the rows to read for them. */
    List<WantedRow> takeOn(Collection<Table> captured) {
        isAtMarker = true;
        Set<OwedRows> owed = Set.copyOf(registry.owed());
        taken.keySet().stream().filter(debt -> !owed.contains(debt)).forEach(debt -> unwritten.remove(keyOf(debt)));
        taken.keySet().retainAll(owed);
        List<WantedRow> wanted = new ArrayList<>();
        if (taken.size() < owed.size()) {
            Map<String, List<Table>> byName = captured.stream().collect(groupingBy(nameOf));
            for (OwedRows debt : owed) {
                taken.computeIfAbsent(debt, news -> {
                    if (debt.isOfOneRow()) {
                        targets.learnOf(debt.table());
                        unwritten.add(keyOf(debt));
                    }
                    List<WantedRow> rows = rowsOf(debt, byName.getOrDefault(targets.nameOf(debt.table()), List.of()));
                    wanted.addAll(rows);
                    return rows;
                });
            }
        }
        return wanted;
    }

    void onWritten(String table, Bytes key) {
        if (!unwritten.isEmpty()) {
            unwritten.remove(new Key(table, key));
        }
    }

    /** Returns the debts that a checkpoint pays. Must be called before it is saved, since it has deletes written. */
    List<OwedRows> pay(Checkpoint checkpoint, Set<String> unswept, BiConsumer<String, Bytes> delete) {
        boolean isDue = isAtMarker && !taken.isEmpty() && telling.isDone();
        isAtMarker = false;
        if (!isDue) {
            return List.of();
        }
        Set<String> lacking = new HashSet<>(unswept);
        checkpoint.suspended().values().forEach(suspension -> lacking.add(nameOf.apply(suspension.table())));
        checkpoint.tables().values().stream()
                .filter(checkpoint::awaitsCopy)
                .forEach(table -> lacking.add(nameOf.apply(table)));
        List<OwedRows> paid = taken.entrySet().stream()
                .filter(debt -> !lacking.contains(targets.nameOf(debt.getKey().table()))
                        && debt.getValue().stream().noneMatch(row -> awaits(checkpoint, row)))
                .map(Map.Entry::getKey)
                .toList();
        for (OwedRows debt : paid) {
            Key row = keyOf(debt);
            if (unwritten.contains(row) && client.await(registry.owesAlone(debt))) {
                unwritten.remove(row);
                if (!row.table.isEmpty()) {
                    delete.accept(row.table, row.key);
                }
            }
        }
        return paid;
    }

    /** Ends debts once the checkpoint that has paid them is saved. If that fails, a later checkpoint does. */
    void settle(List<OwedRows> paid, CompletableFuture<?> saved) {
        if (!paid.isEmpty()) {
            List<OwedRows> missing = paid.stream()
                    .filter(debt -> unwritten.contains(keyOf(debt)))
                    .toList();
            List<OwedRows> delivered =
                    paid.stream().filter(debt -> !missing.contains(debt)).toList();
            telling = saved.thenCompose(done -> registry.note(Connector.TableNotes.ofPaid(delivered, missing)));
        }
    }

    /** Returns the tables in Braid that may lack an erased row at this moment. */
    List<String> lackingErasedRows() {
        return registry.owed().stream()
                .filter(OwedRows::isOfOneRow)
                .map(debt -> targets.nameOf(debt.table()))
                .filter(name -> !name.isEmpty())
                .toList();
    }

    private Key keyOf(OwedRows debt) {
        return new Key(targets.nameOf(debt.table()), debt.key());
    }

    private static boolean awaits(Checkpoint checkpoint, WantedRow row) {
        return checkpoint.rereads().getOrDefault(row.table(), Set.of()).contains(row.key());
    }

    private static List<WantedRow> rowsOf(OwedRows debt, List<Table> tables) {
        return !debt.isOfOneRow()
                ? List.of()
                : tables.stream()
                        .flatMap(table -> RowKeys.parse(table, debt.key()).stream()
                                .map(key -> new WantedRow(table.id(), RowKeys.valuesOf(table, key))))
                        .toList();
    }
}
