package braid.recovery.forced;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.RangeMove;
import braid.catalog.Schema;
import braid.catalog.Schema.Takeover;
import braid.link.Futures;
import braid.peer.NodeContext;
import braid.raft.Eras;
import braid.raft.Members;
import braid.recovery.RecoveryProtocol.Outcome;
import braid.recovery.RecoveryProtocol.TakenOver;
import braid.recovery.Succession;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Carries out the forced recoveries that the catalog has recorded for this node. It works from the catalog alone, so after
 * a power cut it goes on where it was.
 *
 * <p>A shard keeps this node as its only voter until the catalog knows that the takeover is saved. So an old disk that finds
 * a takeover unfinished can never overrule other replicas with it.
 */
final class Survivor {
    private static final long PAUSE_MICROS = 20_000;

    private final NodeContext context;
    private final Shards shards;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private boolean working;

    Survivor(NodeContext context, Shards shards, CatalogCopy catalog) {
        this.context = context;
        this.shards = shards;
        this.replicas = shards.replicas();
        this.catalog = catalog;
    }

    void start() {
        catalog.onChange(this::look);
        look();
    }

    private void look() {
        if (!working && !own().isEmpty()) {
            working = true;
            context.loop()
                    .schedule(
                            PAUSE_MICROS,
                            () -> Futures.whenDone(context.loop(), work(), done -> rest(), refusal -> rest()));
        }
    }

    private void rest() {
        working = false;
        look();
    }

    /** The copy must be the present one, and saved: a shard may not serve before its node knows of the recovery. */
    private CompletableFuture<?> work() {
        List<Takeover> over = own().stream().filter(this::isOver).toList();
        if (!over.isEmpty()) {
            return context.leaders()
                    .callOnce(new TakenOver(over.stream().map(this::outcomeOf).toList()))
                    .thenCompose(done -> catalog.refresh())
                    .thenRun(() -> over.forEach(each -> replicas.changeMembers(each.shard(), each.voters())));
        }
        List<Takeover> due = own().stream().filter(this::isDue).toList();
        return due.isEmpty()
                ? completedFuture(null)
                : catalog.refresh()
                        .thenCompose(fresh -> catalog.save())
                        .thenRun(() -> own().stream()
                                .filter(each -> due.contains(each) && isDue(each))
                                .forEach(this::takeOver));
    }

    private void takeOver(Takeover takeover) {
        replicas.ensure(takeover.shard(), Members.of(takeover.voters()), false);
        replicas.forceRecover(
                takeover.shard(),
                List.of(context.self()),
                Succession.of(catalog, takeover.shard()).term(),
                keptThrough(takeover.shard(), takeover.lastTerm()));
    }

    /**
     * A log's doubtful tail is kept, unless the shard has ended under another leader. If that tail was never committed, the
     * successors have given its sequence numbers to other changes, and have saved its retries.
     */
    private long keptThrough(int shard, long lastTerm) {
        boolean mayClash = Stream.concat(
                        catalog.all(RangeMove.DONE, "").stream(), catalog.all(RangeMove.UNDER_WAY, "").stream())
                .anyMatch(move -> move.isDecided() && move.ending().contains(shard) && !move.endedIn(shard, lastTerm));
        return catalog.recoveries().stream()
                .filter(recovery -> mayClash && recovery.shard() == shard)
                .mapToLong(Catalog.Recovery::stamp)
                .reduce(Long.MAX_VALUE, (earlier, later) -> later);
    }

    private Outcome outcomeOf(Takeover over) {
        return new Outcome(over, requireNonNull(replicas.status(over.shard())).term());
    }

    /** A log that is not the one that the operator was shown is left for the operator to look at again. */
    private boolean isDue(Takeover takeover) {
        ReplicaStatus replica = replicas.status(takeover.shard());
        return (replica == null || !replica.inTouch())
                && RecoveryPlanner.continues(replica, takeover.lastTerm(), takeover.lastStamp());
    }

    /** The takeover is committed, or the old majority came back before it began and has lost nothing. */
    private boolean isOver(Takeover takeover) {
        ReplicaStatus replica = replicas.status(takeover.shard());
        return replica != null
                && (hasGoneOnWithoutIt(takeover, replica)
                        || (replica.inTouch() && (replica.members().voters().size() > 1 || leads(takeover.shard()))));
    }

    /** The old majority is set aside as soon as it hears of the takeover, and then only the log shows that it was back. */
    private boolean hasGoneOnWithoutIt(Takeover takeover, ReplicaStatus replica) {
        long known = Math.max(
                takeover.lastTerm(), Succession.of(catalog, takeover.shard()).term());
        return replica.lastTerm() > takeover.lastTerm() && Eras.of(replica.term()) <= Eras.of(known);
    }

    /** A replica counts as leading only once the first entry of its term is committed. */
    private boolean leads(int shard) {
        Shard own = shards.get(shard);
        return own != null && own.replica().isLeader();
    }

    private List<Takeover> own() {
        return catalog.all(Schema.TAKEOVER, "").stream()
                .filter(takeover -> takeover.survivor() == context.self())
                .toList();
    }
}
