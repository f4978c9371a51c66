package braid.link;

import braid.host.Loop;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a batch goes, further down the line than a {@link Pacer}. Input comes in rounds, one for each tick. Which sources have
 * something differs from round to round, but their number is steady. So a round's batch waits for no particular source: it goes once
 * about as many have been heard as in the last rounds. Only if far fewer have come does it wait, for a part of the tick.
 *
 * <p>Stragglers get further batches, as far as a budget allows. Each batch costs all later stages a round. At a long tick that costs more than
 * waiting does, so a round then waits for nearly as many sources as the fullest of the last ones had. See journal/withheld-cores.md.
 *
 * <p>A node that is full has a <em>pace</em> of a tick or more. It then lets only so many rounds go, and the others and all stragglers
 * wait for the next of those. See journal/own-pace.md.
 */
public final class Gather {
    /** A tick of this length or more shows that cores are short. */
    public static final long SCARCE_FROM_MICROS = 8_000;

    private static final int ROUNDS_REMEMBERED = 8;

    /** If the number of sources has lately differed by no more than this, none is expected beyond the most. */
    private static final int STEADY_RANGE = 2;

    /** One of so many sources may be missing although it never was in the last rounds. */
    private static final int SOURCES_FOR_AN_ABSENCE = 16;

    /** While cores are short, no more than one of so many sources is taken to be missing. */
    private static final int SOURCES_FOR_AN_ABSENCE_IF_SCARCE = 8;

    /** A round that may be complete is taken to be so after a silence of this part of a tick. */
    private static final int SILENCE_DIVISOR = 20;

    /** Threads and networks are late by about this much however short the tick. */
    private static final long JITTER_MICROS = 3_000;

    /** In the long run, batches are this far apart, but from half to three quarters of a tick. */
    private static final long SPACING_MICROS = 2_500;

    private final Loop loop;
    private final LongSupplier tickMicros;
    private final LongSupplier paceMicros;
    private final Runnable flush;
    private final Runnable onTimer = this::onTimer;
    private final Runnable run = this::run;
    private final Set<Object> heard = new HashSet<>();
    private final int[] counts = new int[ROUNDS_REMEMBERED];
    private long roundsSinceLull;
    private long roundBegan = Long.MIN_VALUE / 2;
    private boolean roundHasFlushed;

    /** With so many sources the round may be complete. */
    private int enough;

    /** With so many it is. */
    private int all;

    private long budgetFrom = Long.MIN_VALUE / 2;

    /** At the node's pace, the next round to go is the one nearest to this time. */
    private long nextTurn = Long.MIN_VALUE / 2;

    private boolean isPaced;
    private boolean isRoundSkipped;
    private Loop.@Nullable Timer timer;
    private long timerAt;
    private long openedAt;
    private long dueAt;
    private boolean flushing;

    public Gather(Loop loop, LongSupplier tickMicros, LongSupplier paceMicros, Runnable flush) {
        this.loop = loop;
        this.tickMicros = tickMicros;
        this.paceMicros = paceMicros;
        this.flush = flush;
    }

    /** Says that a source has added to the batch. */
    public void heard(Object from) {
        long now = loop.nowMicros();
        long tick = tickMicros.getAsLong();
        if (now - roundBegan >= (heard.contains(from) ? tick / 2 : tick * 3 / 4)) {
            beginRound(now, tick);
        }
        heard.add(from);
        if (flushing) {
            return;
        }
        if (awaitsTurn()) {
            dueAt = Math.max(nextTurn, roundBegan + tick / 2) + tick; // In case no round follows.
            flushWhenDue(now);
            return;
        }
        openedAt = timer == null ? now : openedAt;
        long latest = openedAt + Math.max(tick / 4, Math.min(tick / 2, JITTER_MICROS));
        long complete = heard.size() >= all ? now : heard.size() >= enough ? now + tick / SILENCE_DIVISOR : latest;
        dueAt = Math.max(Math.min(complete, latest), roundHasFlushed ? budgetFrom : now);
        flushWhenDue(now);
    }

    /** Lets the batch go at the end of this turn of the loop, without waiting for more sources. */
    public void flushSoon() {
        if (!flushing) {
            flushing = true;
            loop.execute(run);
        }
    }

    /** Returns whether this round and the last ones have each had one source, whose pace this node can keep. */
    public boolean hasOneSource() {
        return all == 1 && heard.size() == 1 && !isPaced;
    }

    /** Returns whether a batch is about to go anyway. */
    public boolean isPending() {
        return flushing || timer != null;
    }

    private boolean awaitsTurn() {
        return isRoundSkipped || (isPaced && roundHasFlushed);
    }

    private void beginRound(long now, long tick) {
        roundsSinceLull = now - roundBegan >= 2 * tick ? 0 : roundsSinceLull + 1;
        if (awaitsTurn()) {
            cancelTimer(); // What has waited for its turn goes with this round.
        }
        long pace = paceMicros.getAsLong();
        isPaced = pace >= tick && roundsSinceLull > 1;
        isRoundSkipped = isPaced && now + tick / 2 < nextTurn;
        if (!isRoundSkipped) {
            nextTurn = isPaced ? Math.max(nextTurn, now - tick / 2) + pace : now;
        }
        if (roundsSinceLull <= 1) {
            Arrays.fill(counts, roundsSinceLull == 0 ? 0 : heard.size());
        } else {
            counts[(int) (roundsSinceLull % ROUNDS_REMEMBERED)] = heard.size();
        }
        int fewest = Integer.MAX_VALUE;
        int most = 0;
        for (int count : counts) {
            fewest = Math.min(fewest, count);
            most = Math.max(most, count);
        }
        // The sources of a single round may each have sent a lone change.
        enough = roundsSinceLull <= 1 ? 0 : fewest - (most - fewest) - most / SOURCES_FOR_AN_ABSENCE;
        if (tick >= SCARCE_FROM_MICROS) {
            enough = Math.max(enough, most - most / SOURCES_FOR_AN_ABSENCE_IF_SCARCE);
        }
        all = most - fewest <= STEADY_RANGE ? most : Integer.MAX_VALUE;
        heard.clear();
        roundBegan = now;
        roundHasFlushed = false;
    }

    /** A timer that is too early stays, so that a round sets a few and not one for each source. */
    private void flushWhenDue(long now) {
        if (dueAt <= now) {
            flushSoon();
        } else if (timer == null || dueAt < timerAt) {
            cancelTimer();
            timerAt = dueAt;
            timer = loop.schedule(dueAt - now, onTimer);
        }
    }

    private void onTimer() {
        timer = null;
        flushWhenDue(loop.nowMicros());
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void run() {
        cancelTimer();
        flushing = false;
        roundHasFlushed = true;
        long now = loop.nowMicros();
        long tick = tickMicros.getAsLong();
        long spacing = Math.max(tick / 2, Math.min(SPACING_MICROS, tick * 3 / 4));
        budgetFrom = Math.min(Math.max(budgetFrom + spacing, now), now + tick);
        flush.run();
    }
}
