package braid.monitor;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.peer.NodeContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The last measurement of every group. Measuring costs about the same for each stream of each group, so the more there are,
 * the rarer a round over all of them gets. Short rounds in between measure the groups that are most likely in use, so that
 * abandoned groups do not hide a team that falls behind.
 */
final class Lags {
    private static final long AGE_MICROS_A_STREAM = 7_500;

    /** Short rounds begin once whole ones are further apart than this. */
    private static final long SLOW_MICROS = 30_000_000;

    private static final long SHORT_ROUND_MICROS = 10_000_000;

    /** Groups with workers come first, and then those that were caught up most recently. */
    private static final Comparator<MeasuredGroup> LIKELY_IN_USE = Comparator.comparing(MeasuredGroup::isUnattended)
            .thenComparing(comparingLong(MeasuredGroup::caughtUpAtMicros).reversed());

    private final NodeContext context;
    private final RemoteQueries remoteQueries;
    private final CachedValue<HealthSample> sighting;
    private final CachedValue<Boolean> wholeRounds;
    private final CachedValue<Boolean> shortRounds;
    private final Map<String, MeasuredGroup> latest = new TreeMap<>();

    /** A series of rounds, each of which takes over what still holds from the one before. */
    private final class Series {
        private final UnaryOperator<List<String>> choice;
        private @Nullable LagRound last;

        Series(UnaryOperator<List<String>> choice) {
            this.choice = choice;
        }

        CompletableFuture<Boolean> measure() {
            return sighting.within(0)
                    .thenCompose(seen -> seen.groups(remoteQueries).thenCompose(names -> {
                        last = new LagRound(context, remoteQueries, seen, last);
                        List<String> chosen = choice.apply(names);
                        return last.run(chosen).thenApply(measured -> keep(names, chosen, measured));
                    }));
        }
    }

    Lags(NodeContext context, RemoteQueries remoteQueries, CachedValue<HealthSample> sighting) {
        this.context = context;
        this.remoteQueries = remoteQueries;
        this.sighting = sighting;
        this.wholeRounds = new CachedValue<>(context.loop(), new Series(names -> names)::measure);
        this.shortRounds = new CachedValue<>(context.loop(), new Series(this::likelyInUse)::measure);
    }

    /** Returns the groups by name, as new as wanted unless they are too many. It is empty if no round has ended lately. */
    CompletableFuture<Optional<List<MeasuredGroup>>> paced(long wantedMicros, long patienceMicros) {
        long wholeAge =
                latest.values().stream().mapToLong(MeasuredGroup::streams).sum() * AGE_MICROS_A_STREAM;
        CompletableFuture<Optional<Boolean>> some = wholeAge > SLOW_MICROS
                ? shortRounds.withinOrLast(SHORT_ROUND_MICROS, patienceMicros)
                : completedFuture(Optional.empty());
        return wholeRounds
                .withinOrLast(Math.max(wantedMicros, wholeAge), patienceMicros)
                .thenCombine(some, (all, few) -> all.or(() -> few).map(ended -> asOfNow()));
    }

    /** Does the same after a new round over all groups, however many they are. */
    CompletableFuture<Optional<List<MeasuredGroup>>> anew(long patienceMicros) {
        return wholeRounds.withinOrLast(0, patienceMicros).thenApply(all -> all.map(ended -> asOfNow()));
    }

    /** Returns the round over all groups that is under way, or else the last. */
    CompletableFuture<?> wholeRound() {
        return wholeRounds.within(Long.MAX_VALUE);
    }

    private List<MeasuredGroup> asOfNow() {
        long now = context.loop().nowMicros();
        return latest.values().stream().map(group -> group.seenAt(now)).toList();
    }

    /** Groups that have never been measured are new, so they are taken too. */
    private List<String> likelyInUse(List<String> names) {
        List<String> chosen = new ArrayList<>(
                names.stream().filter(name -> !latest.containsKey(name)).toList());
        long streams = 0;
        for (MeasuredGroup group :
                latest.values().stream().sorted(LIKELY_IN_USE).toList()) {
            if (streams * AGE_MICROS_A_STREAM >= SHORT_ROUND_MICROS) {
                break;
            }
            chosen.add(group.name());
            streams += Math.max(1, group.streams());
        }
        return chosen;
    }

    /** A long round may end after a short one that has measured the same group later. */
    private boolean keep(List<String> names, List<String> chosen, List<MeasuredGroup> measured) {
        var dropped = new HashSet<>(chosen);
        for (MeasuredGroup group : measured) {
            dropped.remove(group.name());
            latest.merge(group.name(), group, (old, other) -> old.atMicros() > other.atMicros() ? old : other);
        }
        latest.keySet().removeAll(dropped);
        latest.keySet().retainAll(new HashSet<>(names));
        return true;
    }
}
