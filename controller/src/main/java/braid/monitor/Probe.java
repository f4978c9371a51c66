package braid.monitor;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.RetentionRules;
import braid.compaction.CompactionProtocol.ListValueTroubles;
import braid.compaction.CompactionProtocol.ValueTroubles;
import braid.group.GroupProbe;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.model.Dates;
import braid.model.Feed;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.monitor.ProbeProtocol.Kept;
import braid.monitor.ProbeProtocol.Led;
import braid.monitor.ProbeProtocol.Outcome;
import braid.monitor.ProbeProtocol.Seen;
import braid.peer.NodeContext;
import braid.protocol.MonitorProtocol.Metrics;
import braid.protocol.MonitorProtocol.ReplicaMetrics;
import braid.protocol.MonitorProtocol.Summary;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.protocol.StatsProtocol.Counter;
import braid.raft.Role;
import braid.readiness.Activity;
import braid.replication.ReplicaStatus;
import braid.retention.LastSizeLimit;
import braid.shard.LogMarks.Lapse;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Count;
import braid.shard.Shards;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures this node. What is counted for a shard is counted on its leader alone, so that sums over nodes are right. */
final class Probe {
    /** How much of the groups' names an answer has. Many nodes' answers travel in one frame. */
    private static final long NAMES_CHARACTERS = 32 << 10;

    static final long UNKNOWN = -1;

    /** A partition is busy for this long after a change. */
    private static final long BUSY_MILLIS = 1000;

    private static final long DISK_AGE_MICROS = 3_000_000;
    private static final long DISK_PATIENCE_MICROS = 200_000;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final CachedValue<Long> freeBytes;

    Probe(NodeContext context, Shards shards, CatalogCopy catalog) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.freeBytes = new CachedValue<>(
                context.loop(), () -> context.host().worker("monitor").submit(this::askDisk));
    }

    /** Answers a {@link ProbeProtocol.Look}. */
    CompletableFuture<Seen> look(int cellPartitions) {
        return cellPartitions > 0
                ? CompletableFuture.completedFuture(traffic(cellPartitions))
                : freeBytes().thenCombine(context.peers().call(context.self(), new ListValueTroubles()), this::health);
    }

    CompletableFuture<Metrics> metrics(@Nullable Summary cluster, List<SourceStatus> sources) {
        return freeBytes().thenApply(free -> {
            List<Counter> counters = new ArrayList<>(context.counters().read());
            long busy = led().stream()
                    .mapToLong(shard -> activityOf(shard).partitions().length)
                    .sum();
            counters.add(new Counter("partitions_busy", busy));
            counters.add(new Counter("partitions_idle", Math.max(0, partitionsLed() - busy)));
            counters.add(new Counter("disk_full", shards.replicas().isDiskFull() ? 1 : 0));
            if (free != UNKNOWN) {
                counters.add(new Counter("disk_free_bytes", free));
            }
            return new Metrics(
                    counters,
                    context.counters().waits().live(),
                    context.counters().waits().catchUp(),
                    replicas().map(this::metricsOf).toList(),
                    cluster,
                    context.counters().tenants().heaviest(),
                    sources);
        });
    }

    private Stream<ReplicaStatus> replicas() {
        return shards.all().stream()
                .map(shard -> shards.replicas().status(shard.id()))
                .filter(Objects::nonNull);
    }

    private static boolean isCalm(ReplicaStatus replica) {
        return replica.trusted()
                && replica.inTouch()
                && replica.followers().stream().allMatch(follower -> follower.trusted() && follower.reachable());
    }

    private ReplicaMetrics metricsOf(ReplicaStatus replica) {
        long lacking = replica.followers().stream()
                .mapToLong(follower -> replica.lastIndex() - follower.savedIndex())
                .max()
                .orElse(0);
        return new ReplicaMetrics(
                replica.shard(),
                replica.role() == Role.LEADER && replica.inTouch(),
                replica.trusted()
                        && replica.inTouch()
                        && !Objects.requireNonNull(shards.get(replica.shard())).isHeld(),
                lacking);
    }

    private Seen traffic(int cellPartitions) {
        List<Shard> led = led();
        Tallies tallies = new Tallies(catalog.feeds(), cellPartitions);
        led.forEach(shard -> tally(shard, tallies));
        return new Seen(
                context.self(),
                wallMillis(),
                UNKNOWN,
                0,
                isCalm(),
                describe(led),
                List.of(),
                List.of(),
                List.of(),
                tallies.tables(),
                tallies.feeds(),
                List.of(),
                false,
                false,
                false,
                List.of(),
                (int) context.counters().valueOf("cpu_percent"),
                shards.writtenBytesPerSecond());
    }

    private Seen health(long free, ValueTroubles valueTroubles) {
        List<Shard> all = shards.all();
        List<String> groups = new ArrayList<>();
        List<Integer> crowded = new ArrayList<>();
        long room = NAMES_CHARACTERS;
        for (Shard shard : all) {
            List<String> names = shard.id() == Catalog.SHARD ? List.of() : GroupProbe.namesIn(shard);
            long characters = names.stream().mapToLong(String::length).sum();
            if (characters <= room) {
                groups.addAll(names);
                room -= characters;
            } else {
                crowded.add(shard.id());
            }
        }
        return new Seen(
                context.self(),
                wallMillis(),
                free,
                all.stream()
                        .mapToLong(shard -> shard.logs().history().bytesStored())
                        .sum(),
                isCalm(),
                describe(led()),
                all.stream().filter(shards::hasDamage).map(Shard::id).toList(),
                groups,
                crowded,
                List.of(),
                List.of(),
                context.counters().tenants().heaviest(),
                context.counters().droppedProducers().anyLately(),
                context.counters()
                        .rollbackSigns()
                        .isUnexplained(catalog.recoveries().size()),
                context.counters().waitingProducers().anyLately(),
                valueTroubles.all(),
                (int) context.counters().valueOf("cpu_percent"),
                shards.writtenBytesPerSecond());
    }

    private boolean isCalm() {
        return !shards.replicas().isDiskFull()
                && !shards.replicas().isDiskHung()
                && shards.held().isEmpty()
                && replicas().allMatch(Probe::isCalm);
    }

    private List<Led> describe(List<Shard> led) {
        return led.stream().map(shard -> describe(shard)).toList();
    }

    /** Under heavy load memory holds less than the whole second, and the rate is that of the part that it holds. */
    private void tally(Shard shard, Tallies tallies) {
        Activity activity = activityOf(shard);
        long millis = Math.max(1, nowIn(shard) - Stamps.toMillis(activity.countedAfter()));
        for (int i = 0; i < activity.partitions().length; i++) {
            tallies.add(activity.partitions()[i], Math.max(1, Math.round(activity.changes()[i] * 1000.0 / millis)));
        }
    }

    private Activity activityOf(Shard shard) {
        return shard.logs().activityAfter(Stamps.ofMillis(nowIn(shard) - BUSY_MILLIS));
    }

    /** A size limit can trim sooner than the retention, which shows in how young the last trimmed change is. */
    private Led describe(Shard shard) {
        RetentionRules rules = catalog.rules();
        TableStamps trims = shard.logs().history().trims();
        long trimmedThrough = context.peers().links().hello().clusterVersion() >= Led.TRIMS_SINCE ? trims.highest() : 0;
        if (rules == null || !rules.limitAnySize()) {
            return new Led(shard.id(), Long.MAX_VALUE, List.of(), trimmedThrough);
        }
        Lapse lapse = shard.marks().lapse();
        TableStamps harmless = (lapse == null ? TableStamps.NONE : lapse.byTable())
                .atLeast(LastSizeLimit.of(shard).trimmedBeforeRaise());
        Dates dates = catalog.dates();
        LongUnaryOperator ageOf = stamp -> dates.ageMillis(stamp, nowIn(shard) - dates.leadMillis());
        return new Led(
                shard.id(),
                rules.cluster().limitsSize() && trims.all() > harmless.all()
                        ? ageOf.applyAsLong(trims.all())
                        : Long.MAX_VALUE,
                Arrays.stream(trims.beyond(harmless).tables())
                        .filter(table ->
                                rules.cluster().limitsSize() || rules.of(table).limitsSize())
                        .mapToObj(table -> new Kept(table, ageOf.applyAsLong(trims.of(table))))
                        .toList(),
                trimmedThrough);
    }

    private long nowIn(Shard shard) {
        return Math.max(context.stampMillis(), Stamps.toMillis(shard.closedStamp()));
    }

    private long wallMillis() {
        return context.loop().wallMicros() / 1000;
    }

    private List<Shard> led() {
        return shards.all().stream()
                .filter(shard -> shard.id() != Catalog.SHARD)
                .filter(shard -> shard.replica().isLeader() && shard.replica().isInTouch())
                .toList();
    }

    private long partitionsLed() {
        List<Shard> led = led();
        long partitions = 0;
        for (Feed feed : catalog.feeds()) {
            for (Shard shard : feed.isTable() ? led : List.<Shard>of()) {
                ShardRange slots = catalog.shardMap().range(shard.id());
                partitions += slots == null || !slots.isOpen()
                        ? 0
                        : feed.tables().get(0).countIn(slots.from(), slots.to());
            }
        }
        return partitions;
    }

    CompletableFuture<Outcome> count(Count count) {
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        Futures.whenDone(
                context.loop(),
                context.peers().call(context.self(), count),
                counted -> outcome.complete(new Outcome(counted.changes(), counted.stamp(), null)),
                refusal -> outcome.complete(new Outcome(0, 0, Failure.of(refusal))));
        return outcome;
    }

    /** A disk that hangs must not hide the rest. */
    private CompletableFuture<Long> freeBytes() {
        return freeBytes.withinOrLast(DISK_AGE_MICROS, DISK_PATIENCE_MICROS).thenApply(free -> free.orElse(UNKNOWN));
    }

    private long askDisk() {
        try {
            return context.host().disk().freeBytes();
        } catch (IOException unknown) {
            return UNKNOWN;
        }
    }
}
