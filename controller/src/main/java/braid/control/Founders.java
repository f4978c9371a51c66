package braid.control;

import braid.catalog.CatalogCopy;
import braid.catalog.HistoryName;
import braid.catalog.Schema.Card;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.raft.Eras;
import braid.recovery.Forks;
import braid.replication.ReplicaStatus;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles which cluster this node is of, with the founders that its file lists.
 *
 * <p>A founder with an empty disk joins the cluster of any node that calls it, and so does another node if the two list a founder in common.
 * A node that has a catalog stops if most
 * founders are of another cluster or history. But a restore that is on record outranks the count: one founder of its history
 * stops the nodes of those that it has ended, and no number of these stops that founder's side. A restored node
 * may have that record only in its log, or have yet to hear of it. So the count never stops it, but only keeps it from serving.
 */
final class Founders {
    private static final Logger LOG = LoggerFactory.getLogger(Founders.class);

    /** A node that misses this one dials it within this time, even if an attempt from before the start must fail first. */
    static final long LISTENING_MICROS = 2_000_000;

    private static final String SALVAGE =
            " Before you give this folder up, get the changes that only it may have with 'braid node salvage FOLDER --table NAME --all'.";

    private static final String LATE_BACKUP =
            " If it is of the same backup and has only missed the announcement, run 'braid node restore FOLDER --history %s --taken TIME' instead.";

    private static final long RETRY_MICROS = 250_000;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final CatalogDiscovery greeter;
    private final Links links;
    private final List<String> addresses;
    private final Set<Integer> answering = new TreeSet<>();
    private final Set<Integer> friendly = new TreeSet<>();
    private final Set<Integer> foreign = new TreeSet<>();
    /** By founder, its last greeting if that was from another history. */
    private final Map<Integer, Hello> parted = new HashMap<>();

    private boolean listened;
    private boolean startedWithCopy;
    private boolean folderInDoubt;
    private long outvotedUntil = Long.MIN_VALUE;
    private boolean askingAgain;
    private long cluster;
    private @Nullable String otherHistory;

    Founders(NodeContext context, CatalogCopy catalog, CatalogDiscovery greeter) {
        this.context = context;
        this.catalog = catalog;
        this.greeter = greeter;
        this.links = context.peers().links();
        this.addresses = context.config().founders();
    }

    /** The saved copy may be behind this node's {@code log} of the catalog, and not yet show that a cluster of one has formed. */
    void start(@Nullable ReplicaStatus log) {
        boolean wasAlone = log != null && log.members().isOnlyVoter(context.self()) && Eras.of(log.term()) == 0;
        cluster = catalog.cluster();
        startedWithCopy = cluster != 0;
        // Such a cluster is its own majority, so nothing else would keep it from serving.
        folderInDoubt = (catalog.charter().formed() || wasAlone)
                && !isMost(Math.max(1, catalog.nodes() + catalog.retired().size()));
        links.checkGreetings(this::onGreeting);
        catalog.onChange(this::reviewLinksIfClusterIsNew);
        context.loop().schedule(LISTENING_MICROS, () -> listened = true);
        if (catalog.clusterOfFolder() != 0) {
            context.loop().execute(this::greetWhileInDoubt);
        }
    }

    int count() {
        return addresses.size();
    }

    /** Returns whether a new cluster would still be waiting for callers, so that there is no need to ask less often. */
    boolean isListening() {
        return !listened && catalog.cluster() == 0;
    }

    /** Returns the addresses of the founders that have not answered their last greeting. */
    List<String> silent() {
        return IntStream.range(0, count())
                .filter(founder -> !answering.contains(founder))
                .mapToObj(addresses::get)
                .toList();
    }

    /** Returns why this node must not serve yet, or null. */
    @Nullable
    String doubt() {
        if (isOutvoted()) {
            return unfinishedRestore();
        }
        return folderInDoubt
                ? "This data folder is from a cluster with fewer nodes than the founders %s. Start those, or correct 'cluster.founders'."
                        .formatted(addresses)
                : null;
    }

    /** Greets a founder. Fails only for good. */
    CompletableFuture<Void> greet(int founder) {
        return judge(founder, greeter.greetFounder(founder));
    }

    /** Acts on a founder's answer to a greeting. */
    CompletableFuture<Void> judge(int founder, CompletableFuture<Card> answer) {
        return answer.thenAccept(other -> onGreeted(founder, other)).exceptionally(error -> {
            answering.remove(founder);
            if (!(Futures.cause(error) instanceof BraidException refusal)) {
                context.loop().fail(error);
            } else if (refusal.code() == ErrorCode.WRONG_CLUSTER) {
                onForeign(founder);
            }
            return null;
        });
    }

    /** Asks the founders anew which history is the cluster's, since this node may have run on through a restore. */
    void onOtherHistory(Link link, Hello other) {
        otherHistory = HistoryName.contrast(other.history(), catalog.historyName());
        IntStream.range(0, count())
                .filter(founder -> link.isDialledAt(addresses.get(founder)))
                .forEach(founder -> parted.put(founder, other));
        // Several rounds of greetings in a row can fail without reaching a founder, so any meeting with one counts.
        if (isOutvoted() && addresses.stream().anyMatch(link::isDialledAt)) {
            waitIfOutvoted();
        }
        // No other founder may be there to say so.
        if (isFounder()
                && link.isDialled()
                && other.endedHistories().contains(catalog.historyName())
                && !catalog.hasBeenCurrent()
                && holdsNothing(context.self())) {
            stop(endedFolder("node " + other.node(), other));
        }
        if (!askingAgain) {
            askingAgain = true;
            // Other calls keep failing too, and each failure keeps a founder from being dialled for a moment.
            context.loop().schedule(RETRY_MICROS + context.loop().random().nextLong(RETRY_MICROS), () -> {
                askingAgain = false;
                foreign.clear();
                greetAll();
            });
        }
    }

    private void greetAll() {
        var unused =
                Futures.all(IntStream.range(0, count()).mapToObj(this::greet).toList());
    }

    private void greetWhileInDoubt() {
        greetAll();
        if (folderInDoubt) {
            context.loop().schedule(RETRY_MICROS, this::greetWhileInDoubt);
        }
    }

    private void onGreeting(Link link, Hello other) {
        String doubt = doubt();
        if (other.node() == LinkProtocol.CLIENT && doubt != null) {
            throw new BraidException(ErrorCode.UNAVAILABLE, doubt);
        }
        boolean fromACluster = other.node() != LinkProtocol.CLIENT && other.cluster() != 0 && !link.isDialled();
        if (fromACluster && catalog.cluster() == 0) {
            if (isFounder()) {
                askForCopy(link);
            } else if (!Collections.disjoint(other.founders(), links.hello().founders())) {
                // The founders have the first word, but they may all be gone.
                context.loop().schedule(LISTENING_MICROS, () -> askForCopy(link));
            }
        } else if (fromACluster && mayBeOutdated() && catalog.member(other.node()) == null) {
            // This folder may be from before that node joined.
            context.loop()
                    .execute(() ->
                            Futures.whenDone(context.loop(), greeter.greetCaller(link), card -> {}, unanswered -> {}));
        }
    }

    /** Every node that a saved copy names may be gone, and then only a caller has the news. */
    private boolean mayBeOutdated() {
        return (startedWithCopy && !catalog.hasBeenCurrent())
                || (!listened && catalog.charter().formed());
    }

    /** A caller may have lost its own copy. If it does not answer, the link closes, and it calls again. */
    private void askForCopy(Link caller) {
        if (catalog.cluster() == 0) {
            Futures.whenDone(
                    context.loop(),
                    greeter.greetCaller(caller),
                    card -> context.loop().schedule(RETRY_MICROS, () -> askForCopy(caller)),
                    unanswered -> caller.close());
        }
    }

    private void reviewLinksIfClusterIsNew() {
        if (cluster != catalog.cluster()) {
            cluster = catalog.cluster();
            links.review();
        }
    }

    private void onGreeted(int founder, Card other) {
        foreign.remove(founder);
        parted.remove(founder);
        friendly.add(founder);
        answering.add(founder);
        folderInDoubt &= !isMost(friendly.size());
        if (catalog.cluster() != 0 || !isFounder()) {
            return;
        }
        if (other.node() != founder) {
            context.loop()
                    .fail(new BraidException(
                            ErrorCode.INVALID_ARGUMENT,
                            "The founders must be listed by id from 0, but number %d in the list, %s, is node %d."
                                    .formatted(founder, addresses.get(founder), other.node())));
        }
    }

    /** One founder with a foreign disk must not stop the nodes that meet it, so it takes most of them. */
    private void onForeign(int founder) {
        foreign.add(founder);
        friendly.remove(founder);
        Hello other = parted.get(founder);
        List<String> ended = foreign.stream()
                .filter(this::isOfEndedHistory)
                .map(addresses::get)
                .toList();
        boolean hasFounder = !friendly.isEmpty()
                || addresses.contains(Card.of(context.config(), context.host()).address());
        if (other != null && other.endedHistories().contains(catalog.historyName())) {
            stop(endedFolder("the founder " + addresses.get(founder), other));
        } else if (otherHistory != null && catalog.hasNamedRestore() && !isMost(namesakes())) {
            waitIfOutvoted();
        } else if (isMost(foreign.size() - (hasFounder ? ended.size() : idleAndEnded()))) {
            stop(ended.isEmpty() ? foreignFolder() : endedFounders(ended));
        }
    }

    /** Counts the founders of an ended history that hold no replica, and have reached no leader of their own catalog. */
    private int idleAndEnded() {
        return (int) parted.entrySet().stream()
                .filter(each -> foreign.contains(each.getKey()) && isOfEndedHistory(each.getKey()))
                .map(Map.Entry::getValue)
                .filter(other -> !Forks.hasBeenCurrent(other) && holdsNothing(other.node()))
                .count();
    }

    private boolean holdsNothing(int node) {
        return catalog.holdings().stream().noneMatch(holding -> holding.nodes().contains(node));
    }

    /** Counts the founders that have refused this folder though they have its name. No record can change that. */
    private int namesakes() {
        return (int) parted.entrySet().stream()
                .filter(each -> foreign.contains(each.getKey())
                        && each.getValue().history().equals(catalog.historyName()))
                .count();
    }

    private void waitIfOutvoted() {
        boolean already = isOutvoted();
        if (already || isMost(foreign.size())) {
            outvotedUntil = context.loop().nowMicros() + LISTENING_MICROS;
            if (!already) {
                LOG.warn(unfinishedRestore());
                links.review();
            }
        }
    }

    /** That ends once no founder of the other history has been heard for a while. */
    private boolean isOutvoted() {
        return catalog.hasNamedRestore() && context.loop().nowMicros() < outvotedUntil;
    }

    private boolean isOfEndedHistory(int founder) {
        Hello other = parted.get(founder);
        return other != null && catalog.endedHistories().contains(other.history());
    }

    private void stop(String why) {
        context.loop().fail(new BraidException(ErrorCode.WRONG_CLUSTER, why));
    }

    private String endedFolder(String witness, Hello successor) {
        return ("This data folder is of history '%s', which a restore has ended: %s is of '%s'. The folder is kept."
                                + " To join that history, start on an empty one. To go back to this one, stop all nodes, and"
                                + " give its folders a new name with 'braid node restore'.")
                        .formatted(catalog.historyName(), witness, successor.history())
                + (successor.formerHistory().equals(catalog.historyName())
                        ? LATE_BACKUP.formatted(successor.history())
                        : "")
                + SALVAGE;
    }

    private String endedFounders(List<String> ended) {
        return ("The founders %s run on folders that the restore to history '%s' has given up. Keep this folder. Give them"
                        + " empty ones, or list other nodes in 'cluster.founders', and start this node again.")
                .formatted(ended, catalog.historyName());
    }

    private String unfinishedRestore() {
        return ("This data folder was restored as history '%s', and most of the founders %s are of %s. Keep this folder:"
                                + " it may have the only copy of writes since the restore. To finish the restore, stop the nodes of the"
                                + " other history. Nodes that are still to be restored need the same name from 'braid node restore'.")
                        .formatted(catalog.historyName(), addresses, otherHistory)
                + SALVAGE;
    }

    private String foreignFolder() {
        if (otherHistory == null) {
            return "This data folder is from cluster %x, and the founders %s are of another. Stop the nodes of the cluster that you do not want, and give them empty folders."
                    .formatted(catalog.clusterOfFolder(), addresses);
        }
        return ("This data folder is of history '%s', and the founders %s are of %s: only one side was restored for it."
                                + " The folder is kept. To join the founders, start on an empty one. To finish a restore, put"
                                + " the backup in place on every node, and give all the same name with 'braid node restore'.")
                        .formatted(catalog.historyName(), addresses, otherHistory)
                + SALVAGE;
    }

    boolean isFounder() {
        return context.self() < count();
    }

    private boolean isMost(int founders) {
        return founders > count() / 2;
    }
}
