package braid.kafka.connection;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.kafka.Broker;
import braid.kafka.KafkaErrors;
import braid.kafka.group.StoredGroup;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Right.Level;
import braid.protocol.KafkaChecks.Delivered;
import braid.protocol.KafkaChecks.FindDelivered;
import braid.server.ClientPresence;
import braid.server.FrontendContext;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.Errors;

/** One request, and where it came from. */
public record Call<Q>(Broker broker, KafkaConnection connection, Head head, Q request) {
    /** Twice the partitions of the largest topic. */
    private static final int MAX_PARTITIONS = 2 * Limits.STREAMS;

    /** A node whose budget has this much takes twice as many. It can follow no more for all its consumers. */
    private static final long AMPLE_BYTES = 120 << 20;

    /** Ends the connection if the request names too many topics or groups. */
    public void requireFew(Collection<?> names) {
        requireFew(names, name -> List.of());
    }

    /** Ends the connection if the request names too many partitions, since each may cost a call to the cluster. */
    public <T> void requireFew(Collection<T> topics, Function<T, Collection<?>> partitions) {
        long named = 0;
        for (T topic : topics) {
            named += Math.max(1, partitions.apply(topic).size());
        }
        int most = broker.budget.ampleLimit() >= AMPLE_BYTES ? 2 * MAX_PARTITIONS : MAX_PARTITIONS;
        if (named > most) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE,
                    "A request may name %d partitions, topics or groups, not %d. Divide them among more clients."
                            .formatted(most, named));
        }
    }

    public <R> Call<R> with(R other) {
        return new Call<>(broker, connection, head, other);
    }

    public FrontendContext context() {
        return broker.context;
    }

    public Loop loop() {
        return broker.loop;
    }

    /** Returns the consumer group of this name, if this frontend coordinates it and the caller may make this request of it. */
    public CompletableFuture<StoredGroup> group(String name) {
        return broker.coordinator
                .find(caller(), name)
                .exceptionallyCompose(
                        failure -> Futures.isRefusal(failure, ErrorCode.FORBIDDEN) && isAllowedOfAnyGroup()
                                ? broker.coordinator.findAny(name)
                                : CompletableFuture.failedFuture(failure));
    }

    /** Returns the client with which to read a group's record. Any right on all names lets a token see every group. */
    public BraidClient groupReader() {
        return caller().identity.mayEverywhere(Level.SEE) ? broker.own.client : caller().client;
    }

    /** No right lets a token be a member of another owner's group. */
    private boolean isAllowedOfAnyGroup() {
        boolean looks =
                request instanceof DescribeGroupsRequestData || request instanceof ConsumerGroupDescribeRequestData;
        boolean manages = request instanceof DeleteGroupsRequestData
                || request instanceof OffsetDeleteRequestData
                || (request instanceof OffsetCommitRequestData commit && commit.generationIdOrMemberEpoch() < 0);
        return (looks || manages) && caller().identity.mayEverywhere(manages ? Level.ADMIN : Level.SEE);
    }

    public Caller caller() {
        return connection.login.caller();
    }

    /** Returns a number for the client that is the same on every node and connection. */
    public long client() {
        return connection.clientOf(head);
    }

    public CompletableFuture<Delivered> delivered(Feed feed, int partition) {
        return caller().client.call(new FindDelivered(feed.id(), partition, client()));
    }

    /** Answers with a consumer group, or with a refusal if this frontend cannot have it. */
    public <R> CompletableFuture<R> withGroup(
            String name, Function<StoredGroup, CompletableFuture<R>> answer, Function<Errors, R> refuse) {
        return KafkaErrors.orElse(group(name).thenCompose(answer), why -> {
            if (!why.isRetryable() && why.code() != ErrorCode.FENCED) {
                complain("cannot use group '" + name + "': " + why.getMessage());
            }
            return refuse.apply(KafkaErrors.ofGroup(why));
        });
    }

    /** Completes if the client still waits for the answer, so that a change cannot land behind its later ones. */
    public CompletableFuture<Void> awaited() {
        return ClientPresence.confirm(broker.context, connection::isOpen);
    }

    /** Does as {@link #withGroup}, for a change of offsets. */
    public <R> CompletableFuture<R> changingGroup(
            String name, Function<StoredGroup, CompletableFuture<R>> answer, Function<Errors, R> refuse) {
        return withGroup(name, stored -> awaited().thenCompose(waits -> answer.apply(stored)), refuse);
    }

    public boolean isFromJava() {
        return connection.software.equals("apache-kafka-java");
    }

    public boolean isFromLibrdkafka() {
        return connection.isLibrdkafka;
    }

    /** Programs can give librdkafka any name, but not none. */
    public boolean mayBeFromLibrdkafka() {
        return !connection.software.isEmpty() && !isFromJava();
    }

    /** Whether this is one of the clients with which MirrorMaker copies topics. It adds their role to their ids. */
    public boolean isFromMirrorMaker() {
        return head.clientId().contains("|replication-");
    }

    /** Whether this is the consumer with which Kafka Streams reads its changelogs. */
    public boolean restoresAStore() {
        return head.clientId().endsWith("-restore-consumer");
    }

    /** Whether this is the consumer with which Kafka Streams reads its global stores. */
    public boolean readsAGlobalStore() {
        return head.clientId().endsWith("-global-consumer");
    }

    public short version() {
        return head.version();
    }

    /** Logs the reason for a refusal that the client will see only as a number. */
    public void complain(String what) {
        broker.complaints.log(connection, "(" + head.clientId() + ") " + what);
    }
}
