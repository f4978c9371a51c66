package braid.shard;

import braid.catalog.Schema;
import braid.host.Disk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.replication.LostCommits;
import braid.replication.ReplicaStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Guards the shards that have no replica but this node's. Damage cuts the journal short, and nobody could repair them. */
final class SoleCopies {
    private static final Logger LOG = LoggerFactory.getLogger(SoleCopies.class);

    /** The file by which an operator lets one start go ahead. */
    private static final String CONSENT = "accept-loss";

    private static final long NOTE_MICROS = 250_000;

    private final NodeContext context;
    private final Shards shards;

    /** By shard, the index of the last entry that was made only to note the commits before it. */
    private final Map<Integer, Long> notes = new HashMap<>();

    SoleCopies(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
    }

    /** Refuses if opening the journal would drop what was acknowledged. Blocks. */
    void requireWhole() throws IOException {
        Disk disk = context.host().disk();
        List<Integer> sole = context.catalog().all(Schema.HOLDING, "").stream()
                .filter(holding -> holding.nodes().equals(List.of(context.self())))
                .map(Schema.Holding::shard)
                .toList();
        List<Integer> lost = sole.isEmpty() ? sole : LostCommits.among(sole, disk);
        if (disk.list(CONSENT).contains(CONSENT)) {
            LOG.warn("Found the file {}: giving up whatever follows damage in the journal", CONSENT);
            disk.delete(CONSENT);
            disk.syncFolder();
        } else if (!lost.isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("The journal is damaged or missing, and this node has the only copy of %s: starting would lose"
                                    + " acknowledged writes. Nothing was changed. Restore a backup of the data folder."
                                    + " Or, to give up all that follows the damage, create an empty file named %s in"
                                    + " the data folder, start the node, and run 'braid cluster recover --restored --force'.")
                            .formatted(Words.shards(lost), CONSENT));
        }
    }

    /** Only a later entry shows that one was committed, so a shard's last write is followed by an empty entry. */
    void start() {
        context.loop().every(NOTE_MICROS, () -> shards.all().forEach(this::noteCommits));
    }

    private void noteCommits(Shard shard) {
        ReplicaStatus status = shards.replicas().status(shard.id());
        if (status != null
                && shard.replica().isLeader()
                && status.members().voters().size() == 1
                && status.commitIndex() == status.lastIndex()
                && status.lastIndex() != notes.getOrDefault(shard.id(), 0L)) {
            notes.put(shard.id(), status.lastIndex() + 1);
            var unused =
                    shard.close(Stamps.NONE); // If it fails, the log stays short of the note, and is given another.
        }
    }
}
