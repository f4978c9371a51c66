package braid.placement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.RangeMove;
import braid.catalog.Schema.Card;
import braid.catalog.Schema.Member;
import braid.config.NodeConfig.Balancing;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Census;
import braid.metadata.ControlProtocol.ReadLoadsNow;
import braid.metadata.ControlProtocol.Report;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.metadata.UsageMeter.NodeUsage;
import braid.model.BraidException;
import braid.model.ShardMap;
import braid.model.Stamps;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.placement.BalancePolicy.Move;
import braid.placement.BalancePolicy.Reading;
import braid.placement.RangePlanner.OpenShard;
import braid.shard.Shards;
import braid.shard.write.ShardLoad;
import braid.shard.write.WriteSampler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the catalog's leader: reads the nodes' loads, and starts the moves that the {@link BalancePolicy} calls for. */
public final class Balancer {
    private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);
    private static final long ROUND_MICROS = 250_000;
    private static final long READINGS_APART_MICROS = 2_000_000;
    private static final long QUIET_READINGS_APART_MICROS = 4_000_000;
    private static final long READING_MICROS_A_NODE = 4_000;

    /** Nodes are usually added or drained together, and one move for all is better than one for each. */
    private static final long GATHER_MICROS = 2_000_000;

    private static final long LONGEST_GATHER_MICROS = 8_000_000;

    /** Each has a few records in the catalog. */
    private static final int MOST_ENDED_SHARDS = 4096;

    /** So long an operator's move stands, unless the nodes or the partitions change. */
    private static final long ORDER_MICROS = 300_000_000;

    private final NodeContext context;
    private final Balancing scales;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;
    private final RangeMover mover;
    private final PartitionRoom room;

    private BalancePolicy policy = new BalancePolicy();
    private long seenVersion = Stamps.NONE;
    private List<Card> nodes = List.of();
    private long mostSlots;
    private long readAt;
    private long earliestReadAt;
    private long orderStandsUntil;
    private boolean hasSeenFounding;
    private int urgency;
    private long gatherUntil = Long.MAX_VALUE;
    private String lastRefusal = "";

    public Balancer(
            NodeContext context,
            CatalogCopy catalog,
            Editor editor,
            Surveyor surveyor,
            RangeMover mover,
            PartitionRoom room) {
        this.context = context;
        this.scales = requireNonNull(context.config().tuning().moves().balancing());
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
        this.mover = mover;
        this.room = room;
    }

    public void start(Shards shards) {
        shards.serve(ReadLoadsNow.class, (own, request) -> {
            readAt = Math.min(readAt, earliestReadAt);
            return completedFuture(new Done());
        });
        context.loop().every(ROUND_MICROS, () -> reportBurst(shards));
        catalog.onChange(() -> {
            hasSeenFounding |= editor.isLeading() && !catalog.charter().formed();
            if (catalog.all(RangeMove.UNDER_WAY, "").stream().anyMatch(move -> move.ticket() != 0)) {
                orderStandsUntil = now() + ORDER_MICROS;
            }
        });
        editor.onLeading(() -> {
            policy = new BalancePolicy();
            return completedFuture(null);
        });
        editor.whileLeading(ROUND_MICROS, this::round);
    }

    private void reportBurst(Shards shards) {
        int before = urgency;
        urgency = shards.all().stream()
                .filter(shard -> shard.replica().isLeader())
                .mapToInt(shard -> urgencyOf(shard.sampler()))
                .max()
                .orElse(0);
        if (urgency > before) {
            var unused = context.leaders().callOnce(new ReadLoadsNow());
        }
    }

    /** Returns how many of the limits a shard has passed at which its set may split at once. */
    private int urgencyOf(WriteSampler sampler) {
        long weight = sampler.weight() * scales.weight();
        if (SplitPolicy.isOverwhelmed(weight, sampler.isBehind())) {
            return 2;
        }
        return weight * ReplicaSets.COPIES >= SplitPolicy.HEAVY_WEIGHT ? 1 : 0;
    }

    private CompletableFuture<?> round() {
        if (!catalog.charter().formed()) {
            return completedFuture(null);
        }
        noteNodes();
        noteRoom();
        if (now() < readAt || now() < orderStandsUntil || mover.isMoving()) {
            return completedFuture(null);
        }
        gatherUntil = Long.MAX_VALUE;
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
            return context.host()
                    .worker(PlacementPlanner.WORKER)
                    .submit(() -> present.next(reading))
                    .thenCompose(moves -> start(moves, reading, census));
        });
    }

    /** One that is refused does not hold up the others. A later reading calls for it again. */
    private CompletableFuture<?> start(List<Move> moves, Reading basis, Census census) {
        return Futures.all(moves.stream()
                .map(move -> mover.requireFit(move.successors())
                        .thenCompose(fits -> editor.edit(draft -> {
                            noteNodes();
                            if (nodes.equals(basis.nodes())
                                    && room.mostSlots() >= basis.mostSlots()
                                    && TableRoom.haveHeapsFor(move.successors(), catalog, census.reports())) {
                                mover.plan(draft, move.ending(), move.successors(), move.reason());
                            }
                        }))
                        .exceptionally(error -> logRefusal(move, error)))
                .toList());
    }

    private Done logRefusal(Move move, Throwable error) {
        if (!(Futures.cause(error) instanceof BraidException refusal)) {
            throw new CompletionException(error);
        }
        String line =
                "Cannot move %s (%s): %s".formatted(Words.shards(move.ending()), move.reason(), refusal.getMessage());
        if (!line.equals(lastRefusal)) {
            lastRefusal = line;
            LOG.info(line);
        }
        return new Done();
    }

    private void noteRoom() {
        long before = mostSlots;
        mostSlots = room.mostSlots();
        if ((mostSlots < before || room.isAwaited()) && room.widestShard() > mostSlots) {
            readAt = mostSlots < before ? 0 : readAt;
            orderStandsUntil = 0;
        }
    }

    private void noteNodes() {
        if (seenVersion != catalog.version()) {
            seenVersion = catalog.version();
            List<Card> serving = catalog.members().stream()
                    .filter(Member::takesReplicas)
                    .map(Member::card)
                    .toList();
            if (!serving.equals(nodes)) {
                gatherUntil = Math.min(gatherUntil, now() + LONGEST_GATHER_MICROS);
                readAt = Math.min(gatherUntil, now() + (nodes.isEmpty() ? 0 : GATHER_MICROS));
                orderStandsUntil = nodes.isEmpty() ? orderStandsUntil : 0;
                nodes = serving;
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
                    .forEach(load -> loads.put(load.shard(), load.times(scales.weight())));
        }
        List<OpenShard> shards = map.now().shards().stream()
                .map(shard -> requireNonNull(map.range(shard)))
                .map(range -> new OpenShard(
                        range.shard(),
                        range.from(),
                        range.to(),
                        requireNonNull(catalog.holding(range.shard())).wanted()))
                .toList();
        return new Reading(
                now(),
                nodes,
                shards,
                usage,
                loads,
                map.ranges().size() - shards.size()
                        < Math.min(MOST_ENDED_SHARDS, scales.endedShardsANode() * nodes.size()),
                hasSeenFounding
                        && map.version()
                                == ShardMap.founding(catalog.foundingShards()).version(),
                mostSlots);
    }

    private long now() {
        return context.loop().nowMicros() * scales.speed();
    }
}
