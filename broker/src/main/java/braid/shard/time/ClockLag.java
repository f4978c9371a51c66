package braid.shard.time;

import static braid.peer.ClockJudge.LEEWAY_MICROS;

import braid.host.Loop;
import braid.link.Futures;
import braid.peer.ClockJudge;
import braid.peer.NodeContext;

/**
 * How far this node's clock is behind the time that most of its neighbours believe. A leader adds that to its stamps, or a start by
 * time would pass over its changes. The neighbours believe no leap that this clock has not made, so their wrong clocks add nothing.
 *
 * <p>Times here are less the monotonic clock's, so they hold from one moment to the next.
 */
final class ClockLag {
    private static final long NONE = Long.MIN_VALUE / 2;

    /** A clock that only drifts is off by far less than the leeway in this time. */
    private static final long CALM_MICROS = 600_000_000;

    private static final long WARY_MICROS = 1_000_000;

    /** Only a leader renews a borrowed time. One whose renewal is this late is from an earlier spell of leading. */
    private static final long STALE_MICROS = 2_500_000;

    private final NodeContext context;
    private final Loop loop;
    private final ClockJudge judge;

    /** The neighbours' time, while this clock is behind it. */
    private long borrowed = NONE;

    /** The lead of stamps when that was asked for. A new one says that the neighbours' clocks have gone back since. */
    private long leadMillis;

    /** The most that this clock has shown since the last comparison began. */
    private long highest = NONE;

    private long compareAtMicros;
    private boolean isSuspect;
    private boolean isComparing;

    ClockLag(NodeContext context) {
        this.context = context;
        this.loop = context.loop();
        this.judge = context.clock();
        this.compareAtMicros = loop.nowMicros() + CALM_MICROS;
    }

    long micros() {
        return isUnknown() || borrowed == NONE ? 0 : Math.max(0, borrowed - judge.believedReading());
    }

    /** Returns whether the clock may have fallen behind since the last comparison, and if so begins the next. */
    boolean isUnknown() {
        long own = judge.believedReading();
        if (hasChanged(own) || judge.takeSignOfLag()) {
            borrowed = NONE;
            isSuspect = true;
        }
        highest = Math.max(highest, own);
        if (isSuspect) {
            compare();
        }
        return isSuspect;
    }

    /** Is called now and then while the node leads. */
    void look() {
        if (!isUnknown() && loop.nowMicros() >= compareAtMicros) {
            compare();
        }
    }

    private boolean hasChanged(long own) {
        return own < highest - LEEWAY_MICROS
                || (borrowed != NONE
                        && (leadMillis != presentLead() || loop.nowMicros() > compareAtMicros + STALE_MICROS));
    }

    private void compare() {
        if (isComparing) {
            return;
        }
        highest = judge.believedReading();
        leadMillis = presentLead();
        if (judge.hearsNoNeighbour()) {
            // It would ask other replica sets, with which its neighbours may disagree once they are back.
            borrowed = NONE;
            isSuspect = false;
            compareAtMicros = loop.nowMicros() + WARY_MICROS;
        } else {
            isComparing = true;
            Futures.whenDone(loop, judge.compare(), this::onCompared, loop::fail);
        }
    }

    private void onCompared(long agreedMillis) {
        long own = judge.believedReading();
        long agreed = agreedMillis * 1000 - loop.nowMicros();
        isComparing = false;
        borrowed = agreed - own > LEEWAY_MICROS ? agreed : NONE;
        isSuspect = false;
        compareAtMicros = loop.nowMicros() + (borrowed != NONE || judge.wasComparedAlone() ? WARY_MICROS : CALM_MICROS);
    }

    private long presentLead() {
        return context.catalog().dates().leadMillis();
    }
}
