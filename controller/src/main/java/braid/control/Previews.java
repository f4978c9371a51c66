package braid.control;

import braid.catalog.Catalog;
import braid.control.PreviewFile.Promise;
import braid.control.RecoveryProtocol.Shown;
import braid.control.RecoveryProtocol.ShownLog;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.Recovered;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Remembers what previews of a recovery have promised to keep. A command that plans and acts in one go is held to that, or
 * a node that stalls just then would pass for lost. Every node is told, since the command may come to any, and saves it,
 * since it may restart first.
 */
final class Previews {
    /** For how long a preview of all shards also stands for those that it left out. A restart begins that anew. */
    private static final long COMPLETE_MICROS = 3_600_000_000L;

    /** A node that misses a survey may only be busy. Unseen, its log is given up only after this much silence. */
    private static final long SILENCE_MICROS = 3_000_000;

    /** A preview must work on a hung disk too. */
    private static final long SAVE_MICROS = 1_000_000;

    private static final Comparator<ShownLog> BY_END =
            Comparator.comparingLong(ShownLog::lastTerm).thenComparingLong(ShownLog::lastStamp);

    private final NodeContext context;
    private final Catalog catalog;
    private final Map<Integer, ShownLog> byShard = new TreeMap<>();
    private final PreviewFile file;
    private long completeUntil = Long.MIN_VALUE;
    private int completeAtRecoveries;
    private boolean damaged;

    Previews(NodeContext context, Catalog catalog) {
        this.context = context;
        this.catalog = catalog;
        this.file = new PreviewFile(context.host());
    }

    /** Blocks. */
    void start() {
        Promise saved = file.load();
        saved.logs().forEach(log -> byShard.put(log.shard(), log));
        completeAtRecoveries = saved.recoveries();
        damaged = saved.damaged();
        if (saved.complete()) {
            beginComplete();
        }
        context.dispatcher().serve(Shown.class, (link, shown) -> remember(shown));
    }

    /** Tells the nodes that are up of a plan that an operator is about to see. */
    CompletableFuture<?> announce(List<Recovered> plan, boolean ofAll, Census census) {
        Shown shown = new Shown(plan.stream().map(Previews::logOf).toList(), ofAll);
        return Futures.all(census.reports().stream()
                .map(report -> context.peers().call(report.node(), shown).exceptionally(down -> new Done()))
                .toList());
    }

    /** Throws if a plan that nobody has seen would give up more than the last preview said. */
    void requireNoWorse(List<Recovered> plan, boolean ofAll) {
        if (damaged && !plan.stream().allMatch(step -> byShard.containsKey(step.shard()))) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Nothing was changed: node %d's record of the last preview is damaged. Look again without --force."
                            .formatted(context.self()));
        }
        boolean complete = ofAll && isComplete() && catalog.recoveries().size() == completeAtRecoveries;
        List<Recovered> worse =
                plan.stream().filter(step -> isWorse(step, complete)).toList();
        if (!worse.isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Nothing was changed: recovering %s now would give up more than the preview showed, since nodes %s do not"
                                    + " answer or have lost their logs. Wait for them, or look again without --force.")
                            .formatted(
                                    Words.shards(
                                            worse.stream().map(Recovered::shard).toList()),
                                    worse.stream()
                                            .flatMap(step -> step.missing().stream())
                                            .distinct()
                                            .sorted()
                                            .toList()));
        }
    }

    /** Throws, for now, if such a plan gives up a node that may answer again in a moment. */
    void requireLongSilent(List<Recovered> plan, Census census) {
        List<Integer> lately = plan.stream()
                .flatMap(step -> step.missing().stream())
                .distinct()
                .filter(node -> !census.isUp(node) && context.peers().silentMicros(node) < SILENCE_MICROS)
                .toList();
        if (!lately.isEmpty()) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "Nodes %s have only just fallen silent, and may have a better log. Wait for them, or stop them."
                            .formatted(lately),
                    100);
        }
    }

    private boolean isWorse(Recovered step, boolean complete) {
        ShownLog shown = byShard.get(step.shard());
        return shown == null
                ? complete
                : !catalog.wasRecoveredSince(shown.recoveries(), step.shard())
                        && BY_END.compare(logOf(step), shown) < 0;
    }

    private CompletableFuture<Done> remember(Shown shown) {
        if (shown.ofAll()) {
            byShard.clear();
            damaged = false;
            completeUntil = Long.MIN_VALUE;
            if (!shown.logs().isEmpty()) {
                beginComplete();
            }
            completeAtRecoveries = catalog.recoveries().size();
        }
        shown.logs().forEach(log -> byShard.put(log.shard(), log));
        return Futures.within(context.loop(), SAVE_MICROS, save().thenApply(saved -> new Done()), new Done());
    }

    private void beginComplete() {
        completeUntil = context.loop().nowMicros() + COMPLETE_MICROS;
        context.loop().schedule(COMPLETE_MICROS, () -> {
            var unused = save();
        });
    }

    private boolean isComplete() {
        return context.loop().nowMicros() < completeUntil;
    }

    private CompletableFuture<?> save() {
        return file.save(new Promise(List.copyOf(byShard.values()), isComplete(), completeAtRecoveries, damaged));
    }

    private static ShownLog logOf(Recovered step) {
        return new ShownLog(step.shard(), step.lastTerm(), step.lastStamp(), step.recoveries());
    }
}
