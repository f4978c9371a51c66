package braid.shard;

import braid.history.EndPositions;
import braid.history.History;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.RunIndex;
import braid.partition.PartitionLogs;
import braid.raft.Entry;
import braid.readiness.LiveLogs;
import braid.replication.Replica;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Sees to it that memory has the ends of the partitions that an entry changes before it is applied, and no more ends than fit. */
final class EndLookup {

    /** With the default window, a checkpoint has up to 16,384 ends. */
    private static final int WINDOW_BYTES_FOR_AN_END = 64;

    /** How much of the log after an entry shares its look-up. */
    private static final int LOOK_AHEAD_BYTES = 256 << 10;

    private final Replica replica;
    private final PartitionLogs logs;
    private final int windowBytes;
    private int flushFrom = Integer.MAX_VALUE;

    EndLookup(Replica replica, PartitionLogs logs, int windowBytes) {
        this.windowBytes = windowBytes;
        this.replica = replica;
        this.logs = logs;
    }

    /** A window's last block decides, so that all replicas flush alike. */
    void onApplied(@Nullable Command command) {
        if (command instanceof Command.Block block && block.mayFlush()) {
            flushFrom = (int) Math.min(
                    Math.min(History.MOST_UNFLUSHED, windowBytes / WINDOW_BYTES_FOR_AN_END),
                    ReplicaRoom.bytesBy(command) / LiveLogs.END_BYTES);
        }
    }

    /** Returns how many ends must have moved for the window that ends now to flush them. */
    int takeFlushFrom() {
        int ends = flushFrom;
        flushFrom = Integer.MAX_VALUE;
        return ends;
    }

    int keptIn(int roomKib) {
        long scale = windowBytes >> 8; // Its square binds only with a simulation's tiny windows.
        return (int) Math.min(scale * scale, ((long) roomKib << 10) / LiveLogs.END_BYTES);
    }

    static LongStream partitionsOf(@Nullable Command command) {
        if (command instanceof Command.Append append) {
            return partitionsOf(
                    BlockEncoder.encode(append.batches(), admitted -> true, new long[0], Integer.MAX_VALUE));
        }
        LongStream.Builder partitions = LongStream.builder();
        if (command instanceof Command.Block block) {
            for (Piece piece : block.pieces()) {
                for (RunIndex run = piece.runIndex(); run.next(); ) {
                    partitions.add(run.partition());
                }
            }
        }
        inheritedBy(command).forEach(end -> partitions.add(end.partition()));
        return partitions.build();
    }

    static List<Position> inheritedBy(@Nullable Command command) {
        return EndPositions.decode(
                command instanceof Command.Begin begin
                        ? begin.endPositions()
                        : command instanceof Command.InheritAhead ahead ? ahead.endPositions() : Bytes.EMPTY,
                PartitionSet.ALL);
    }

    boolean isReadyFor(@Nullable Command command) {
        if (logs.history().index().isBackedUp()) {
            return partitionsOf(command).findAny().isEmpty();
        }
        return logs.knowsAllEnds() || partitionsOf(command).allMatch(logs::knowsEndOf);
    }

    /** Gets ready for the next entry. */
    CompletableFuture<?> fetch() {
        if (logs.history().index().isBackedUp()) {
            return Futures.refused(
                    ErrorCode.OVERLOADED, "The index of shard " + replica.shard() + " waits for the disk.");
        }
        List<Entry> ahead = new ArrayList<>();
        long bytes = 0;
        for (Iterator<Entry> entries = replica.unapplied().iterator();
                entries.hasNext() && bytes < LOOK_AHEAD_BYTES; ) {
            ahead.add(entries.next());
            bytes += ahead.get(ahead.size() - 1).payload().length();
        }
        return logs.lookUp(ahead.stream().flatMapToLong(entry -> partitionsOf(Shard.commandOf(entry))));
    }
}
