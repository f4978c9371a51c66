package braid.control.founding;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Holding;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Census;
import braid.metadata.ControlProtocol.Report;
import braid.metadata.NewestCensus;
import braid.peer.NodeContext;
import braid.raft.Eras;
import braid.recovery.RecoveryProtocol.ResumeCatalog;
import braid.recovery.forced.PossibleVoters;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import braid.shard.loss.Anchor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Holds the logs that start with this node as their only voter. The whole folder may be from before they grew, which nothing in it
 * shows. So each waits for every node that may have become a voter since, however long that takes, or for an operator.
 */
public final class OnlyVoterCheck {
    private static final long ROUND_MICROS = 250_000;

    private final NodeContext context;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final Founders founders;
    private final NewestCensus survey;

    private final boolean isSaidToBeLatest;

    /** The nodes that a forced recovery of the catalog gives up, if its command has lasted through this node's restart. */
    private List<Integer> givenUp = List.of();

    public OnlyVoterCheck(
            NodeContext context, Replicas replicas, CatalogCopy catalog, Founders founders, NewestCensus survey) {
        this.context = context;
        this.replicas = replicas;
        this.catalog = catalog;
        this.founders = founders;
        this.survey = survey;
        try {
            this.isSaidToBeLatest = Anchor.takeWordThatItIsLatest(context.host().disk());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Must run in the turn of the loop that opened the replicas. */
    public void start() {
        context.dispatcher().serve(ResumeCatalog.class, (link, resume) -> {
            givenUp = resume.silent();
            return CompletableFuture.completedFuture(new Done());
        });
        List<Integer> shards = replicas.shards();
        unsettled(shards).forEach(log -> replicas.awaitWitnesses(log.shard()));
        context.loop().execute(() -> check(shards));
    }

    private void check(List<Integer> shards) {
        List<Integer> waiting =
                unsettled(shards).stream().map(ReplicaStatus::shard).toList();
        if (waiting.isEmpty()) {
            return;
        }
        Runnable again = () -> context.loop().schedule(ROUND_MICROS, () -> check(waiting));
        // An operator who names a restore means the folder to be old. Its record may be in a log that has yet to be
        // applied.
        if (founders.doubt() == null || catalog.hasNamedRestore()) {
            Futures.whenDone(
                    context.loop(),
                    survey.take().thenAccept(census -> unsettled(waiting).forEach(log -> compare(log, census))),
                    compared -> again.run(),
                    unanswered -> again.run());
        } else {
            again.run();
        }
    }

    private List<ReplicaStatus> unsettled(List<Integer> shards) {
        return replicas.statuses().stream()
                .filter(replica -> !replica.trusted() && replica.members().isOnlyVoter(context.self()))
                .filter(replica -> shards.contains(replica.shard()))
                .toList();
    }

    private void compare(ReplicaStatus own, Census census) {
        int shard = own.shard();
        if (hasGrown(own)) {
            replicas.markOutgrown(shard);
        }
        Stream<Integer> silent = PossibleVoters.of(shard, catalog, catalog.hasBeenCurrent()).stream()
                .filter(node -> !census.isUp(node) && !isSaidToBeLatest)
                .filter(node -> shard != Catalog.SHARD || !givenUp.contains(node));
        Stream<Integer> ahead = census.reports().stream().map(Report::node).filter(node -> {
            ReplicaStatus other = census.replica(node, shard);
            return other != null && other.endsAfter(own) && !isOverruled(node, other, own, census);
        });
        replicas.nameWitnesses(shard, Stream.concat(silent, ahead).toList());
    }

    /** A replica that is set aside answers nobody, and may stay so until this one leads. */
    private static boolean isOverruled(int node, ReplicaStatus other, ReplicaStatus own, Census census) {
        return Eras.of(other.term()) > Eras.of(own.term())
                && census.lossesOf(node).setAside().contains(other.shard());
    }

    /** During a move, and after a forced recovery, the catalog also names nodes that have yet to become voters. */
    private boolean hasGrown(ReplicaStatus own) {
        Holding holding = catalog.holding(own.shard());
        return holding != null
                && !holding.isMoving()
                && !holding.replicas().equals(List.of(context.self()))
                && catalog.recoveries().stream().noneMatch(each -> !each.isRestore() && each.shard() == own.shard())
                && Eras.of(own.term()) == 0;
    }
}
