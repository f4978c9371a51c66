package braid.shard;

import java.util.function.Predicate;
import braid.replication.LostCommits.Extent;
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

    /** The files by which an operator lets one start go ahead: without what follows the damage, or without anything. */
private static final String CONSENT = "accept-loss";

private static final String CONSENT_TO_ALL = "accept-total-loss";

    private SoleCopies() {}

    /**
 * Refuses if opening the journal would drop what was acknowledged. Blocks.
 *
 * @return if an operator has let it be cut, the shards that may have gained voters in what is lost
 */
static List<Integer> requireWhole(NodeContext context) throws IOException {
Disk disk = context.host().disk();
List<Integer> alone = List.of(context.self());
List<Integer> sole = shardsWhere(context, holding -> holding.nodes().equals(alone));
Extent lost = LostCommits.of(context.self(), sole, disk);
List<String> given = disk.list("accept-").stream().filter(List.of(CONSENT, CONSENT_TO_ALL)::contains).toList();
if (lost != Extent.NONE && !given.contains(lost == Extent.ALL ? CONSENT_TO_ALL : CONSENT)) {
throw refusal(sole, lost);
}
if (given.isEmpty()) {
return List.of();
}
LOG.warn("Found {}: giving up what the journal has lost", String.join(" and ", given));
Anchor.markRestored(disk);
if (lost != Extent.NONE) {
LostCommits.giveUp(disk);
}
for (String consent : given) {
disk.delete(consent);
}
disk.syncFolder();
return shardsWhere(context, holding -> lost != Extent.NONE && !holding.voters().equals(alone));
}

private static List<Integer> shardsWhere(NodeContext context, Predicate<Schema.Holding> test) {
return context.catalog().all(Schema.HOLDING, "").stream().filter(test).map(Schema.Holding::shard).toList();
}

private static BraidException refusal(List<Integer> sole, Extent lost) {
String wayOn = lost == Extent.ALL
? "The damage leaves the node no log at all, so starting would lose EVERY change and group, also the changes in sound"
+ " history files. To give them all up, copy the data folder, create an empty file named " + CONSENT_TO_ALL
+ " in it, start the node, and run 'braid cluster recover all'."
: "Or, to give up all that follows the damage, create an empty file named " + CONSENT
+ " in the data folder, start the node, and run 'braid cluster recover --restored --force'.";
return new BraidException(
ErrorCode.CONFLICT,
("A file of the journal is damaged or missing, and this node has the only copy of %s: starting could lose"
+ " acknowledged writes. Nothing was changed. Restore a backup of the data folder. %s")
.formatted(sole.isEmpty() ? "some shards" : Words.shards(sole), wayOn));
}
}
