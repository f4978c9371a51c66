package braid.retention;

import braid.catalog.RetentionRules;
import braid.compaction.TableValues;
import braid.history.History;
import braid.history.Manifest;
import braid.link.Futures;
import braid.model.ClusterSettings;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.NodeContext;
import braid.retention.RetentionProtocol.HeadStart;
import braid.retention.RetentionProtocol.TrimPending;
import braid.retention.RetentionProtocol.Wish;
import braid.shard.Command;
import braid.shard.LogMarks.Lapse;
import braid.shard.Shard;
import braid.shard.TrimNotes;
import braid.wire.Message;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The leader's side of {@link Retention} for one shard: it hears the replicas' wishes, and proposes trims and seals. */
final class TrimProposer {
    /** A trim by time waits at least so long for its notes. The repair of a file that they find damaged begins in the next round. */
    private static final long REPAIR_MICROS = 3 * Retention.ROUND_MICROS;

    private static final long WISH_LIFE_MICROS = 5 * Retention.ROUND_MICROS / 2;

    /** A reader waits this long for the catalog, and then starts at the oldest change that is there. */
    private static final long PATIENCE_MICROS = 500_000;

    private record Heard(Wish wish, long atMicros) {}

    /** A trim that was decided on, which waits for the promises made before that. Age alone would go as far as {@code lapsed}. */
    private record PendingTrim(TableStamps through, TableStamps lapsed, long atMicros) {}

    private final NodeContext context;
    private final SettingsCheck settingsCheck;
    private final TrimNotes notes;
    private final Map<Integer, Heard> heard = new TreeMap<>();
    private long watchedStart = -1;
    private long watchedSinceMicros;
    private boolean sealing;
    /** Ends when the last trim that was due has its notes, or has waited long enough for them. */
    private CompletableFuture<?> noting = CompletableFuture.completedFuture(null);

    /** The same for a trim on full disks, which cannot wait for one whose notes have no room. */
    private CompletableFuture<?> notingInHaste = CompletableFuture.completedFuture(null);

    /** The trim that has been proposed and is not applied yet, if any. */
    private TableStamps trimmingThrough = TableStamps.NONE;

    /** A change of the settings voids what was heard and decided, so that a longer retention saves what is left. */
    private @Nullable RetentionRules decidedUnder;

    /** Those that are not applied yet. Each covers those before it. */
    private final ArrayDeque<PendingTrim> pendingTrims = new ArrayDeque<>();

    private long promisedUntilMicros = Long.MIN_VALUE;

    /** What a majority call past retention. */
    private TableStamps lapsedThrough = TableStamps.NONE;

    TrimProposer(NodeContext context, SettingsCheck settingsCheck, TrimNotes notes) {
        this.notes = notes;
        this.context = context;
        this.settingsCheck = settingsCheck;
    }

    /** Forgets what it decided as leader. */
    void follow() {
        pendingTrims.clear();
        lapsedThrough = TableStamps.NONE;
    }

    /** Returns for each table the stamp after which nothing will be trimmed for a while. All up to it is given up. */
    CompletableFuture<TableStamps> promise(Shard shard) {
        pending(
                shard,
                heard.values().stream()
                        .filter(each -> context.loop().nowMicros() - each.atMicros <= WISH_LIFE_MICROS)
                        .map(each -> each.wish.excessSoonThrough())
                        .reduce(TableStamps.NONE, TableStamps::max));
        holdTrims();
        announce(shard, new HeadStart(shard.id()));
        TableStamps going = going();
        if (decidedUnder == null
                || trimmingThrough.max(shard.logs().history().trims()).covers(going)) {
            return CompletableFuture.completedFuture(trimmingThrough);
        }
        CompletableFuture<Boolean> confirmed = settingsCheck.confirm(decidedUnder);
        context.loop().schedule(PATIENCE_MICROS, () -> confirmed.complete(false));
        return confirmed.thenApply(inForce -> inForce ? going.max(trimmingThrough) : trimmingThrough);
    }

    /** Returns what is past retention or is to be trimmed, unless the rules change. */
    TableStamps going() {
        return lastPendingTrim().max(lapsedThrough);
    }

    /** Returns the stamp up to which changes are, or once were, past retention. */
    TableStamps lapsedThrough(Shard shard) {
        Lapse logged = shard.marks().lapse();
        ClusterSettings settings = context.catalog().settings();
        // An earlier release did not say why it trimmed.
        long byAgeAlone = settings != null && settings.limitsSize()
                ? 0
                : shard.logs().history().trimmedThrough();
        TableStamps decided = pendingTrims.isEmpty() ? lapsedThrough : lapsedThrough.max(pendingTrims.getLast().lapsed);
        return decided.max(logged == null ? TableStamps.ofAll(byAgeAlone) : logged.byTable());
    }

    /** Makes the trims that are decided from now on wait for a head start. */
    void holdTrims() {
        promisedUntilMicros =
                context.loop().nowMicros() + context.config().tuning().headStartMicros();
    }

    /** Notes when the open file got its first change. Followers do too, since they may lead next. */
    void watchOpenFile(Shard shard) {
        long openStart = shard.logs().history().latest().openStart();
        if (shard.logs().lastStamp() > openStart && watchedStart != openStart) {
            watchedStart = openStart;
            watchedSinceMicros = context.loop().nowMicros();
        }
    }

    void onWish(Shard shard, int node, Wish wish, RetentionRules rules, boolean isStalledByFullDisks) {
        if (!rules.equals(decidedUnder)) {
            decidedUnder = rules;
            follow();
            heard.clear();
        }
        long now = context.loop().nowMicros();
        heard.put(node, new Heard(wish, now));
        heard.values().removeIf(each -> now - each.atMicros > WISH_LIFE_MICROS);
        Manifest manifest = shard.logs().history().latest();
        lapsedThrough = inEndedFiles(shard, agreed(shard, Wish::lapsedThrough));
        TableStamps through =
                inEndedFiles(shard, agreed(shard, Wish::oldThrough).max(wish.excessThrough()));
        pending(shard, through);
        PendingTrim due = pendingTrims.stream()
                .filter(pending -> now >= pending.atMicros && isCompacted(shard, pending.through))
                .reduce((first, later) -> later)
                .orElse(null);
        if (due != null && isStalledByFullDisks && notingInHaste.isDone()) {
            TableStamps pending = due.through.max(through);
            notingInHaste = afterNotes(
                    notes.proposeThrough(shard, pending),
                    Retention.ROUND_MICROS,
                    () -> trim(shard, rules, due, pending.all()));
        } else if (due != null && !isStalledByFullDisks && noting.isDone()) {
            noteAndTrim(shard, rules, due);
        }
        if (!sealing
                && shard.logs().lastStamp() > manifest.openStart()
                && ((wish.endFile() && wish.openStart() == manifest.openStart())
                        || isOpenFileOld(shard, manifest, rules))) {
            sealing = true;
            submit(shard, new Command.Seal(true), () -> sealing = false);
        }
    }

    private void pending(Shard shard, TableStamps wished) {
        Manifest manifest = shard.logs().history().latest();
        pendingTrims.removeIf(pending -> manifest.trims().covers(pending.through));
        TableStamps through = inEndedFiles(shard, wished).max(lastPendingTrim()).beyond(manifest.trims());
        if (!manifest.trims().max(lastPendingTrim()).covers(through)) {
            pendingTrims.add(new PendingTrim(through, lapsedThrough(shard), promisedUntilMicros));
        }
    }

    /** A replica that is ahead, or has another history, may name files that this one lacks. */
    private static TableStamps inEndedFiles(Shard shard, TableStamps wished) {
        History history = shard.logs().history();
        TableStamps ended = wished.atMost(history.latest().openStart());
        return ended.only(table -> history.isBetweenFiles(ended.of(table)));
    }

    private TableStamps lastPendingTrim() {
        return pendingTrims.isEmpty() ? TableStamps.NONE : pendingTrims.getLast().through;
    }

    /** The notes make errors exact, which is not worth outgrowing the size or the grace. */
    private void noteAndTrim(Shard shard, RetentionRules rules, PendingTrim pending) {
        long patienceMicros = rules.cluster().limitsSize()
                        || Arrays.stream(pending.through.tables())
                                .anyMatch(table -> rules.of(table).limitsSize()
                                        || rules.dropped().contains(table))
                ? Retention.ROUND_MICROS
                : Math.max(REPAIR_MICROS, rules.shortestMillis() * 1000 / Retention.GRACES_PER_RETENTION);
        noting = afterNotes(
                notes.noteThrough(shard, pending.through, patienceMicros),
                patienceMicros,
                () -> trim(shard, rules, pending, 0));
    }

    private CompletableFuture<?> afterNotes(CompletableFuture<?> noted, long patienceMicros, Runnable trim) {
        CompletableFuture<Boolean> waited =
                Futures.within(context.loop(), patienceMicros, noted.thenApply(done -> true), false);
        Futures.whenDone(context.loop(), waited, inTime -> trim.run(), context.loop()::fail);
        return waited;
    }

    /** Trims what is due to be trimmed if the settings are still in force, and tells full replicas how far to go ahead, unless 0. */
    private void trim(Shard shard, RetentionRules rules, PendingTrim pending, long pendingThrough) {
        TableStamps through = pending.through;
        Futures.whenDone(
                context.loop(),
                settingsCheck.confirm(rules),
                inForce -> {
                    if (!inForce || !pendingTrims.contains(pending) || !isCompacted(shard, through)) {
                        return;
                    }
                    if (trimmingThrough.equals(TableStamps.NONE)
                            && !shard.logs().history().latest().trims().covers(through)) {
                        trimmingThrough = through;
                        submit(
                                shard,
                                new Command.Trim(through, pending.lapsed),
                                () -> trimmingThrough = TableStamps.NONE);
                    }
                    if (pendingThrough > 0) {
                        announce(
                                shard,
                                new TrimPending(
                                        shard.id(),
                                        isCompacted(shard, TableStamps.ofAll(pendingThrough))
                                                ? pendingThrough
                                                : through.all()));
                    }
                },
                context.loop()::fail);
    }

    private boolean isCompacted(Shard shard, TableStamps through) {
        return TableValues.allowTrim(shard, context.catalog(), through::of);
    }

    /** Returns for each table the highest stamp that a majority of the voters have reached in their wishes. */
    private TableStamps agreed(Shard shard, Function<Wish, TableStamps> stamps) {
        List<TableStamps> votes = shard.replica().members().voters().stream()
                .map(heard::get)
                .map(each -> each == null ? TableStamps.NONE : stamps.apply(each.wish))
                .toList();
        // The only voter after a forced recovery must not delete by its own clock alone.
        if (votes.size() == 1 && context.catalog().nodes() > 1) {
            return TableStamps.NONE;
        }
        return TableStamps.of(
                median(votes, TableStamps::all),
                votes.stream()
                        .flatMapToInt(vote -> Arrays.stream(vote.tables()))
                        .distinct()
                        .boxed()
                        .collect(Collectors.toMap(table -> table, table -> median(votes, vote -> vote.of(table)))));
    }

    private static long median(List<TableStamps> votes, ToLongFunction<TableStamps> stamp) {
        return votes.stream().mapToLong(stamp).sorted().toArray()[(votes.size() - 1) / 2];
    }

    /** Ending a file early loses nothing, so either sign will do. Only the stamp outlasts a restart. */
    private boolean isOpenFileOld(Shard shard, Manifest manifest, RetentionRules rules) {
        long spanMillis = TrimWishes.fileSpanMillis(shard, rules);
        long stamp = manifest.openWindows() > 0
                ? manifest.openFirstStamp()
                : shard.logs().lastStamp();
        return context.stampMillis() - Stamps.toMillis(stamp) > spanMillis
                || (watchedStart == manifest.openStart()
                        && (context.loop().nowMicros() - watchedSinceMicros) / 1000 > spanMillis);
    }

    private void announce(Shard shard, Message news) {
        shard.replica().members().voters().forEach(node -> context.peers().send(node, news));
    }

    private void submit(Shard shard, Command command, Runnable afterwards) {
        Futures.whenDone(context.loop(), shard.submit(command), stamp -> afterwards.run(), lost -> afterwards.run());
    }
}
