package braid.replication;

import static java.util.Objects.requireNonNull;

import braid.host.Disk;
import braid.host.Host;
import braid.journal.Inspection;
import braid.journal.Journal;
import braid.wire.Bytes;
import braid.wire.Records;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells damage to a journal from a torn last write. A node with a shard's only voter marks the journal's end, which is
 * exact. Without that mark, nothing shows that such a journal is whole. Earlier releases may have saved none, and then the
 * records show most damage: an only voter commits an entry once it is on its disk, and each later entry's record notes that.
 */
public final class LostCommits {
    private final int node;
    private final Map<Integer, LogRemains> kept = new TreeMap<>();
    private final Map<Integer, LogRemains> cutOff = new TreeMap<>();

    private LostCommits(int node) {
        this.node = node;
    }

    /**
     * Returns null unless opening a node's journal could drop committed entries that have no other copy. Blocks.
     *
     * @param shards known to have no voter but this node, and of which at least one has been started
     */
    public static @Nullable LostCommits find(int node, List<Integer> shards, Disk disk) throws IOException {
        if (shards.isEmpty() && Inspection.isShared(disk)) {
            return null;
        }
        LostCommits found = new LostCommits(node);
        SpareCheckpoints.read(disk, bytes -> add(bytes, found.cutOff));
        Inspection.End end = Inspection.run(disk, bytes -> add(bytes, found.kept), bytes -> add(bytes, found.cutOff));
        boolean mayBeCut = switch (end) {
            case WHOLE -> false;
            case CUT -> true;
            case UNKNOWN -> !shards.isEmpty() || !found.onlyCopiesIn(found.kept).isEmpty();
        };
        return mayBeCut || shards.stream().anyMatch(found::hasLost) ? found : null;
    }

    /** Returns the shards of which {@link #giveUp} keeps what precedes the damage. Of the others it keeps nothing. */
    public List<Integer> shardsLeft() {
        return kept.isEmpty() ? onlyCopiesIn(cutOff) : shardsIn(kept, log -> log.lastIndex() > 0);
    }

    /** Returns a checksum of where the logs would end after {@link #giveUp}. Further damage changes it. */
    public int checksumOfEnds() {
        Map<Integer, LogRemains> left = kept.isEmpty() ? cutOff : kept;
        List<String> ends = shardsLeft().stream()
                .map(shard -> shard + ":" + requireNonNull(left.get(shard)).lastIndex())
                .toList();
        return Bytes.utf8(ends.toString()).checksum();
    }

    /** Lets the journal be opened. If no beginning of it is left, the only copies' sound records are written again. Blocks. */
    public void giveUp(Host host) throws IOException {
        Journal.acceptLoss(
                host,
                shardsLeft().stream()
                        .filter(shard -> kept.isEmpty())
                        .flatMap(shard -> requireNonNull(cutOff.get(shard)).asRecords(shard, node).stream())
                        .map(record -> Records.encode(Stored.class, record))
                        .toList());
    }

    /** Copies the record, which would otherwise keep its whole segment in memory. */
    private static void add(Bytes bytes, Map<Integer, LogRemains> logs) {
        Stored record = Records.decode(Stored.class, Bytes.of(bytes.copy()));
        if (!(record instanceof Stored.Met)) {
            logs.computeIfAbsent(record.shard(), shard -> new LogRemains()).add(record);
        }
    }

    private List<Integer> onlyCopiesIn(Map<Integer, LogRemains> logs) {
        return shardsIn(logs, log -> log.hasOnlyVoter(node));
    }

    private static List<Integer> shardsIn(Map<Integer, LogRemains> logs, Predicate<LogRemains> test) {
        return logs.entrySet().stream()
                .filter(each -> test.test(each.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean hasLost(int shard) {
        LogRemains none = new LogRemains();
        return kept.isEmpty()
                || cutOff.getOrDefault(shard, none).commit()
                        > kept.getOrDefault(shard, none).lastIndex();
    }
}
