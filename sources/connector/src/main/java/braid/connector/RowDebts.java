package braid.connector;

import static java.util.stream.Collectors.groupingBy;

import braid.catalog.OwedRows;
import braid.postgres.ChangeSink.WantedRow;
import braid.postgres.Checkpoint;
import braid.postgres.Table;
import braid.source.Connector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Has the capture read the {@link OwedRows} of erasures, and tells the catalog when those and the first copies are saved. */
final class RowDebts {
    private final Connector.Registry registry;
    private final TargetTables targets;
    private final Function<Table, String> nameOf;

    /** The debts that the capture has taken on, each with the rows that it was asked for. */
    private final Map<OwedRows, List<WantedRow>> taken = new HashMap<>();

    private CompletableFuture<?> telling = CompletableFuture.completedFuture(null);
    private boolean isAtMarker;

    RowDebts(Connector.Registry registry, TargetTables targets, Function<Table, String> nameOf) {
        this.registry = registry;
        this.targets = targets;
        this.nameOf = nameOf;
    }

    /** Takes on the debts that are new at a marker, and returns the rows to read for them. */
    List<WantedRow> takeOn(Collection<Table> captured) {
        isAtMarker = true;
        Set<OwedRows> owed = Set.copyOf(registry.owed());
        taken.keySet().retainAll(owed);
        List<WantedRow> wanted = new ArrayList<>();
        if (taken.size() < owed.size()) {
            Map<String, List<Table>> byName = captured.stream().collect(groupingBy(nameOf));
            for (OwedRows debt : owed) {
                taken.computeIfAbsent(debt, news -> {
                    List<WantedRow> rows = rowsOf(debt, byName.getOrDefault(targets.nameOf(debt.table()), List.of()));
                    wanted.addAll(rows);
                    return rows;
                });
            }
        }
        return wanted;
    }

    /** Ends the debts that a checkpoint has paid, once it is saved. If that fails, a later checkpoint does. */
    void settle(Checkpoint checkpoint, Set<String> unswept, CompletableFuture<?> saved) {
        if (isAtMarker && !taken.isEmpty() && telling.isDone()) {
            Set<String> lacking = new HashSet<>(unswept);
            checkpoint.suspended().values().forEach(suspension -> lacking.add(nameOf.apply(suspension.table())));
            checkpoint.tables().values().stream()
                    .filter(table -> checkpoint.copies().containsKey(table.id()))
                    .forEach(table -> lacking.add(nameOf.apply(table)));
            List<OwedRows> paid = taken.entrySet().stream()
                    .filter(debt ->
                            !lacking.contains(targets.nameOf(debt.getKey().table()))
                                    && debt.getValue().stream().noneMatch(row -> awaits(checkpoint, row)))
                    .map(Map.Entry::getKey)
                    .toList();
            if (!paid.isEmpty()) {
                telling =
                        saved.thenCompose(done -> registry.note(new Connector.TableNotes(List.of(), List.of(), paid)));
            }
        }
        isAtMarker = false;
    }

    /** Returns the tables in Braid that may lack an erased row at this moment. */
    List<String> lackingErasedRows() {
        return registry.owed().stream()
                .filter(OwedRows::isOfOneRow)
                .map(debt -> targets.nameOf(debt.table()))
                .filter(name -> !name.isEmpty())
                .toList();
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
