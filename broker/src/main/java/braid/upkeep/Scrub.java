package braid.upkeep;

import braid.link.X;
import braid.history.Copies;
import braid.history.History;
import braid.history.Outline;
import braid.host.Loop;
import braid.link.Futures;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Reads through a node's history again and again, so that damage to a file that nobody reads is found while the other
 * replicas still have it. The reading itself reports any damage for {@link Repair}.
 *
 * <p>Each round reads one part, unless every shard is resting after a pass. It reads more of any shard whose pass would
 * otherwise outlast half the life of a file, whether time or size limits that life. It does so however busy the disk is,
 * one read at a time.
 */
final class Scrub {
    private static final long FIRST_PASS_MICROS = 30_000_000;
    private static final long PASSES_APART_MICROS = 600_000_000;
    private static final long LONGEST_PASS_MILLIS = 86_400_000;

    /** At this pace a pass reaches the growing end once the history has grown by half. */
    private static final int TIMES_THE_GROWTH = 3;

    private static final int PARTS_IN_A_HURRY = 16;

    /** One shard's way from its oldest file to its newest. */
    private static final class Pass {
        final int shard;
        final History history;
        final long beganMicros;
        final long sealedBefore;

        /** When its turn comes, if it is not behind. */
        long dueMicros;

        /** The next part to read is of the file that follows this stamp. */
        long stamp;

        int part;
        long firstReadMicros = Long.MAX_VALUE;
        long windowsRead;
        long bytesRead;

        Pass(int shard, History history, long nowMicros, long restMicros) {
            this.shard = shard;
            this.history = history;
            this.beganMicros = nowMicros;
            this.dueMicros = nowMicros + restMicros;
            this.sealedBefore = history.windowsSealed();
        }

        void moveTo(long fileAfter) {
            stamp = fileAfter;
            part = 0;
        }
    }

    private final Loop loop;
    private final Shards shards;
    private final LongSupplier retentionMillis;
    private final Map<Integer, Pass> passes = new TreeMap<>();
    private long roundMicros;
    private boolean reading;

    Scrub(Loop loop, Shards shards, LongSupplier retentionMillis) {
        this.loop = loop;
        this.shards = shards;
        this.retentionMillis = retentionMillis;
    }

    void round() {
        roundMicros = loop.nowMicros();
        passes.values().removeIf(pass -> !isHeld(pass));
        for (Shard shard : shards.all()) {
            passes.computeIfAbsent(
                    shard.id(), id -> new Pass(id, shard.logs().history(), roundMicros, FIRST_PASS_MICROS));
        }
        if (!reading) {
            stepInLongestWaiting(pass -> pass.dueMicros < roundMicros || isBehind(pass));
        }
    }

    private boolean isHeld(Pass pass) {
        Shard shard = shards.get(pass.shard);
        return shard != null && shard.logs().history() == pass.history;
    }

    /** Until a pass is a tenth of its time old, only growth hurries it. */
    private boolean isBehind(Pass pass) {
        double passMicros = 1000.0 * Math.min(retentionMillis.getAsLong() / 2, LONGEST_PASS_MILLIS);
        double share = (roundMicros - pass.beganMicros) / passMicros;
        return pass.windowsRead + PARTS_IN_A_HURRY
                        <= TIMES_THE_GROWTH * (pass.history.windowsSealed() - pass.sealedBefore)
                || (share > 0.1 && pass.bytesRead < share * pass.history.bytesStored());
    }

    private void stepInLongestWaiting(Predicate<Pass> eligible) {
        Pass next = passes.values().stream()
                .filter(eligible.and(this::isHeld))
                .min(Comparator.comparingLong(pass -> pass.dueMicros))
                .orElse(null);
        if (X.on("noscrub")) next = null;
        reading = next != null;
        if (next != null) {
            step(next);
        }
    }

    private void step(Pass pass) {
        pass.dueMicros = loop.nowMicros();
        pass.firstReadMicros = Math.min(pass.firstReadMicros, pass.dueMicros);
        if (pass.stamp < pass.history.trimmedThrough()) {
            pass.moveTo(pass.history.trimmedThrough());
        }
        if (pass.stamp >= pass.history.durable().through()) {
            finish(pass);
            loop.execute(() -> stepInLongestWaiting(this::isBehind));
            return;
        }
        Futures.whenDone(
                loop,
                pass.history.copies().check(pass.stamp, pass.part, isBehind(pass) ? PARTS_IN_A_HURRY : 1),
                checked -> {
                    advance(pass, checked);
                    stepInLongestWaiting(this::isBehind);
                },
                damaged -> {
                    pass.moveTo(pass.history.nextStartAfter(pass.stamp));
                    stepInLongestWaiting(this::isBehind);
                });
    }

    private void advance(Pass pass, Copies.Checked checked) {
        Outline file = checked.outline();
        pass.bytesRead += checked.bytes();
        pass.windowsRead += checked.nextPart() - Math.max(1, pass.part); // Part 0 is the header.
        if (checked.nextPart() < file.parts()) {
            pass.part = checked.nextPart();
        } else if (file.ended()) {
            pass.moveTo(file.through());
        } else {
            finish(pass);
        }
    }

    private void finish(Pass pass) {
        long now = loop.nowMicros();
        long restMicros = Math.max(0, pass.firstReadMicros + PASSES_APART_MICROS - now);
        passes.put(pass.shard, new Pass(pass.shard, pass.history, now, restMicros));
    }
}
