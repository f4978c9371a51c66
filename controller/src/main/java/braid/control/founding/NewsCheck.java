package braid.control.founding;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Member;
import braid.link.Futures;
import braid.peer.NodeContext;
import braid.raft.Raft;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fetches newer copies of the catalog before replicas go on that were stopped, paused or without a leader. If the cluster
 * has given them up, they are then set aside before they can acknowledge a write.
 */
public final class NewsCheck {
    /** Every node that was up at a recovery knows of it, so a large cluster need not ask them all. */
    private static final int MOST_STRANGERS = 12;

    /** For a node that keeps its link alive, and yet does not answer. */
    private static final long PATIENCE_MICROS = 5_000_000;

    private final NodeContext context;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final CatalogDiscovery greeter;
    private final Founders founders;
    private CompletableFuture<?> round = CompletableFuture.completedFuture(null);
    private long roundBeganMicros;

    public NewsCheck(
            NodeContext context, Replicas replicas, CatalogCopy catalog, CatalogDiscovery greeter, Founders founders) {
        this.context = context;
        this.replicas = replicas;
        this.catalog = catalog;
        this.greeter = greeter;
        this.founders = founders;
    }

    public void start() {
        replicas.askAroundBy(this::askAround);
        replicas.confirmBy(shard -> needsTheCatalog(shard)
                ? whileItNeedsTheCatalog(shard).thenCompose(over -> askAround())
                : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<?> askAround() {
        // A round that a pause has interrupted may have heard only what was true before it.
        long now = context.loop().nowMicros();
        if (round.isDone() || now - roundBeganMicros > Raft.LONG_SILENCE_MICROS) {
            roundBeganMicros = now;
            round = askAllBut(new HashSet<>());
        }
        return round;
    }

    /**
     * A silent voter may be the survivor of a recovery. So a shard that starts without it needs the word of the catalog's leader,
     * and not just the silence of all who know better.
     */
    private boolean needsTheCatalog(int shard) {
        ReplicaStatus own = replicas.status(shard);
        return shard != Catalog.SHARD
                && own != null
                && !catalog.hasBeenCurrent()
                && own.members().voters().stream()
                        .anyMatch(node -> node != context.self() && replicas.reachedAs(node) == 0);
    }

    private CompletableFuture<Void> whileItNeedsTheCatalog(int shard) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        look(shard, over);
        return over;
    }

    private void look(int shard, CompletableFuture<Void> over) {
        if (needsTheCatalog(shard)) {
            context.loop().schedule(Raft.TICK_MICROS, () -> look(shard, over));
        } else {
            over.complete(null);
        }
    }

    /** A newer copy may name further addresses. */
    private CompletableFuture<?> askAllBut(Set<String> asked) {
        List<Integer> due = informants()
                .filter(node -> catalog.addressOf(node) != null && asked.add(catalog.addressOf(node)))
                .toList();
        return due.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : Futures.all(due.stream().map(this::ask).toList()).thenCompose(answers -> askAllBut(asked));
    }

    private CompletableFuture<Boolean> ask(int node) {
        CompletableFuture<?> answer = node >= CatalogCopy.FIRST_SEED
                ? founders.judge(node - CatalogCopy.FIRST_SEED, greeter.greetPatiently(node))
                : greeter.greetPatiently(node);
        return Futures.within(
                context.loop(), PATIENCE_MICROS, answer.handle((card, silence) -> silence == null), false);
    }

    private Stream<Integer> informants() {
        List<Integer> all = catalog.members().stream().map(Member::node).toList();
        int strangers = Math.min(MOST_STRANGERS, all.size());
        return Stream.of(
                        IntStream.range(0, founders.count()).mapToObj(founder -> CatalogCopy.FIRST_SEED + founder),
                        catalog.replicasOf(Catalog.SHARD).stream(),
                        replicas.statuses().stream().flatMap(replica -> replica.members().all().stream()),
                        IntStream.range(0, strangers)
                                .mapToObj(i -> all.get((context.self() + i * all.size() / strangers) % all.size())))
                .flatMap(Function.identity())
                .filter(node -> node != context.self());
    }
}
