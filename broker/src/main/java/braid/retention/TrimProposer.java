package braid.retention;

import braid.history.Manifest;
import braid.link.Futures;
import braid.model.ClusterSettings;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.retention.RetentionProtocol.HeadStart;
import braid.retention.RetentionProtocol.TrimPending;
import braid.retention.RetentionProtocol.Wish;
import braid.shard.Command;
import braid.shard.LogMarks.Lapse;
import braid.shard.LostTables;
import braid.shard.Shard;
import braid.shard.TrimNotes;
import braid.wire.Message;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The leader's side of {@link Retention} for one shard: it hears the replicas' wishes, and proposes trims and seals. */
final class TrimProposer {
    private static final long WISH_LIFE_MICROS = 5 * Retention.ROUND_MICROS / 2;

    /** A reader waits this long for the catalog, and then starts at the oldest change that is there. */
    private static final long PATIENCE_MICROS = 500_000;

    private record Heard(Wish wish, long atMicros) {}

    /** A trim that was decided on, which waits for the promises made before that. Age alone would go as far as {@code lapsed}. */
    private record PendingTrim(long through, long lapsed, long atMicros) {}

    private final NodeContext context;
    private final SettingsCheck settingsCheck;
    private final TrimNotes notes;
    private final Map<Integer, Heard> heard = new TreeMap<>();
    private final StampAges ages = new StampAges();
    private long watchedStart = -1;
    private long watchedSinceMicros;
    private boolean isFirstWatched;
    private boolean sealing;
    /** Ends when the last trim that was due has its notes, or has waited long enough for them. */
    private CompletableFuture<?> noting = CompletableFuture.completedFuture(null);

    /** The same for a trim on full disks, which cannot wait for one whose notes have no room. */
    private CompletableFuture<?> notingInHaste = CompletableFuture.completedFuture(null);

    /** The last trim that has been proposed and is not applied yet, or 0. */
    private long trimmingThrough;

    /** A change of the settings voids what was heard and decided, so that a longer retention saves what is left. */
    private @Nullable ClusterSettings decidedUnder;

    /** Those that are not applied yet, rising. */
    private final ArrayDeque<PendingTrim> pendingTrims = new ArrayDeque<>();

    private long promisedUntilMicros = Long.MIN_VALUE;

    /** What a majority call past retention. */
    private long lapsedThrough;

    TrimProposer(NodeContext context, SettingsCheck settingsCheck, TrimNotes notes) {
        this.notes = notes;
        this.context = context;
        this.settingsCheck = settingsCheck;
    }

    /** Forgets what it decided as leader. */
    void follow() {
        pendingTrims.clear();
        lapsedThrough = 0;
    }

    /** Returns the stamp after which nothing will be trimmed for a while. All up to it is given up. */
    CompletableFuture<Long> promise(Shard shard) {
        pending(
                shard,
                heard.values().stream()
                        .filter(each -> context.loop().nowMicros() - each.atMicros <= WISH_LIFE_MICROS)
                        .mapToLong(each -> each.wish.excessSoonThrough())
                        .reduce(0, Math::max));
        holdTrims();
        announce(shard, new HeadStart(shard.id()));
        long going = Math.max(lastPendingTrim(), lapsedThrough);
        if (decidedUnder == null
                || going <= Math.max(trimmingThrough, shard.logs().history().trimmedThrough())) {
            return CompletableFuture.completedFuture(trimmingThrough);
        }
        CompletableFuture<Boolean> confirmed = settingsCheck.confirm(decidedUnder);
        context.loop().schedule(PATIENCE_MICROS, () -> confirmed.complete(false));
        return confirmed.thenApply(inForce -> Math.max(inForce ? going : 0, trimmingThrough));
    }

    /** Returns the stamp up to which changes are, or once were, past retention. */
    long lapsedThrough(Shard shard) {
        Lapse logged = shard.marks().lapse();
        ClusterSettings settings = context.catalog().settings();
        // An earlier release did not say why it trimmed.
        long byAgeAlone = settings != null && settings.limitsSize()
                ? 0
                : shard.logs().history().trimmedThrough();
        long decided = Math.max(lapsedThrough, pendingTrims.isEmpty() ? 0 : pendingTrims.getLast().lapsed);
        return Math.max(decided, logged == null ? byAgeAlone : logged.through());
    }

    /** Followers do this too, since they may lead next. Only a size limit removes files before they show their age. */
    void watchStamps(Shard shard, ClusterSettings settings) {
        long nowMillis = context.loop().nowMicros() / 1000;
        ages.watch(shard, nowMillis, settings.retentionMillis());
        if (settings.limitsSize() && shard.replica().isLeader()) {
            ages.log(shard, nowMillis, settings.retentionMillis());
        }
    }

    /** Unlike {@link #lapsedThrough}, this needs no file that lives to be old, and says nothing of other shards. */
    boolean isPastRetention(long stamp) {
        return stamp
                <= ages.oldThrough(
                        context.loop().nowMicros() / 1000, context.catalog().retentionMillis());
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
            isFirstWatched = watchedStart < 0;
            watchedStart = openStart;
            watchedSinceMicros = context.loop().nowMicros();
        }
    }

    void onWish(Shard shard, int node, Wish wish, boolean isStalledByFullDisks) {
        if (wish.settings().limitsSize() && node == context.self()) {
            LastSizeLimit.follow(shard, wish.settings().retentionBytes());
        }
        if (!wish.settings().equals(decidedUnder)) {
            decidedUnder = wish.settings();
            follow();
            heard.clear();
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
        lapsedThrough = Math.min(manifest.openStart(), agreed(shard, Wish::lapsedThrough));
        long through = Math.min(manifest.openStart(), Math.max(agreed(shard, Wish::oldThrough), wish.excessThrough()));
        pending(shard, through);
        PendingTrim due = pendingTrims.stream()
                .filter(pending -> now >= pending.atMicros)
                .reduce((first, later) -> later)
                .orElse(null);
        if (due != null && isStalledByFullDisks && notingInHaste.isDone()) {
            long pending = Math.max(due.through, through);
            notingInHaste = afterNotes(
                    notes.proposeThrough(shard, pending),
                    Retention.ROUND_MICROS,
                    () -> trim(shard, wish.settings(), due, pending));
        } else if (due != null && !isStalledByFullDisks && noting.isDone()) {
            noteAndTrim(shard, wish.settings(), due);
        }
        if (!sealing
                && shard.logs().lastStamp() > manifest.openStart()
                && ((wish.endFile() && wish.openStart() == manifest.openStart()) || isOpenFileOld(shard, manifest))) {
            sealing = true;
            submit(shard, new Command.Seal(true), () -> sealing = false);
        }
    }

    private void pending(Shard shard, long wished) {
        Manifest manifest = shard.logs().history().latest();
        pendingTrims.removeIf(pending -> pending.through <= manifest.trimmedThrough());
        long through = Math.min(manifest.openStart(), wished);
        if (through > Math.max(manifest.trimmedThrough(), lastPendingTrim())) {
            pendingTrims.add(new PendingTrim(through, lapsedThrough(shard), promisedUntilMicros));
        }
    }

    private long lastPendingTrim() {
        return pendingTrims.isEmpty() ? 0 : pendingTrims.getLast().through;
    }

    /** The notes make errors exact, which is not worth outgrowing the size or the grace. */
    private void noteAndTrim(Shard shard, ClusterSettings settings, PendingTrim pending) {
        long graceMicros =
                settings.limitsSize() ? 0 : settings.retentionMillis() * 1000 / Retention.GRACES_PER_RETENTION;
        noting = afterNotes(
                notes.noteThrough(shard, pending.through),
                Math.max(Retention.ROUND_MICROS, graceMicros),
                () -> trim(shard, settings, pending, 0));
    }

    private CompletableFuture<?> afterNotes(CompletableFuture<?> noted, long patienceMicros, Runnable trim) {
        CompletableFuture<Boolean> waited =
                Futures.within(context.loop(), patienceMicros, noted.thenApply(done -> true), false);
        Futures.whenDone(context.loop(), waited, inTime -> trim.run(), context.loop()::fail);
        return waited;
    }

    /** Trims what is due to be trimmed if the settings are still in force, and tells full replicas how far to go ahead, unless 0. */
    private void trim(Shard shard, ClusterSettings settings, PendingTrim pending, long pendingThrough) {
        long through = pending.through;
        Futures.whenDone(
                context.loop(),
                settingsCheck.confirm(settings),
                inForce -> {
                    if (!inForce || !pendingTrims.contains(pending)) {
                        return;
                    }
                    // To wait for the last trim would keep all later ones a round behind.
                    if (through > trimmingThrough
                            && through > shard.logs().history().latest().trimmedThrough()) {
                        trimmingThrough = through;
                        submit(
                                shard,
                                new Command.Trim(through, new Lapse(pending.lapsed)),
                                () -> trimmingThrough = trimmingThrough == through ? 0 : trimmingThrough);
                    }
                    if (pendingThrough > 0) {
                        announce(shard, new TrimPending(shard.id(), pendingThrough));
                    }
                },
                context.loop()::fail);
    }

    /** Returns the highest stamp that a majority of the voters have reached in their wishes. */
    private long agreed(Shard shard, ToLongFunction<Wish> stamp) {
        long[] votes = shard.replica().members().voters().stream()
                .map(heard::get)
                .mapToLong(each -> each == null ? 0 : stamp.applyAsLong(each.wish))
                .sorted()
                .toArray();
        return votes[(votes.length - 1) / 2];
    }

    /** Needless files take the room of changes, so the time of day judges only the one that may be from before a restart. */
    private boolean isOpenFileOld(Shard shard, Manifest manifest) {
        long spanMillis = context.catalog().retentionMillis() / Retention.FILES_PER_RETENTION;
        long stamp = manifest.openWindows() > 0
                ? manifest.openFirstStamp()
                : shard.logs().lastStamp();
        return (isFirstWatched && context.stampMillis() - Stamps.toMillis(stamp) > spanMillis)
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
