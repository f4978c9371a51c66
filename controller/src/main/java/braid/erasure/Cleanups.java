package braid.erasure;

import braid.catalog.Catalog;
import braid.catalog.Erasure;
import braid.link.LinkProtocol.Done;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.peer.NodeContext;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** On the catalog's leader: runs one {@link Cleanup} after another while erasures are unfinished, and records their ends. */
final class Cleanups {
    static final int MOST_FINISHED = 2_000;

    private static final long ROUND_MICROS = 1_000_000;

    /** Each costs every node a purge of its journal, so erasures that come in a crowd share one. */
    private static final long LEAST_APART_MICROS = 15_000_000;

    private final NodeContext context;
    private final Catalog catalog;
    private final Editor editor;
    private @Nullable Cleanup present;
    private long nextAtMicros = Long.MIN_VALUE;

    Cleanups(NodeContext context, Editor editor) {
        this.context = context;
        this.catalog = context.catalog();
        this.editor = editor;
    }

    void start() {
        editor.whileLeading(ROUND_MICROS, this::round);
    }

    String waitingFor() {
        return present == null ? "" : present.waitingFor();
    }

    private CompletableFuture<?> round() {
        List<Erasure> unfinished = catalog.all(Erasure.UNFINISHED, "");
        if (unfinished.stream().anyMatch(this::cannotBeRepeated)) {
            return editor.edit(draft -> catalog.all(Erasure.UNFINISHED, "").stream()
                    .filter(this::cannotBeRepeated)
                    .forEach(erasure -> draft.remove(Erasure.UNFINISHED, erasure.name())));
        }
        List<Erasure> due = unfinished.stream()
                .filter(erasure -> !erasure.isInterrupted(catalog))
                .toList();
        if (present != null && Collections.disjoint(Set.copyOf(due), present.erasures)) {
            present = null;
        }
        // While a node is down, the others must still get rid of what is erased meanwhile.
        if (!due.isEmpty()
                && context.loop().nowMicros() >= nextAtMicros
                && (present == null || (present.awaitsASilentNode() && !present.erasures.equals(due)))) {
            present = new Cleanup(context, due);
            nextAtMicros = context.loop().nowMicros() + LEAST_APART_MICROS;
        }
        Cleanup cleanup = present;
        return cleanup == null
                ? CompletableFuture.completedFuture(false)
                : cleanup.step()
                        .thenCompose(isOver -> isOver
                                ? editor.edit(draft -> finish(draft, cleanup.erasures))
                                : CompletableFuture.completedFuture(new Done()));
    }

    private boolean cannotBeRepeated(Erasure erasure) {
        return erasure.isInterrupted(catalog) && catalog.table(erasure.table()) == null;
    }

    private void finish(Draft draft, List<Erasure> cleaned) {
        List<Erasure> ended = cleaned.stream()
                .filter(erasure -> erasure.equals(catalog.get(Erasure.UNFINISHED, erasure.name()))
                        && !erasure.isInterrupted(catalog))
                .toList();
        catalog.all(Erasure.FINISHED, "").stream()
                .sorted(Comparator.comparingLong(Erasure::erasedAtMillis).reversed())
                .skip(Math.max(0, MOST_FINISHED - ended.size()))
                .forEach(old -> draft.remove(Erasure.FINISHED, old.name()));
        for (Erasure erasure : ended) {
            draft.remove(Erasure.UNFINISHED, erasure.name());
            draft.put(
                    Erasure.FINISHED,
                    erasure.name(),
                    erasure.finishedAt(
                            Math.max(erasure.askedAtMillis(), context.clock().millis())));
        }
    }
}
