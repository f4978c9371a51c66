package braid.topic.producer;

import braid.link.Futures;
import braid.peer.NodeContext;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** Tells shards of an intake, as its leader must before it commits a part for them. See {@link ColdStart}. */
final class IntakeRegistration {
    private static final long PAUSE_MICROS = 50_000;

    private final NodeContext context;
    private final int intake;
    private final Runnable onDone;
    private final BitSet begun = new BitSet();

    /** When each of those began that are not done. */
    private final Map<Integer, Long> pending = new TreeMap<>();

    private boolean closed;

    IntakeRegistration(NodeContext context, int intake, Runnable onDone) {
        this.context = context;
        this.intake = intake;
        this.onDone = onDone;
    }

    void begin(BitSet shards) {
        shards.stream().filter(shard -> !begun.get(shard)).forEach(shard -> {
            begun.set(shard);
            pending.put(shard, context.loop().nowMicros());
            attempt(shard);
        });
    }

    /** Returns the shards whose introduction began by this time, and is not done. */
    BitSet pendingSince(long time) {
        BitSet shards = new BitSet();
        pending.forEach((shard, since) -> shards.set(shard, since <= time));
        return shards;
    }

    void close() {
        closed = true;
    }

    private void attempt(int shard) {
        if (closed) {
            return;
        }
        if (!context.catalog().shardMap().isOpen(shard)
                && context.catalog().foundingShards() > 0) { // It gets no more parts.
            begun.clear(shard);
            onEnded(shard);
            return;
        }
        Futures.whenDone(
                context.loop(),
                ColdStart.introduce(context, intake, shard),
                done -> onEnded(shard),
                refusal -> context.loop().schedule(PAUSE_MICROS, () -> attempt(shard)));
    }

    private void onEnded(int shard) {
        pending.remove(shard);
        if (!closed) {
            context.loop().execute(onDone);
        }
    }
}
