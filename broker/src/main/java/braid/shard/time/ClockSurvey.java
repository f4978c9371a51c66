package braid.shard.time;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.Dates;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.shard.time.DateProtocol.NodeTimes;
import braid.shard.time.DateProtocol.ReadTimes;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads other nodes' clocks for a leader whose stamps are far ahead of its own, and makes a shift if they are ahead of all
 * that answer. It needs nobody's consent: a shift dates nothing until a shard has logged it, and of two the greater lead wins.
 *
 * <p>One clock that bears the stamps out prevents a shift. That node would add the lead to its clock, and so put the stamps
 * as far ahead of the others again.
 */
public final class ClockSurvey {
    /** Stamps that are less ahead stand still until the clocks have caught up. */
    static final long LEAST_STEP_MILLIS = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(ClockSurvey.class);

    /** Clocks that have gone back further have lost their setting, and stamps would not have the range for many such leads. */
    private static final long MOST_LEAD_MILLIS = Duration.ofDays(20 * 365).toMillis();

    private static final long PATIENCE_MICROS = 400_000;
    private static final long ROUND_MILLIS = 100;

    private final NodeContext context;
    private final IntConsumer onBorneOut;
    private final Set<Integer> asked = new HashSet<>();
    private final Set<Integer> answered = new HashSet<>();
    private final long stamp;
    private long highestStamp;

    /** The latest of the clocks, less the monotonic one. */
    private long latestMicros = Long.MIN_VALUE / 2;

    /** Tells {@code onBorneOut} of each node whose clock has reached the stamp's date, also if it answers too late to count. */
    ClockSurvey(NodeContext context, long stamp, IntConsumer onBorneOut) {
        this.context = context;
        this.stamp = stamp;
        this.highestStamp = stamp;
        this.onBorneOut = onBorneOut;
    }

    public static void serve(Shards shards, NodeContext context) {
        context.dispatcher().serve(ReadTimes.class, (link, read) -> {
            long highest = shards.all().stream()
                    .filter(shard -> shard.id() != Catalog.SHARD)
                    .mapToLong(shard -> shard.replica().lastStamp())
                    .reduce(Stamps.NONE, Math::max);
            return completedFuture(new NodeTimes(context.loop().wallMicros(), highest));
        });
    }

    /**
     * Asks the shard's voters and the nodes that have borne stamps out before, and only then all others. Gives whether most
     * voters have answered, and never fails.
     */
    CompletableFuture<Boolean> run(Shard shard, Collection<Integer> witnesses) {
        var members = shard.replica().members();
        CompletableFuture<Boolean> ofWitnesses = ask(witnesses.stream());
        CompletableFuture<Boolean> ofVoters = ask(members.voters().stream());
        return patiently(ofVoters)
                .thenCompose(some -> members.hasMajority(answered::contains) ? completedFuture(true) : ofVoters)
                .thenCompose(most -> ofWitnesses)
                .thenCompose(near -> members.hasMajority(answered::contains) && needsShift()
                        ? patiently(ask(context.catalog().members().stream().map(member -> member.node())))
                                .thenRun(this::shiftIfAhead)
                        : completedFuture(null))
                .thenApply(done -> members.hasMajority(answered::contains));
    }

    private CompletableFuture<Boolean> patiently(CompletableFuture<Boolean> answers) {
        return Futures.within(context.loop(), PATIENCE_MICROS, answers, false);
    }

    private CompletableFuture<Boolean> ask(Stream<Integer> nodes) {
        return Futures.all(nodes.filter(asked::add)
                        .map(node -> context.peers()
                                .call(node, new ReadTimes())
                                .thenAccept(times -> onAnswer(node, times))
                                .exceptionally(silent -> null))
                        .toList())
                .thenApply(all -> true);
    }

    private void onAnswer(int node, NodeTimes times) {
        answered.add(node);
        highestStamp = Math.max(highestStamp, times.highestStamp());
        latestMicros =
                Math.max(latestMicros, times.wallMicros() - context.loop().nowMicros());
        if (Stamps.toMillis(stamp) - context.catalog().dates().leadMillis() - times.wallMicros() / 1000
                < LEAST_STEP_MILLIS) {
            onBorneOut.accept(node);
        }
    }

    /** In round numbers, leaders that do this together mostly make one shift. */
    private void shiftIfAhead() {
        long boundaryMillis = roundedUp(Stamps.toMillis(highestStamp));
        long lead = roundedUp(boundaryMillis - latestMillis());
        if (needsShift()) {
            LOG.warn("All clocks have gone back. From now on stamps lead them by {}", Duration.ofMillis(lead));
            context.catalog().hearOf(List.of(new Dates.Shift(Stamps.ofMillis(boundaryMillis), lead)));
        }
    }

    private boolean needsShift() {
        long lead = Stamps.toMillis(stamp) - latestMillis();
        return lead - context.catalog().dates().leadMillis() >= LEAST_STEP_MILLIS && lead <= MOST_LEAD_MILLIS;
    }

    /** The clocks may have been set forward again since they were read. */
    private long latestMillis() {
        return Math.max(
                        latestMicros + context.loop().nowMicros(),
                        context.loop().wallMicros())
                / 1000;
    }

    private static long roundedUp(long millis) {
        return (millis / ROUND_MILLIS + 1) * ROUND_MILLIS;
    }
}
