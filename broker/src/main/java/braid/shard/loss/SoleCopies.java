package braid.shard.loss;

import braid.catalog.Schema;
import braid.host.Disk;
import braid.host.UnreadablePages;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.replication.LostCommits;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Guards the shards that have no replica but this node's. Damage cuts the journal short, and nobody could repair them. */
public final class SoleCopies {
    /** How the names of the files begin that have what the cluster has lost. Only an operator deletes them. */
    public static final String LOST = "lost.";

    /** How the names of the copies of a damaged journal's files begin. */
    public static final String JOURNAL_COPY = LOST + "journal.";

    private static final Logger LOG = LoggerFactory.getLogger(SoleCopies.class);

    /** The files by which an operator lets one start go ahead: without what follows the damage, or without whole shards. */
    private static final String CONSENT = "accept-loss";

    private static final String CONSENT_TO_ALL = "accept-total-loss";

    /** The start of an empty file's name, whose end says where the sound journal ended at the last refusal. A consent counts only for that. */
    private static final String REFUSED = "loss-refused-";

    private static final String WAY_ON = "Or, to give up all that follows the damage, create an empty file named "
            + CONSENT + " in the data folder, start the node, and run 'braid cluster recover --restored --force'.";

    private SoleCopies() {}

    /**
     * Refuses if opening the journal would drop what was acknowledged. Blocks.
     *
     * @return if an operator has let it be cut, the shards that may have gained voters in what is lost
     */
    public static List<Integer> requireWhole(NodeContext context) throws IOException {
        Disk disk = context.host().disk();
        List<Integer> alone = List.of(context.self());
        List<Integer> sole = shardsWhere(context, holding -> holding.nodes().equals(alone));
        LostCommits lost = LostCommits.find(context.self(), sole, disk);
        List<String> given = disk.list("accept-").stream()
                .filter(List.of(CONSENT, CONSENT_TO_ALL)::contains)
                .toList();
        List<String> refused = disk.list(REFUSED);
        if (lost != null) {
            List<Integer> left = lost.shardsLeft();
            List<Integer> gone =
                    shardsWhere(context, holding -> holding.voters().equals(alone) && !left.contains(holding.shard()));
            boolean total = left.isEmpty() || !gone.isEmpty();
            String wayOn = total ? wayOnWithout(gone) : WAY_ON;
            String asking = REFUSED + (total ? "total-" : "") + Integer.toHexString(lost.checksumOfEnds());
            if (!refused.contains(asking)) {
                delete(disk, given, refused);
                ask(disk, asking);
                throw refusal(sole, wayOn + tooEarly(given));
            }
            if (!given.contains(CONSENT_TO_ALL) && (total || given.isEmpty())) {
                throw refusal(sole, wayOn);
            }
            copyJournal(disk, context.loop().random().nextInt());
        }
        if (!given.isEmpty() && !refused.isEmpty()) {
            LOG.warn("Found {}: giving up what the journal has lost", String.join(" and ", given));
            Anchor.markRestored(disk);
        }
        if (lost != null) {
            lost.giveUp(context.host());
        }
        delete(disk, given, refused);
        return shardsWhere(context, holding -> lost != null && !holding.voters().equals(alone));
    }

    /** The next writes take the place of what follows the damage, which may still be sound. */
    private static void copyJournal(Disk disk, int number) throws IOException {
        String prefix = "%s%08x.".formatted(JOURNAL_COPY, number);
        try {
            for (String name : disk.list("journal")) {
                UnreadablePages.copy(disk, name, prefix + name);
            }
        } catch (Disk.FullException noRoom) {
            delete(disk, disk.list(prefix), List.of());
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "There is no room for a copy of the damaged journal. Nothing was changed. Free some, and start the node again.");
        }
        disk.syncFolder();
    }

    private static void ask(Disk disk, String name) throws IOException {
        try {
            disk.create(name).close();
            disk.syncFolder();
        } catch (Disk.FullException noRoom) {
            // Giving up takes room too. The first start that has some refuses once more.
        }
    }

    private static void delete(Disk disk, List<String> given, List<String> refused) throws IOException {
        for (String name : Stream.concat(given.stream(), refused.stream()).toList()) {
            disk.delete(name);
            disk.syncFolder();
        }
    }

    private static String tooEarly(List<String> given) {
        return given.stream()
                .map(" The file %s was made before this refusal, so it did not count and is removed."::formatted)
                .collect(Collectors.joining());
    }

    private static List<Integer> shardsWhere(NodeContext context, Predicate<Schema.Holding> test) {
        return context.catalog().all(Schema.HOLDING, "").stream()
                .filter(test)
                .map(Schema.Holding::shard)
                .sorted()
                .toList();
    }

    private static String wayOnWithout(List<Integer> gone) {
        return ("No log is left of %s, so starting would lose ALL their changes and groups, also the changes in sound history files,"
                        + " and of the other shards what follows the damage. To give that up, copy the data folder, create an empty file named %s in it, and start the node."
                        + " Then run 'braid cluster recover all', and after that 'braid cluster recover --restored --force'.")
                .formatted(gone.isEmpty() ? "its shards" : Words.shards(gone), CONSENT_TO_ALL);
    }

    private static BraidException refusal(List<Integer> sole, String wayOn) {
        return new BraidException(
                ErrorCode.CONFLICT,
                ("A file of the journal is damaged or missing, and this node has the only copy of %s: starting could lose"
                                + " acknowledged writes. Nothing was changed. Restore a backup of the data folder. %s")
                        .formatted(sole.isEmpty() ? "some shards" : Words.shards(sole), wayOn));
    }
}
