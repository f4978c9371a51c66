package braid.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Member;
import braid.metadata.ControlProtocol.Report;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Surveys all nodes without the catalog's leader, and takes the newest copy of the catalog that any of them has. */
public final class NewestCensus {
    private final int self;
    private final CatalogCopy catalog;
    private final Surveyor surveyor;
    private final CatalogSync spreader;

    public NewestCensus(int self, CatalogCopy catalog, Surveyor surveyor, CatalogSync spreader) {
        this.self = self;
        this.catalog = catalog;
        this.surveyor = surveyor;
        this.spreader = spreader;
    }

    /** A newer copy of the catalog may name further nodes, whose copies may be newer still. */
    public CompletableFuture<Census> take() {
        List<Integer> asked = nodes();
        return surveyor.survey(asked)
                .thenCompose(census -> catchUp(census)
                        .thenCompose(newest -> asked.containsAll(nodes()) ? completedFuture(census) : take()));
    }

    /** This node's copy may be from before it became a member. */
    private List<Integer> nodes() {
        return Stream.concat(catalog.members().stream().map(Member::node), Stream.of(self))
                .distinct()
                .toList();
    }

    private CompletableFuture<?> catchUp(Census census) {
        return census.reports().stream()
                .filter(report -> report.edition().isAfter(catalog.edition()))
                .max(Comparator.comparing(Report::edition))
                .map(newest -> spreader.fetchFrom(newest.node()))
                .orElse(completedFuture(null));
    }
}
