package braid.source;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import braid.catalog.Catalog;
import braid.catalog.Schema.Member;
import braid.host.Loop;
import braid.link.Futures;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.peer.Peers;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceState;
import braid.source.SourceNodeProtocol.ReachDatabase;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog's leader: moves a source whose node is silent, drained or slow, or cannot reach a database that another
 * can. It also forgets a source whose slot has been dropped.
 */
final class SourcePlacer {
    private static final Logger LOG = LoggerFactory.getLogger(SourcePlacer.class);
    private static final long LOOK_MICROS = 500_000;
    private static final int SILENT_LOOKS = 2;
    private static final int LOOKS_BETWEEN_PROBES = 6;

    private final Loop loop;
    private final Peers peers;
    private final Catalog catalog;
    private final Editor editor;
    private final SourceStatuses statuses;

    /** By revision, the looks in a row at which a source's node was silent or did not reach the database. */
    private final Map<Long, Integer> badLooks = new HashMap<>();

    SourcePlacer(Loop loop, Catalog catalog, Peers peers, Editor editor, SourceStatuses statuses) {
        this.loop = loop;
        this.peers = peers;
        this.catalog = catalog;
        this.editor = editor;
        this.statuses = statuses;
    }

    void start() {
        editor.whileLeading(LOOK_MICROS, this::look);
    }

    /** Returns the nodes that can take a source, those with the fewest first. The first nodes lead most, so they come last. */
    Stream<Integer> candidates() {
        Map<Integer, Long> load = Source.allIn(catalog).stream().collect(groupingBy(Source::node, counting()));
        return catalog.members().stream()
                .map(Member::node)
                .filter(this::isFit)
                .sorted(Comparator.<Integer, Long>comparing(node -> load.getOrDefault(node, 0L))
                        .thenComparing(Comparator.reverseOrder()))
                .filter(peers::isReachable);
    }

    private boolean isFit(int node) {
        return !catalog.isAvoided(node)
                && catalog.members().stream().anyMatch(member -> member.node() == node && member.takesReplicas());
    }

    private CompletableFuture<?> look() {
        List<Source> sources = Source.allIn(catalog);
        badLooks.keySet().retainAll(sources.stream().map(Source::revision).toList());
        return Futures.all(sources.stream()
                .map(source -> statuses.progressOf(source, false).thenAccept(progress -> tend(source, progress)))
                .toList());
    }

    private void tend(Source source, SourceProgress progress) {
        boolean isSilent = progress.state() == SourceState.UNREACHABLE;
        boolean lacksDatabase = progress.state() == SourceState.FAILING && progress.heldWalBytes() < 0;
        int bad = isSilent || lacksDatabase ? badLooks.getOrDefault(source.revision(), 0) + 1 : 0;
        badLooks.put(source.revision(), bad);
        if (progress.state() == SourceState.DROPPED) {
            editor.attempt(() -> editIfUnchanged(source, draft -> SourceTables.removeSource(draft, catalog, source)));
        } else if ((isSilent && bad >= SILENT_LOOKS) || !isFit(source.node())) {
            others(source).findFirst().ifPresent(node -> editor.attempt(() -> move(source, node)));
        } else if (lacksDatabase && bad % LOOKS_BETWEEN_PROBES == 0) {
            editor.attempt(() -> moveIfBetter(source, bad / LOOKS_BETWEEN_PROBES));
        }
    }

    /** The other nodes take turns, so a database that is down gets one login at a time. */
    private CompletableFuture<?> moveIfBetter(Source source, int turn) {
        List<Integer> others = others(source).toList();
        if (others.isEmpty()) {
            return completedFuture(null);
        }
        int node = others.get(turn % others.size());
        return peers.call(node, new ReachDatabase(source.spec())).thenCompose(done -> move(source, node));
    }

    private Stream<Integer> others(Source source) {
        return candidates().filter(node -> node != source.node());
    }

    private CompletableFuture<?> move(Source source, int node) {
        long revision = loop.random().nextLong();
        return editIfUnchanged(source, draft -> {
            LOG.info("Source {} moves from node {} to node {}", source.name(), source.node(), node);
            draft.put(Source.KIND, source.name(), source.revised(source.beginning(), source.wish(), node, revision));
        });
    }

    private CompletableFuture<?> editIfUnchanged(Source seen, Consumer<Draft> change) {
        return editor.edit(draft -> {
            Source now = catalog.get(Source.KIND, seen.name());
            if (now != null && now.revision() == seen.revision()) {
                change.accept(draft);
            }
        });
    }
}
