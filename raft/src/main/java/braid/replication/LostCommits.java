package braid.replication;

import braid.host.Disk;
import braid.journal.Inspection;
import braid.journal.Journal;
import braid.raft.Entry;
import braid.raft.Members;
import braid.wire.Bytes;
import braid.wire.Records;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells damage to a journal from a torn last write. A node with a shard's only voter marks the journal's end, which is
 * exact. Without that mark, nothing shows that such a journal is whole. Earlier releases may have saved none, and then the
 * records show most damage: an only voter commits an entry once it is on its disk, and each later entry's record notes that.
 */
public final class LostCommits {
    /** What opening a journal would drop of the entries that may have no other copy. */
    public enum Extent {
        NONE,
        /** Those that follow the damage, if there are any. */
        TAIL,
        /** Every log, with its checkpoint. */
        ALL
    }

    private record MembersAt(long index, Members members) {}

    private final Map<Integer, Long> lastKept = new TreeMap<>();
    private final Map<Integer, MembersAt> members = new TreeMap<>();
    private final Map<Integer, Long> committed = new TreeMap<>();

    private LostCommits() {}

    /**
     * Looks at a node's journal, and changes nothing. Blocks.
     *
     * @param shards known to have no voter but this node, and of which at least one has been started
     */
    public static Extent of(int node, List<Integer> shards, Disk disk) throws IOException {
        if (shards.isEmpty() && Inspection.isShared(disk)) {
            return Extent.NONE;
        }
        LostCommits found = new LostCommits();
        boolean mayBeCut = switch (Inspection.run(disk, found::onKept, found::onCutOff)) {
            case WHOLE -> false;
            case CUT -> true;
            case UNKNOWN -> !shards.isEmpty() || found.hasOnlyVoter(node);
        };
        if (!mayBeCut && shards.stream().noneMatch(found::hasLost)) {
            return Extent.NONE;
        }
        return found.lastKept.isEmpty() ? Extent.ALL : Extent.TAIL;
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
            for (Entry entry : more.entries()) {
                index = entry.index();
                if (entry.members() != null) {
                    onMembers(record.shard(), new MembersAt(index, entry.members()));
                }
            }
        } else if (record instanceof Stored.Saved saved) {
            index = saved.checkpoint().index();
            onMembers(record.shard(), new MembersAt(index, saved.checkpoint().members()));
        } else if (record instanceof Stored.Removed) {
            members.remove(record.shard());
        }
        lastKept.merge(record.shard(), index, Math::max);
    }

    private void onMembers(int shard, MembersAt named) {
        members.merge(shard, named, (earlier, later) -> earlier.index > later.index ? earlier : later);
    }

    private void onCutOff(Bytes bytes) {
        if (Records.decode(Stored.class, bytes) instanceof Stored.Entries more) {
            committed.merge(more.shard(), more.commit(), Math::max);
        }
    }

    private boolean hasOnlyVoter(int node) {
        return members.values().stream().anyMatch(last -> last.members.isOnlyVoter(node));
    }

    private boolean hasLost(int shard) {
        return lastKept.isEmpty() || committed.getOrDefault(shard, 0L) > lastKept.getOrDefault(shard, 0L);
    }
}
