package braid.kafka;

import static braid.kafka.StartOffsets.NO_OFFSET;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.StartOffsets.Past;
import braid.kafka.StartOffsets.Start;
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
import braid.protocol.KafkaChecks.DrawLine;
import braid.protocol.KafkaChecks.StampBarrier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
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
import org.jspecify.annotations.Nullable;

/** A group's committed offsets. They never expire, because "no offset" sends a default consumer to the end. */
final class Commits {
    private static final int MAX_METADATA_CHARS = 4096;

    private Commits() {}

    static CompletableFuture<OffsetCommitResponseData> commit(Call<OffsetCommitRequestData> call) {
        call.requireFew(call.request().topics(), topic -> topic.partitions());
        OffsetCommitResponseData reply = new OffsetCommitResponseData();
        List<OffsetCommitResponsePartition> answers = new ArrayList<>();
        List<CompletableFuture<Optional<KafkaOffset>>> offsets = new ArrayList<>();
        OutageCommit outage = new OutageCommit(call);
        for (var topic : call.request().topics()) {
            OffsetCommitResponseTopic ofTopic = new OffsetCommitResponseTopic().setName(topic.name());
            reply.topics().add(ofTopic);
            for (var asked : topic.partitions()) {
                var answer = new OffsetCommitResponsePartition().setPartitionIndex(asked.partitionIndex());
                ofTopic.partitions().add(answer);
                answers.add(answer);
                offsets.add(check(call, outage, topic.name(), asked, answer));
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

    /** Reads the record itself, since a frontend's memory may be out of date without its knowing. */
    static CompletableFuture<OffsetFetchResponseData> fetch(Call<OffsetFetchRequestData> call) {
        call.requireFew(
                Objects.requireNonNullElse(call.request().topics(), List.of()), topic -> topic.partitionIndexes());
        String group = call.request().groupId();
        return KafkaErrors.orElse(
                ticketFor(call)
                        .thenCompose(ticket -> call.caller()
                                .client
                                .call(new ReadKafkaGroup(group))
                                .thenCompose(record -> answer(call, record, ticket))),
                why -> why.isRetryable() && call.version() >= 7 && !call.isFromJava()
                        // librdkafka asks again on no other error, and would leave its partitions unread.
                        ? refuse(call.request(), Errors.UNSTABLE_OFFSET_COMMIT)
                                .setErrorCode((call.request().topics() == null ? KafkaErrors.ofGroup(why) : Errors.NONE)
                                        .code())
                        : refuse(call.request(), KafkaErrors.ofGroup(why)));
    }

    static CompletableFuture<OffsetDeleteResponseData> delete(Call<OffsetDeleteRequestData> call) {
        call.requireFew(call.request().topics(), topic -> topic.partitions());
        OffsetDeleteResponseData reply = new OffsetDeleteResponseData();
        List<TopicPartition> partitions = new ArrayList<>();
        for (var topic : call.request().topics()) {
            OffsetDeleteResponseTopic ofTopic = new OffsetDeleteResponseTopic().setName(topic.name());
            reply.topics().add(ofTopic);
            for (var asked : topic.partitions()) {
                var answer = new OffsetDeleteResponsePartition().setPartitionIndex(asked.partitionIndex());
                ofTopic.partitions().add(answer);
                if (call.caller().mayRead(topic.name())) {
                    partitions.add(new TopicPartition(topic.name(), asked.partitionIndex()));
                } else {
                    answer.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
                }
            }
        }
        Function<Errors, OffsetDeleteResponseData> refuse =
                error -> new OffsetDeleteResponseData().setErrorCode(error.code());
        return call.changingGroup(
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
            Call<OffsetCommitRequestData> call,
            OutageCommit outage,
            String topic,
            OffsetCommitRequestPartition asked,
            OffsetCommitResponsePartition answer) {
        String metadata = Objects.requireNonNullElse(asked.committedMetadata(), "");
        if (!call.caller().mayRead(topic)) {
            answer.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
            return completedFuture(Optional.empty());
        }
        if (metadata.length() > MAX_METADATA_CHARS) {
            answer.setErrorCode(Errors.OFFSET_METADATA_TOO_LARGE.code());
            return completedFuture(Optional.empty());
        }
        TopicPartition name = new TopicPartition(topic, asked.partitionIndex());
        return KafkaErrors.orElse(
                call.caller()
                        .topic(topic, name.partition())
                        .thenCompose(feed -> check(call, outage, feed, name, asked.committedOffset(), metadata))
                        .thenCompose(offset -> unlessItSkips(call, offset))
                        .thenApply(Optional::of),
                why -> {
                    answer.setErrorCode(refuse(call, name, why).code());
                    return Optional.empty();
                });
    }

    private static CompletableFuture<KafkaOffset> unlessItSkips(
            Call<OffsetCommitRequestData> call, KafkaOffset offset) {
        if (!isMember(call) || !SkipGuard.isNeededFor(call)) {
            return completedFuture(offset);
        }
        return call.broker()
                .coordinator
                .find(call.broker(), call.caller(), call.request().groupId())
                .thenCompose(stored -> stored.wouldSkip(call, call.request().memberId(), offset))
                .thenCompose(skips -> skips
                        ? Futures.refused(ErrorCode.CURSOR_EXPIRED, "The commit would pass records that are gone.")
                        : completedFuture(offset));
    }

    private static CompletableFuture<KafkaOffset> check(
            Call<OffsetCommitRequestData> call,
            OutageCommit outage,
            Feed feed,
            TopicPartition name,
            long asked,
            String metadata) {
        return call.caller()
                .outages
                .either(
                        feed,
                        name.partition(),
                        () -> call.connection().claims.toCommit(call, feed, name, asked),
                        () -> outage.requireReached(feed, name.partition(), asked))
                .thenApply(offset -> new KafkaOffset(name.topic(), name.partition(), offset, metadata, feed.identity()))
                .exceptionallyCompose(
                        failure -> asked > 0 && isMember(call) && Futures.isRefusal(failure, ErrorCode.CURSOR_FOREIGN)
                                ? beyondTheEnd(
                                        call,
                                        new KafkaOffset(
                                                name.topic(), name.partition(), asked, metadata, feed.identity()),
                                        failure)
                                : CompletableFuture.failedFuture(failure));
    }

    /**
     * kafkajs moves a group through a member of its own, and reports success whatever that member is told. So its offset is stored,
     * with the end that keeps it from skipping a record. See {@link StartOffsets#check}.
     */
    private static CompletableFuture<KafkaOffset> beyondTheEnd(
            Call<OffsetCommitRequestData> call, KafkaOffset offset, Throwable refusal) {
        return call.broker()
                .coordinator
                .find(call.broker(), call.caller(), call.request().groupId())
                .thenCompose(stored -> stored.group.isKafkaJs(call.request().memberId())
                        ? completedFuture(offset.beyond(call.connection().claims.endAtCommit(partitionOf(offset))))
                        : CompletableFuture.failedFuture(refusal));
    }

    /** Only in the answer to a fetch does "out of range" make a consumer jump. */
    private static Errors refuse(Call<?> call, TopicPartition name, BraidException why) {
        if (why.code() == ErrorCode.CURSOR_EXPIRED) {
            return KafkaErrors.ofReading(why);
        }
        if (why.code() == ErrorCode.UNAVAILABLE) {
            return Errors.COORDINATOR_LOAD_IN_PROGRESS; // Clients try again, and keep their coordinator.
        }
        if (why.code() != ErrorCode.CURSOR_FOREIGN) {
            return why.isRetryable() ? KafkaErrors.ofGroup(why) : KafkaErrors.ofTopic(why);
        }
        call.complain("cannot commit " + name + ": " + why.getMessage());
        return Errors.OFFSET_OUT_OF_RANGE;
    }

    /** Draws a line first if the commit is the beginning of a group without members. */
    private static CompletableFuture<Errors> store(Call<OffsetCommitRequestData> call, List<KafkaOffset> offsets) {
        return call.withGroup(
                call.request().groupId(),
                stored -> isMember(call) || offsets.stream().allMatch(offset -> stored.group.hasBegun(offset.feed()))
                        ? store(call, offsets, null)
                        : call.caller().client.call(new DrawLine()).thenCompose(line -> store(call, offsets, line)),
                error -> error);
    }

    private static CompletableFuture<Errors> store(
            Call<OffsetCommitRequestData> call, List<KafkaOffset> offsets, @Nullable StampBarrier line) {
        OffsetCommitRequestData request = call.request();
        return call.changingGroup(
                request.groupId(),
                stored -> {
                    if (stored.mayBeALostOne()) {
                        List<String> topics =
                                offsets.stream().map(KafkaOffset::feed).toList();
                        return StopCheck.ticketUnlessStopped(call.caller(), request.groupId(), topics)
                                .thenApply(acceptedSince -> Errors.NOT_COORDINATOR);
                    }
                    Errors error = stored.group.mayCommit(
                            request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
                    if (error != Errors.NONE || offsets.isEmpty()) {
                        return completedFuture(error);
                    }
                    List<KafkaOffset> traced = offsets.stream()
                            .map(offset -> withOrigin(call, stored, offset))
                            .toList();
                    if (traced.equals(offsets)) {
                        CompletableFuture<Void> written = stored.keep(offsets);
                        if (!isMember(call)) {
                            stored.group.onOutsider(StoppedReaders.consumerOf(call));
                        }
                        if (line != null && !isMember(call)) {
                            stored.group.begin(
                                    offsets.stream().map(KafkaOffset::feed).toList(), line);
                        }
                        stored.keepOwnStarts(call);
                        return written.thenCombine(stored.settle(), (done, too) -> Errors.NONE);
                    }
                    // An offset of a dropped feed sends the group to the new one's beginning, unless it has got
                    // further.
                    List<KafkaOffset> stale = traced.stream()
                            .filter(offset -> !offsets.contains(offset))
                            .filter(offset ->
                                    stored.identityOf(partitionOf(offset)).isEmpty())
                            .toList();
                    return stored.keep(stale).thenApply(done -> onDroppedFeed(call, stored.group));
                },
                error -> error);
    }

    /**
     * Labels an offset with the feed that it was read from, which may have been dropped since. A member that has lost
     * its connection is taken to be still in the feed of its last commit.
     */
    private static KafkaOffset withOrigin(Call<OffsetCommitRequestData> call, StoredGroup stored, KafkaOffset offset) {
        TopicPartition name = partitionOf(offset);
        long guess = isMember(call) ? stored.identityOf(name).orElse(offset.identity()) : offset.identity();
        Claims claims = call.connection().claims;
        long origin =
                claims.isOfADroppedFeed(name, offset.offset()) ? ~offset.identity() : claims.originOf(name, guess);
        return offset.inFeed(origin);
    }

    /** A member that is expelled forgets its positions, joins again, and is sent to the new feed's beginning. */
    private static Errors onDroppedFeed(Call<OffsetCommitRequestData> call, Group group) {
        call.complain("committed an offset of a dropped feed. Its group starts the new feed of that name from 0.");
        if (!isMember(call)) {
            return Errors.OFFSET_OUT_OF_RANGE;
        }
        group.leave(call.request().memberId(), call.request().groupInstanceId());
        return Errors.UNKNOWN_MEMBER_ID;
    }

    private static boolean isMember(Call<OffsetCommitRequestData> call) {
        return call.request().generationIdOrMemberEpoch() >= 0;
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
        boolean isGuarded = !record.members().isEmpty()
                && last.seats().stream()
                        .map(Generation.Seat::profile)
                        .anyMatch(member -> member.isGuarded()
                                && member.clientId().equals(call.head().clientId()));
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
                .thenCompose(found -> isGuarded ? refuseIfGone(call, found) : completedFuture(found))));
        return Futures.all(topics)
                .thenCombine(
                        noteOutsider(call, record, last), (all, noted) -> new OffsetFetchResponseData().setTopics(all));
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
        CompletableFuture<Void> noted = call.broker()
                .coordinator
                .find(call.broker(), call.caller(), call.request().groupId())
                .thenCompose(stored -> {
                    if (stored.exists() && stored.group.phase() == Group.Phase.EMPTY) {
                        stored.group.onOutsider(consumer);
                    }
                    return stored.settle();
                });
        // Whoever may only look at the group, or has asked another node, still gets its answer.
        return noted.exceptionally(refused -> null);
    }

    private static CompletableFuture<OffsetFetchResponseTopic> refuseIfGone(
            Call<OffsetFetchRequestData> call, OffsetFetchResponseTopic topic) {
        return Futures.all(topic.partitions().stream()
                        .map(start -> refuseIfGone(call, topic.name(), start))
                        .toList())
                .thenApply(topic::setPartitions);
    }

    private static CompletableFuture<OffsetFetchResponsePartition> refuseIfGone(
            Call<OffsetFetchRequestData> call, String topic, OffsetFetchResponsePartition start) {
        if (start.errorCode() != Errors.NONE.code()) {
            return completedFuture(start);
        }
        int partition = start.partitionIndex();
        return KafkaErrors.orElse(
                call.caller()
                        .topic(topic)
                        .thenCompose(
                                feed -> SkipGuard.checkStart(call.caller(), feed, partition, start.committedOffset()))
                        .thenApply(start::setCommittedOffset),
                why -> {
                    if (SkipGuard.reportIfGone(call, call.request().groupId(), topic, partition, why)) {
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
                ? call.caller().client.call(new GetGroupTicket(request.groupId()))
                : StopCheck.ticketUnlessStopped(
                                call.caller(),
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
        return call.broker()
                .coordinator
                .find(call.broker(), call.caller(), call.request().groupId())
                .thenCompose(stored -> {
                    List<KafkaOffset> absent = starts.stream()
                            .filter(start ->
                                    stored.identityOf(partitionOf(start)).isEmpty())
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

    private static TopicPartition partitionOf(KafkaOffset offset) {
        return new TopicPartition(offset.feed(), offset.stream());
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
