package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.TopicPartitions;
import org.apache.kafka.common.protocol.Errors;

/** Describes the groups whose members use the consumer protocol. For any other, clients go on to ask {@link GroupAdmin}. */
final class ConsumerGroupDescriptions {
    private static final byte CONSUMER_MEMBER = 1;

    private ConsumerGroupDescriptions() {}

    static CompletableFuture<ConsumerGroupDescribeResponseData> describe(Call<ConsumerGroupDescribeRequestData> call) {
        call.requireFew(call.request().groupIds());
        return Futures.all(call.request().groupIds().stream()
                        .distinct()
                        .map(name -> call.withGroup(
                                        name,
                                        stored -> completedFuture(described(
                                                stored.group, call.request().includeAuthorizedOperations())),
                                        error -> new DescribedGroup().setErrorCode(error.code()))
                                .thenApply(group -> group.setGroupId(name)))
                        .toList())
                .thenApply(new ConsumerGroupDescribeResponseData()::setGroups);
    }

    private static DescribedGroup described(Group group, boolean withOperations) {
        if (!group.hasLeases()) {
            return new DescribedGroup()
                    .setErrorCode(Errors.GROUP_ID_NOT_FOUND.code())
                    .setErrorMessage("The group has no members with group.protocol=consumer.");
        }
        DescribedGroup described = new DescribedGroup()
                .setGroupState(group.state())
                .setGroupEpoch(group.generation())
                .setAssignmentEpoch(group.generation())
                .setAssignorName(group.reconciler.assignor());
        for (Member member : group.members()) {
            Subscription subscription = member.lease().subscription();
            described
                    .members()
                    .add(new ConsumerGroupDescribeResponseData.Member()
                            .setMemberId(member.id())
                            .setInstanceId(member.profile.instance())
                            .setRackId(subscription.rack())
                            .setMemberEpoch(member.lease().epoch())
                            .setClientId(member.profile.clientId())
                            .setClientHost("/" + member.profile.host())
                            .setSubscribedTopicNames(subscription.names())
                            .setSubscribedTopicRegex(subscription.regex())
                            .setAssignment(described(member.lease().assigned()))
                            .setTargetAssignment(described(group.reconciler.targetOf(member)))
                            .setMemberType(CONSUMER_MEMBER));
        }
        return withOperations ? described.setAuthorizedOperations(AuthorizedOperations.ON_GROUP) : described;
    }

    private static ConsumerGroupDescribeResponseData.Assignment described(Assignment assignment) {
        return new ConsumerGroupDescribeResponseData.Assignment()
                .setTopicPartitions(assignment.shares().stream()
                        .map(share -> new TopicPartitions()
                                .setTopicId(share.topic().uuid())
                                .setTopicName(share.topic().name())
                                .setPartitions(share.partitions()))
                        .toList());
    }
}
