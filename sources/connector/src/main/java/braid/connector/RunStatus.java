package braid.connector;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.postgres.Capture;
import braid.postgres.Checkpoint;
import braid.postgres.SourceConfig;
import braid.postgres.SourceException;
import braid.postgres.Table;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.SourceTable;
import braid.protocol.SourceProtocol.TableState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What is known of a run. Its threads tell it, and the node's loop asks. */
final class RunStatus {
    private static final Duration SLOT_LOOKS_APART = Duration.ofSeconds(2);

    private final SourceSpec spec;
    private final long startedMillis = System.currentTimeMillis();
    private SourceState state = SourceState.STARTING;
    private String problem = "";
    /** The tables in Braid that have rows left to delete, each with what keeps them from that, if anything. */
    private Map<String, String> unswept = Map.of();

    private @Nullable Capture capture;
    private @Nullable Checkpoint checkpoint;
    private long savedAtNanos = System.nanoTime() - SLOT_LOOKS_APART.toNanos();
    private long heldWalBytes = -1;

    RunStatus(SourceSpec spec) {
        this.spec = spec;
    }

    /** Says that no capture runs, and why. Returns whether that is news. */
    synchronized boolean set(SourceState now, String why) {
        boolean isNews = !why.equals(problem);
        state = now;
        problem = why;
        capture = null;
        return isNews;
    }

    synchronized void onLoaded(Checkpoint loaded) {
        checkpoint = loaded;
    }

    /** The state stays until the capture has saved something, so one that fails at once each time never looks well. */
    synchronized void onCapturing(Capture started) {
        capture = started;
    }

    synchronized void onSaved(Checkpoint saved, Map<String, String> withLeftovers) {
        unswept = withLeftovers;
        checkpoint = saved;
        if (capture != null) {
            state = SourceState.RUNNING;
            problem = "";
            savedAtNanos = System.nanoTime();
            heldWalBytes = capture.status().heldWalBytes();
        }
    }

    /** Looks after the slot and the publication whenever no capture does, until the thread is interrupted. */
    void watchSlot() {
        try {
            while (true) {
                if (isSilent()) {
                    onLooked(lookAtSlot());
                }
                Thread.sleep(SLOT_LOOKS_APART.toMillis());
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    synchronized SourceProgress progress() {
        Optional<String> failure =
                capture == null ? Optional.empty() : capture.status().failure();
        long through = checkpoint == null ? 0 : checkpoint.heardThroughMicros();
        return new SourceProgress(
                failure.isPresent() ? SourceState.FAILING : state,
                failure.orElse(problem),
                through,
                Math.max(0, System.currentTimeMillis() - (through == 0 ? startedMillis : through / 1000)),
                heldWalBytes,
                checkpoint == null ? List.of() : tablesIn(checkpoint));
    }

    synchronized Capture runningCapture() {
        SourceState now = progress().state();
        if (capture == null || now != SourceState.RUNNING) {
            throw new BraidException(
                    now == SourceState.STARTING ? ErrorCode.BUSY : ErrorCode.CONFLICT,
                    "The source is not running. See 'braid source show " + spec.name() + "'.");
        }
        return capture;
    }

    /** Returns the ids of the captured tables that have these names, or with none of all. */
    synchronized List<String> tablesCalled(List<String> names) {
        Collection<Table> tables =
                checkpoint == null ? List.of() : checkpoint.tables().values();
        for (String name : names) {
            if (tables.stream().noneMatch(table -> table.isCalled(name))) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND,
                        "The source captures no table '%s'. See 'braid source show %s'.".formatted(name, spec.name()));
            }
        }
        return tables.stream()
                .filter(table -> names.isEmpty() || names.stream().anyMatch(table::isCalled))
                .map(Table::id)
                .toList();
    }

    /** Returns the database's tables whose rows go to one in Braid. */
    synchronized List<Table> tablesWrittenTo(String name) {
        if (checkpoint == null && state == SourceState.STARTING) {
            throw new BraidException(ErrorCode.BUSY, "Source '" + spec.name() + "' is starting.", 100);
        }
        return checkpoint == null
                ? List.of()
                : checkpoint
                        .known()
                        .filter(table -> TableNames.of(spec, table).equals(name))
                        .toList();
    }

    private synchronized boolean isSilent() {
        return System.nanoTime() - savedAtNanos >= SLOT_LOOKS_APART.toNanos();
    }

    private synchronized void onLooked(long bytes) {
        heldWalBytes = bytes;
    }

    private long lookAtSlot() {
        try {
            return Capture.tend(PostgresConnector.configOf(spec, SourceConfig.LAST_EPOCH));
        } catch (SQLException | SourceException unreachable) {
            return -1;
        }
    }

    private List<SourceTable> tablesIn(Checkpoint latest) {
        List<SourceTable> tables = new ArrayList<>();
        for (Table table : latest.tables().values()) {
            TableState how = latest.awaitsCopy(table) || unswept.containsKey(TableNames.of(spec, table))
                    ? TableState.COPYING
                    : TableState.LIVE;
            String failure = latest.doubts()
                    .failedCopies()
                    .getOrDefault(table.id(), unswept.getOrDefault(TableNames.of(spec, table), ""));
            tables.add(new SourceTable(table.id(), TableNames.of(spec, table), how, failure));
        }
        latest.suspended()
                .forEach((id, suspension) -> tables.add(new SourceTable(
                        id, TableNames.of(spec, suspension.table()), TableState.SUSPENDED, suspension.reason())));
        tables.sort(Comparator.comparing(SourceTable::name));
        return tables;
    }
}
