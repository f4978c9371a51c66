package braid.kafka;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * The partitions whose last batch was saved in a request that failed for good elsewhere. kafkajs then takes back the sequence
 * numbers of them all. That reuse hides no retry, and to refuse it would only spread it to the partitions of the next request.
 */
final class Rewinds {
    private final Map<String, BitSet> expected = new HashMap<>();

    boolean areExpectedIn(String topic, int partition) {
        return expected.containsKey(topic) && expected.get(topic).get(partition);
    }

    void onReply(ProduceResponseData reply) {
        boolean failed = false;
        boolean isRetried = false;
        for (var topic : reply.responses()) {
            for (var answer : topic.partitionResponses()) {
                Errors error = Errors.forCode(answer.errorCode());
                failed |= error != Errors.NONE;
                isRetried |= error.exception() instanceof RetriableException;
            }
        }
        if (!failed && expected.isEmpty()) {
            return;
        }
        for (var topic : reply.responses()) {
            for (var answer : topic.partitionResponses()) {
                if (failed && !isRetried && answer.errorCode() == Errors.NONE.code()) {
                    expected.computeIfAbsent(topic.name(), unused -> new BitSet())
                            .set(answer.index());
                } else if ((!failed || isRetried) && answer.index() >= 0 && expected.containsKey(topic.name())) {
                    expected.get(topic.name()).clear(answer.index());
                }
            }
        }
    }
}
