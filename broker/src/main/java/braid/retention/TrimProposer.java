package braid.retention;

import braid.catalog.RetentionRules;
import braid.compaction.FlushedStamps;
import braid.compaction.UnflushedTables;
import braid.history.History;
import braid.history.Manifest;
import braid.link.Futures;
import braid.model.ClusterSettings;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.TableRetention;
import braid.model.TableStamps;
import braid.peer.NodeContext;
import braid.retention.RetentionProtocol.HeadStart;
import braid.retention.RetentionProtocol.TrimPending;
import braid.retention.RetentionProtocol.Wish;
import braid.shard.Command;
import braid.shard.LogMarks.Lapse;
import braid.shard.Shard;
import braid.shard.loss.LostTables;
import braid.shard.subscription.TrimNotes;
import braid.wire.Message;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The leader's side of {@link Retention} for one shard: it hears the replicas' wishes, and proposes trims and seals. */
final class TrimProposer {
    private static final long WISH_LIFE_MICROS = 5 * Retention.ROUND_MICROS / 2;

    /** A reader waits this long for the catalog, and then starts at the oldest change that is there. */
    private static final long PATIENCE_MICROS = 500_000;

    /** While flushes hold trims up, each file that ends would add one. Wishes are repeated, so the rest can wait. */
    private static final int MOST_PENDING_TRIMS = 64;

    private record Heard(Wish wish, long atMicros) {}

    /** A trim that was decided on, which waits for the promises made before that. Age alone would go as far as {@code lapsed}. */
    private record PendingTrim(TableStamps through, TableStamps lapsed, long atMicros) {}

    private final NodeContext context;
    private final SettingsCheck settingsCheck;
    private final TrimNotes notes;
    private final UnflushedTables unflushed;
    private final Map<Integer, Heard> heard = new TreeMap<>();

    private final StampAges ages = new StampAges();
    private final FileSpan fileSpan = new FileSpan();

    private long fileSpanMillis = Long.MAX_VALUE;
    private long watchedStart = -1;
    private long watchedSinceMicros;
    private boolean isFirstWatched;
    private boolean sealing;
    /** Ends when the last trim that was due has its notes, or has waited long enough for them. */
    private CompletableFuture<?> noting = CompletableFuture.completedFuture(null);

    /** The same for a trim on full disks, which cannot wait for one whose notes have no room. */
    private CompletableFuture<?> notingInHaste = CompletableFuture.completedFuture(null);

    /** What has been proposed for trimming and is not applied yet. */
    private TableStamps trimmingThrough = TableStamps.NONE;

    /** A change of the settings voids what was decided, so that a longer retention saves what is left. */
    private @Nullable RetentionRules decidedUnder;

    /** Those that are not applied yet. Each covers those before it. */
    private final ArrayDeque<PendingTrim> pendingTrims = new ArrayDeque<>();

    private long promisedUntilMicros = Long.MIN_VALUE;

    private AgreedAges agreed = AgreedAges.NONE;

    TrimProposer(NodeContext context, SettingsCheck settingsCheck, TrimNotes notes, UnflushedTables unflushed) {
        this.unflushed = unflushed;
        this.notes = notes;
        this.context = context;
        this.settingsCheck = settingsCheck;
    }

    /** Forgets what it decided as leader. */
    void follow() {
        pendingTrims.clear();
        agreed = AgreedAges.NONE;
    }

    /** Returns for each table the stamp after which nothing will be trimmed for a while. All up to it is given up. */
    CompletableFuture<TableStamps> promise(Shard shard) {
        pending(
                shard,
                heard.values().stream()
                        .filter(each -> context.loop().nowMicros() - each.atMicros <= WISH_LIFE_MICROS)
                        .filter(each -> decidedUnder != null && each.wish.follows(decidedUnder))
                        .map(each -> each.wish.excessSoonThrough())
                        .reduce(TableStamps.NONE, TableStamps::max));
        holdTrims();
        announce(shard, new HeadStart(shard.id()));
        TableStamps going = lastPendingTrim().max(agreed.lapsed());
        if (decidedUnder == null
                || trimmingThrough.max(shard.logs().history().trims()).covers(going)) {
            return CompletableFuture.completedFuture(trimmingThrough);
        }
        CompletableFuture<Boolean> confirmed = settingsCheck.confirm(decidedUnder);
        context.loop().schedule(PATIENCE_MICROS, () -> confirmed.complete(false));
        return confirmed.thenApply(inForce -> inForce ? going.max(trimmingThrough) : trimmingThrough);
    }

    /** Returns for some partitions' tables the stamp up to which changes are, or once were, past retention. */
    TableStamps lapsedThrough(Shard shard, PartitionSet partitions) {
        return lapsedThrough(shard).only(partitions::hasSomeOf).max(agreed.lapsedIn(partitions));
    }

    private TableStamps lapsedThrough(Shard shard) {
        Lapse logged = shard.marks().lapse();
        ClusterSettings settings = context.catalog().settings();
        // An earlier release did not say why it trimmed. What a successor has inherited only counts as trimmed.
        long byAgeAlone = shard.span().hasBegunInLog() || (settings != null && settings.limitsSize())
                ? 0
                : shard.logs().history().trimmedThrough();
        TableStamps decided =
                agreed.lapsed().max(pendingTrims.isEmpty() ? TableStamps.NONE : pendingTrims.getLast().lapsed);
        return decided.max(logged == null ? TableStamps.ofAll(byAgeAlone) : logged.byTable());
    }

    /** Followers do this too, since they may lead next. Only a size limit removes files before they show their age. */
    void watchStamps(Shard shard, RetentionRules rules) {
        long nowMillis = context.loop().nowMicros() / 1000;
        ages.watch(shard, nowMillis, rules);
        if (rules.limitAnySize() && shard.replica().isLeader()) {
            ages.log(shard, nowMillis, rules);
        }
    }

    /** Unlike {@link #lapsedThrough}, this needs no file that lives to be old, and says nothing of other shards. */
    boolean isPastRetention(long stamp, TableRetention rule) {
        return stamp
                <= ages.oldThrough(
                        context.loop().nowMicros() / 1000,
                        rule.millisUnder(context.catalog().retentionMillis()));
    }

    /** Makes the trims that are decided from now on wait for a head start. */
    void holdTrims() {
        promisedUntilMicros =
                context.loop().nowMicros() + context.config().tuning().headStartMicros();
    }

    /** Notes when the open file got its first change. Followers do too, since they may lead next. */
    void watchOpenFile(Shard shard, RetentionRules rules) {
        fileSpanMillis = shard.replica().isLeader() ? fileSpan.millis(shard.logs(), rules) : Long.MAX_VALUE;
        long openStart = shard.logs().history().latest().openStart();
        if (shard.logs().lastStamp() > openStart && watchedStart != openStart) {
            isFirstWatched = watchedStart < 0;
            watchedStart = openStart;
            watchedSinceMicros = context.loop().nowMicros();
        }
    }

    void onWish(Shard shard, int node, Wish wish, RetentionRules rules, boolean isStalledByFullDisks) {
        boolean isCurrent = wish.follows(rules);
        if (isCurrent && wish.settings().limitsSize() && node == context.self()) {
            LastSizeLimit.follow(shard, wish.settings().retentionBytes());
        }
        if (!rules.areSameAs(decidedUnder)) {
            decidedUnder = rules;
            follow();
        }
        if (!LostTables.in(shard, context.catalog()).isEmpty()) {
            follow();
            heard.clear();
            return;
        }
        long now = context.loop().nowMicros();
        heard.put(node, new Heard(wish, now));
        heard.values().removeIf(each -> now - each.atMicros > WISH_LIFE_MICROS);
        Manifest manifest = shard.logs().history().latest();
        agreed = agreed.after(
                median(shard, rules, Wish::oldThrough), median(shard, rules, Wish::lapsedThrough), shard, rules);
        TableStamps through =
                inEndedFiles(shard, agreed.old().max(isCurrent ? wish.excessThrough() : TableStamps.NONE));
        PendingTrim due = nextDue(shard, through);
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
                && ((isCurrent && wish.endFile() && wish.openStart() == manifest.openStart())
                        || isOpenFileOld(shard, manifest))) {
            sealing = true;
            submit(shard, new Command.Seal(true), () -> sealing = false);
        }
    }

    /** Adds a trim, and returns the furthest that may be made now. */
    private @Nullable PendingTrim nextDue(Shard shard, TableStamps through) {
        TableStamps trims = shard.logs().history().latest().trims();
        pendingTrims.removeIf(pending -> trims.covers(pending.through));
        if (pendingTrims.isEmpty() && trims.covers(through)) {
            return null;
        }
        FlushedStamps flushed = unflushed.of(shard);
        if (flushed == null) {
            return null;
        }
        pending(shard, flushed.partOf(through));
        pending(shard, through);
        return pendingTrims.stream()
                .takeWhile(pending -> context.loop().nowMicros() >= pending.atMicros && flushed.allow(pending.through))
                .reduce((first, later) -> later)
                .orElse(null);
    }

    private void pending(Shard shard, TableStamps wished) {
        TableStamps trims = shard.logs().history().latest().trims();
        pendingTrims.removeIf(pending -> trims.covers(pending.through));
        TableStamps through =
                inEndedFiles(shard, wished.beyond(trims)).max(lastPendingTrim()).beyond(trims);
        if (pendingTrims.size() < MOST_PENDING_TRIMS
                && !trims.max(lastPendingTrim()).covers(through)) {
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
        boolean isUrgent =
                rules.limitAnySize() || Arrays.stream(pending.through.tables()).anyMatch(rules.dropped()::contains);
        long graceMicros = isUrgent ? 0 : rules.shortestMillis() * 1000 / Retention.GRACES_PER_RETENTION;
        noting = afterNotes(
                notes.noteThrough(shard, pending.through),
                Math.max(Retention.ROUND_MICROS, graceMicros),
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
                    // To wait for the last trim would keep all later ones a round behind.
                    if (!trimmingThrough
                            .max(shard.logs().history().latest().trims())
                            .covers(through)) {
                        trimmingThrough = through;
                        submit(
                                shard,
                                new Command.Trim(through, pending.lapsed),
                                () -> trimmingThrough =
                                        trimmingThrough.equals(through) ? TableStamps.NONE : trimmingThrough);
                    }
                    if (pendingThrough > 0) {
                        boolean mayGoAhead = isCompacted(shard, TableStamps.ofAll(pendingThrough));
                        announce(shard, new TrimPending(shard.id(), mayGoAhead ? pendingThrough : through.all()));
                    }
                },
                context.loop()::fail);
    }

    /** A trim cannot be undone, so this asks every table. */
    private boolean isCompacted(Shard shard, TableStamps through) {
        return FlushedStamps.ofAllTables(shard, context.catalog()).allow(through);
    }

    /** Returns for each retention the highest end of a file that a majority of the voters have reached in their wishes. */
    private long[] median(Shard shard, RetentionRules rules, Function<Wish, long[]> stamps) {
        long ended = shard.logs().history().latest().openStart();
        long[] retentions = rules.retentions().toArray();
        List<long[]> byVoter = shard.replica().members().voters().stream()
                .map(heard::get)
                .map(each -> each == null
                        ? new long[retentions.length]
                        : each.wish.follows(rules)
                                ? stamps.apply(each.wish)
                                : each.wish.votesOn(retentions, stamps.apply(each.wish)))
                .toList();
        long[] medians = new long[retentions.length];
        Arrays.setAll(medians, retention -> {
            long[] votes =
                    byVoter.stream().mapToLong(each -> each[retention]).sorted().toArray();
            return Math.min(ended, votes[(votes.length - 1) / 2]);
        });
        return medians;
    }

    /** Needless files take the room of changes, so the time of day judges only the one that may be from before a restart. */
    private boolean isOpenFileOld(Shard shard, Manifest manifest) {

        long stamp = manifest.openWindows() > 0
                ? manifest.openFirstStamp()
                : shard.logs().lastStamp();
        return (isFirstWatched && context.stampMillis() - Stamps.toMillis(stamp) > fileSpanMillis)
                || (watchedStart == manifest.openStart()
                        && (context.loop().nowMicros() - watchedSinceMicros) / 1000 > fileSpanMillis);
    }

    private void announce(Shard shard, Message news) {
        shard.replica().members().voters().forEach(node -> context.peers().send(node, news));
    }

    private void submit(Shard shard, Command command, Runnable afterwards) {
        Futures.whenDone(context.loop(), shard.submit(command), stamp -> afterwards.run(), lost -> afterwards.run());
    }
}
