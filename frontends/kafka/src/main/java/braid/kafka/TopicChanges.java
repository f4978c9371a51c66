package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Admin;
import braid.link.Futures;
import braid.link.Request;
import braid.model.ErrorCode;
import braid.protocol.TableProtocol.TableDrop;
import braid.protocol.TopicAdminProtocol.GrowTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** Deletes topics, and adds partitions to them. */
final class TopicChanges {
    private TopicChanges() {}

    static CompletableFuture<DeleteTopicsResponseData> delete(Call<DeleteTopicsRequestData> call) {
        List<String> topics = new ArrayList<>(call.request().topicNames());
        call.request().topics().forEach(topic -> topics.add(TopicIds.nameOrAlias(topic.name(), topic.topicId())));
        call.requireFew(topics);
        return Futures.all(topics.stream()
                        .distinct()
                        .map(name -> delete(call, name))
                        .toList())
                .thenApply(results -> {
                    DeleteTopicsResponseData reply = new DeleteTopicsResponseData();
                    reply.responses().addAll(results);
                    return reply;
                });
    }

    private static CompletableFuture<DeletableTopicResult> delete(Call<?> call, String name) {
        Uuid id = TopicIds.idIn(name);
        DeletableTopicResult result = id == null
                ? new DeletableTopicResult().setName(name)
                : new DeletableTopicResult().setName(null).setTopicId(id);
        return KafkaErrors.orElse(
                call.caller()
                        .freshTopic(name)
                        .thenCompose(feed -> {
                            result.setName(feed.name()).setTopicId(TopicIds.of(feed));
                            Admin admin = call.caller().client.admin().onlyIf(call::awaited);
                            return feed.isTable()
                                    ? admin.dropTable(new TableDrop(feed.name(), feed.identity(), 0, List.of()))
                                    : admin.dropFeed(feed.name());
                        })
                        .thenCompose(done -> untilKnownHere(call))
                        .thenApply(known -> result),
                why -> {
                    Errors error =
                            why.code() == ErrorCode.CONFLICT ? Errors.POLICY_VIOLATION : KafkaErrors.ofTopic(why);
                    return result.setErrorMessage(ReplyText.of(why))
                            .setErrorCode((id == null ? error : KafkaErrors.byId(error)).code());
                });
    }

    static CompletableFuture<CreatePartitionsResponseData> grow(Call<CreatePartitionsRequestData> call) {
        call.requireFew(call.request().topics());
        return Futures.all(call.request().topics().stream()
                        .map(topic -> grow(call, topic))
                        .toList())
                .thenApply(new CreatePartitionsResponseData()::setResults);
    }

    private static CompletableFuture<CreatePartitionsTopicResult> grow(
            Call<CreatePartitionsRequestData> call, CreatePartitionsTopic asked) {
        String name = asked.name();
        if (call.request().topics().findAll(name).size() > 1) {
            return completedFuture(refusal(name, Errors.INVALID_REQUEST, "The request names this topic twice."));
        }
        CompletableFuture<CreatePartitionsTopicResult> grown = call.caller()
                .freshTopic(name)
                .thenCompose(feed -> {
                    if (asked.count() <= Topics.partitionsOf(feed)) {
                        return completedFuture(refusal(
                                name,
                                Errors.INVALID_PARTITIONS,
                                "Topic already has %d partitions, and can only gain more."
                                        .formatted(Topics.partitionsOf(feed))));
                    }
                    if (asked.assignments() != null && !asked.assignments().isEmpty()) {
                        return completedFuture(refusal(
                                name,
                                Errors.INVALID_REPLICA_ASSIGNMENT,
                                "Braid places replicas itself. Give only a number of partitions."));
                    }
                    return change(
                                    call,
                                    new GrowTable(
                                            name,
                                            feed.identity(),
                                            asked.count(),
                                            call.request().validateOnly()))
                            .thenApply(done -> new CreatePartitionsTopicResult().setName(name));
                });
        return KafkaErrors.orElse(
                grown,
                why -> refusal(
                        name,
                        why.code() == ErrorCode.INVALID_ARGUMENT || why.code() == ErrorCode.TOO_LARGE
                                ? Errors.INVALID_PARTITIONS
                                : KafkaErrors.ofTopic(why),
                        ReplyText.of(why)));
    }

    static CompletableFuture<?> change(Call<?> call, Request<?> change) {
        return call.awaited()
                .thenCompose(waits -> call.caller().client.call(change))
                .thenCompose(done -> untilKnownHere(call));
    }

    /** Waits until this node knows of a change too, since its client may ask about the topic next. */
    private static CompletableFuture<?> untilKnownHere(Call<?> call) {
        return call.broker().context.refreshCatalog().handle((fresh, catalogIsDown) -> true);
    }

    private static CreatePartitionsTopicResult refusal(String topic, Errors error, String why) {
        return new CreatePartitionsTopicResult()
                .setName(topic)
                .setErrorCode(error.code())
                .setErrorMessage(why);
    }
}
