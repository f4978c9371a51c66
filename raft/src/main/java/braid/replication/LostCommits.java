package braid.replication;

import braid.host.Disk;
import braid.journal.Inspection;
import braid.wire.Bytes;
import braid.wire.Records;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells damage to a journal from a torn last write. A shard's only voter commits an entry once it is on its disk, and each
 * later entry's record notes that. So a crash never leaves a note of a commit without its entry.
 */
public final class LostCommits {
    private final Map<Integer, Long> lastKept = new TreeMap<>();
    private final Map<Integer, Long> committed = new TreeMap<>();

    private LostCommits() {}

    /**
     * Returns those of these shards of which opening the journal would drop committed entries. Blocks.
     *
     * @param shards whose only voter this node is, and of which at least one has been started
     */
    public static List<Integer> among(List<Integer> shards, Disk disk) throws IOException {
        LostCommits found = new LostCommits();
        Inspection.run(disk, found::onKept, found::onCutOff);
        return shards.stream().filter(found::hasLost).toList();
    }

    private void onKept(Bytes bytes) {
        Stored record = Records.decode(Stored.class, bytes);
        long index = 0;
        if (record instanceof Stored.Entries more) {
            index = more.entries().get(more.entries().size() - 1).index();
        } else if (record instanceof Stored.Saved saved) {
            index = saved.checkpoint().index();
        }
        lastKept.merge(record.shard(), index, Math::max);
    }

    private void onCutOff(Bytes bytes) {
        if (Records.decode(Stored.class, bytes) instanceof Stored.Entries more) {
            committed.merge(more.shard(), more.commit(), Math::max);
        }
    }

    private boolean hasLost(int shard) {
        return lastKept.isEmpty() || committed.getOrDefault(shard, 0L) > lastKept.getOrDefault(shard, 0L);
    }
}
