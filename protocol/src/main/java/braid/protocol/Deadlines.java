package braid.protocol;

import braid.host.Loop;
import braid.model.ErrorCode;
import braid.protocol.WriteProtocol.Ack;
import org.jspecify.annotations.Nullable;

/**
 * Gives each copy of a write that one sender sends to one shard a deadline, after which the leader refuses it. So a copy
 * that waits in a paused process or a cut link cannot be saved behind what was written once its sender had gone.
 *
 * <p>A deadline is in {@link LeaderTime}, reckoned from the time that the leader's answers tell. The reckoning errs early,
 * which costs at most a refusal that tells the time anew.
 */
public final class Deadlines {
    /** How long a copy is valid, unless copies have been seen to need longer. */
    public static final long LIFE_MICROS = 500_000;

    private static final long LONGEST_LIFE_MICROS = 32_000_000;

    /** Two stopwatches differ by less than one part in this many. */
    private static final int DRIFT_DIVISOR = 1000;

    /** A leader counts whole milliseconds, and its stopwatch may be a little slower. */
    private static final int MARGIN_DIVISOR = 16;

    private final Loop loop;
    private int tenure = LeaderTime.UNKNOWN.tenure();
    private long leaderMicros;
    private long toldAt;
    private long lifeMicros = LIFE_MICROS;
    private long mayLengthenAt = Long.MIN_VALUE;
    private long lapseAt = Long.MIN_VALUE;

    public Deadlines(Loop loop) {
        this.loop = loop;
    }

    /** Returns the deadline of a copy that is sent now. */
    public LeaderTime next() {
        long now = loop.nowMicros();
        lapseAt = Math.max(lapseAt, now + lifeMicros + lifeMicros / MARGIN_DIVISOR);
        return new LeaderTime(tenure, (reckon(now) + lifeMicros) / 1000);
    }

    /** Returns the time of this loop by which every deadline given so far has passed. */
    public long lapseAt() {
        return lapseAt;
    }

    public long lifeMicros() {
        return lifeMicros;
    }

    public void onAck(Ack ack, long sentAt) {
        if (ack.failure() == null) {
            onInTime(ack.time(), sentAt);
        } else if (ack.failure().code() == ErrorCode.TIMED_OUT) {
            onLate(ack.time(), sentAt);
        }
    }

    /** Hears the leader's time, from an answer to what was sent at {@code sentAt}. */
    public void onInTime(@Nullable LeaderTime told, long sentAt) {
        lifeMicros = Math.max(LIFE_MICROS, Math.min(lifeMicros, 4 * (loop.nowMicros() - sentAt)));
        learn(told, sentAt);
    }

    /** The same, from the refusal of a late copy. A slow way must not keep a live sender out for good. */
    public void onLate(@Nullable LeaderTime told, long sentAt) {
        long now = loop.nowMicros();
        if (told != null && told.tenure() == tenure && now >= mayLengthenAt) {
            lifeMicros = Math.min(2 * lifeMicros, LONGEST_LIFE_MICROS);
            mayLengthenAt = now + lifeMicros;
        } else if (told != null && told.tenure() != tenure) {
            mayLengthenAt = now + lifeMicros; // Until then, those refused are of the last tenure.
        }
        learn(told, sentAt);
    }

    /** Hears a time that the leader has told somebody else. It has passed, so the reckoning still errs early. */
    public void onNewLeader(LeaderTime told) {
        if (told.tenure() != tenure) {
            learn(told, loop.nowMicros());
        }
    }

    /** Hears that a copy is still travelling after so long, on a way that works. The next must not be late too. */
    public void onSlowWay(long travelledMicros) {
        lifeMicros = Math.max(lifeMicros, Math.min(2 * travelledMicros, LONGEST_LIFE_MICROS));
        mayLengthenAt = loop.nowMicros() + lifeMicros;
    }

    /** The leader's time is now at least what it told, and at most a round trip more. */
    private void learn(@Nullable LeaderTime told, long sentAt) {
        if (told != null) {
            long now = loop.nowMicros();
            long least = told.millis() * 1000;
            leaderMicros =
                    told.tenure() == tenure ? Math.max(least, Math.min(reckon(now), least + now - sentAt)) : least;
            tenure = told.tenure();
            toldAt = now;
        }
    }

    private long reckon(long now) {
        return leaderMicros + (now - toldAt) - (now - toldAt) / DRIFT_DIVISOR;
    }
}
