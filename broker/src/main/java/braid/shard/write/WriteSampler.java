package braid.shard.write;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.model.Feed;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.RunIndex;
import braid.peer.NodeContext;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/**
 * Measures how much a shard is written, and where in its slots. It notes a partition each time that so much more has been written,
 * about a thousand times a second whatever the rate. Any other piece costs a subtraction.
 */
public final class WriteSampler {
    private static final long PERIOD_MICROS = 2_000_000;
    private static final int CHANGE_WEIGHT = 100;
    private static final int MOST_SAMPLES = 4096;
    private static final long LEAST_STRIDE = 256;
    private static final int SHARES = ShardLoad.SHARES;
    private static final long LATE_MICROS = 60_000;
    /** A period ends this early if the rate has doubled, so that a burst shows at once. */
    private static final long BURST_MICROS = 400_000;

    private final Loop loop;
    private final Catalog catalog;
    private final boolean isOn;

    private LongArrayList samples = new LongArrayList();
    private long periodStart;
    private long weight;
    private long stride = LEAST_STRIDE;
    private long untilSample;

    private LongArrayList lastSamples = new LongArrayList();
    private long lastRate;
    private int lateLessTimely;
    private boolean wasBehind;

    public WriteSampler(NodeContext context) {
        this.loop = context.loop();
        this.catalog = context.catalog();
        this.isOn = context.config().tuning().moves().followLoad();
        this.periodStart = loop.nowMicros();
    }

    public void onWritten(List<Piece> pieces) {
        endPeriodIfDue();
        for (Piece piece : pieces) {
            long ofPiece = piece.rawBytes() + (long) CHANGE_WEIGHT * piece.changes();
            weight += ofPiece;
            if (ofPiece <= untilSample) {
                untilSample -= ofPiece;
            } else if (isOn) {
                sample(piece);
            }
        }
    }

    /** Takes how long an entry took to commit. */
    void onSaved(long waitMicros) {
        lateLessTimely += waitMicros > LATE_MICROS ? 1 : -1;
    }

    public long weight() {
        endPeriodIfDue();
        return lastRate;
    }

    /** Returns whether most entries of the last period were late. */
    public boolean isBehind() {
        return wasBehind;
    }

    /** Returns the load of the last whole period. */
    public ShardLoad read(int shard) {
        endPeriodIfDue();
        Map<Integer, Feed> tables = catalog.tables();
        long[] slots = lastSamples
                .longStream()
                .filter(id -> tables.containsKey(PartitionIds.table(id)))
                .map(id -> requireNonNull(tables.get(PartitionIds.table(id)))
                        .tables()
                        .get(0)
                        .slotOf(PartitionIds.partition(id)))
                .sorted()
                .toArray();
        return slots.length == 0
                ? ShardLoad.idle(shard)
                : new ShardLoad(
                        shard,
                        lastRate,
                        IntStream.rangeClosed(0, SHARES)
                                .mapToLong(share -> slots[share * (slots.length - 1) / SHARES])
                                .toArray(),
                        wasBehind);
    }

    private void sample(Piece piece) {
        for (RunIndex run = piece.runIndex(); run.next(); ) {
            for (untilSample -= run.length() + (long) CHANGE_WEIGHT * run.count();
                    untilSample < 0;
                    untilSample += stride) {
                samples.addLong(run.partition());
                if (samples.size() == MOST_SAMPLES) {
                    thinOut();
                }
            }
        }
    }

    private void thinOut() {
        LongArrayList kept = new LongArrayList();
        for (int i = 1; i < samples.size(); i += 2) {
            kept.addLong(samples.getLong(i));
        }
        samples = kept;
        stride *= 2;
    }

    private void endPeriodIfDue() {
        long elapsed = loop.nowMicros() - periodStart;
        if (elapsed >= PERIOD_MICROS || (elapsed >= BURST_MICROS && weight * 1e6 / elapsed > 2.0 * lastRate)) {
            wasBehind = lateLessTimely > 0;
            lateLessTimely = 0;
            lastRate = (long) (weight * 1e6 / elapsed);
            lastSamples = samples;
            samples = new LongArrayList();
            stride = Math.max(LEAST_STRIDE, 2 * lastRate * (PERIOD_MICROS / 1_000_000) / MOST_SAMPLES);
            untilSample = Math.min(untilSample, stride);
            periodStart += elapsed;
            weight = 0;
        }
    }
}
