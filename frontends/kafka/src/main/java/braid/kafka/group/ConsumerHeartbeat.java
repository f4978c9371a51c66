package braid.kafka.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.KafkaErrors;
import braid.kafka.connection.Call;
import braid.kafka.connection.ReplyText;
import braid.kafka.group.Member.Profile;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.KafkaChecks.StampBarrier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One heartbeat of Kafka's consumer protocol, by which a member joins, reports, is given partitions and leaves. See {@link Reconciler}. */
public final class ConsumerHeartbeat {
    /** Kafka's default. Under this protocol a consumer cannot choose it. */
    public static final int SESSION_MILLIS = 45_000;

    /** A member hears of a change only by a heartbeat. */
    public static final int INTERVAL_MILLIS = 1_000;

    private static final int UNSETTLED_INTERVAL_MILLIS = 200;
    private static final long PATTERN_LOOKUP_MICROS = 5_000_000;
    private static final int JOINING = 0;
    private static final int LEAVING = -1;

    private final Call<ConsumerGroupHeartbeatRequestData> call;
    private final ConsumerGroupHeartbeatRequestData request;
    private final String id;

    private ConsumerHeartbeat(Call<ConsumerGroupHeartbeatRequestData> call) {
        this.call = call;
        this.request = call.request();
        var random = call.loop().random();
        this.id = request.memberId().isEmpty()
                ? new Uuid(random.nextLong(), random.nextLong()).toString()
                : request.memberId();
    }

    public static CompletableFuture<ConsumerGroupHeartbeatResponseData> start(
            Call<ConsumerGroupHeartbeatRequestData> call) {
        ConsumerHeartbeat heartbeat = new ConsumerHeartbeat(call);
        return heartbeat
                .refusalOfRequest()
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> KafkaErrors.orElse(
                        call.request().memberEpoch() == JOINING ? heartbeat.join() : heartbeat.goOn(),
                        heartbeat::refusalOfTopic))
                .exceptionally(heartbeat::refusalOfPattern);
    }

    private Optional<ConsumerGroupHeartbeatResponseData> refusalOfRequest() {
        boolean isIncomplete = request.rebalanceTimeoutMs() < 0
                || (request.subscribedTopicNames() == null && request.subscribedTopicRegex() == null);
        if (request.memberEpoch() < Lease.AWAY || (request.memberEpoch() == JOINING && isIncomplete)) {
            return Optional.of(refusal(
                    Errors.INVALID_REQUEST, "A member joins with epoch 0, its topics and its rebalance timeout."));
        }
        String assignor = request.serverAssignor();
        if (assignor != null && !assignor.equals(Assignor.UNIFORM) && !assignor.equals(Assignor.RANGE)) {
            return Optional.of(refusal(Errors.UNSUPPORTED_ASSIGNOR, "Braid has the assignors uniform and range."));
        }
        return Optional.empty();
    }

    private ConsumerGroupHeartbeatResponseData refusalOfPattern(Throwable failure) {
        if (Futures.cause(failure) instanceof TopicPattern.Invalid why) {
            return refusal(Errors.INVALID_REGULAR_EXPRESSION, String.valueOf(why.getMessage()));
        }
        throw new CompletionException(Futures.cause(failure));
    }

    private CompletableFuture<ConsumerGroupHeartbeatResponseData> join() {
        return Subscription.NONE
                .updatedBy(request)
                .resolve(call.context(), call.caller())
                .thenCompose(subscription -> {
                    Profile profile = profileOf(subscription, request.instanceId(), request.rebalanceTimeoutMs());
                    return admit(profile, (stored, line) -> {
                        if (stored.group.mustAwaitOtherProtocol(profile, true)) {
                            return completedFuture(
                                    refusal(
                                            Errors.COORDINATOR_LOAD_IN_PROGRESS,
                                            "The group waits for its static members with group.protocol=classic to stop, and their sessions to end."));
                        }
                        if (stored.group.phase() != Group.Phase.EMPTY && !stored.group.hasLeases()) {
                            return completedFuture(
                                    refusal(
                                            Errors.GROUP_ID_NOT_FOUND,
                                            "The group has members with group.protocol=classic. Stop them first; its offsets stay."));
                        }
                        Reconciler reconciler = stored.group.reconciler;
                        Errors error = reconciler.join(profile, subscription, line);
                        if (error != Errors.NONE) {
                            return completedFuture(refusal(error, error.message()));
                        }
                        Member member = requireNonNull(stored.group.member(id));
                        reconciler.grant(member, JOINING, line);
                        return answer(stored, member);
                    });
                });
    }

    private CompletableFuture<ConsumerGroupHeartbeatResponseData> goOn() {
        return withMember((stored, member) -> {
            if (request.memberEpoch() < JOINING) {
                return leave(stored, member);
            }
            stored.watchOffsets(call, id);
            stored.keepOwnStarts(call);
            Subscription known = member.lease().subscription();
            Subscription asked = known.updatedBy(request);
            if (asked.equals(known)) {
                Subscription latest = latestOf(member);
                return withMember((group, same) -> reconcile(group, same, latest));
            }
            return KafkaErrors.orElse(
                    asked.resolve(call.context(), call.caller())
                            .thenCompose(found -> withMember((group, same) -> reconcile(group, same, found))),
                    this::refusalOfTopic);
        });
    }

    /** Looks for new, grown and dropped topics. A heartbeat does not wait for that, so a group goes on while the catalog is down. */
    private Subscription latestOf(Member member) {
        Subscription known = member.lease().subscription();
        long now = call.loop().nowMicros();
        if (member.lookup == null && (known.regex().isEmpty() || now - member.lookedUpAt >= PATTERN_LOOKUP_MICROS)) {
            member.lookedUpAt = now;
            member.lookup = known.resolve(call.context(), call.caller());
        }
        CompletableFuture<Subscription> lookup = member.lookup;
        if (lookup == null || !lookup.isDone()) {
            return known;
        }
        member.lookup = null;
        return lookup.exceptionally(failure -> known).getNow(known);
    }

    private CompletableFuture<ConsumerGroupHeartbeatResponseData> leave(StoredGroup stored, Member member) {
        if (request.memberEpoch() == LEAVING || member.profile.instance() == null) {
            stored.group.leave(id, null);
        } else {
            stored.group.reconciler.stepAway(member);
        }
        return stored.settle()
                .thenApply(done ->
                        new ConsumerGroupHeartbeatResponseData().setMemberId(id).setMemberEpoch(request.memberEpoch()));
    }

    private CompletableFuture<ConsumerGroupHeartbeatResponseData> reconcile(
            StoredGroup stored, Member member, Subscription subscription) {
        Reconciler reconciler = stored.group.reconciler;
        if (!subscription.equals(member.lease().subscription())) {
            Profile profile = profileOf(subscription, member.profile.instance(), member.profile.rebalanceMillis());
            if (!stored.group.hasRoomFor(profile, member)) {
                return completedFuture(
                        refusal(Errors.GROUP_MAX_SIZE_REACHED, "The group's subscriptions are too large."));
            }
            member.lookup = null;
            reconciler.subscribe(member, profile, subscription);
        }
        reconciler.revoke(member, request.memberEpoch(), mayStillOwn());
        if (reconciler.dueTo(member).isEmpty()) {
            return answer(stored, member);
        }
        return admit(
                member.profile,
                (admitted, line) -> withMember((group, same) -> {
                    group.group.reconciler.grant(same, request.memberEpoch(), line);
                    return answer(group, same);
                }));
    }

    /** A heartbeat lists the member's partitions only when it has finished a change of them. */
    private Predicate<Assignment.Item> mayStillOwn() {
        if (request.topicPartitions() == null) {
            return item -> true;
        }
        Map<Uuid, Set<Integer>> owned = new HashMap<>();
        request.topicPartitions()
                .forEach(topic -> owned.computeIfAbsent(topic.topicId(), first -> new HashSet<>())
                        .addAll(topic.partitions()));
        return item -> owned.getOrDefault(item.topic().uuid(), Set.of()).contains(item.partition());
    }

    private CompletableFuture<ConsumerGroupHeartbeatResponseData> answer(StoredGroup stored, Member member) {
        Lease lease = member.lease();
        ConsumerGroupHeartbeatResponseData reply = new ConsumerGroupHeartbeatResponseData()
                .setMemberId(id)
                .setMemberEpoch(lease.epoch())
                .setHeartbeatIntervalMs(
                        stored.group.reconciler.isSettled(member) ? INTERVAL_MILLIS : UNSETTLED_INTERVAL_MILLIS);
        // After any failure a client sends all its fields again.
        if (member.hasNews || lease.epoch() != request.memberEpoch() || request.rebalanceTimeoutMs() >= 0) {
            member.hasNews = false;
            reply.setAssignment(new ConsumerGroupHeartbeatResponseData.Assignment()
                    .setTopicPartitions(lease.assigned().shares().stream()
                            .map(share -> new ConsumerGroupHeartbeatResponseData.TopicPartitions()
                                    .setTopicId(share.topic().uuid())
                                    .setPartitions(share.partitions()))
                            .toList()));
        }
        return stored.settle().thenApply(done -> reply);
    }

    /** Finds the member anew, since the group may have changed while anything was awaited. */
    private CompletableFuture<ConsumerGroupHeartbeatResponseData> withMember(
            BiFunction<StoredGroup, Member, CompletableFuture<ConsumerGroupHeartbeatResponseData>> next) {
        return call.withGroup(
                request.groupId(),
                stored -> {
                    Member member = stored.group.hasLeases() ? stored.group.member(id) : null;
                    Errors error = stored.group.identify(id, request.instanceId());
                    if (member == null || error != Errors.NONE) {
                        return completedFuture(refusal(error == Errors.NONE ? Errors.UNKNOWN_MEMBER_ID : error));
                    }
                    if (request.memberEpoch() > JOINING) {
                        error = call.connection().isOpen()
                                ? stored.group.reconciler.hear(member, request.memberEpoch())
                                : Errors.NOT_COORDINATOR;
                    }
                    return error == Errors.NONE ? next.apply(stored, member) : completedFuture(refusal(error));
                },
                ConsumerHeartbeat::refusal);
    }

    private CompletableFuture<ConsumerGroupHeartbeatResponseData> admit(
            Profile profile,
            BiFunction<StoredGroup, StampBarrier, CompletableFuture<ConsumerGroupHeartbeatResponseData>> next) {
        return MembershipRequests.admit(
                call,
                request.groupId(),
                MembershipRequests.topicsOf(ConsumerProtocol.PROTOCOL_TYPE, profile.protocols()),
                line -> call.withGroup(
                        request.groupId(),
                        stored -> call.connection().isOpen()
                                ? next.apply(stored, line)
                                : completedFuture(refusal(Errors.NOT_COORDINATOR)),
                        ConsumerHeartbeat::refusal),
                ConsumerHeartbeat::refusalOfGroup);
    }

    private Profile profileOf(Subscription subscription, @Nullable String instance, int rebalanceMillis) {
        Set<String> topics = new TreeSet<>(subscription.names());
        subscription.topics().forEach(sized -> topics.add(sized.topic().name()));
        return new Profile(
                id,
                instance,
                call.head().clientId(),
                call.connection().host(),
                SESSION_MILLIS,
                rebalanceMillis,
                List.of(new Member.Protocol("", ConsumerMetadata.subscriptionOf(List.copyOf(topics)))),
                SkipGuard.isNeededFor(call));
    }

    private ConsumerGroupHeartbeatResponseData refusalOfTopic(BraidException why) {
        return why.code() == ErrorCode.FORBIDDEN
                ? refusal(Errors.TOPIC_AUTHORIZATION_FAILED, String.valueOf(why.getMessage()))
                : refusal(KafkaErrors.ofGroup(why));
    }

    private ConsumerGroupHeartbeatResponseData refusal(Errors error, String why) {
        call.complain("cannot use group '" + request.groupId() + "': " + why);
        return refusal(error).setErrorMessage(ReplyText.shorten(why));
    }

    private static ConsumerGroupHeartbeatResponseData refusalOfGroup(BraidException why) {
        return refusal(KafkaErrors.ofGroup(why)).setErrorMessage(ReplyText.of(why));
    }

    private static ConsumerGroupHeartbeatResponseData refusal(Errors error) {
        return new ConsumerGroupHeartbeatResponseData().setErrorCode(error.code());
    }
}
