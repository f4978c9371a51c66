package braid.replication;

import braid.host.Disk;
import braid.journal.Inspection;
import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.raft.HardState;
import braid.raft.LogPosition;
import braid.wire.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log at one moment, as the journal has it.
 *
 * @param term the highest that the replica has heard of
 * @param entries all that follow the checkpoint, committed or not
 */
public record StoredLog(int shard, long term, @Nullable Checkpoint checkpoint, List<Entry> entries) {
    /** Returns the logs that a start would find, by shard. Changes nothing. Blocks. */
    public static List<StoredLog> allOn(Disk disk) throws IOException {
        Map<Integer, Replay> replays = new TreeMap<>();
        Inspection.run(
                disk,
                bytes -> {
                    Stored record = Records.decode(Stored.class, bytes);
                    replays.computeIfAbsent(record.shard(), shard -> new Replay())
                            .add(record);
                },
                cutOff -> {});
        List<StoredLog> logs = new ArrayList<>();
        replays.forEach((shard, replay) -> {
            HardState state = replay.state();
            if (state != null) {
                logs.add(new StoredLog(shard, state.term(), replay.checkpoint(), replay.entries()));
            }
        });
        return logs;
    }

    /** Returns whether the journal has had more than {@link #allOn} finds. Blocks. */
    public static boolean areCutShort(Disk disk) throws IOException {
        AtomicBoolean goesOn = new AtomicBoolean();
        return Inspection.run(disk, kept -> {}, cutOff -> goesOn.set(true)) == Inspection.End.CUT || goesOn.get();
    }

    public LogPosition end() {
        if (entries.isEmpty()) {
            return checkpoint == null ? new LogPosition(0, 0) : new LogPosition(checkpoint.term(), checkpoint.index());
        }
        Entry last = entries.get(entries.size() - 1);
        return new LogPosition(last.term(), last.index());
    }
}
