package braid.control;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Member;
import braid.control.ControlProtocol.Report;
import braid.control.ControlProtocol.Reports;
import braid.control.ControlProtocol.Survey;
import braid.link.Futures;
import braid.peer.NodeContext;
import braid.replication.Replicas;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Asks many nodes how they are. Each asks a few, and hands them the rest, so that none talks to all. */
final class Surveyor {
    private static final int BRANCHES = 8;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;

    Surveyor(NodeContext context, Shards shards, CatalogCopy catalog) {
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
        int size = (nodes.size() + BRANCHES - 1) / BRANCHES;
        List<CompletableFuture<List<Report>>> branches = new ArrayList<>();
        for (int from = 0; from < nodes.size(); from += size) {
            List<Integer> rest = nodes.subList(from + 1, Math.min(from + size, nodes.size()));
            branches.add(context.peers()
                    .call(nodes.get(from), new Survey(rest))
                    .thenApply(Reports::reports)
                    .exceptionallyCompose(down -> gather(rest)));
        }
        return Futures.all(branches)
                .thenApply(all -> all.stream().flatMap(List::stream).toList());
    }

    private Report report() {
        Replicas replicas = shards.replicas();
        return new Report(
                context.self(),
                context.config().advertise(),
                catalog.version(),
                replicas.isDiskFull(),
                replicas.shards().stream()
                        .map(replicas::status)
                        .filter(Objects::nonNull)
                        .toList(),
                true);
    }
}
