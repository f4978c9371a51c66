package braid.metadata;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Member;
import braid.link.Futures;
import braid.metadata.ControlProtocol.Losses;
import braid.metadata.ControlProtocol.Report;
import braid.metadata.ControlProtocol.Reports;
import braid.metadata.ControlProtocol.Survey;
import braid.peer.NodeContext;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import braid.shard.Shards;
import braid.shard.loss.LostTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Asks many nodes how they are. Each asks its children in the {@link CatalogTree} and hands them the rest, so none talks to all. */
public final class Surveyor {
    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final LongSupplier historyBytes;
    private final BooleanSupplier onProbation;
    private final BooleanSupplier cutOff;
    private final Supplier<Losses> losses;
    private final UsageMeter usage;

    public Surveyor(
            NodeContext context,
            Shards shards,
            CatalogCopy catalog,
            LongSupplier historyBytes,
            BooleanSupplier onProbation,
            BooleanSupplier cutOff,
            Supplier<Losses> losses) {
        this.cutOff = cutOff;
        this.losses = losses;
        this.onProbation = onProbation;
        this.historyBytes = historyBytes;
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.usage = new UsageMeter(
                context.host(),
                shards::writtenBytesPerSecond,
                () -> context.counters().valueOf("delivered_bytes_total"));
        context.counters().add("cpu_percent", () -> usage.read().cpuPercent());
        context.counters().add("written_bytes_per_second", shards::writtenBytesPerSecond);
        context.dispatcher()
                .serve(
                        Survey.class,
                        (link, survey) -> gather(survey.others())
                                .thenApply(reports -> new Reports(Stream.concat(Stream.of(report()), reports.stream())
                                        .toList())));
    }

    /** Returns how full this node's machine or loop has lately been. */
    public int fullPercent() {
        return usage.read().fullPercent();
    }

    public CompletableFuture<Census> surveyAll() {
        return survey(catalog.members().stream().map(Member::node).toList());
    }

    public CompletableFuture<Census> survey(List<Integer> nodes) {
        return gather(nodes).thenCompose(reports -> askAround(nodes, reports)).thenApply(Census::new);
    }

    /** A node that is only cut from its parent in the tree must not pass for down, so the silent ones are asked by another way. */
    private CompletableFuture<List<Report>> askAround(List<Integer> nodes, List<Report> reports) {
        Set<Integer> silent = new TreeSet<>(nodes);
        reports.forEach(report -> silent.remove(report.node()));
        if (silent.isEmpty()) {
            return CompletableFuture.completedFuture(reports);
        }
        List<CompletableFuture<List<Report>>> parts =
                new ArrayList<>(List.of(CompletableFuture.completedFuture(reports)));
        waysTo(silent, reports)
                .forEach((through, others) -> parts.add(context.peers()
                        .call(through, new Survey(others))
                        .thenApply(Reports::reports)
                        .exceptionally(down -> List.of())));
        return Futures.all(parts)
                .thenApply(all -> all.stream()
                        .flatMap(List::stream)
                        .filter(report -> nodes.contains(report.node()))
                        .toList());
    }

    /**
     * Returns silent nodes by the node that is to ask them. Those who share a shard with one have said whether they reach it. If none
     * of them has answered either, a few nodes try that are far apart, and not at the top of the tree.
     */
    private Map<Integer, List<Integer>> waysTo(Set<Integer> silent, List<Report> reports) {
        Map<Integer, List<Integer>> ways = new TreeMap<>();
        Set<Integer> unmentioned = new TreeSet<>(silent);
        for (Report report : reports) {
            report.replicas().stream()
                    .flatMap(replica -> replica.members().voters().stream())
                    .filter(silent::contains)
                    .distinct()
                    .forEach(peer -> {
                        unmentioned.remove(peer);
                        if (!report.unreached().contains(peer)) {
                            ways.computeIfAbsent(report.node(), first -> new ArrayList<>())
                                    .add(peer);
                        }
                    });
        }
        List<Integer> top = catalog.replicasOf(Catalog.SHARD);
        List<Integer> below = reports.stream()
                .map(Report::node)
                .filter(node -> !top.contains(node))
                .sorted()
                .toList();
        if (!unmentioned.isEmpty() && !below.isEmpty()) {
            Stream.of(0, below.size() / 2, below.size() - 1)
                    .distinct()
                    .forEach(index -> ways.computeIfAbsent(below.get(index), first -> new ArrayList<>())
                            .addAll(unmentioned));
        }
        return ways;
    }

    private CompletableFuture<List<Report>> gather(List<Integer> nodes) {
        if (nodes.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<CompletableFuture<List<Report>>> branches = new ArrayList<>();
        CatalogTree.of(catalog)
                .branchesOf(nodes)
                .forEach((head, rest) -> branches.add(context.peers()
                        .call(head, new Survey(rest))
                        .thenApply(Reports::reports)
                        .exceptionallyCompose(down -> gather(rest))));
        return Futures.all(branches)
                .thenApply(all -> all.stream().flatMap(List::stream).toList());
    }

    private Report report() {
        Replicas replicas = shards.replicas();
        List<ReplicaStatus> statuses = replicas.statuses();
        return new Report(
                context.self(),
                context.config().advertise(),
                catalog.edition(),
                replicas.isDiskFull(),
                statuses,
                historyBytes.getAsLong(),
                shards.lackingHistory(),
                shards.held(),
                replicas.isDiskHung(),
                onProbation.getAsBoolean(),
                statuses.stream()
                        .flatMap(replica -> replica.members().voters().stream())
                        .distinct()
                        .filter(node -> node != context.self() && replicas.reachedAs(node) == 0)
                        .toList(),
                shards.all().stream()
                        .flatMap(shard -> LostTables.in(shard, catalog).stream())
                        .distinct()
                        .toList(),
                losses.get(),
                context.peers().links().hello().version(),
                usage.read(),
                shards.all().stream()
                        .filter(shard ->
                                shard.replica().isLeader() && catalog.shardMap().isOpen(shard.id()))
                        .map(shard -> shard.sampler().read(shard.id()))
                        .toList(),
                shards.writtenPartitions(),
                context.peers().links().hello().clusterVersion() >= Report.CUT_OFF_SINCE && cutOff.getAsBoolean());
    }
}
