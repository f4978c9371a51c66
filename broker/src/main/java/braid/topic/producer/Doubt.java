package braid.topic.producer;

import braid.protocol.KafkaProtocol.ProducerBatch;

/**
 * How many more of a forgotten producer's batches are refused unless their timestamps show that they are new.
 *
 * @param throughMillis a timestamp that no saved batch should begin above
 */
record Doubt(int batches, long throughMillis, boolean unusedFlag) {
    static final Doubt NONE = new Doubt(0, 0);

    /** A timestamp that is further ahead is of another clock than the cluster's, and proves nothing. */
    private static final long SKEW_MILLIS = 1000;

    Doubt(int batches, long throughMillis) {
        this(batches, throughMillis, false);
    }

    boolean covers(ProducerBatch batch, long nowMillis) {
        long timestamp = RecordFingerprints.firstTimestampOf(batch);
        return batches > 0 && (timestamp <= throughMillis || timestamp > nowMillis + SKEW_MILLIS);
    }

    Doubt afterARefusal() {
        return new Doubt(batches - 1, throughMillis);
    }
}
