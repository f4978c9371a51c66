package braid.bench.check;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * When each write was sent, and its fingerprint. Judging an expired cursor takes that much, so it is kept only in a run
 * that outlasts its retention.
 *
 * <p>Such a run may have hundreds of millions of writes, and most likely no expiry. So each thread only appends to
 * chunks of its own, outside the heap, and the questions, which are asked once all is recorded, read everything.
 */
public final class SentWrites {
    private static final int CHUNK_WRITES = 8192;
    private static final int STRIDE = 3;
    private static final int LOG_BITS = 26;

    private record Sent(int log, long sequence, long sentAt, long content) {}

    private final int logs;
    private final Queue<LongBuffer> chunks = new ConcurrentLinkedQueue<>();

    public SentWrites(int logs) {
        this.logs = logs;
    }

    /** Records acknowledged writes. One thread at a time uses it. */
    public final class Recorder {
        private LongBuffer chunk = LongBuffer.allocate(0);

        public void onSaved(int log, long sequence, long sentAt, long content) {
            if (!chunk.hasRemaining()) {
                chunk = ByteBuffer.allocateDirect(CHUNK_WRITES * STRIDE * Long.BYTES)
                        .order(ByteOrder.nativeOrder())
                        .asLongBuffer();
                chunks.add(chunk);
            }
            chunk.put(sequence << LOG_BITS | log).put(sentAt).put(content);
        }
    }

    public Recorder recorder() {
        return new Recorder();
    }

    /** Returns whether the change that a team needs next from one of these logs was sent by a time. */
    public boolean hasNextSentBy(TeamCheck team, BitSet feed, IntPredicate logs, long time) {
        return all(feed)
                .anyMatch(sent ->
                        sent.sequence == team.position(sent.log) + 1 && sent.sentAt <= time && logs.test(sent.log));
    }

    /** Returns what was acknowledged up to where a team has stopped. */
    public DeliveryTally tallyUpTo(TeamCheck team, BitSet feed, int maxRanges) {
        DeliveryTally tally = DeliveryTally.empty(logs, maxRanges);
        all(feed)
                .filter(sent -> sent.sequence <= team.position(sent.log))
                .forEach(sent -> tally.add(sent.log, 1, Fingerprints.placed(sent.content, sent.log, sent.sequence)));
        return tally;
    }

    private Stream<Sent> all(BitSet feed) {
        return chunks.stream()
                .flatMap(chunk -> IntStream.range(0, chunk.position() / STRIDE).mapToObj(i -> read(chunk, i * STRIDE)))
                .filter(sent -> feed.get(sent.log));
    }

    private static Sent read(LongBuffer chunk, int at) {
        long place = chunk.get(at);
        return new Sent((int) place & ((1 << LOG_BITS) - 1), place >>> LOG_BITS, chunk.get(at + 1), chunk.get(at + 2));
    }
}
