package braid.shard.time;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.replication.Replica;
import braid.shard.Shard;
import braid.shard.time.DateProtocol.SpreadShifts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time that this node's leaders put into stamps: that of its ticks, as far as the {@link braid.peer.ClockJudge} believes it,
 * and with any {@link ClockLag}. If stamps are far ahead of it, it has a {@link ClockSurvey} find out whether all clocks have gone back.
 */
public final class StampClock {
    private static final long ASK_AGAIN_MICROS = 1_000_000;
    private static final long FORGET_MICROS = 10_000_000;
    private static final long ASK_SOON_MICROS = 200_000;

    /** Under a lead, a survey has found no need for a shift, though stamps were so far ahead of this clock. */
    private record Verdict(long leadMillis, long aheadMillis, long atMicros) {}

    private final NodeContext context;
    private final ClockLag lag;

    /** The node that last bore out stamps that were ahead of this clock, or none. */
    private List<Integer> witness = List.of();

    private long askedAt = Long.MIN_VALUE / 2;
    private Verdict verdict = new Verdict(0, 0, Long.MIN_VALUE / 2);

    public StampClock(NodeContext context) {
        this.context = context;
        this.lag = new ClockLag(context);
    }

    /** Returns microseconds since 1970. */
    public long micros() {
        return context.beat().micros() - context.clock().doubtedMicros() + lag.micros();
    }

    /**
     * Returns why no change may be stamped yet, or null. It would get the time of the last entry from before the start. A
     * shard's only voter cannot wait for neighbours that have all fallen silent, and believes its clock as if it had heard none.
     */
    public @Nullable BraidException obstacle(Replica leader) {
        if (!context.clock().isUncompared()
                || (leader.members().hasMajority(node -> node == context.self())
                        && context.clock().believeIfAlone())) {
            return lag.isUnknown() ? beingChecked() : null;
        }
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "Node " + context.self() + " has just started, and has yet to compare its clock with another's.",
                10);
    }

    /**
     * Returns why a change should not get a stamp just now, or null. If the stamp is far ahead of the clock, changes wait
     * for the survey, or they would be misdated. If only this clock is behind, they do so once.
     */
    public @Nullable BraidException objectionTo(long stamp, Shard led) {
        long lead = context.catalog().dates().leadMillis();
        long ahead = Stamps.toMillis(stamp) - lead - context.loop().wallMicros() / 1000;
        if (ahead < ClockSurvey.LEAST_STEP_MILLIS) {
            return null;
        }
        long now = context.loop().nowMicros();
        boolean isBorneOut = lead == verdict.leadMillis
                && ahead - verdict.aheadMillis < ClockSurvey.LEAST_STEP_MILLIS
                && now - verdict.atMicros < FORGET_MICROS;
        if (now - askedAt >= (isBorneOut ? ASK_AGAIN_MICROS : ASK_SOON_MICROS)) {
            askedAt = now;
            List<Integer> before = witness;
            witness = List.of();
            Futures.whenDone(
                    context.loop(),
                    new ClockSurvey(context, stamp, node -> witness = List.of(node)).run(led, before),
                    heard -> verdict =
                            heard ? new Verdict(lead, ahead, context.loop().nowMicros()) : verdict,
                    context.loop()::fail);
        }
        return isBorneOut ? null : beingChecked();
    }

    private BraidException beingChecked() {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "The clock of node " + context.self() + " has gone back, and is being checked.",
                10);
    }

    /** Keeps the dates of the shards that this node leads up to date while they are idle, and has the catalog spread them. */
    public void lookAt(List<Shard> shards) {
        Catalog catalog = context.catalog();
        List<Shard> led = shards.stream()
                .filter(shard -> shard.id() != Catalog.SHARD && shard.replica().isLeader())
                .toList();
        if (!led.isEmpty()) {
            lag.look();
        }
        for (Shard shard : led) {
            objectionTo(shard.replica().lastStamp(), shard);
            if (shard.lacksAShift()) {
                var unused = shard.close(Stamps.NONE);
            }
        }
        if (!led.isEmpty() && catalog.hasUnspreadShifts()) {
            var unused = context.leaders().callOnce(new SpreadShifts());
        }
    }

    public void onHeard(int node) {
        context.clock().onHeard(node);
    }
}
