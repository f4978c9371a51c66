package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.KafkaErrors;
import braid.kafka.connection.Call;
import braid.kafka.fetch.Claims;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.KafkaChecks.DrawLine;
import braid.protocol.KafkaChecks.StampBarrier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Stores and deletes a group's offsets. They never expire, because "no offset" sends a default consumer to the end. */
public final class Commits {
    private static final int MAX_METADATA_CHARS = 4096;

    /** The answer to each offset that has passed its checks. */
    private interface Outcome extends Function<KafkaOffset, Errors> {
        static Outcome forAll(Errors error) {
            return offset -> error;
        }
    }

    private Commits() {}

    public static CompletableFuture<OffsetCommitResponseData> commit(Call<OffsetCommitRequestData> call) {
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
                .thenCompose(checked -> store(
                                call, checked.stream().flatMap(Optional::stream).toList())
                        .thenApply(outcome -> {
                            for (int i = 0; i < answers.size(); i++) {
                                OffsetCommitResponsePartition answer = answers.get(i);
                                checked.get(i).map(outcome).ifPresent(error -> answer.setErrorCode(error.code()));
                            }
                            return reply;
                        }));
    }

    public static CompletableFuture<OffsetDeleteResponseData> delete(Call<OffsetDeleteRequestData> call) {
        call.requireFew(call.request().topics(), topic -> topic.partitions());
        OffsetDeleteResponseData reply = new OffsetDeleteResponseData();
        Map<TopicPartition, OffsetDeleteResponsePartition> answers = new LinkedHashMap<>();
        for (var topic : call.request().topics()) {
            OffsetDeleteResponseTopic ofTopic = new OffsetDeleteResponseTopic().setName(topic.name());
            reply.topics().add(ofTopic);
            for (var asked : topic.partitions()) {
                var answer = new OffsetDeleteResponsePartition().setPartitionIndex(asked.partitionIndex());
                ofTopic.partitions().add(answer);
                if (call.caller().mayRead(topic.name())) {
                    answers.put(new TopicPartition(topic.name(), asked.partitionIndex()), answer);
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
                    if (stored.group.hasOtherMembersThanConsumers()) {
                        return completedFuture(refuse.apply(Errors.NON_EMPTY_GROUP));
                    }
                    Set<String> inUse = stored.group.topicsInUse();
                    List<TopicPartition> unused = new ArrayList<>();
                    answers.forEach((partition, answer) -> {
                        if (inUse.contains(partition.topic())) {
                            answer.setErrorCode(Errors.GROUP_SUBSCRIBED_TO_TOPIC.code());
                        } else {
                            unused.add(partition);
                        }
                    });
                    return stored.delete(unused).thenApply(done -> reply);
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
        return call.group(call.request().groupId())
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
                .thenCompose(offset -> call.context()
                        .timeOfCommitIn(feed)
                        .thenApply(
                                new KafkaOffset(name.topic(), name.partition(), offset, metadata, feed.identity())
                                        ::withReachedAt))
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
        return call.group(call.request().groupId())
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
    private static CompletableFuture<Outcome> store(Call<OffsetCommitRequestData> call, List<KafkaOffset> offsets) {
        return call.withGroup(
                call.request().groupId(),
                stored -> isMember(call) || offsets.stream().allMatch(offset -> stored.group.hasBegun(offset.feed()))
                        ? store(call, offsets, null)
                        : call.caller().client.call(new DrawLine()).thenCompose(line -> store(call, offsets, line)),
                Outcome::forAll);
    }

    private static CompletableFuture<Outcome> store(
            Call<OffsetCommitRequestData> call, List<KafkaOffset> offsets, @Nullable StampBarrier line) {
        OffsetCommitRequestData request = call.request();
        return call.changingGroup(
                request.groupId(),
                stored -> {
                    if (stored.mayBeALostOne()) {
                        List<String> topics =
                                offsets.stream().map(KafkaOffset::feed).toList();
                        return StopCheck.ticketUnlessStopped(call, request.groupId(), topics)
                                .thenApply(acceptedSince -> Outcome.forAll(Errors.NOT_COORDINATOR));
                    }
                    Errors error = stored.group.mayCommit(
                            request.memberId(),
                            request.groupInstanceId(),
                            request.generationIdOrMemberEpoch(),
                            offsets);
                    if (error != Errors.NONE || offsets.isEmpty()) {
                        return completedFuture(Outcome.forAll(error));
                    }
                    List<KafkaOffset> traced = offsets.stream()
                            .map(offset -> withOrigin(call, stored, offset))
                            .toList();
                    if (traced.equals(offsets)) {
                        CompletableFuture<Void> written = stored.keep(
                                // kafkajs repeats no commit, and moves a group through a member that would hide a
                                // refusal.
                                stored.group.isKafkaJs(request.memberId())
                                        ? offsets.stream()
                                                .map(KafkaOffset::undoingSkips)
                                                .toList()
                                        : offsets);
                        if (!isMember(call)) {
                            stored.group.onOutsider(StoppedReaders.consumerOf(call));
                        }
                        if (line != null && !isMember(call)) {
                            stored.group.begin(
                                    offsets.stream().map(KafkaOffset::feed).toList(), line);
                        }
                        stored.keepOwnStarts(call);
                        return written.thenCombine(
                                stored.settle(), (done, too) -> (Outcome) offset -> outcomeOf(call, stored, offset));
                    }
                    // An offset of a dropped feed sends the group to the new one's beginning, unless it has got
                    // further.
                    List<KafkaOffset> stale = traced.stream()
                            .filter(offset -> !offsets.contains(offset))
                            .filter(offset ->
                                    stored.identityOf(partitionOf(offset)).isEmpty())
                            .toList();
                    return stored.keep(stale).thenApply(done -> Outcome.forAll(onDroppedFeed(call, stored.group)));
                },
                Outcome::forAll);
    }

    /** Outside a group's members, a reset to a skipped record cannot be told from the commit of a consumer that is stuck there. */
    private static Errors outcomeOf(Call<OffsetCommitRequestData> call, StoredGroup stored, KafkaOffset offset) {
        if (isMember(call) || !stored.wasMovedPastASkip(offset)) {
            return Errors.NONE;
        }
        call.complain(
                "cannot commit %s: The group skips the record at offset %d, and resumes after it. Go back with 'braid group seek'."
                        .formatted(partitionOf(offset), offset.offset()));
        return Errors.OFFSET_OUT_OF_RANGE;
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

    static TopicPartition partitionOf(KafkaOffset offset) {
        return new TopicPartition(offset.feed(), offset.stream());
    }
}
