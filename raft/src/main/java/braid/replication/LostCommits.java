package braid.replication;

import braid.host.Disk;
import braid.journal.Inspection;
import braid.journal.Journal;
import braid.wire.Bytes;
import braid.wire.Records;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells damage to a journal from a torn last write. A node with a shard's only voter marks the journal's end, which is
 * exact. If the mark is lost too, the records still show most damage: an only voter commits an entry once it is on its
 * disk, and each later entry's record notes that. So a crash never leaves a note of a commit without its entry.
 */
public final class LostCommits {
    private final Map<Integer, Long> lastKept = new TreeMap<>();
    private final Map<Integer, Long> committed = new TreeMap<>();

    private LostCommits() {}

    /**
     * Returns whether opening the journal would drop committed entries that may have no other copy. Blocks.
     *
     * @param shards known to have no voter but this node, and of which at least one has been started
     */
    public static boolean exist(List<Integer> shards, Disk disk) throws IOException {
        if (shards.isEmpty() && !Inspection.isMarked(disk)) {
            return false;
        }
        LostCommits found = new LostCommits();
        boolean reachesMark = Inspection.run(disk, found::onKept, found::onCutOff);
        return !reachesMark || shards.stream().anyMatch(found::hasLost);
    }

    /** Lets the journal be opened without them. Blocks. */
    public static void giveUp(Disk disk) throws IOException {
        Journal.acceptLoss(disk);
    }

    private void onKept(Bytes bytes) {
        Stored record = Records.decode(Stored.class, bytes);
        if (record instanceof Stored.Met) {
            return;
        }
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
