package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Card;
import braid.catalog.Schema.Charter;
import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.link.Versions;
import braid.metadata.CatalogSync;
import braid.metadata.ControlProtocol.Join;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.Pace;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.placement.PlacementPlanner;
import braid.placement.ReplicaSets;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** On the catalog's leader: founds the cluster, records the nodes that join, and places the shards once all have. */
final class Registrar {
    private static final long FORMING_MICROS = 50_000;
    private static final int MIN_SHARDS = 12;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;
    private final Pace pace;

    /** Those who wait for a turn share one change of the catalog. */
    private final Map<Integer, Join> applicants = new TreeMap<>();

    private @Nullable CompletableFuture<Done> admission;

    /** The shards that were seen with a leader. In a large cluster, some node is late for every survey. */
    private final BitSet led = new BitSet();

    Registrar(NodeContext context, Shards shards, CatalogCopy catalog, Editor editor, Surveyor surveyor) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
        this.pace = new Pace(context.loop(), catalog);
    }

    void start(CatalogSync spreader) {
        shards.serve(
                Join.class,
                (shard, join) -> checkUnique(join.card())
                        .thenCompose(unique -> admit(join))
                        .thenApply(done -> spreader.confirmedAfter(join.edition())));
        editor.onLeading(this::form);
    }

    private CompletableFuture<?> checkUnique(Card card) {
        Member known = catalog.member(card.node());
        if (catalog.wasRemoved(card.node())) {
            return Futures.refused(
                    ErrorCode.CONFLICT,
                    "Node %d was removed, and ids are never reused. Give a new id and an empty data folder."
                            .formatted(card.node()));
        }
        if (known == null && catalog.nodes() == 1 && context.config().founders().size() == 1) {
            // Only its settings can tell that node, on its disk from today, that there are others to wait for.
            return Futures.refused(
                    ErrorCode.INVALID_ARGUMENT,
                    ("Node %d runs alone, and lists only itself in 'cluster.founders'. List the first three nodes there, or both of"
                                    + " two, and restart it. Node %d then joins by itself.")
                            .formatted(context.self(), card.node()));
        }
        if (known == null && card.zone().isEmpty() && catalog.charter().formed() && !zones().contains("")) {
            // It would pass for a zone of its own, and could share a real one with another replica of its shards.
            return Futures.refused(
                    ErrorCode.CONFLICT,
                    "Node %d has no zone, but the cluster's nodes are in %s. Add 'zone = ...' to its settings."
                            .formatted(card.node(), zones()));
        }
        if (known == null || known.card().address().equals(card.address())) {
            return completedFuture(null);
        }
        return surveyor.survey(List.of(card.node())).thenAccept(census -> {
            if (census.reports().stream()
                    .anyMatch(report ->
                            report.node() == card.node() && !report.address().equals(card.address()))) {
                throw new BraidException(
                        ErrorCode.CONFLICT,
                        "Node %d is already running at %s. Stop that one first, or give this one another id."
                                .formatted(card.node(), known.card().address()));
            }
        });
    }

    private CompletableFuture<Done> admit(Join join) {
        Card card = join.card();
        if (!applicants.getOrDefault(card.node(), join).card().equals(card)) {
            return Futures.refused(ErrorCode.BUSY, "Another node is joining as node " + card.node() + ".");
        }
        if (admission == null || admission.isDone()) {
            applicants.clear();
            admission = pace.nextTurn().thenCompose(turn -> editor.edit(this::admitAll));
        }
        applicants.put(card.node(), join);
        return admission;
    }

    private void admitAll(Draft draft) {
        List<Card> admitted = new ArrayList<>();
        for (Join join : applicants.values()) {
            Card card = join.card();
            Member known = catalog.member(card.node());
            if (!catalog.wasRemoved(card.node()) && !isOvertaken(join)) {
                draft.put(new Member(card, known == null ? Duty.SERVING : known.duty(), false));
                admitted.add(card);
            }
        }
        SettingsAdopter.adoptFirstFiles(draft, catalog, admitted);
        applicants.clear();
        admission = null;
    }

    /** A request from before the node's record last changed may be a dead process's. A live one learns of that, and asks again. */
    private boolean isOvertaken(Join join) {
        int node = join.card().node();
        return catalog.member(node) != null && editor.hasChangedSince(join.edition(), Schema.MEMBER, node);
    }

    /** Takes the next step toward a formed cluster, for as long as this node leads. */
    private CompletableFuture<?> form() {
        Shard own = shards.get(Catalog.SHARD);
        if (catalog.charter().formed() || own == null || !own.replica().isLeader()) {
            return completedFuture(null);
        }
        return nextStep(own)
                .whenComplete(
                        (done, refusal) -> context.loop().schedule(FORMING_MICROS, () -> editor.attempt(this::form)));
    }

    private CompletableFuture<?> nextStep(Shard own) {
        if (catalog.cluster() == 0) {
            return editor.edit(draft -> found(draft, own.replica().members().voters()));
        }
        if (catalog.foundingShards() == 0) {
            return catalog.nodes() >= context.config().clusterSize() ? place() : completedFuture(null);
        }
        return pace.nextTurn().thenCompose(turn -> surveyor.surveyAll()).thenCompose(census -> {
            IntStream.range(0, catalog.foundingShards()).filter(census::isLed).forEach(led::set);
            return led.cardinality() == catalog.foundingShards()
                    ? editor.edit(this::declareFormed)
                    : completedFuture(null);
        });
    }

    private void found(Draft draft, List<Integer> founders) {
        if (catalog.cluster() == 0) {
            draft.put(new Charter(context.loop().random().nextLong(1, Long.MAX_VALUE), 0, false, 0));
            int newest = context.peers().links().hello().version();
            if (newest > Versions.FIRST) {
                draft.put(AdoptedVersion.KIND, newest, new AdoptedVersion(newest));
            }
            draft.put(Holding.at(Catalog.SHARD, founders));
            draft.put(new Member(Card.of(context.config(), context.host()), Duty.SERVING, false));
        }
    }

    private CompletableFuture<Done> place() {
        List<Card> cards = cards();
        int count = context.config().shards() > 0 ? context.config().shards() : Math.max(MIN_SHARDS, 2 * cards.size());
        return context.host()
                .worker(PlacementPlanner.WORKER)
                .submit(() -> ReplicaSets.place(cards, count))
                .thenCompose(holdings -> editor.edit(draft -> {
                    if (catalog.foundingShards() == 0 && cards.equals(cards())) {
                        holdings.forEach(draft::put);
                        draft.put(new Charter(
                                catalog.cluster(),
                                count,
                                false,
                                catalog.charter().epoch()));
                    }
                }));
    }

    private List<String> zones() {
        return cards().stream().map(Card::zone).distinct().sorted().toList();
    }

    private List<Card> cards() {
        return catalog.members().stream().map(Member::card).toList();
    }

    private void declareFormed(Draft draft) {
        draft.put(new Charter(
                catalog.cluster(),
                catalog.foundingShards(),
                true,
                catalog.charter().epoch()));
    }
}
