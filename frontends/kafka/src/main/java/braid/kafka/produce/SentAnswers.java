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

    private final Map<Place, Last> byPlace = new HashMap<>();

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
                otherRefusals(earlier, batch).toArray(),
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
