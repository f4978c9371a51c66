package braid.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;

/** What a {@link SimKafkaMember} of the consumer protocol knows of its place in the group. It keeps that through lost connections. */
final class SimLease {
    private static final int REBALANCE_MILLIS = 3_000;

    /** For each partition that the member has, the epoch in which it got it. */
    private final Map<Integer, Integer> owned = new TreeMap<>();

    private final KafkaTeam team;
    private Uuid topic = Uuid.ZERO_UUID;
    private int epoch;
    private boolean isInDoubt;
    private boolean hasChanged;

    SimLease(KafkaTeam team) {
        this.team = team;
    }

    int epoch() {
        return epoch;
    }

    boolean owns(int partition) {
        return owned.containsKey(partition);
    }

    /** Returns whether the partition has been given out again since this member got it. */
    boolean isSupersededIn(int partition) {
        return team.log().lastGrantOf(partition) > owned.getOrDefault(partition, 0);
    }

    /** Like real clients, it sends only what has changed, unless its last heartbeat has failed. */
    ConsumerGroupHeartbeatRequestData nextHeartbeat(String member) {
        var request = new ConsumerGroupHeartbeatRequestData()
                .setGroupId(team.name())
                .setMemberId(member)
                .setMemberEpoch(epoch);
        boolean isFull = isInDoubt || epoch == 0;
        if (isFull) {
            request.setRebalanceTimeoutMs(REBALANCE_MILLIS)
                    .setSubscribedTopicNames(List.of(team.feed().name()));
        }
        if (isFull || hasChanged) {
            request.setTopicPartitions(
                    owned.isEmpty()
                            ? List.of()
                            : List.of(new TopicPartitions()
                                    .setTopicId(topic)
                                    .setPartitions(List.copyOf(owned.keySet()))));
        }
        isInDoubt = true;
        return request;
    }

    /** Takes an answer without an error, and returns the partitions that the member now has. */
    List<Integer> onAnswer(ConsumerGroupHeartbeatResponseData answer) {
        isInDoubt = false;
        hasChanged = answer.assignment() != null;
        epoch = answer.memberEpoch();
        if (answer.assignment() != null) {
            List<Integer> given = new ArrayList<>();
            for (var share : answer.assignment().topicPartitions()) {
                topic = share.topicId();
                given.addAll(share.partitions());
            }
            owned.keySet().retainAll(given);
            for (int partition : given) {
                if (owned.putIfAbsent(partition, epoch) == null) {
                    team.log().onGranted(partition, epoch);
                }
            }
        }
        return List.copyOf(owned.keySet());
    }

    void lose() {
        epoch = 0;
        owned.clear();
    }
}
