package braid.simulation;

import static braid.model.Invariants.check;
import static braid.simulation.SimKafkaClient.unlessRetriable;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.simulation.check.TeamLog;
import braid.testing.SimHost;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/** A member of a Kafka consumer group. It commits with each heartbeat, and joins anew after any trouble. */
final class SimKafkaMember {
    private static final String GROUP = "kafka-team";
    private static final int SESSION_MILLIS = 2_000;
    private static final long HEARTBEAT_MICROS = 300_000;
    private static final Set<Errors> JOIN_AGAIN = Set.of(
            Errors.MEMBER_ID_REQUIRED,
            Errors.REBALANCE_IN_PROGRESS,
            Errors.ILLEGAL_GENERATION,
            Errors.UNKNOWN_MEMBER_ID);

    /**
     * What the members of a group share.
     *
     * @param committed for each partition, the highest offset whose commit was acknowledged
     */
    record Team(Feed feed, TeamLog log, long[] committed) {}

    final SimHost host;
    final List<SimKafkaConsumer> consumers = new ArrayList<>();

    private final SimCluster cluster;
    private final Team team;
    private final String topic;
    private final SimKafkaClient client;
    private String coordinator = "";
    private String id = "";
    private int generation;

    SimKafkaMember(SimCluster cluster, Team team) {
        this.cluster = cluster;
        this.team = team;
        this.topic = team.feed.name();
        this.host = cluster.newHost("member");
        this.client = new SimKafkaClient(cluster, host);
        host.loop().execute(this::join);
    }

    @Override
    public String toString() {
        return "%s of generation %d at %s with %s".formatted(host.name(), generation, coordinator, consumers);
    }

    private void join() {
        keepOn(findCoordinator()
                .thenCompose(found -> askToJoin())
                .thenCompose(this::sync)
                .thenCompose(this::resume));
    }

    private void keepOn(CompletableFuture<Void> step) {
        Futures.whenDone(
                host.loop(),
                step,
                done -> host.loop()
                        .schedule(HEARTBEAT_MICROS, () -> keepOn(commit().thenCompose(saved -> heartbeat()))),
                trouble -> {
                    consumers.forEach(SimKafkaConsumer::stop);
                    consumers.clear();
                    coordinator = trouble.code() == ErrorCode.FENCED ? coordinator : "";
                    host.loop().schedule(coordinator.isEmpty() ? SimKafkaClient.BACKOFF_MICROS : 0, this::join);
                });
    }

    private CompletableFuture<Void> findCoordinator() {
        if (!coordinator.isEmpty()) {
            return completedFuture(null);
        }
        var request = new FindCoordinatorRequestData().setKey(GROUP);
        return client.call(client.anyNode(), request, 3, FindCoordinatorResponseData.class)
                .thenAccept(found -> {
                    require(found.errorCode());
                    coordinator = found.host() + ":" + found.port();
                });
    }

    private CompletableFuture<JoinGroupResponseData> askToJoin() {
        var request = new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(id)
                .setSessionTimeoutMs(SESSION_MILLIS)
                .setRebalanceTimeoutMs(SESSION_MILLIS)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        ByteBuffer subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of(topic)));
        request.protocols()
                .add(new JoinGroupRequestProtocol().setName("turns").setMetadata(Utils.toArray(subscription)));
        return client.call(coordinator, request, 7, JoinGroupResponseData.class);
    }

    private CompletableFuture<SyncGroupResponseData> sync(JoinGroupResponseData joined) {
        id = joined.memberId();
        require(joined.errorCode());
        generation = joined.generationId();
        var request =
                new SyncGroupRequestData().setGroupId(GROUP).setMemberId(id).setGenerationId(generation);
        int size = joined.members().size();
        for (int seat = 0; seat < size; seat++) {
            List<TopicPartition> share = IntStream.iterate(
                            seat, next -> next < team.committed.length, next -> next + size)
                    .mapToObj(partition -> new TopicPartition(topic, partition))
                    .toList();
            request.assignments()
                    .add(new SyncGroupRequestAssignment()
                            .setMemberId(joined.members().get(seat).memberId())
                            .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(share)))));
        }
        return client.call(coordinator, request, 5, SyncGroupResponseData.class);
    }

    private CompletableFuture<Void> resume(SyncGroupResponseData synced) {
        require(synced.errorCode());
        List<Integer> partitions =
                ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(synced.assignment())).partitions().stream()
                        .map(TopicPartition::partition)
                        .toList();
        long[] acknowledged = team.committed.clone();
        var request = new OffsetFetchRequestData()
                .setGroupId(GROUP)
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(topic).setPartitionIndexes(partitions)));
        return client.call(coordinator, request, 7, OffsetFetchResponseData.class)
                .thenAccept(reply -> {
                    require(reply.errorCode());
                    for (var stored : reply.topics().get(0).partitions()) {
                        require(stored.errorCode());
                        int partition = stored.partitionIndex();
                        long offset = Math.max(0, stored.committedOffset());
                        check(offset >= acknowledged[partition], "A commit was lost", stored, acknowledged[partition]);
                        consumers.add(new SimKafkaConsumer(
                                cluster, host, team.feed, partition, offset, team.log::onProcessed));
                    }
                });
    }

    private CompletableFuture<Void> commit() {
        List<OffsetCommitRequestPartition> offsets = consumers.stream()
                .filter(consumer -> consumer.offset() > team.committed[consumer.partition])
                .map(consumer -> new OffsetCommitRequestPartition()
                        .setPartitionIndex(consumer.partition)
                        .setCommittedOffset(consumer.offset()))
                .toList();
        if (offsets.isEmpty()) {
            return completedFuture(null);
        }
        var request = new OffsetCommitRequestData()
                .setGroupId(GROUP)
                .setMemberId(id)
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.of(new OffsetCommitRequestTopic().setName(topic).setPartitions(offsets)));
        return client.call(coordinator, request, 8, OffsetCommitResponseData.class)
                .thenAccept(reply -> {
                    for (int i = 0; i < offsets.size(); i++) {
                        require(reply.topics().get(0).partitions().get(i).errorCode());
                        int partition = offsets.get(i).partitionIndex();
                        team.committed[partition] = Math.max(
                                team.committed[partition], offsets.get(i).committedOffset());
                    }
                });
    }

    private CompletableFuture<Void> heartbeat() {
        var request =
                new HeartbeatRequestData().setGroupId(GROUP).setMemberId(id).setGenerationId(generation);
        return client.call(coordinator, request, 4, HeartbeatResponseData.class)
                .thenAccept(reply -> require(reply.errorCode()));
    }

    /** Throws {@code FENCED} if the member must join again, and another refusal if it must look for its coordinator. */
    private void require(short code) {
        Errors error = unlessRetriable(code);
        if (JOIN_AGAIN.contains(error)) {
            id = error == Errors.UNKNOWN_MEMBER_ID ? "" : id;
            throw new BraidException(ErrorCode.FENCED, error.name());
        }
        check(error == Errors.NONE, "A good member was refused", this, error);
    }
}
