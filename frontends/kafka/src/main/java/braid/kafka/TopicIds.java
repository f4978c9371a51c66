package braid.kafka;

import braid.link.Futures;
import braid.model.Feed;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A topic's id is its feed's identity and number. Inside the frontend an id travels as an <em>alias</em>: a name that no topic can
 * have, which a {@link Caller} looks up like any other. So these adapters are all that the versions with ids need.
 */
final class TopicIds {
    private static final String MARK = "id:";

    private TopicIds() {}

    static Uuid of(Feed topic) {
        return of(topic.identity(), topic.id());
    }

    static Uuid of(long identity, int feed) {
        return new Uuid(identity, feed);
    }

    static String aliasOf(Uuid id) {
        return MARK + id;
    }

    /** Returns the id that a name stands for, or null if it is no alias. */
    static @Nullable Uuid idIn(String name) {
        try {
            return name.startsWith(MARK) ? Uuid.fromString(name.substring(MARK.length())) : null;
        } catch (IllegalArgumentException otherName) {
            return null;
        }
    }

    /** Returns the error that a request with ids gets in place of one with names. */
    static short errorOf(short code) {
        return code == Errors.UNKNOWN_TOPIC_OR_PARTITION.code() ? Errors.UNKNOWN_TOPIC_ID.code() : code;
    }

    static CompletableFuture<FetchResponseData> fetch(Call<FetchRequestData> call) {
        if (call.version() < 13) {
            return Fetch.start(call);
        }
        call.request().topics().forEach(topic -> topic.setTopic(aliasOf(topic.topicId())));
        call.request().forgottenTopicsData().forEach(topic -> topic.setTopic(aliasOf(topic.topicId())));
        return Fetch.start(call).thenApply(reply -> {
            for (var topic : reply.responses()) {
                topic.setTopicId(idIn(topic.topic()));
                topic.partitions().forEach(each -> each.setErrorCode(errorOf(call, topic.topic(), each.errorCode())));
            }
            return reply;
        });
    }

    static CompletableFuture<ProduceResponseData> produce(Call<ProduceRequestData> call) {
        if (call.version() < 13) {
            return Produce.start(call);
        }
        call.request().topicData().forEach(topic -> topic.setName(aliasOf(topic.topicId())));
        return Produce.start(call).thenApply(reply -> {
            for (var topic : reply.responses()) {
                topic.setTopicId(idIn(topic.name()));
                topic.partitionResponses()
                        .forEach(each -> each.setErrorCode(errorOf(call, topic.name(), each.errorCode())));
            }
            return reply;
        });
    }

    /** Groups keep their offsets by name, so only an id that is not known stays an alias. */
    static CompletableFuture<OffsetCommitResponseData> commit(Call<OffsetCommitRequestData> call) {
        if (call.version() < 10) {
            return Commits.commit(call);
        }
        var topics = call.request().topics();
        call.requireFew(topics);
        return Futures.all(topics.stream()
                        .map(topic -> nameOf(call.caller(), topic.topicId()).thenApply(topic::setName))
                        .toList())
                .thenCompose(named -> Commits.commit(call))
                .thenApply(reply -> {
                    for (int i = 0; i < topics.size(); i++) {
                        var topic =
                                reply.topics().get(i).setTopicId(topics.get(i).topicId());
                        topic.partitions()
                                .forEach(each -> each.setErrorCode(errorOf(call, topic.name(), each.errorCode())));
                    }
                    return reply;
                });
    }

    /** Returns the name of the topic with an id, or its alias if the caller is not told of any. */
    static CompletableFuture<String> nameOf(Caller caller, Uuid id) {
        return KafkaErrors.orElse(caller.topic(aliasOf(id)).thenApply(Feed::name), why -> {
            if (why.isRetryable()) {
                throw why; // A second look might find the topic, and its offsets would go under the alias.
            }
            return aliasOf(id);
        });
    }

    /** A topic that is known may still lack the partition. */
    private static short errorOf(Call<?> call, String topic, short code) {
        return code == Errors.NONE.code() || call.caller().knows(topic) ? code : errorOf(code);
    }
}
