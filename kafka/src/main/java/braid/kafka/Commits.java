package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** A group's committed offsets. They never expire, because "no offset" sends a default consumer to the end. */
final class Commits {
    private static final long NO_OFFSET = -1;
    private static final int MAX_METADATA_CHARS = 4096;

    private Commits() {}

    static CompletableFuture<OffsetCommitResponseData> commit(Call<OffsetCommitRequestData> call) {
        call.requireFew(call.request().topics(), topic -> topic.partitions());
        OffsetCommitResponseData reply = new OffsetCommitResponseData();
        List<OffsetCommitResponsePartition> answers = new ArrayList<>();
        List<CompletableFuture<Optional<KafkaOffset>>> offsets = new ArrayList<>();
        for (var topic : call.request().topics()) {
            OffsetCommitResponseTopic ofTopic = new OffsetCommitResponseTopic().setName(topic.name());
            reply.topics().add(ofTopic);
            for (var asked : topic.partitions()) {
                var answer = new OffsetCommitResponsePartition().setPartitionIndex(asked.partitionIndex());
                ofTopic.partitions().add(answer);
                answers.add(answer);
                offsets.add(check(call.caller(), topic.name(), asked, answer));
            }
        }
        return Futures.all(offsets)
                .thenCompose(checked ->
                        store(call, checked.stream().flatMap(Optional::stream).toList()))
                .thenApply(error -> {
                    answers.stream()
                            .filter(answer -> answer.errorCode() == Errors.NONE.code())
                            .forEach(answer -> answer.setErrorCode(error.code()));
                    return reply;
                });
    }

    /** Reads the record itself, since a door's memory may be out of date without its knowing. */
    static CompletableFuture<OffsetFetchResponseData> fetch(Call<OffsetFetchRequestData> call) {
        call.requireFew(
                Objects.requireNonNullElse(call.request().topics(), List.of()), topic -> topic.partitionIndexes());
        return Refusals.orElse(
                call.caller()
                        .client
                        .call(new ReadKafkaGroup(call.request().groupId()))
                        .thenCompose(record -> answer(call, record)),
                why -> refuse(call.request(), Refusals.ofGroup(why)));
    }

    static CompletableFuture<OffsetDeleteResponseData> delete(Call<OffsetDeleteRequestData> call) {
        call.requireFew(call.request().topics(), topic -> topic.partitions());
        OffsetDeleteResponseData reply = new OffsetDeleteResponseData();
        List<TopicPartition> partitions = new ArrayList<>();
        for (var topic : call.request().topics()) {
            OffsetDeleteResponseTopic ofTopic = new OffsetDeleteResponseTopic().setName(topic.name());
            reply.topics().add(ofTopic);
            for (var asked : topic.partitions()) {
                ofTopic.partitions().add(new OffsetDeleteResponsePartition().setPartitionIndex(asked.partitionIndex()));
                partitions.add(new TopicPartition(topic.name(), asked.partitionIndex()));
            }
        }
        Function<Errors, OffsetDeleteResponseData> refuse =
                error -> new OffsetDeleteResponseData().setErrorCode(error.code());
        return call.withGroup(
                call.request().groupId(),
                stored -> {
                    if (!stored.exists()) {
                        return completedFuture(refuse.apply(Errors.GROUP_ID_NOT_FOUND));
                    }
                    return stored.group.phase() == Group.Phase.EMPTY
                            ? stored.delete(partitions).thenApply(done -> reply)
                            : completedFuture(refuse.apply(Errors.NON_EMPTY_GROUP));
                },
                refuse);
    }

    private static CompletableFuture<Optional<KafkaOffset>> check(
            Caller caller, String topic, OffsetCommitRequestPartition asked, OffsetCommitResponsePartition answer) {
        String metadata = Objects.requireNonNullElse(asked.committedMetadata(), "");
        if (metadata.length() > MAX_METADATA_CHARS) {
            answer.setErrorCode(Errors.OFFSET_METADATA_TOO_LARGE.code());
            return completedFuture(Optional.empty());
        }
        return Refusals.orElse(
                caller.topic(topic, asked.partitionIndex())
                        .thenApply(feed -> Optional.of(new KafkaOffset(
                                topic, asked.partitionIndex(), asked.committedOffset(), metadata, feed.identity()))),
                why -> {
                    answer.setErrorCode((why.isRetryable() ? Refusals.ofGroup(why) : Refusals.ofTopic(why)).code());
                    return Optional.empty();
                });
    }

    private static CompletableFuture<Errors> store(Call<OffsetCommitRequestData> call, List<KafkaOffset> offsets) {
        OffsetCommitRequestData request = call.request();
        return call.withGroup(
                request.groupId(),
                stored -> {
                    Errors error = stored.group.mayCommit(
                            request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
                    return error != Errors.NONE || offsets.isEmpty()
                            ? completedFuture(error)
                            : stored.commit(offsets).thenApply(done -> Errors.NONE);
                },
                error -> error);
    }

    private static CompletableFuture<OffsetFetchResponseData> answer(
            Call<OffsetFetchRequestData> call, KafkaGroup record) {
        Map<String, Map<Integer, KafkaOffset>> stored = new LinkedHashMap<>();
        record.offsets()
                .forEach(offset -> stored.computeIfAbsent(offset.feed(), topic -> new LinkedHashMap<>())
                        .put(offset.stream(), offset));
        Map<String, List<Integer>> asked = new LinkedHashMap<>();
        if (call.request().topics() == null) {
            stored.forEach((topic, offsets) -> asked.put(topic, List.copyOf(offsets.keySet())));
        } else {
            call.request().topics().forEach(topic -> asked.put(topic.name(), topic.partitionIndexes()));
        }
        List<CompletableFuture<OffsetFetchResponseTopic>> topics = new ArrayList<>();
        asked.forEach((topic, partitions) -> topics.add(identityOf(call.caller(), topic)
                .thenApply(identity -> answer(topic, identity, partitions, stored.getOrDefault(topic, Map.of())))));
        return Futures.all(topics).thenApply(new OffsetFetchResponseData()::setTopics);
    }

    /** An offset in a dropped feed of the same name means that nothing of this one has been read. */
    private static OffsetFetchResponseTopic answer(
            String topic, long identity, List<Integer> partitions, Map<Integer, KafkaOffset> stored) {
        OffsetFetchResponseTopic answers = new OffsetFetchResponseTopic().setName(topic);
        for (int partition : partitions) {
            var answer = new OffsetFetchResponsePartition()
                    .setPartitionIndex(partition)
                    .setCommittedOffset(NO_OFFSET);
            KafkaOffset offset = stored.get(partition);
            if (offset != null) {
                answer.setCommittedOffset(offset.identity() == identity ? offset.offset() : 0)
                        .setMetadata(offset.metadata());
            }
            answers.partitions().add(answer);
        }
        return answers;
    }

    private static CompletableFuture<Long> identityOf(Caller caller, String topic) {
        return Refusals.orElse(caller.topic(topic).thenApply(feed -> feed.identity()), why -> {
            if (why.isRetryable()) {
                throw why;
            }
            return -1L;
        });
    }

    /** Version 1 has room for an error only with each partition. */
    private static OffsetFetchResponseData refuse(OffsetFetchRequestData request, Errors error) {
        OffsetFetchResponseData reply = new OffsetFetchResponseData().setErrorCode(error.code());
        if (request.topics() != null) {
            for (var topic : request.topics()) {
                OffsetFetchResponseTopic answers = answer(topic.name(), 0, topic.partitionIndexes(), Map.of());
                answers.partitions().forEach(partition -> partition.setErrorCode(error.code()));
                reply.topics().add(answers);
            }
        }
        return reply;
    }
}
