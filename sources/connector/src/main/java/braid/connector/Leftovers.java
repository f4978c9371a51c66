package braid.connector;

import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.connector.StoredRows.Row;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.postgres.Capture;
import braid.postgres.Checkpoint;
import braid.postgres.Position;
import braid.postgres.SourceConfig;
import braid.postgres.Table;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.wire.Bytes;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After an add or a repair, deletes the rows that earlier generations wrote for tables and partitions that the database no longer has.
 * No checkpoint need know of those, so it goes by the tables in Braid. Each other table's copy sweeps its own rows. Tables that the
 * source does not select keep theirs.
 */
final class Leftovers {
    private static final Logger LOG = LoggerFactory.getLogger(Leftovers.class);
    private static final Set<ErrorCode> NO_SNAPSHOTS =
            Set.of(ErrorCode.CONFLICT, ErrorCode.INVALID_ARGUMENT, ErrorCode.NOT_FOUND);

    private record Look(StoredRows rows, boolean leavesNone, CompletableFuture<Boolean> foundAny) {}

    private final BraidClient client;
    private final NamedWriter writer;
    private final UnsavedWrites unsaved;
    private final SourceSpec spec;
    private final SourceConfig config;
    private final Predicate<List<String>> selection;
    private final Positions positions;
    private final SweepScout scout;
    private final Set<String> pending = new TreeSet<>();
    private final Map<String, Look> looks = new HashMap<>();

    /** The schema and name of each table whose rows were deleted. */
    private final Set<List<String>> gone = new HashSet<>();

    /** The root of each table that the database has and the source does not select, once that is known. */
    private Optional<Map<List<String>, List<String>>> unselected = Optional.empty();

    /** Takes the names of the tables in Braid that may have such rows. */
    Leftovers(
            BraidClient client,
            NamedWriter writer,
            UnsavedWrites unsaved,
            SourceSpec spec,
            Positions positions,
            Stream<String> tables) {
        this.client = client;
        this.writer = writer;
        this.unsaved = unsaved;
        this.spec = spec;
        this.config = PostgresConnector.configOf(spec, writer.epoch());
        this.selection = config.selection();
        this.positions = positions;
        this.scout = new SweepScout(client, writer, spec.name());
        tables.filter(name -> TableNames.mayHaveRows(spec, name) || name.equals(TableNames.ofNews(spec)))
                .forEach(pending::add);
    }

    /** Returns the tables in Braid that may still have some. */
    Set<String> pending() {
        return Set.copyOf(pending);
    }

    /**
     * Goes on as far as the looks in the background have come, just before a checkpoint is saved. Returns whether it wrote anything.
     *
     * @param savedLsn that of the last checkpoint which this run has saved, or 0. A successor looks in the database's log for each
     *     position beyond that, so only that of a change will do there.
     * @param onEmptied gets each table that the source would follow if the database still had it
     */
    boolean sweepSome(Checkpoint checkpoint, long savedLsn, Consumer<String> onEmptied) throws InterruptedException {
        Position at = OwnChanges.endOf(checkpoint.generation(), savedLsn);
        if (pending.isEmpty()
                || savedLsn == 0
                || checkpoint.heardThroughMicros() == 0 // No survey has said yet which tables there are.
                || at.compareTo(Positions.decode(writer.highestPosition())) < 0) {
            return false;
        }
        if (looks.size() < pending.size()) {
            askForUnselected().ifPresent(roots -> beginLooks(checkpoint, roots));
        }
        boolean wrote = false;
        for (Look look : List.copyOf(looks.values())) {
            if (look.foundAny.isDone()) {
                if (look.foundAny
                        .exceptionally(failure -> !hasNoSnapshots(failure))
                        .join()) {
                    sweep(look.rows, checkpoint, at);
                    wrote = true;
                }
                if (look.leavesNone) {
                    onEmptied.accept(look.rows.target());
                }
                looks.remove(look.rows.target());
                pending.remove(look.rows.target());
            }
        }
        return wrote;
    }

    /** Only the database knows through which tables a partition is excluded. If it fails, the next checkpoint asks again. */
    private Optional<Map<List<String>, List<String>>> askForUnselected() {
        if (unselected.isEmpty()) {
            try {
                unselected = Optional.of(Capture.unselectedTables(config));
            } catch (SQLException e) {
                LOG.warn("The source {} cannot list its excluded tables: {}", spec.name(), e.getMessage());
            }
        }
        return unselected;
    }

    /** A table waits for its copies, which write the rows that have only moved to another partition. The news come last. */
    private void beginLooks(Checkpoint checkpoint, Map<List<String>, List<String>> unselectedRoots) {
        List<Table> all = checkpoint.known().toList();
        Map<String, List<Table>> byTarget =
                all.stream().collect(Collectors.groupingBy(table -> TableNames.of(spec, table)));
        for (String target : pending) {
            boolean isNews = target.equals(TableNames.ofNews(spec));
            List<Table> known = isNews ? all : byTarget.getOrDefault(target, List.of());
            boolean waits = isNews
                    ? pending.size() > 1
                    : known.stream().anyMatch(table -> checkpoint.copies().containsKey(table.id()));
            if (!waits && !looks.containsKey(target)) {
                StoredRows rows = leftIn(target, known, unselectedRoots, checkpoint.generation());
                looks.put(
                        target,
                        new Look(
                                rows,
                                !isNews && known.isEmpty() && isGone(target, unselectedRoots),
                                scout.lookFor(rows)));
            }
        }
    }

    private boolean isGone(String target, Map<List<String>, List<String>> unselectedRoots) {
        return selection.test(List.of(TableNames.rootIn(spec, target)))
                && unselectedRoots.values().stream()
                        .noneMatch(root -> TableNames.ofRoot(spec, root).equals(target));
    }

    private StoredRows leftIn(
            String target, List<Table> known, Map<List<String>, List<String>> unselectedRoots, long generation) {
        Set<List<String>> present = known.stream()
                .map(table -> List.of(table.schema(), table.name()))
                .collect(Collectors.toCollection(HashSet::new));
        boolean isNews = target.equals(TableNames.ofNews(spec));
        unselectedRoots.forEach((name, root) -> {
            if (isNews ? !gone.contains(name) : TableNames.ofRoot(spec, root).equals(target)) {
                present.add(name);
            }
        });
        Predicate<Row> isSelected;
        if (isNews) {
            Set<List<String>> deleted = Set.copyOf(gone);
            isSelected = row -> !row.op().equals("drop")
                    && (deleted.contains(nameOf(row))
                            || (isOfThisDatabase(row) && selects(row, row.schema() + "." + row.table())));
        } else if (known.isEmpty()) {
            isSelected = row -> isOfThisDatabase(row) && selects(row, TableNames.rootIn(spec, target));
        } else {
            isSelected = row -> selects(row, String.join(".", known.get(0).root()));
        }
        return new StoredRows(
                spec.name(),
                target,
                row -> !row.isOfGeneration(generation) && !present.contains(nameOf(row)) && isSelected.test(row));
    }

    private void sweep(StoredRows rows, Checkpoint checkpoint, Position at) throws InterruptedException {
        client.await(writer.flush());
        boolean isNews = rows.target().equals(TableNames.ofNews(spec));
        rows.scan(client, (key, row) -> {
            Bytes drop = OwnChanges.of("drop", spec, row.schema(), row.table(), checkpoint);
            gone.add(nameOf(row));
            writer.write(
                    rows.target(),
                    key,
                    isNews ? drop : null,
                    isNews ? List.of() : TableSink.headerOf(drop),
                    positions.nextAfter(at));
            unsaved.add(key.length() + drop.length());
        });
    }

    private boolean selects(Row row, String root) {
        return selection.test(List.of(row.schema() + "." + row.table(), root));
    }

    private boolean isOfThisDatabase(Row row) {
        return row.db().equals(config.url().database());
    }

    private static List<String> nameOf(Row row) {
        return List.of(row.schema(), row.table());
    }

    /** Anybody may have made a table with the source's prefix. One without latest values has no row to leave over. */
    private static boolean hasNoSnapshots(Throwable failure) {
        return NO_SNAPSHOTS.stream().anyMatch(code -> Futures.isRefusal(failure, code));
    }
}
