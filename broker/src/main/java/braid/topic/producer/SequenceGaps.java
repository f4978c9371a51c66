package braid.topic.producer;

import braid.protocol.KafkaProtocol.ProducerBatch;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a batch that has overtaken another from one whose predecessor will never come, because it was acknowledged and
 * the intake has lost the record of that. They look the same, but only the second is sent again and again while nothing
 * earlier is. A wrong verdict costs the producer an error, and loses nothing that was acknowledged.
 */
final class SequenceGaps {
    private static final long PATIENCE_MICROS = 10_000_000;
    private static final int PATIENCE_ATTEMPTS = 5;
    private static final long BRIEF_MICROS = 1_000_000;
    private static final int FEW_ATTEMPTS = 3;

    /** Far longer than a client pauses between attempts. */
    private static final long ABANDONED_MICROS = 600_000_000;

    private static final int MAX_GAPS = 16_384;

    /** The earliest batch that is waiting. */
    private record Gap(int epoch, int sequence, long since, int attempts) {}

    private final Map<String, Gap> byMark = new HashMap<>();

    /** Notes an attempt with a batch that is out of turn, and returns whether to give up on its predecessor. */
    boolean isLasting(String mark, ProducerBatch batch, long now) {
        return hasLasted(mark, batch, now, PATIENCE_ATTEMPTS, PATIENCE_MICROS);
    }

    /** Does the same for a batch whose predecessor may well have gone to a dropped table. */
    boolean persists(String mark, ProducerBatch batch, long now) {
        return hasLasted(mark, batch, now, FEW_ATTEMPTS, BRIEF_MICROS);
    }

    private boolean hasLasted(String mark, ProducerBatch batch, long now, int attempts, long micros) {
        Gap gap = byMark.get(mark);
        if (gap == null || batch.epoch() != gap.epoch || ProducerSequences.isBefore(batch.sequence(), gap.sequence)) {
            if (gap != null || byMark.size() < MAX_GAPS) {
                byMark.put(mark, new Gap(batch.epoch(), batch.sequence(), now, 1));
            }
            return false;
        }
        if (batch.sequence() != gap.sequence) {
            return false;
        }
        byMark.put(mark, new Gap(gap.epoch, gap.sequence, gap.since, gap.attempts + 1));
        return gap.attempts + 1 >= attempts && now - gap.since >= micros;
    }

    void close(String mark) {
        byMark.remove(mark);
    }

    void dropAbandoned(long now) {
        byMark.values().removeIf(gap -> now - gap.since > ABANDONED_MICROS);
    }
}
