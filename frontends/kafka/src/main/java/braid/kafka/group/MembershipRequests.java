package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.real.Address;
import braid.kafka.KafkaErrors;
import braid.kafka.MissingFeatures;
import braid.kafka.connection.Call;
import braid.kafka.connection.ReplyText;
import braid.kafka.group.Member.Profile;
import braid.kafka.group.Member.Protocol;
import braid.model.BraidException;
import braid.protocol.KafkaChecks.DrawLine;
import braid.protocol.KafkaChecks.StampBarrier;
import braid.protocol.KafkaProtocol.FindBrokers;
import braid.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.JoinGroupRequest;

/** The requests by which consumers find their {@link Group}, and come and go. */
public final class MembershipRequests {
    public static final int MIN_SESSION_MILLIS = 1000;
    public static final int MAX_SESSION_MILLIS = 1_800_000;

    private MembershipRequests() {}

    public static CompletableFuture<FindCoordinatorResponseData> findCoordinator(
            Call<FindCoordinatorRequestData> call) {
        FindCoordinatorResponseData reply = new FindCoordinatorResponseData();
        if (call.request().keyType() != CoordinatorType.GROUP.id()) {
            return completedFuture(
                    reply.setErrorCode(MissingFeatures.refuseTransactions(call).code())
                            .setErrorMessage(MissingFeatures.NO_TRANSACTIONS));
        }
        // With a coordinator, librdkafka asks for metadata, and gives that up for minutes if its token is suspended.
        CompletableFuture<?> served =
                call.context().isSecured() ? call.caller().client.call(new FindBrokers()) : completedFuture(null);
        return served.thenCompose(yes -> call.broker().directory.refresh()).thenApply(brokers -> {
            var coordinator =
                    CoordinatorLocator.coordinatorOf(brokers, call.request().key());
            Address address = Address.parse(coordinator.address());
            return reply.setNodeId(coordinator.node()).setHost(address.host()).setPort(address.port());
        });
    }

    public static CompletableFuture<JoinGroupResponseData> join(Call<JoinGroupRequestData> call) {
        JoinGroupRequestData request = call.request();
        if (request.sessionTimeoutMs() < MIN_SESSION_MILLIS || request.sessionTimeoutMs() > MAX_SESSION_MILLIS) {
            return completedFuture(Member.joinRefusal(request.memberId(), Errors.INVALID_SESSION_TIMEOUT));
        }
        RandomGenerator random = call.loop().random();
        boolean hasId = !request.memberId().isEmpty();
        String id = hasId
                ? request.memberId()
                : ReplyText.shorten(call.head().clientId()) + "-" + new UUID(random.nextLong(), random.nextLong());
        boolean isStatic = request.groupInstanceId() != null;
        if (!hasId && (isStatic || JoinGroupRequest.requiresKnownMemberId(request, call.version()))) {
            // Were its first join to time out, a consumer with no id would leave a ghost behind with each try.
            // And a static one must show that it lived when its join arrived, or it could fence its successor.
            call.connection().offeredMemberId = isStatic ? Member.offeredId(id) : id;
            call.connection().offeredAt = call.loop().nowMicros();
            return completedFuture(Member.joinRefusal(call.connection().offeredMemberId, Errors.MEMBER_ID_REQUIRED));
        }
        boolean isNew = !hasId || id.equals(call.connection().offeredMemberId);
        if (isNew) {
            call.connection().offeredMemberId = "";
        }
        List<Protocol> protocols = request.protocols().stream()
                .map(protocol -> new Protocol(protocol.name(), Bytes.of(protocol.metadata())))
                .toList();
        Function<StampBarrier, Profile> profileAt = drawn -> new Profile(
                isNew && isStatic ? Member.datedId(id, drawn) : id,
                request.groupInstanceId(),
                call.head().clientId(),
                call.connection().host(),
                request.sessionTimeoutMs(),
                request.rebalanceTimeoutMs() < 0 ? request.sessionTimeoutMs() : request.rebalanceTimeoutMs(),
                protocols,
                SkipGuard.isNeededFor(call, protocols));
        Function<Errors, JoinGroupResponseData> refuse = error -> Member.joinRefusal(request.memberId(), error);
        long arrivedAt = call.connection().offeredAt;
        // A static consumer that has gone must not take the place of its successor.
        boolean mayFence = isNew && isStatic;
        return admit(
                call,
                request.groupId(),
                topicsOf(request.protocolType(), protocols),
                line -> (mayFence ? call.awaited() : completedFuture(null))
                        .thenCompose(waits -> call.withGroup(
                                request.groupId(),
                                stored -> stored.join(
                                        profileAt.apply(line), request.protocolType(), line, isNew, arrivedAt),
                                refuse)),
                why -> refuse.apply(KafkaErrors.ofGroup(why)));
    }

    /** Lets a consumer go on to take partitions, as of a line that is drawn now, unless its group is stopped. */
    static <R> CompletableFuture<R> admit(
            Call<?> call,
            String group,
            List<String> topics,
            Function<StampBarrier, CompletableFuture<R>> goOn,
            Function<BraidException, R> refuse) {
        CompletableFuture<StampBarrier> line = call.caller().client.call(new DrawLine());
        return KafkaErrors.orElse(
                StopCheck.ticketUnlessStopped(call, group, topics)
                        .thenCompose(going -> line)
                        .thenCompose(goOn),
                why -> {
                    if (!why.isRetryable()) {
                        call.complain("cannot use group '" + group + "': " + why.getMessage());
                    }
                    return refuse.apply(why);
                });
    }

    static List<String> topicsOf(String protocolType, List<Protocol> protocols) {
        return protocols.stream()
                .flatMap(each -> ConsumerMetadata.topicsOf(protocolType, each.metadata()).stream())
                .toList();
    }

    public static CompletableFuture<SyncGroupResponseData> sync(Call<SyncGroupRequestData> call) {
        SyncGroupRequestData request = call.request();
        if (request.assignments().stream()
                        .mapToLong(each -> each.assignment().length)
                        .sum()
                > Group.MAX_BYTES) {
            return completedFuture(Member.syncRefusal(Errors.GROUP_MAX_SIZE_REACHED));
        }
        Map<String, Bytes> assignments = new HashMap<>();
        request.assignments().forEach(each -> assignments.put(each.memberId(), Bytes.of(each.assignment())));
        return call.withGroup(
                request.groupId(),
                stored -> stored.group
                        .sync(request.memberId(), request.groupInstanceId(), request.generationId(), assignments)
                        .thenApply(answer -> {
                            if (answer.errorCode() == Errors.GROUP_MAX_SIZE_REACHED.code()) {
                                stored.whyClosed()
                                        .ifPresent(why ->
                                                call.complain("cannot use group '" + request.groupId() + "': " + why));
                            }
                            return answer.errorCode() == Errors.NONE.code()
                                    ? idleIfRefused(call, stored.group, answer)
                                    : answer;
                        }),
                Member::syncRefusal);
    }

    /** The group's record keeps the member's partitions. Its generation ends with its connection, so that can remember the difference. */
    private static SyncGroupResponseData idleIfRefused(
            Call<SyncGroupRequestData> call, Group group, SyncGroupResponseData answer) {
        long until = group.guarded(call.request().memberId())
                .filter(member -> member.profile.isKafkaGo())
                .map(member -> call.broker()
                        .coordinator
                        .idleGenerations
                        .idleUntil(
                                call,
                                call.request().groupId(),
                                group.partitionsOf(member).stream()
                                        .map(each -> new TopicPartition(each.feed(), each.stream()))
                                        .toList()))
                .orElse(0L);
        call.connection().idleUntil = until;
        return until == 0
                ? answer
                : answer.setAssignment(ConsumerMetadata.assignmentOf(List.of()).copy());
    }

    public static CompletableFuture<HeartbeatResponseData> heartbeat(Call<HeartbeatRequestData> call) {
        HeartbeatRequestData request = call.request();
        Function<Errors, HeartbeatResponseData> reply = error -> new HeartbeatResponseData().setErrorCode(error.code());
        return call.withGroup(
                request.groupId(),
                stored -> {
                    stored.watchTopics(call.caller());
                    stored.watchOffsets(call, request.memberId());
                    Errors error = stored.group.heartbeat(
                            request.memberId(), request.groupInstanceId(), request.generationId());
                    if (error == Errors.NONE || error == Errors.REBALANCE_IN_PROGRESS) {
                        stored.keepOwnStarts(call);
                    }
                    long idleUntil = call.connection().idleUntil;
                    boolean hasIdled = error == Errors.NONE
                            && idleUntil != 0
                            && call.loop().nowMicros() >= idleUntil;
                    return completedFuture(reply.apply(hasIdled ? Errors.REBALANCE_IN_PROGRESS : error));
                },
                reply);
    }

    public static CompletableFuture<LeaveGroupResponseData> leave(Call<LeaveGroupRequestData> call) {
        return call.withGroup(
                call.request().groupId(),
                stored -> {
                    LeaveGroupResponseData reply = leave(call.request(), stored.group);
                    return stored.settle().thenApply(done -> reply);
                },
                error -> new LeaveGroupResponseData().setErrorCode(error.code()));
    }

    /** Early versions name one member, and later ones a list. */
    private static LeaveGroupResponseData leave(LeaveGroupRequestData request, Group group) {
        LeaveGroupResponseData reply = new LeaveGroupResponseData();
        if (request.members().isEmpty()) {
            return reply.setErrorCode(group.leave(request.memberId(), null).code());
        }
        request.members()
                .forEach(member -> reply.members()
                        .add(new MemberResponse()
                                .setMemberId(member.memberId())
                                .setGroupInstanceId(member.groupInstanceId())
                                .setErrorCode(group.leave(member.memberId(), member.groupInstanceId())
                                        .code())));
        return reply;
    }
}
