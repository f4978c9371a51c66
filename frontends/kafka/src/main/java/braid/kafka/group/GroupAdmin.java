package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.KafkaErrors;
import braid.kafka.admin.AuthorizedOperations;
import braid.kafka.connection.Call;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;

/** What {@code kafka-consumer-groups} needs. It sees the groups of Kafka clients, and no native ones. */
public final class GroupAdmin {
    private static final String CONSUMER = "consumer";

    private GroupAdmin() {}

    /** A client asks every broker, so each lists the groups that it coordinates. */
    public static CompletableFuture<ListGroupsResponseData> list(Call<ListGroupsRequestData> call) {
        CoordinatorLocator directory = call.broker().directory;
        CompletableFuture<ListGroupsResponseData> listed = directory
                .refresh()
                .thenCompose(brokers -> directory.coordinatesAny()
                        ? call.caller().client.groups().list()
                        : completedFuture(List.<GroupSummary>of()))
                .thenCompose(groups -> Futures.all(groups.stream()
                        .filter(group -> group.kind() == Kind.KAFKA && directory.coordinates(group.name()))
                        .map(group -> listed(call, group))
                        .toList()))
                .thenApply(groups -> new ListGroupsResponseData()
                        .setGroups(groups.stream()
                                .filter(group -> passes(call.request().statesFilter(), group.groupState())
                                        && passes(call.request().typesFilter(), group.groupType()))
                                .toList()));
        return KafkaErrors.orElse(
                listed,
                why -> new ListGroupsResponseData()
                        .setErrorCode(
                                (why.isRetryable() ? Errors.COORDINATOR_LOAD_IN_PROGRESS : KafkaErrors.ofGroup(why))
                                        .code()));
    }

    public static CompletableFuture<DescribeGroupsResponseData> describe(Call<DescribeGroupsRequestData> call) {
        call.requireFew(call.request().groups());
        return Futures.all(call.request().groups().stream()
                        .distinct()
                        .map(name -> call.withGroup(
                                        name,
                                        stored -> completedFuture(
                                                call.version() >= 6 && !stored.exists() && stored.isIdle()
                                                        ? new DescribedGroup()
                                                                .setGroupState("Dead")
                                                                .setErrorCode(Errors.GROUP_ID_NOT_FOUND.code())
                                                                .setErrorMessage("The group does not exist.")
                                                        : described(
                                                                stored,
                                                                call.request().includeAuthorizedOperations())),
                                        error -> new DescribedGroup().setErrorCode(error.code()))
                                .thenApply(group -> group.setGroupId(name)))
                        .toList())
                .thenApply(new DescribeGroupsResponseData()::setGroups);
    }

    public static CompletableFuture<DeleteGroupsResponseData> delete(Call<DeleteGroupsRequestData> call) {
        call.requireFew(call.request().groupsNames());
        return Futures.all(call.request().groupsNames().stream()
                        .distinct()
                        .map(name -> call.withGroup(name, stored -> delete(call, name, stored), error -> error)
                                .thenApply(error -> new DeletableGroupResult()
                                        .setGroupId(name)
                                        .setErrorCode(error.code())))
                        .toList())
                .thenApply(results -> {
                    DeleteGroupsResponseData reply = new DeleteGroupsResponseData();
                    reply.results().addAll(results);
                    return reply;
                });
    }

    private static CompletableFuture<Errors> delete(Call<?> call, String name, StoredGroup stored) {
        if (stored.group.phase() != Group.Phase.EMPTY) {
            return completedFuture(Errors.NON_EMPTY_GROUP);
        }
        return KafkaErrors.orElse(
                call.caller().client.groups().onlyIf(call::awaited).drop(name).thenApply(dropped -> Errors.NONE),
                why -> why.code() == ErrorCode.CONFLICT ? Errors.NON_EMPTY_GROUP : KafkaErrors.ofGroup(why));
    }

    private static boolean passes(List<String> filter, String value) {
        return filter.isEmpty() || filter.stream().anyMatch(value::equalsIgnoreCase);
    }

    /** Only the coordinator's memory knows of a rebalance. A group without members is kept for consumers' offsets. */
    private static CompletableFuture<ListedGroup> listed(Call<?> call, GroupSummary stored) {
        Optional<Group> live = call.broker().coordinator.inUse(stored.owner(), stored.name());
        if (live.isPresent()) {
            return completedFuture(listed(
                    stored,
                    live.get().protocolType(),
                    live.get().hasLeases(),
                    live.get().state()));
        }
        if (stored.workers().isEmpty()) {
            return completedFuture(listed(stored, CONSUMER, false, Group.Phase.EMPTY.kafkaName));
        }
        return call.groupReader()
                .call(new ReadKafkaGroup(stored.name()))
                .thenApply(record -> Generation.decode(record.state()))
                .thenApply(last -> listed(
                        stored,
                        last.protocolType(),
                        last.seats().stream().anyMatch(seat -> seat.lease() != null),
                        Group.Phase.STABLE.kafkaName));
    }

    private static ListedGroup listed(GroupSummary stored, String protocolType, boolean hasLeases, String state) {
        return new ListedGroup()
                .setGroupId(stored.name())
                .setProtocolType(protocolType.isEmpty() ? CONSUMER : protocolType)
                .setGroupType(hasLeases ? CONSUMER : "classic")
                .setGroupState(state);
    }

    private static DescribedGroup described(StoredGroup stored, boolean withOperations) {
        Group group = stored.group;
        boolean stable = group.phase() == Group.Phase.STABLE;
        DescribedGroup described = new DescribedGroup()
                .setGroupState(stored.exists() || !stored.isIdle() ? group.phase().kafkaName : "Dead")
                .setProtocolType(group.protocolType())
                .setProtocolData(stable ? group.protocol() : "");
        for (Member member : group.members()) {
            described
                    .members()
                    .add(new DescribedGroupMember()
                            .setMemberId(member.id())
                            .setGroupInstanceId(member.profile.instance())
                            .setClientId(member.profile.clientId())
                            .setClientHost("/" + member.profile.host())
                            .setMemberMetadata(member.profile
                                    .metadataFor(group.protocol())
                                    .orElse(Bytes.EMPTY)
                                    .copy())
                            .setMemberAssignment((stable ? member.assignment : Bytes.EMPTY).copy()));
        }
        return withOperations ? described.setAuthorizedOperations(AuthorizedOperations.ON_GROUP) : described;
    }
}
