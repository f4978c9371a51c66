package braid.upgrade;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.catalog.Schema.Member;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Census;
import braid.metadata.ControlProtocol.MarkVersion;
import braid.metadata.ControlProtocol.Report;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.peer.Peers;
import braid.protocol.UpgradeProtocol.UpgradeCluster;
import braid.protocol.UpgradeProtocol.Upgraded;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Raises the cluster's version. Each step is safe to repeat.
 *
 * <ol>
 *   <li>The catalog's leader asks every node what it speaks.
 *   <li>Every node marks its folder, so that none can go back between its answer and the decision.
 *   <li>The catalog records the version, unless a node has joined meanwhile.
 *   <li>Each log adopts the version, which {@link LogUpgrader} sees to.
 * </ol>
 */
public final class Upgrader {
    private final Catalog catalog;
    private final Peers peers;
    private final Editor editor;
    private final Surveyor surveyor;
    private final ClusterVersion version;

    public Upgrader(Catalog catalog, Peers peers, Editor editor, Surveyor surveyor, ClusterVersion version) {
        this.catalog = catalog;
        this.peers = peers;
        this.editor = editor;
        this.surveyor = surveyor;
        this.version = version;
    }

    public void start(Dispatcher dispatcher) {
        editor.serve(
                UpgradeCluster.class, request -> surveyor.surveyAll().thenCompose(census -> upgrade(census, request)));
        dispatcher.serve(MarkVersion.class, (link, mark) -> version.markFolder(mark.version()));
    }

    private CompletableFuture<Upgraded> upgrade(Census census, UpgradeCluster request) {
        int to = request.preview()
                ? census.reports().stream().mapToInt(Report::version).reduce(version.newest(), Math::max)
                : request.version();
        return editor.decide(draft -> check(census, to)).thenCompose(change -> {
            if (request.preview() || change.from() == change.to()) {
                return completedFuture(change);
            }
            return Futures.all(census.reports().stream()
                            .map(report -> markFolder(report.node(), to))
                            .toList())
                    .thenCompose(marked -> editor.decide(draft -> {
                        check(census, to);
                        record(draft, to);
                        return change;
                    }));
        });
    }

    private Upgraded check(Census census, int to) {
        int from = AdoptedVersion.in(catalog);
        if (to <= from) {
            return new Upgraded(from, from);
        }
        List<Integer> silent = catalog.members().stream()
                .map(Member::node)
                .filter(node -> !census.isUp(node))
                .toList();
        List<Integer> older = census.reports().stream()
                .filter(report -> report.version() < to)
                .map(Report::node)
                .toList();
        if (!older.isEmpty()) {
            throw refusal("Version %d is not spoken by %s. Start the new release there first."
                    .formatted(to, Words.nodes(older)));
        } else if (!silent.isEmpty()) {
            throw refusal(
                    "There is no answer from %s. Every node must be up, or removed.".formatted(Words.nodes(silent)));
        }
        return new Upgraded(from, to);
    }

    private CompletableFuture<Done> markFolder(int node, int to) {
        return peers.call(node, new MarkVersion(to)).exceptionally(error -> {
            throw refusal(
                    "Node %d could not agree: %s Other nodes may have, and then cannot go back. Run the command again."
                            .formatted(node, Futures.cause(error).getMessage()));
        });
    }

    static void record(Draft draft, int version) {
        draft.put(AdoptedVersion.KIND, version, new AdoptedVersion(version));
    }

    private static BraidException refusal(String why) {
        return new BraidException(ErrorCode.CONFLICT, "The cluster was not upgraded. " + why);
    }
}
