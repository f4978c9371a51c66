package braid.kafka.produce;

import braid.model.ErrorCode;
import braid.protocol.ProducerConnection.Answered;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What one connection has {@linkplain Answered answered} to its idempotent producer, by which an intake tells a retry from a new send. */
public final class SentAnswers {
    /** As many as a producer may have in flight. */
    private static final int KEPT_REFUSALS = 5;

    record Place(int table, int partition) {}

    /** A batch without its records, and its part of the reply. */
    static final class Asked {
        private final Place place;
        private final long producer;
        private final int epoch;
        private final int sequence;
        private final int count;
        private final PartitionProduceResponse answer;

        @Nullable
        ErrorCode refusal;

        Asked(Place place, Decoder.Decoded decoded, PartitionProduceResponse answer) {
            this.place = place;
            this.producer = decoded.batch().producerId();
            this.epoch = decoded.batch().producerEpoch();
            this.sequence = decoded.batch().baseSequence();
            this.count = decoded.count();
            this.answer = answer;
        }
    }

    private record Last(long producer, Answered answered) {}

    /** Some of a producer's sequence numbers, from one up to another. */
    private record Numbers(long producer, int epoch, int from, int to) {
        static Numbers of(Asked batch) {
            return new Numbers(
                    batch.producer, batch.epoch, batch.sequence, (batch.sequence + batch.count) & Integer.MAX_VALUE);
        }

        boolean areRightBefore(Asked batch) {
            return producer == batch.producer && epoch == batch.epoch && to == batch.sequence;
        }
    }

    private final Map<Place, Last> byPlace = new HashMap<>();

    /** Those of the last batches that were refused for good before any intake had seen them. */
    private final Map<Place, Numbers> turnedAway = new HashMap<>();

    /** Those of a partition's last batch, if the producer was told to send that again. */
    private final Map<Place, Numbers> toBeRetried = new HashMap<>();

    void onTurnedAway(Asked batch) {
        Numbers own = Numbers.of(batch);
        turnedAway.merge(
                batch.place,
                own,
                (earlier, later) -> earlier.areRightBefore(batch)
                        ? new Numbers(own.producer, own.epoch, earlier.from, own.to)
                        : own);
    }

    /** Returns how many numbers right before a batch's were turned away. kafkajs gives them to its next batch, and sarama does not. */
    int unusedBefore(Asked batch) {
        Numbers unused = turnedAway.get(batch.place);
        if (unused != null && unused.from == batch.sequence) {
            turnedAway.remove(batch.place);
        }
        return unused != null && unused.areRightBefore(batch) ? (unused.to - unused.from) & Integer.MAX_VALUE : 0;
    }

    /**
     * Has librdkafka retry a saved batch too if it is about to retry the one before. It would take this success for that one's, and
     * report that without an offset. To be called as a reply leaves.
     */
    void keepOffsetsOfRetries(List<Asked> batches, long noOffset) {
        for (Asked batch : batches) {
            Numbers before = toBeRetried.remove(batch.place);
            if (before != null && before.areRightBefore(batch) && batch.answer.baseOffset() >= 0) {
                batch.answer.setErrorCode(Errors.REQUEST_TIMED_OUT.code()).setBaseOffset(noOffset);
            }
            if (Errors.forCode(batch.answer.errorCode()).exception() instanceof RetriableException) {
                toBeRetried.put(batch.place, Numbers.of(batch));
            }
        }
    }

    Answered before(Asked batch) {
        Last last = byPlace.get(batch.place);
        return last != null && last.producer == batch.producer ? last.answered : Answered.nothingIn(batch.epoch);
    }

    /** To be called as a reply leaves. */
    void onReply(ProduceResponseData reply, List<Asked> batches) {
        boolean failed = false;
        boolean isRetried = false;
        for (var topic : reply.responses()) {
            for (var answer : topic.partitionResponses()) {
                Errors error = Errors.forCode(answer.errorCode());
                failed |= error != Errors.NONE;
                isRetried |= error.exception() instanceof RetriableException;
            }
        }
        for (Asked batch : batches) {
            Answered earlier = before(batch);
            Answered inEpoch = earlier.epoch() == batch.epoch ? earlier : Answered.nothingIn(batch.epoch);
            if (batch.answer.errorCode() == Errors.NONE.code()) {
                note(batch, afterSaving(inEpoch, batch, failed), isRetried);
            } else if (batch.refusal == ErrorCode.CONFLICT || batch.refusal == ErrorCode.WRITER_FORGOTTEN) {
                note(batch, afterRefusing(inEpoch, batch), isRetried);
            } else if (byPlace.containsKey(batch.place)) {
                note(batch, earlier, isRetried);
            }
        }
    }

    /** Once a request is retried, a number that comes again may hide that retry. */
    private void note(Asked batch, Answered now, boolean isRetried) {
        int failedBeside = isRetried ? Answered.NO_NUMBER : now.failedBeside();
        Answered kept = new Answered(now.epoch(), now.savedFrom(), now.savedTo(), now.refused(), failedBeside);
        byPlace.put(batch.place, new Last(batch.producer, kept));
    }

    private static Answered afterSaving(Answered earlier, Asked batch, boolean requestFailed) {
        return new Answered(
                batch.epoch,
                earlier.savedTo() == batch.sequence ? earlier.savedFrom() : batch.sequence,
                (batch.sequence + batch.count) & Integer.MAX_VALUE,
                earlier.refused().length == 0
                        ? earlier.refused()
                        : otherRefusals(earlier, batch).toArray(),
                requestFailed ? batch.sequence : Answered.NO_NUMBER);
    }

    private static Answered afterRefusing(Answered earlier, Asked batch) {
        int[] refused = IntStream.concat(IntStream.of(batch.sequence), otherRefusals(earlier, batch))
                .limit(KEPT_REFUSALS)
                .toArray();
        return new Answered(batch.epoch, earlier.savedFrom(), earlier.savedTo(), refused, earlier.failedBeside());
    }

    private static IntStream otherRefusals(Answered earlier, Asked batch) {
        return Arrays.stream(earlier.refused()).filter(sequence -> sequence != batch.sequence);
    }
}
