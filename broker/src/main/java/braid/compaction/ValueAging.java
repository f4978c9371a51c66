package braid.compaction;

import static braid.model.CompactionRules.FOR_EVER;

import braid.compaction.CompactionProtocol.ImportState;
import braid.compaction.CompactionProtocol.ReadImportState;
import braid.link.Futures;
import braid.model.CompactionRules;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.Shard;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Logs the {@link ValueAges} of the compacted tables in the shards that this node leads, while they have rows that will expire. */
final class ValueAging {
    private final NodeContext context;
    private final Predicate<Shard> isLed;

    /** When the time began that each table's next step counts, and the version of the ages to which that adds. */
    private final Map<TableValues, Counting> counting = new LinkedHashMap<>();

    private record Counting(long sinceMicros, long version) {
        /** Its step is due at once, and counts nothing. */
        static final Counting NEW = new Counting(Long.MIN_VALUE / 2, Long.MIN_VALUE);

        static final Counting UNDER_WAY = new Counting(Long.MAX_VALUE / 2, Long.MIN_VALUE);
    }

    ValueAging(NodeContext context, Predicate<Shard> isLed) {
        this.context = context;
        this.isLed = isLed;
    }

    /** Call it when a table's files, trim or rules may have changed. */
    void review(TableValues values) {
        CompactionRules rules = values.compaction(context.catalog());
        if (rules != null
                && values.files().stream()
                        .anyMatch(file -> hasValuesToAge(values, rules)
                                || (rules.tombstoneMillis() != FOR_EVER
                                        && file.firstTombstone() <= values.trimmedThrough()))) {
            counting.putIfAbsent(values, Counting.NEW);
        } else {
            counting.remove(values);
        }
    }

    /** Those that an operator keeps stay in the files, and only new consumers begin after them. */
    private boolean hasValuesToAge(TableValues values, CompactionRules rules) {
        return rules.valueMillis() != FOR_EVER
                && (values.expire(context.catalog()) || values.ages().lapsedThrough(rules) < values.through());
    }

    void round() {
        counting.keySet().removeIf(values -> !isLed.test(values.shard()));
        new LinkedHashMap<>(counting).forEach((values, count) -> {
            CompactionRules rules = values.compaction(context.catalog());
            if (rules != null
                    && (context.loop().nowMicros() - count.sinceMicros) / 1000 >= ValueAges.stepMillis(rules)) {
                step(values, rules, count);
            }
        });
    }

    /** Time counts only for the marks that were there when it began, and not for those of a leader that came between. */
    private void step(TableValues values, CompactionRules rules, Counting count) {
        long passed = Math.min(
                (context.loop().nowMicros() - count.sinceMicros) / 1000,
                ValueAges.stepMillis(rules) + ValueAges.LATENESS_MILLIS);
        counting.put(values, Counting.UNDER_WAY);
        Consumer<Long> goOn =
                version -> counting.replace(values, new Counting(context.loop().nowMicros(), version));
        Futures.whenDone(
                context.loop(),
                trimmedThrough(values)
                        .thenCompose(trimmed -> values.update(
                                () -> {
                                    long millis = values.agedAt() == count.version ? passed : 0;
                                    return List.of(values.toSet(
                                            values.ages().after(millis, values.through(), trimmed, rules)));
                                },
                                context.loop())),
                goOn,
                refusal -> goOn.accept(count.version));
    }

    /** A shard has inherited changes only among its values, but consumers read them in the ended shards' history while that lasts. */
    private CompletableFuture<Long> trimmedThrough(TableValues values) {
        return Futures.all(context.catalog().shardMap().before(values.shard().id()).stream()
                        .map(ended -> context.leaders().call(new ReadImportState(ended.shard(), values.table())))
                        .toList())
                .thenApply(states ->
                        states.stream().anyMatch(ImportState::hasHistory) ? Stamps.NONE : values.trimmedThrough());
    }
}
