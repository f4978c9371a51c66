package braid.control;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Member;
import braid.control.ControlProtocol.Report;
import braid.control.ControlProtocol.Reports;
import braid.control.ControlProtocol.Survey;
import braid.link.Futures;
import braid.peer.NodeContext;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Asks many nodes how they are. Each asks its children in the {@link Tree} and hands them the rest, so none talks to all. */
final class Surveyor {
    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final LongSupplier historyBytes;
    private final BooleanSupplier onProbation;

    Surveyor(
            NodeContext context,
            Shards shards,
            CatalogCopy catalog,
            LongSupplier historyBytes,
            BooleanSupplier onProbation) {
        this.onProbation = onProbation;
        this.historyBytes = historyBytes;
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        context.dispatcher()
                .serve(
                        Survey.class,
                        (link, survey) -> gather(survey.others())
                                .thenApply(reports -> new Reports(Stream.concat(Stream.of(report()), reports.stream())
                                        .toList())));
    }

    CompletableFuture<Census> surveyAll() {
        return survey(catalog.members().stream().map(Member::node).toList());
    }

    CompletableFuture<Census> survey(List<Integer> nodes) {
        return gather(nodes).thenApply(Census::new);
    }

    private CompletableFuture<List<Report>> gather(List<Integer> nodes) {
        if (nodes.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<CompletableFuture<List<Report>>> branches = new ArrayList<>();
        Tree.of(catalog)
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
                        .toList());
    }
}
