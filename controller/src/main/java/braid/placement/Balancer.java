package braid.placement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.RangeMove;
import braid.catalog.Schema.Card;
import braid.catalog.Schema.Member;
import braid.host.Host;
import braid.link.LinkProtocol.Done;
import braid.metadata.Census;
import braid.metadata.ControlProtocol.ReadLoadsNow;
import braid.metadata.ControlProtocol.Report;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.metadata.UsageMeter.NodeUsage;
import braid.model.ShardMap;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.placement.BalancePolicy.Move;
import braid.placement.BalancePolicy.Reading;
import braid.placement.RangePlanner.OpenShard;
import braid.shard.ShardLoad;
import braid.shard.Shards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** On the catalog's leader: reads the nodes' loads, and starts the moves that the {@link BalancePolicy} calls for. */
public final class Balancer {
    private static final long ROUND_MICROS = 250_000;
    private static final long READINGS_APART_MICROS = 2_000_000;
    private static final long QUIET_READINGS_APART_MICROS = 4_000_000;
    private static final long READING_MICROS_A_NODE = 4_000;

    /** Nodes are usually added or drained together, and one move for all is better than one for each. */
    private static final long GATHER_MICROS = 2_000_000;

    /** An ended shard costs a log and a few records in the catalog until its history has expired. */
    private static final int ENDED_SHARDS_A_NODE = 64;

    private static final int MOST_ENDED_SHARDS = 4096;

    private final Host host;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;
    private final RangeMover mover;

    private BalancePolicy policy = new BalancePolicy();
    private long seenVersion = Stamps.NONE;
    private List<Card> nodes = List.of();
    private long readAt;
    private long earliestReadAt;
    private boolean leadsHeavyShard;

    public Balancer(Host host, CatalogCopy catalog, Editor editor, Surveyor surveyor, RangeMover mover) {
        this.host = host;
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
        this.mover = mover;
    }

    public void start(Shards shards, Leaders leaders) {
        shards.serve(ReadLoadsNow.class, (own, request) -> {
            readAt = Math.min(readAt, earliestReadAt);
            return completedFuture(new Done());
        });
        host.loop().every(ROUND_MICROS, () -> reportBurst(shards, leaders));
        editor.onLeading(() -> {
            policy = new BalancePolicy();
            return completedFuture(null);
        });
        editor.whileLeading(ROUND_MICROS, this::round);
    }

    private void reportBurst(Shards shards, Leaders leaders) {
        boolean before = leadsHeavyShard;
        leadsHeavyShard = shards.all().stream()
                .anyMatch(shard -> shard.replica().isLeader() && shard.sampler().weight() >= SplitPolicy.HEAVY_WEIGHT);
        if (leadsHeavyShard && !before) {
            var unused = leaders.callOnce(new ReadLoadsNow());
        }
    }

    private CompletableFuture<?> round() {
        noteNodes();
        if (now() < readAt
                || !catalog.charter().formed()
                || !catalog.all(RangeMove.UNDER_WAY, "").isEmpty()) {
            return completedFuture(null);
        }
        earliestReadAt = now() + READING_MICROS_A_NODE * nodes.size();
        readAt = Math.max(earliestReadAt, now() + READINGS_APART_MICROS);
        ShardMap map = catalog.shardMap();
        return surveyor.surveyAll().thenCompose(census -> {
            if (!map.equals(catalog.shardMap())) {
                return completedFuture(null);
            }
            Reading reading = readingOf(map, census);
            if (reading.isQuiet()) {
                readAt = Math.max(readAt, now() + QUIET_READINGS_APART_MICROS);
            }
            BalancePolicy present = policy;
            return host.worker(PlacementPlanner.WORKER)
                    .submit(() -> present.next(reading))
                    .thenCompose(moves -> start(moves, reading));
        });
    }

    private CompletableFuture<Done> start(List<Move> moves, Reading basis) {
        CompletableFuture<Done> all = completedFuture(new Done());
        for (Move move : moves) {
            all = all.thenCompose(done -> mover.fits(move.ending(), move.successors()))
                    .thenCompose(fits -> editor.edit(draft -> {
                        noteNodes();
                        if (fits && nodes.equals(basis.nodes())) {
                            mover.plan(draft, move.ending(), move.successors(), move.reason());
                        }
                    }));
        }
        return all;
    }

    private void noteNodes() {
        if (seenVersion != catalog.version()) {
            seenVersion = catalog.version();
            List<Card> serving = catalog.members().stream()
                    .filter(Member::takesReplicas)
                    .map(Member::card)
                    .toList();
            if (!serving.equals(nodes)) {
                nodes = serving;
                readAt = now() + GATHER_MICROS;
            }
        }
    }

    private Reading readingOf(ShardMap map, Census census) {
        Map<Integer, NodeUsage> usage = new HashMap<>();
        Map<Integer, ShardLoad> loads = new HashMap<>();
        for (Report report : census.reports()) {
            if (census.canSave(report.node())) {
                usage.put(report.node(), report.usage());
            }
            report.loads().stream()
                    .filter(load -> census.isLed(load.shard()) && !census.isHeld(load.shard()))
                    .forEach(load -> loads.put(load.shard(), load));
        }
        List<OpenShard> shards = map.now().shards().stream()
                .map(shard -> requireNonNull(map.range(shard)))
                .map(range -> new OpenShard(
                        range.shard(),
                        range.from(),
                        range.to(),
                        requireNonNull(catalog.holding(range.shard())).replicas()))
                .toList();
        return new Reading(
                now(),
                nodes,
                shards,
                usage,
                loads,
                map.ranges().size() - shards.size() < Math.min(MOST_ENDED_SHARDS, ENDED_SHARDS_A_NODE * nodes.size()));
    }

    private long now() {
        return host.loop().nowMicros();
    }
}
