package braid.shard;

import braid.catalog.Schema;
import braid.host.Disk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.replication.LostCommits;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Guards the shards that have no replica but this node's. Damage cuts the journal short, and nobody could repair them. */
final class SoleCopies {
    private static final Logger LOG = LoggerFactory.getLogger(SoleCopies.class);

    /** The file by which an operator lets one start go ahead. */
    private static final String CONSENT = "accept-loss";

    private SoleCopies() {}

    /** Refuses if opening the journal would drop what was acknowledged. Blocks. */
    static void requireWhole(NodeContext context) throws IOException {
        Disk disk = context.host().disk();
        List<Integer> sole = context.catalog().all(Schema.HOLDING, "").stream()
                .filter(holding -> holding.nodes().equals(List.of(context.self())))
                .map(Schema.Holding::shard)
                .toList();
        if (disk.list(CONSENT).contains(CONSENT)) {
            LOG.warn("Found the file {}: giving up whatever follows damage in the journal", CONSENT);
            Anchor.markRestored(disk);
            LostCommits.giveUp(disk);
            disk.delete(CONSENT);
            disk.syncFolder();
        } else if (LostCommits.exist(sole, disk)) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("The journal is damaged or missing, and this node has the only copy of %s: starting would lose"
                                    + " acknowledged writes. Nothing was changed. Restore a backup of the data folder."
                                    + " Or, to give up all that follows the damage, create an empty file named %s in"
                                    + " the data folder, start the node, and run 'braid cluster recover --restored --force'.")
                            .formatted(sole.isEmpty() ? "some shards" : Words.shards(sole), CONSENT));
        }
    }
}
