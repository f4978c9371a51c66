package braid.kafka.group;

import static braid.kafka.group.StartOffsets.NO_OFFSET;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.KafkaErrors;
import braid.kafka.admin.Topics;
import braid.kafka.connection.Call;
import braid.kafka.group.StartOffsets.Past;
import braid.kafka.group.StartOffsets.Start;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.KafkaDoubt;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Tells consumers and tools a group's offsets, and where it has none, its {@link StartOffsets}. */
final class OffsetFetches {
    /** Gives the offset at which a consumer is to start, or refuses it. */
    private interface Check extends BiFunction<Feed, OffsetFetchResponsePartition, CompletableFuture<Long>> {}

    private OffsetFetches() {}

    /** Reads the record itself, since a frontend's memory may be out of date without its knowing. */
    static CompletableFuture<OffsetFetchResponseData> fetch(Call<OffsetFetchRequestData> call) {
        call.requireFew(
                Objects.requireNonNullElse(call.request().topics(), List.of()), topic -> topic.partitionIndexes());
        String group = call.request().groupId();
        return KafkaErrors.orElse(
                ticketFor(call)
                        .thenCompose(ticket -> call.groupReader()
                                .call(new ReadKafkaGroup(group))
                                .thenCompose(record -> answer(call, record, ticket))),
                why -> why.isRetryable() && call.version() >= 7 && !call.isFromJava()
                        // librdkafka asks again on no other error, and would leave its partitions unread.
                        ? refuse(call.request(), Errors.UNSTABLE_OFFSET_COMMIT)
                                .setErrorCode((call.request().topics() == null ? KafkaErrors.ofGroup(why) : Errors.NONE)
                                        .code())
                        : refuse(call.request(), KafkaErrors.ofGroup(why)));
    }

    private static CompletableFuture<OffsetFetchResponseData> answer(
            Call<OffsetFetchRequestData> call, KafkaGroup record, GroupTicket ticket) {
        Map<String, Map<Integer, KafkaOffset>> stored = new LinkedHashMap<>();
        record.offsets()
                .forEach(offset -> stored.computeIfAbsent(offset.feed(), topic -> new LinkedHashMap<>())
                        .put(offset.stream(), offset));
        Generation last = Generation.decode(record.state());
        boolean hasProgress = record.hasProgress();
        long firstJoinMillis = last.firstJoinMillis();
        Map<String, Past> pasts = new HashMap<>();
        last.beginnings()
                .forEach(each -> pasts.put(
                        each.topic(),
                        new Past(
                                each.moment(),
                                firstJoinMillis,
                                each.generation() != last.number(),
                                hasProgress,
                                Math.min(each.lostAfter(), record.lostAfter(each.givenAt())),
                                each.hasOwnStart(!record.members().isEmpty()))));
        Map<String, List<Integer>> asked = new LinkedHashMap<>();
        if (call.request().topics() == null) {
            stored.forEach((topic, offsets) -> asked.put(topic, List.copyOf(offsets.keySet())));
        } else {
            call.request()
                    .topics()
                    .forEach(topic -> asked.put(
                            topic.name(),
                            topic.partitionIndexes().stream().distinct().toList()));
        }
        List<CompletableFuture<OffsetFetchResponseTopic>> topics = new ArrayList<>();
        // A tool that only looks at the group, or is about to move it, must get the offsets that a member is refused.
        List<Member.Profile> namesakes = last.seats().stream()
                .map(Generation.Seat::profile)
                .filter(member -> !record.members().isEmpty()
                        && member.clientId().equals(call.head().clientId()))
                .toList();
        boolean isGuarded = namesakes.stream().anyMatch(Member.Profile::isGuarded);
        boolean isConsumer = call.request().topics() != null
                && (!namesakes.isEmpty() || last.outsiders().contains(StoppedReaders.consumerOf(call)));
        asked.forEach((topic, partitions) -> topics.add(answer(
                        call,
                        topic,
                        partitions,
                        stored.getOrDefault(topic, Map.of()),
                        pasts.get(topic),
                        last.dropped().mayInclude(topic),
                        ticket.withLossAfter(record.lostAfter(KafkaDoubt.OPEN)),
                        record,
                        isGuarded)
                .thenCompose(found -> !call.caller().hasHeardOfALoss()
                        ? completedFuture(found)
                        : refuseIfGone(
                                call,
                                found,
                                (feed, start) -> RenumberedTopics.resume(
                                        call,
                                        feed,
                                        stored.getOrDefault(topic, Map.of()).get(start.partitionIndex()),
                                        start.committedOffset(),
                                        isConsumer)))
                .thenCompose(found -> isGuarded
                        ? refuseIfGone(
                                call,
                                found,
                                (feed, start) -> SkipGuard.checkStart(
                                        call.caller(), feed, start.partitionIndex(), start.committedOffset()))
                        : completedFuture(found))
                .thenCompose(found -> isConsumer
                        ? refuseIfPastTombstones(call, found, stored.getOrDefault(topic, Map.of()))
                        : completedFuture(found))));
        return Futures.all(topics)
                .thenCompose(all -> call.request().topics() == null ? withoutDropped(call, all) : completedFuture(all))
                .thenCombine(
                        noteOutsider(call, record, last), (all, noted) -> new OffsetFetchResponseData().setTopics(all));
    }

    /** Tools ask for the ends of all that is listed, and fail on a partition that is gone. Its offset stays stored. */
    private static CompletableFuture<List<OffsetFetchResponseTopic>> withoutDropped(
            Call<OffsetFetchRequestData> call, List<OffsetFetchResponseTopic> listed) {
        return Futures.all(listed.stream()
                        .map(topic -> KafkaErrors.orElse(
                                        call.caller().topic(topic.name()).thenApply(Topics::partitionsOf),
                                        why -> why.code() == ErrorCode.NOT_FOUND ? 0 : Integer.MAX_VALUE)
                                .thenApply(count -> topic.setPartitions(topic.partitions().stream()
                                        .filter(each -> each.partitionIndex() < count)
                                        .toList())))
                        .toList())
                .thenApply(all -> all.stream()
                        .filter(topic -> !topic.partitions().isEmpty())
                        .toList());
    }

    /** A consumer that assigns reads before its first commit, and {@link StoppedReaders} must know it by then. */
    private static CompletableFuture<Void> noteOutsider(
            Call<OffsetFetchRequestData> call, KafkaGroup record, Generation last) {
        long consumer = StoppedReaders.consumerOf(call);
        if (call.request().topics() == null
                || !record.members().isEmpty()
                || last.outsiders().isEmpty()
                || last.outsiders().contains(consumer)) {
            return completedFuture(null);
        }
        CompletableFuture<Void> noted = call.group(call.request().groupId()).thenCompose(stored -> {
            if (stored.exists() && stored.group.phase() == Group.Phase.EMPTY) {
                stored.group.onOutsider(consumer);
            }
            return stored.settle();
        });
        // Whoever may only look at the group, or has asked another node, still gets its answer.
        return noted.exceptionally(refused -> null);
    }

    private static CompletableFuture<OffsetFetchResponseTopic> refuseIfPastTombstones(
            Call<OffsetFetchRequestData> call, OffsetFetchResponseTopic topic, Map<Integer, KafkaOffset> stored) {
        if (stored.values().stream().allMatch(offset -> offset.reachedAt() == 0)) {
            return completedFuture(topic);
        }
        return refuseIfGone(call, topic, (feed, start) -> {
            KafkaOffset own = stored.get(start.partitionIndex());
            return own == null
                    ? completedFuture(start.committedOffset())
                    : SkipGuard.checkTombstones(call, feed, own).thenApply(kept -> start.committedOffset());
        });
    }

    private static CompletableFuture<OffsetFetchResponseTopic> refuseIfGone(
            Call<OffsetFetchRequestData> call, OffsetFetchResponseTopic topic, Check check) {
        return Futures.all(topic.partitions().stream()
                        .map(start -> refuseIfGone(call, topic.name(), start, check))
                        .toList())
                .thenApply(topic::setPartitions);
    }

    private static CompletableFuture<OffsetFetchResponsePartition> refuseIfGone(
            Call<OffsetFetchRequestData> call, String topic, OffsetFetchResponsePartition start, Check check) {
        if (start.errorCode() != Errors.NONE.code()) {
            return completedFuture(start);
        }
        int partition = start.partitionIndex();
        return KafkaErrors.orElse(
                call.caller()
                        .topic(topic)
                        .thenCompose(feed -> check.apply(feed, start))
                        .thenApply(start::setCommittedOffset),
                why -> {
                    if (SkipGuard.reportIfGone(call, call.request().groupId(), topic, partition, why)) {
                        call.broker()
                                .coordinator
                                .idleGenerations
                                .onRefused(call, call.request().groupId(), new TopicPartition(topic, partition));
                        return start.setErrorCode(KafkaErrors.ofReading(why).code());
                    }
                    requireNoSuchTopic(why);
                    return start;
                });
    }

    /** Passes the refusal of a name that is no feed, or a prefix feed. Any other says nothing of where a group starts, so the client must ask again. */
    private static void requireNoSuchTopic(BraidException why) {
        if (why.isRetryable() || why.code() == ErrorCode.FORBIDDEN || why.code() == ErrorCode.UNAUTHENTICATED) {
            throw why;
        }
        if (why.code() != ErrorCode.NOT_FOUND && why.code() != ErrorCode.INVALID_ARGUMENT) {
            throw new BraidException(ErrorCode.UNAVAILABLE, why.getMessage());
        }
    }

    /** Only a tool asks for all of a group's offsets, and it may look at a stopped one. */
    private static CompletableFuture<GroupTicket> ticketFor(Call<OffsetFetchRequestData> call) {
        OffsetFetchRequestData request = call.request();
        return request.topics() == null
                ? call.groupReader().call(new GetGroupTicket(request.groupId()))
                : StopCheck.ticketUnlessStopped(
                                call,
                                request.groupId(),
                                request.topics().stream()
                                        .map(topic -> topic.name())
                                        .toList())
                        .whenComplete((ticket, failure) -> {
                            if (failure != null && Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE)) {
                                call.complain("cannot resume: "
                                        + Futures.cause(failure).getMessage());
                            }
                        });
    }

    private static CompletableFuture<OffsetFetchResponseTopic> answer(
            Call<OffsetFetchRequestData> call,
            String topic,
            List<Integer> partitions,
            Map<Integer, KafkaOffset> stored,
            @Nullable Past past,
            boolean readADroppedFeed,
            GroupTicket ticket,
            KafkaGroup record,
            boolean isGuarded) {
        CompletableFuture<List<Long>> offsets = call.caller()
                .currentTopic(topic)
                .thenCompose(feed -> {
                    partitions.stream()
                            .filter(partition -> partition >= 0 && partition < Topics.partitionsOf(feed))
                            .forEach(partition ->
                                    call.connection().claims.onResumed(new TopicPartition(topic, partition), feed));
                    return Futures.all(partitions.stream()
                                    .map(new StartOffsets(
                                            call.caller(),
                                            call.client(),
                                            record.start(),
                                            feed,
                                            stored,
                                            past,
                                            readADroppedFeed,
                                            ticket)::of)
                                    .toList())
                            .thenCompose(found -> {
                                noteOwnStarts(call, feed, partitions, found);
                                List<KafkaOffset> firsts = IntStream.range(0, found.size())
                                        .filter(i -> past != null
                                                && !record.members().isEmpty()
                                                && (found.get(i).isFirst()
                                                        || (isGuarded
                                                                && found.get(i).offset() != NO_OFFSET)))
                                        .filter(i -> !stored.containsKey(partitions.get(i)))
                                        .mapToObj(i -> KafkaOffset.start(
                                                topic,
                                                partitions.get(i),
                                                found.get(i).offset(),
                                                feed.identity()))
                                        .toList();
                                return keepStarts(call, firsts)
                                        .thenApply(kept -> found.stream()
                                                .map(Start::offset)
                                                .toList());
                            });
                });
        return KafkaErrors.orElse(offsets, why -> {
                    requireNoSuchTopic(why);
                    // If the topic comes back, it is another feed.
                    return partitions.stream()
                            .map(partition -> stored.containsKey(partition) || readADroppedFeed ? 0 : NO_OFFSET)
                            .toList();
                })
                .thenApply(found -> {
                    OffsetFetchResponseTopic answers = new OffsetFetchResponseTopic().setName(topic);
                    for (int i = 0; i < partitions.size(); i++) {
                        KafkaOffset committed = stored.get(partitions.get(i));
                        answers.partitions()
                                .add(answer(partitions.get(i), found.get(i))
                                        .setMetadata(committed == null ? "" : committed.metadata()));
                    }
                    return answers;
                })
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.FORBIDDEN)
                        ? completedFuture(new OffsetFetchResponseTopic()
                                .setName(topic)
                                .setPartitions(partitions.stream()
                                        .map(partition -> answer(partition, NO_OFFSET)
                                                .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()))
                                        .toList()))
                        : CompletableFuture.failedFuture(failure));
    }

    private static void noteOwnStarts(
            Call<OffsetFetchRequestData> call, Feed feed, List<Integer> partitions, List<Start> found) {
        for (int i = 0; i < found.size(); i++) {
            int partition = partitions.get(i);
            if (found.get(i).equals(Start.NONE) && partition >= 0 && partition < Topics.partitionsOf(feed)) {
                call.connection().claims.ownStarts.onNoOffset(call.request().groupId(), feed.name(), partition);
            }
        }
    }

    /**
     * Stores the offsets at which members are about to start. The group then depends on no clock to resume there, is
     * told if records expire before it has read any, and shows its lag. The {@link SkipGuard} needs every start.
     */
    private static CompletableFuture<Void> keepStarts(Call<OffsetFetchRequestData> call, List<KafkaOffset> starts) {
        if (starts.isEmpty()) {
            return completedFuture(null);
        }
        return call.group(call.request().groupId())
                .thenCompose(stored -> {
                    List<KafkaOffset> absent = starts.stream()
                            .filter(start -> stored.identityOf(Commits.partitionOf(start))
                                    .isEmpty())
                            .toList();
                    return absent.isEmpty() || stored.group.phase() == Group.Phase.EMPTY
                            ? completedFuture(null)
                            : stored.keep(absent);
                })
                // Whoever may only look at the group still gets its answer.
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.FORBIDDEN)
                        ? completedFuture(null)
                        : Futures.refused(ErrorCode.UNAVAILABLE, "The group's start was not stored."));
    }

    private static OffsetFetchResponsePartition answer(int partition, long offset) {
        return new OffsetFetchResponsePartition().setPartitionIndex(partition).setCommittedOffset(offset);
    }

    /** Version 1 has room for an error only with each partition. */
    private static OffsetFetchResponseData refuse(OffsetFetchRequestData request, Errors error) {
        OffsetFetchResponseData reply = new OffsetFetchResponseData().setErrorCode(error.code());
        if (request.topics() != null) {
            for (var topic : request.topics()) {
                reply.topics()
                        .add(new OffsetFetchResponseTopic()
                                .setName(topic.name())
                                .setPartitions(topic.partitionIndexes().stream()
                                        .map(partition ->
                                                answer(partition, NO_OFFSET).setErrorCode(error.code()))
                                        .toList()));
            }
        }
        return reply;
    }
}
