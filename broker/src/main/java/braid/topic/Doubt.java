package braid.topic;

import braid.protocol.KafkaProtocol.ProducerBatch;

/**
 * After a loss, how many more of a producer's batches are refused unless their timestamps show that they are new.
 *
 * @param throughMillis a timestamp that no saved batch should begin above
 * @param byOwnClock whether that may be another's time than the producer's, since its mark was lost or forgotten
 */
record Doubt(int batches, long throughMillis, boolean byOwnClock) {
    static final Doubt NONE = new Doubt(0, 0, false);

    /** A timestamp that is further ahead is of another clock than the cluster's, and proves nothing. */
    private static final long SKEW_MILLIS = 1000;

    boolean covers(ProducerBatch batch, long nowMillis) {
        long timestamp = RecordFingerprints.firstTimestampOf(batch);
        return batches > 0 && (timestamp <= throughMillis || (byOwnClock && timestamp > nowMillis + SKEW_MILLIS));
    }

    /**
     * Extends the doubt to the batch whose refusal tells of a loss. A new epoch does not prove that the refusal arrived, since
     * librdkafka takes one in all partitions after an error in any. It then sends that batch's records again.
     */
    Doubt including(ProducerBatch refused) {
        long timestamp = RecordFingerprints.firstTimestampOf(refused);
        return timestamp <= 0
                ? this
                : new Doubt(
                        Math.max(batches, ProducerSequences.RECENT_BATCHES),
                        Math.max(throughMillis, timestamp),
                        byOwnClock);
    }

    Doubt afterARefusal() {
        return new Doubt(batches - 1, throughMillis, byOwnClock);
    }
}
