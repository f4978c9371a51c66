package braid.shard;

import braid.model.Dates;
import braid.model.Dates.Span;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.raft.TermStart;
import braid.shard.StepFunction.Step;
import braid.shard.subscription.TableStarts;
import braid.shard.time.ChangeGaps;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a shard's log says about a cursor's {@link braid.model.Lineage}, and about times. Replicated state. */
public final class LogMarks {
    /** The epoch of all entries before the first that names one. */
    private static final Step FIRST_EPOCH = new Step(Stamps.NONE - 1, 1);

    /** So many are kept however old, for readers of idle partitions. A cursor from before them cannot be checked. */
    private static final int EPOCHS_KEPT = 4_096;

    private static final int STARTS_KEPT = 256;

    /** The state in a checkpoint. */
    public record Saved(
            List<Step> epochs,
            List<Step> starts,
            long coldStartAfter,
            @Nullable Restore restore,
            long coldStartUnsure,
            @Nullable Lapse lapse,
            List<Span> gaps,
            @Nullable Restart restart,
            @Nullable Dates dates,
            List<TableStarts.Saved> tableStarts) {}

    /** The log may have gone back to a stamp, as the term with this id found. */
    public record Restore(int id, long after) {}

    /** Where the log ended when most of its replicas started from their disks, and how much of it any history from those has. */
    public record Restart(long after, long shared) {}

    /** The changes up to a stamp have been past retention. Later ones that are gone were trimmed for the size. */
    public record Lapse(long through, @Nullable TableStamps tables) {
        static Lapse of(TableStamps stamps) {
            return new Lapse(stamps.all(), stamps.unlessUniform());
        }

        public TableStamps byTable() {
            return TableStamps.stored(through, tables);
        }
    }

    /** For each stamp, the id of the term in which it was closed. */
    public final StepFunction epochs;

    /** For each stamp, where a reader begins that starts at the earliest change then. */
    private final StepFunction starts;

    private final TableStarts tableStarts;
    final ChangeGaps gaps;

    private long coldStartAfter;
    private long coldStartUnsure;
    private @Nullable Restore restore;
    private @Nullable Restart restart;
    private @Nullable Lapse lapse;
    private @Nullable Dates dates;

    public LogMarks(@Nullable Saved saved) {
        epochs = new StepFunction(saved == null ? List.of(FIRST_EPOCH) : saved.epochs);
        starts = new StepFunction(saved == null ? List.of() : saved.starts);
        tableStarts = new TableStarts(saved == null ? List.of() : saved.tableStarts);
        coldStartAfter = saved == null ? Stamps.NONE : saved.coldStartAfter;
        coldStartUnsure = saved == null ? 0 : saved.coldStartUnsure;
        restore = saved == null ? null : saved.restore;
        restart = saved == null ? null : saved.restart;
        lapse = saved == null ? null : saved.lapse;
        gaps = new ChangeGaps(saved == null ? List.of() : saved.gaps);
        dates = saved == null ? null : saved.dates;
    }

    /** Returns for some partitions' tables the stamp through which retention had given up their changes, as far as readers were told by then. */
    public TableStamps startsAt(long stamp, PartitionSet partitions) {
        return tableStarts.at(stamp, partitions, starts.at(stamp).value());
    }

    /** Returns the entry that gives some partitions' tables these starts, or null if they have them. */
    public Command.@Nullable MoveStart moveTo(TableStamps wanted, PartitionSet partitions) {
        TableStamps present = tableStarts.at(Long.MAX_VALUE, partitions, wanted.all());
        List<Command.TableStart> moved = Arrays.stream(wanted.max(present).tables())
                .filter(table -> partitions.hasSomeOf(table) && wanted.of(table) != present.of(table))
                .mapToObj(table -> new Command.TableStart(table, wanted.of(table)))
                .toList();
        return moved.isEmpty() && wanted.all() == starts.at(Long.MAX_VALUE).value()
                ? null
                : new Command.MoveStart(wanted.all(), true, moved);
    }

    /** Returns the stamp of the entry that last moved the start, or {@link Stamps#NONE}. */
    public long startMovedAt() {
        return Math.max(tableStarts.movedAt(), starts.last().after() + 1);
    }

    /** Returns the id of the term in which a stamp was closed. */
    public int epochAt(long stamp) {
        return (int) epochs.at(stamp).value();
    }

    /** Returns where the log ended when all its replicas last started from their disks. */
    public long coldStartAfter() {
        return coldStartAfter;
    }

    /** Returns the stamp through which any history from those disks has this log. */
    public long sharedAtColdStart() {
        return coldStartAfter - coldStartUnsure;
    }

    /** Returns the last start from copies of the folders, if there has been one. */
    public @Nullable Restore restore() {
        return restore;
    }

    /** Returns the last time that most replicas started beside one that ran on, unless all have started since. */
    public @Nullable Restart partialRestart() {
        return restart;
    }

    /** Returns the furthest that any trim has named, or null if all were an earlier release's. */
    public @Nullable Lapse lapse() {
        return lapse;
    }

    /** Returns the dates that the log has, or null if it has no {@link Command.Redate}. */
    public @Nullable Dates dates() {
        return dates;
    }

    /** The gaps before a shift go with it, since newer ones would displace them. */
    void onRedated(Dates next, long lastChange) {
        long known = next.gaps().stream().mapToLong(Span::through).reduce(Stamps.NONE, Math::max);
        dates = next.withGaps(gaps.through(lastChange, next.lastBoundary()).stream()
                .filter(gap -> gap.through() > known)
                .toList());
    }

    void onTermStart(long lastStamp, TermStart start) {
        epochs.add(new Step(lastStamp, start.id()));
        if (start.cold()) {
            coldStartAfter = lastStamp;
            coldStartUnsure = start.unsure();
            restart = null;
        } else if (start.mostRestarted()) {
            restart = new Restart(lastStamp, lastStamp - start.unsure());
        }
        if (start.restored()) {
            restore = new Restore(start.id(), lastStamp - start.unsure());
        }
    }

    void onStartMoved(long stamp, Command.MoveStart move) {
        tableStarts.onMoved(stamp, move);
        if (move.mayLower() || move.throughStamp() > starts.last().value()) {
            starts.add(new Step(stamp - 1, move.throughStamp()));
        }
    }

    void onTrimmed(Command.Trim trim) {
        epochs.forgetThrough(trim.throughStamp(), EPOCHS_KEPT);
        starts.forgetThrough(trim.throughStamp(), STARTS_KEPT);
        if (trim.lapse() != null) {
            lapse = lapse == null
                    ? trim.lapse()
                    : Lapse.of(lapse.byTable().max(trim.lapse().byTable()));
        }
    }

    Saved toCheckpoint() {
        return new Saved(
                epochs.steps(),
                starts.steps(),
                coldStartAfter,
                restore,
                coldStartUnsure,
                lapse,
                gaps.toCheckpoint(),
                restart,
                dates,
                tableStarts.toCheckpoint());
    }
}
