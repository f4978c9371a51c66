package braid.kafka.fetch;

import braid.model.Limits;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * librdkafka reports a partition's {@code TOPIC_AUTHORIZATION_FAILED} once, until an answer without an error comes. Its JavaScript
 * bindings drop that report if other partitions' records come with it. So they get an empty answer in the place of every second refusal.
 */
final class RepeatedRefusals {
    private final Set<TopicPartition> justRefused = new HashSet<>();

    void renewIn(FetchResponseData reply) {
        for (var topic : reply.responses()) {
            for (var answer : topic.partitions()) {
                if (answer.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
                    TopicPartition name = new TopicPartition(topic.topic(), answer.partitionIndex());
                    if (justRefused.remove(name)) {
                        answer.setErrorCode(Errors.NONE.code());
                    } else if (justRefused.size() < Limits.STREAMS) {
                        justRefused.add(name);
                    }
                }
            }
        }
    }
}
