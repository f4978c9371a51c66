package braid.simulation;

import static braid.model.Invariants.check;
import static braid.simulation.KafkaTeam.Client.KAFKA_GO;
import static braid.simulation.KafkaTeam.Client.LIBRDKAFKA;
import static braid.simulation.KafkaTeam.Client.SARAMA;
import static braid.simulation.SimKafkaClient.unlessRetriable;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.simulation.check.TeamLog;
import braid.testing.SimHost;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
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
import org.jspecify.annotations.Nullable;

/** A member of a Kafka consumer group. It commits with each heartbeat, and joins anew after any trouble, unless it has a {@link SimLease}. */
final class SimKafkaMember {
    private static final int SESSION_MILLIS = 2_000;
    private static final long HEARTBEAT_MICROS = 300_000;
    private static final Set<Errors> JOIN_AGAIN = Set.of(
            Errors.MEMBER_ID_REQUIRED,
            Errors.REBALANCE_IN_PROGRESS,
            Errors.ILLEGAL_GENERATION,
            Errors.FENCED_MEMBER_EPOCH,
            Errors.UNKNOWN_MEMBER_ID);

    final SimHost host;
    final List<SimKafkaConsumer> consumers = new ArrayList<>();

    private final SimCluster cluster;
    private final KafkaTeam team;
    private final String topic;
    private final SimKafkaClient client;
    private final Map<Integer, Long> ownCommits = new HashMap<>();
    private final BitSet withoutOffset = new BitSet();
    private final @Nullable SimLease lease;
    private String coordinator = "";
    private String id = "";
    private int generation;
    private long[] resumedAfter;
    private int refusedJoins;

    SimKafkaMember(SimCluster cluster, KafkaTeam team) {
        this.cluster = cluster;
        this.team = team;
        this.resumedAfter = team.committed().clone();
        this.topic = team.feed().name();
        this.host = cluster.newHost("member");
        this.client = new SimKafkaClient(cluster, host);
        this.lease = team.client() == KafkaTeam.Client.CONSUMER_PROTOCOL ? new SimLease(team) : null;
        client.introduceAs(isLibrdkafka() ? "librdkafka" : "");
        host.loop().execute(this::join);
    }

    @Override
    public String toString() {
        return "%s (%s) of generation %d at %s with %s, and no offset in %s"
                .formatted(host.name(), team.client(), generation, coordinator, consumers, withoutOffset);
    }

    private boolean isLibrdkafka() {
        return team.client() == LIBRDKAFKA || lease != null;
    }

    private void join() {
        if (lease != null) {
            keepOn(findCoordinator().thenCompose(found -> heartbeat()));
            return;
        }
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
                    noteRefusedFetches();
                    if (lease != null && trouble.code() == ErrorCode.FENCED) {
                        lease.lose();
                    }
                    keepOnly(partition -> lease != null && lease.owns(partition));
                    coordinator = trouble.code() == ErrorCode.FENCED ? coordinator : "";
                    host.loop().schedule(coordinator.isEmpty() ? SimKafkaClient.BACKOFF_MICROS : 0, this::join);
                });
    }

    private void keepOnly(IntPredicate isOwn) {
        for (SimKafkaConsumer consumer : List.copyOf(consumers)) {
            if (!isOwn.test(consumer.partition)) {
                consumer.stop();
                consumer.reading.onAbandoned();
                consumers.remove(consumer);
            }
        }
    }

    private CompletableFuture<Void> findCoordinator() {
        if (!coordinator.isEmpty()) {
            return completedFuture(null);
        }
        var request = new FindCoordinatorRequestData().setKey(team.name());
        return client.call(client.anyNode(), request, 3, FindCoordinatorResponseData.class)
                .thenAccept(found -> {
                    require(found.errorCode());
                    coordinator = found.host() + ":" + found.port();
                });
    }

    private CompletableFuture<JoinGroupResponseData> askToJoin() {
        var request = new JoinGroupRequestData()
                .setGroupId(team.name())
                .setMemberId(id)
                .setSessionTimeoutMs(SESSION_MILLIS)
                .setRebalanceTimeoutMs(SESSION_MILLIS)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        ByteBuffer subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of(topic)), (short) 0);
        subscription.putShort(0, (short) (team.client() == KAFKA_GO ? 1 : 0));
        request.protocols()
                .add(new JoinGroupRequestProtocol().setName("turns").setMetadata(Utils.toArray(subscription)));
        return client.call(coordinator, request, team.client() == KAFKA_GO ? 2 : 7, JoinGroupResponseData.class);
    }

    private CompletableFuture<SyncGroupResponseData> sync(JoinGroupResponseData joined) {
        id = joined.memberId();
        if (joined.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
            if (team.client() != KAFKA_GO || ++refusedJoins % 3 == 0) {
                team.log().onJoinRefused();
            }
            if (team.client() == KAFKA_GO) {
                client.close();
            }
            throw new BraidException(ErrorCode.UNAVAILABLE, "The join was refused.");
        }
        require(joined.errorCode());
        refusedJoins = 0;
        generation = joined.generationId();
        var request = new SyncGroupRequestData()
                .setGroupId(team.name())
                .setMemberId(id)
                .setGenerationId(generation);
        int size = joined.members().size();
        for (int seat = 0; seat < size; seat++) {
            List<TopicPartition> share = IntStream.iterate(
                            seat, next -> next < team.committed().length, next -> next + size)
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
        return resume(ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(synced.assignment())).partitions().stream()
                .map(TopicPartition::partition)
                .toList());
    }

    private CompletableFuture<Void> resume(List<Integer> partitions) {
        long[] acknowledged = team.committed().clone();
        long[] before = resumedAfter;
        resumedAfter = acknowledged.clone();
        consumers.forEach(kept -> resumedAfter[kept.partition] = before[kept.partition]);
        var request = new OffsetFetchRequestData()
                .setGroupId(team.name())
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(topic).setPartitionIndexes(partitions)));
        return client.call(coordinator, request, 7, OffsetFetchResponseData.class)
                .thenCompose(reply -> {
                    require(reply.errorCode());
                    List<CompletableFuture<Long>> starts = new ArrayList<>();
                    for (var stored : reply.topics().get(0).partitions()) {
                        require(stored.errorCode());
                        int partition = stored.partitionIndex();
                        withoutOffset.set(partition, stored.committedOffset() < 0);
                        if (stored.committedOffset() < 0) {
                            team.log().onNoOffset(partition);
                        }
                        long offset = Math.max(0, stored.committedOffset());
                        check(
                                offset >= acknowledged[partition] || cluster.history.loss() != null,
                                "A commit was lost",
                                stored,
                                acknowledged[partition]);
                        starts.add(!isLibrdkafka() ? betweenTheEnds(partition, offset) : completedFuture(offset));
                    }
                    return beatingUntil(Futures.all(starts));
                })
                .thenAccept(starts ->
                        IntStream.range(0, starts.size()).forEach(i -> consume(partitions.get(i), starts.get(i))));
    }

    /** sarama and kafka-go send heartbeats while they look up their partitions' ends, which they do on other connections. */
    private <T> CompletableFuture<T> beatingUntil(CompletableFuture<T> lookups) {
        if (!lookups.isDone()) {
            host.loop().schedule(HEARTBEAT_MICROS, () -> {
                if (!lookups.isDone()) {
                    SimKafkaClient other = new SimKafkaClient(cluster, host);
                    var unused = beatingUntil(lookups);
                    var unusedAnswer = heartbeatBy(other).whenComplete((done, refusal) -> other.close());
                }
            });
        }
        return lookups;
    }

    private CompletableFuture<Long> betweenTheEnds(int partition, long offset) {
        return end(partition, EARLIEST_TIMESTAMP)
                .thenCombine(
                        end(partition, LATEST_TIMESTAMP),
                        (first, last) -> offset < first || offset > last
                                ? (team.client() == SARAMA ? last : Math.max(first, offset))
                                : offset);
    }

    private CompletableFuture<Long> end(int partition, long which) {
        var asked = new ListOffsetsPartition().setPartitionIndex(partition).setTimestamp(which);
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic().setName(topic).setPartitions(List.of(asked))));
        return client.call(coordinator, request, 1, ListOffsetsResponseData.class)
                .thenApply(reply -> {
                    var answer = reply.topics().get(0).partitions().get(0);
                    require(answer.errorCode());
                    return answer.offset();
                });
    }

    private void consume(int partition, long start) {
        ownCommits.put(partition, start);
        long[] due = {start};
        consumers.add(new SimKafkaConsumer(cluster, host, team.feed(), partition, start, write -> {
            long offset = consumerOf(partition).orElseThrow().offset() - 1;
            team.log().onSkipped(partition, due[0] < 0 ? offset : due[0], offset);
            team.log().onRecord(partition, offset, write);
            due[0] = offset + 1;
            TeamLog whole = team.whole();
            if (whole != null) {
                whole.onProcessed(write);
            }
        }));
    }

    private Optional<SimKafkaConsumer> consumerOf(int partition) {
        return consumers.stream()
                .filter(consumer -> consumer.partition == partition)
                .findAny();
    }

    /** sarama must be told by its coordinator, but for a start that it has chosen itself, which only it knows. */
    private void noteRefusedFetches() {
        if (consumers.stream()
                .anyMatch(each -> each.isStopped() && (team.client() != SARAMA || withoutOffset.get(each.partition)))) {
            team.log().onOffsetRefused(cluster.trimmableWrites(), resumedAfter);
        }
    }

    private CompletableFuture<Void> commit() {
        noteRefusedFetches();
        List<OffsetCommitRequestPartition> offsets = consumers.stream()
                .filter(consumer -> consumer.offset() > ownCommits.getOrDefault(consumer.partition, 0L))
                .map(consumer -> new OffsetCommitRequestPartition()
                        .setPartitionIndex(consumer.partition)
                        .setCommittedOffset(consumer.offset()))
                .toList();
        if (offsets.isEmpty()) {
            return completedFuture(null);
        }
        boolean isStale =
                offsets.stream().anyMatch(offset -> lease != null && lease.isSupersededIn(offset.partitionIndex()));
        var request = new OffsetCommitRequestData()
                .setGroupId(team.name())
                .setMemberId(id)
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.of(new OffsetCommitRequestTopic().setName(topic).setPartitions(offsets)));
        return client.call(coordinator, request, lease == null ? 8 : 9, OffsetCommitResponseData.class)
                .thenAccept(reply -> {
                    for (int i = 0; i < offsets.size(); i++) {
                        require(reply.topics().get(0).partitions().get(i).errorCode());
                        check(
                                !isStale || cluster.history.loss() != null,
                                "A member committed in a partition that another has been given",
                                this);
                        int partition = offsets.get(i).partitionIndex();
                        ownCommits.put(partition, offsets.get(i).committedOffset());
                        withoutOffset.clear(partition);
                        team.log().onCommitted(partition, offsets.get(i).committedOffset());
                        team.committed()[partition] = Math.max(
                                team.committed()[partition], offsets.get(i).committedOffset());
                    }
                });
    }

    private CompletableFuture<Void> renew(SimLease held) {
        id = host.name();
        return client.call(coordinator, held.nextHeartbeat(id), 1, ConsumerGroupHeartbeatResponseData.class)
                .thenCompose(reply -> {
                    if (reply.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
                        team.log().onJoinRefused();
                        throw new BraidException(ErrorCode.UNAVAILABLE, "The join was refused.");
                    }
                    require(reply.errorCode());
                    List<Integer> gained = held.onAnswer(reply).stream()
                            .filter(partition -> consumerOf(partition).isEmpty())
                            .toList();
                    generation = held.epoch();
                    noteRefusedFetches();
                    keepOnly(held::owns);
                    return gained.isEmpty() ? completedFuture(null) : resume(gained);
                });
    }

    private CompletableFuture<Void> heartbeat() {
        if (lease != null) {
            return renew(lease);
        }
        return heartbeatBy(client).thenAccept(reply -> require(reply.errorCode()));
    }

    private CompletableFuture<HeartbeatResponseData> heartbeatBy(SimKafkaClient connections) {
        var request = new HeartbeatRequestData()
                .setGroupId(team.name())
                .setMemberId(id)
                .setGenerationId(generation);
        return connections.call(coordinator, request, 4, HeartbeatResponseData.class);
    }

    /** Throws {@code FENCED} if the member must join again, and another refusal if it must look for its coordinator. */
    private void require(short code) {
        Errors error = unlessRetriable(code);
        if (error == Errors.STALE_MEMBER_EPOCH) {
            throw new BraidException(ErrorCode.UNAVAILABLE, error.name());
        }
        if (JOIN_AGAIN.contains(error)) {
            id = error == Errors.UNKNOWN_MEMBER_ID ? "" : id;
            throw new BraidException(ErrorCode.FENCED, error.name());
        }
        if (error == Errors.TOPIC_AUTHORIZATION_FAILED || error == Errors.OFFSET_OUT_OF_RANGE) {
            check(team.whole() == null, "A good offset was refused", this, error);
            team.log().onOffsetRefused(cluster.trimmableWrites(), resumedAfter);
            throw new BraidException(ErrorCode.UNAVAILABLE, error.name());
        }
        check(error == Errors.NONE, "A good member was refused", this, error);
    }
}
