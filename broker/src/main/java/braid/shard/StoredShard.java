package braid.shard;

import braid.history.Manifest;
import braid.history.StoredHistory;
import braid.host.Disk;
import braid.model.BraidException;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.model.Stamps;
import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.readiness.LiveLogs;
import braid.readiness.Visits;
import braid.replication.StoredLog;
import braid.shard.Registers.Register;
import braid.wire.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica in the folder of a stopped node, with its whole log applied: any entry may have been acknowledged. Reading it changes
 * nothing, and blocks.
 */
public final class StoredShard {
    private final StoredLog log;
    private final StoredHistory history;
    private final LiveLogs unsealed;
    private final Registers registers;

    /** Why the changes after the checkpoint have no sequence numbers, if the index is damaged. */
    private @Nullable BraidException unnumbered;

    private StoredShard(Disk disk, StoredLog log) throws IOException {
        Checkpoint checkpoint = log.checkpoint();
        Shard.Saved saved = checkpoint == null ? null : Records.decode(Shard.Saved.class, checkpoint.state());
        Manifest manifest = saved == null ? Manifest.EMPTY : Manifest.decode(saved.logs());
        this.log = log;
        this.history = new StoredHistory(disk, log.shard(), manifest);
        this.unsealed = new LiveLogs(manifest.flushed().totals(), manifest.unflushedEnds(), new Visits());
        this.registers = new Registers(log.shard(), saved == null ? List.of() : saved.registers());
        ProducerStates sessions = new ProducerStates(saved == null ? ProducerStates.Saved.NONE : saved.sessions());
        lookUpEnds();
        for (Entry entry : log.entries()) {
            Command command = Shard.commandOf(entry);
            if (command instanceof Command.Block block) {
                new Sequencer().apply(entry.stamp(), block, sessions, unsealed::append);
            } else if (command instanceof Command.Append append) {
                new Sequencer().apply(entry.stamp(), append.batches(), sessions, unsealed::append);
            } else if (command instanceof Command.Update update && registers.refusalOf(update.puts()) == null) {
                registers.apply(entry.stamp(), update.puts());
            } else if (entry.termStart() != null) {
                sessions.forgetByCountOnly();
            }
        }
    }

    /** Returns a folder's replicas, the catalog's first. */
    public static List<StoredShard> allOn(Disk disk) throws IOException {
        List<StoredShard> all = new ArrayList<>();
        for (StoredLog log : StoredLog.allOn(disk)) {
            all.add(new StoredShard(disk, log));
        }
        return all;
    }

    private void lookUpEnds() throws IOException {
        long[] evicted = log.entries().stream()
                .flatMapToLong(entry -> EndLookup.partitionsOf(Shard.commandOf(entry)))
                .filter(partition -> !unsealed.knowsEndOf(partition))
                .sorted()
                .toArray();
        try {
            unsealed.onLookedUp(evicted.length == 0 ? List.of() : history.flushedEndsOf(evicted));
        } catch (BraidException damaged) {
            unnumbered = damaged; // The folder's other shards can still be read.
            unsealed.onLookedUp(Arrays.stream(evicted)
                    .mapToObj(partition -> new Position(Stamps.NONE, partition, 0))
                    .toList());
        }
    }

    public StoredLog log() {
        return log;
    }

    public List<Register> registers() {
        return registers.under("");
    }

    /** Returns the ids of the tables that have ever had a change here. */
    public List<Integer> tables() {
        return unsealed.tables().boxed().toList();
    }

    /** Returns whether a table is sure to have had a change up to a stamp. It reads only the later ones. */
    public boolean hasChangeThrough(int table, long stamp) throws IOException {
        if (stamp == Stamps.NONE || stamp < history.manifest().trims().of(table)) {
            return false;
        }
        LongAdder later = new LongAdder();
        try {
            read(table, stamp, run -> later.add(run.count()));
        } catch (BraidException damaged) {
            return false;
        }
        return unsealed.countTablesThrough(PartitionSet.ofTables(table), unsealed.lastStamp()) > later.sum();
    }

    /** Hands over a table's retained changes after a stamp, in the order in which they were saved. */
    public void read(int table, long after, Consumer<Run> use) throws IOException {
        if (unnumbered != null) {
            throw unnumbered;
        }
        PartitionSet partitions = PartitionSet.range(PartitionIds.of(table, 0), PartitionIds.of(table + 1, 0));
        Consumer<Piece> expand = piece -> Piece.runsOf(List.of(piece)).forEach(use);
        history.read(partitions, after, expand);
        unsealed.piecesAfter(Math.max(after, history.manifest().through())).stream()
                .filter(piece -> piece.hasAny(run -> partitions.contains(run.partition())))
                .forEach(expand);
    }
}
