package braid.recovery.restore;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Folder;
import braid.link.Futures;
import braid.peer.NodeContext;
import braid.recovery.RecoveryProtocol.MarkFolder;
import braid.recovery.RecoveryProtocol.Marked;
import braid.replication.Replicas;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the folders that a restore begins with. Each running node saves the random number of its process, which no other
 * folder of that node can have, be it older or newer.
 */
record FolderMarks(NodeContext context, CatalogCopy catalog) {
    /** A call to a node whose disk hangs would outlast the operator's own. */
    private static final long LONGEST_MICROS = 5_000_000;

    void serve(Replicas replicas) {
        context.dispatcher()
                .serve(
                        MarkFolder.class,
                        (link, request) -> catalog.markFolder(replicas.incarnation())
                                .thenApply(saved -> new Marked(replicas.incarnation())));
    }

    /** Returns the folders of the nodes that answer within some time. */
    CompletableFuture<List<Folder>> collect(long patienceMicros) {
        return Futures.all(catalog.members().stream()
                        .map(member -> Futures.within(
                                context.loop(), LONGEST_MICROS, ask(member.node(), patienceMicros), List.<Folder>of()))
                        .toList())
                .thenApply(answers -> answers.stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<List<Folder>> ask(int node, long patienceMicros) {
        return Futures.retrying(
                        context.loop(), patienceMicros, () -> context.peers().call(node, new MarkFolder()))
                .thenApply(marked -> List.of(new Folder(node, marked.mark())))
                .exceptionally(silent -> List.of());
    }
}
