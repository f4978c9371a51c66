package braid.shard.loss;

import braid.history.Manifest;
import braid.history.StoredHistory;
import braid.host.Disk;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.RunIndex;
import braid.model.Stamps;
import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.readiness.LiveLogs;
import braid.readiness.Visits;
import braid.replication.StoredLog;
import braid.shard.Command;
import braid.shard.LogMarks;
import braid.shard.Registers;
import braid.shard.Registers.Register;
import braid.shard.Sequencer;
import braid.shard.Shard;
import braid.shard.StepFunction;
import braid.shard.move.ShardSpan;
import braid.shard.session.ProducerStates;
import braid.shard.time.DateNote;
import braid.wire.Records;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica that is stopped or set aside, with its whole log applied: any entry may have been acknowledged. Reading it changes
 * nothing, and blocks.
 */
public final class StoredShard {
    private final StoredLog log;
    private final StoredHistory history;
    private final LiveLogs unsealed;
    private final Registers registers;
    private final StepFunction termIds;
    private final long lastStamp;
    private @Nullable Dates dates;

    public StoredShard(Disk disk, StoredLog log) {
        Checkpoint checkpoint = log.checkpoint();
        Shard.Saved saved = checkpoint == null ? null : Records.decode(Shard.Saved.class, checkpoint.state());
        Manifest manifest = saved == null ? Manifest.EMPTY : Manifest.decode(saved.logs());
        this.log = log;
        LiveLogs live = new LiveLogs(manifest.lastPositions(), new Visits());
        this.registers = new Registers(saved == null ? List.of() : saved.registers());
        ProducerStates sessions = new ProducerStates(saved == null ? ProducerStates.Saved.NONE : saved.sessions());
        LogMarks marks = new LogMarks(saved == null ? null : saved.marks());
        this.termIds = marks.epochs;
        this.dates = marks.dates();
        long last = checkpoint == null ? Stamps.NONE : checkpoint.stamp();
        for (Entry entry : log.entries()) {
            if (entry.termStart() != null) {
                termIds.add(new StepFunction.Step(last, entry.termStart().id()));
            }
            last = entry.stamp();
            Command command = Shard.commandOf(entry);
            if (Shard.hasChanges(command) && ShardSpan.hasEndedIn(registers)) {
                continue;
            }
            if (command instanceof Command.Begin begin && !ShardSpan.hasBegunIn(registers)) {
                manifest = Manifest.inheriting(begin.ends());
                live = new LiveLogs(manifest.lastPositions(), new Visits());
                registers.apply(entry.stamp(), begin.puts());
            } else if (command instanceof Command.Block block) {
                new Sequencer().apply(entry.stamp(), block, sessions, live::append);
                if (block.marks() != null) {
                    registers.apply(entry.stamp(), block.marks().puts());
                }
            } else if (command instanceof Command.Append append) {
                new Sequencer().apply(entry.stamp(), append.batches(), sessions, live::append);
            } else if (command instanceof Command.Update update && registers.refusalOf(update) == null) {
                registers.apply(entry.stamp(), update.puts());
            } else if (command instanceof Command.Redate redate) {
                dates = redate.dates();
            } else if (entry.termStart() != null) {
                sessions.forgetByCountOnly();
            }
        }
        this.lastStamp = last;
        this.history = new StoredHistory(disk, log.shard(), manifest);
        this.unsealed = live;
    }

    /** Returns a folder's replicas, the catalog's first. */
    public static List<StoredShard> allOn(Disk disk) throws IOException {
        return StoredLog.allOn(disk).stream()
                .map(log -> new StoredShard(disk, log))
                .toList();
    }

    public StoredLog log() {
        return log;
    }

    /** Returns the id of the term in which a stamp was logged. */
    public int termIdAt(long stamp) {
        return (int) termIds.at(stamp).value();
    }

    /** Returns the time of the log's last entry. A log of a release up to 0.6.1 goes by its catalog's dates and epoch. */
    Instant lastWrite(Dates inherited, long catalogEpoch) {
        return (dates != null ? dates : DateNote.datesIn(registers, inherited, catalogEpoch)).timeOf(lastStamp);
    }

    public List<Register> registers() {
        return registers.under("");
    }

    /** Returns the registers as the whole log leaves them. */
    public Registers state() {
        return registers;
    }

    public Disk disk() {
        return history.disk();
    }

    /** Returns a stamp above which {@link #read} has all of a table's changes. */
    public long trimmedThrough(int table) {
        return history.manifest().trims().of(table);
    }

    /** Returns the ids of the tables that have ever had a change here. */
    public List<Integer> tables() {
        return Arrays.stream(unsealed.activityAfter(Stamps.NONE).partitions())
                .mapToObj(PartitionIds::table)
                .distinct()
                .sorted()
                .toList();
    }

    public boolean hasChangeAfter(int table, long stamp) {
        return stamp < unsealed.lastStamp() && unsealed.hasChangedAfter(PartitionSet.ofTables(table), stamp);
    }

    /** Returns whether a table is sure to have had a change up to a stamp. It reads only the later ones. */
    public boolean hasChangeThrough(int table, long stamp) throws IOException {
        if (stamp == Stamps.NONE || stamp < trimmedThrough(table)) {
            return false;
        }
        Set<Long> begunLater = new HashSet<>();
        try {
            read(table, stamp, piece -> {
                for (RunIndex run = piece.runIndex(); run.next(); ) {
                    if (run.firstSequence() == 1) {
                        begunLater.add(run.partition());
                    }
                }
            });
        } catch (BraidException damaged) {
            return false;
        }
        return Arrays.stream(unsealed.activityAfter(Stamps.NONE).partitions())
                .anyMatch(partition -> PartitionIds.table(partition) == table && !begunLater.contains(partition));
    }

    /** Hands over a table's retained changes after a stamp, in the order in which they were saved. */
    public void read(int table, long after, Consumer<Piece> use) throws IOException {
        PartitionSet partitions = PartitionSet.ofTables(table);
        history.read(table, after, use);
        unsealed.piecesAfter(Math.max(after, history.manifest().through())).stream()
                .filter(piece -> partitions.contains(piece.partition()))
                .forEach(use);
    }
}
