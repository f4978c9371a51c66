package braid.kafka;

import braid.host.Loop;
import braid.model.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one connection fetches. A fetch works only on those that are not {@linkplain AskedPartition quiet}, also for a client
 * that names them all each time. One that opens a session of Kafka's protocol sends and gets only what has changed.
 *
 * <p>A session ends with its connection, so it needs no cache, eviction or check of ownership. A client that finds it gone opens another.
 */
final class FetchSession {
    private static final int PARTITION_BYTES = 400;
    private static final int FIRST_VERSION_WITH_IDS = 13;

    private final Loop loop;
    private final Map<TopicPartition, AskedPartition> partitions = new LinkedHashMap<>();

    /** Those that are not quiet. */
    private final Set<AskedPartition> due = new LinkedHashSet<>();

    /** With the number of quiet partitions that depend on each. */
    private final Map<ShardWatch, Integer> watches = new LinkedHashMap<>();

    /** Those of the present request in its order, unless it is incremental. */
    private @Nullable List<AskedPartition> named;

    private @Nullable Consumer<AskedPartition> waitingFetch;
    private ShardMap shards = ShardMap.NONE;
    private int id = FetchMetadata.INVALID_SESSION_ID;
    private int nextEpoch;
    private boolean usesIds;
    private long requests;
    private long askedAt;
    private long answeredAt;
    private long resumedAt;
    private long bytes;

    FetchSession(Loop loop) {
        this.loop = loop;
    }

    /** Returns the number of the present request, from 1. */
    long request() {
        return requests;
    }

    /** Returns when the present fetch arrived. */
    long askedAt() {
        return askedAt;
    }

    /** Returns when the consumer came back from its last rest. */
    long resumedAt() {
        return resumedAt;
    }

    boolean isWaiting() {
        return waitingFetch != null;
    }

    boolean isInUse() {
        return isWaiting() || loop.nowMicros() - answeredAt < Partition.IDLE_MICROS;
    }

    /** Begins, changes or ends the session as a request says, or returns why it cannot. */
    Errors update(Call<FetchRequestData> call) {
        FetchRequestData request = call.request();
        call.requireFew(request.topics(), FetchTopic::partitions);
        Errors error = follow(request, call.version() >= FIRST_VERSION_WITH_IDS);
        if (error != Errors.NONE) {
            return error;
        }
        askedAt = loop.nowMicros();
        resumedAt = askedAt - answeredAt >= FetchPosition.REST_MICROS ? askedAt : resumedAt;
        List<AskedPartition> inRequest = add(request.topics());
        named = isIncremental(request) ? null : inRequest;
        if (named == null) {
            request.forgottenTopicsData().forEach(this::forget);
        } else if (partitions.size() > inRequest.size()) {
            removeAll(partitions.values().stream()
                    .filter(each -> each.namedIn != requests)
                    .toList());
        }
        call.requireFew(partitions.keySet());
        call.connection().onFetchSession(bytes);
        ShardMap present = call.broker().context.shardMap();
        if (!present.equals(shards)) {
            shards = present;
            partitions.values().forEach(AskedPartition::wake);
        }
        return Errors.NONE;
    }

    /** Returns the partitions that a fetch must look at, and until its answer hands it those that wake. The shards are asked about the rest. */
    List<AskedPartition> begin(Consumer<AskedPartition> onWoken) {
        List<AskedPartition> now = named == null
                ? List.copyOf(due)
                : named.stream().filter(each -> !each.isQuiet()).toList();
        waitingFetch = onWoken;
        List.copyOf(watches.keySet()).forEach(watch -> {
            var unused = ask(watch);
        });
        return now;
    }

    /** Completes once the quiet partitions' shards have answered, but for those that have been silent for so long. */
    CompletableFuture<Void> confirmation(long overdueMicros) {
        return CompletableFuture.allOf(List.copyOf(watches.keySet()).stream()
                .filter(watch -> !isConfirmedBy(watch) && !watch.questions.isOverdue(overdueMicros))
                .map(this::ask)
                .toArray(CompletableFuture<?>[]::new));
    }

    boolean isConfirmedBy(ShardWatch watch) {
        return watch.questions.covers(askedAt, false) && watch.questions.covers(resumedAt, true);
    }

    /** Wakes the partitions whose last answers may not stand. */
    void wakeUnconfirmed() {
        if (!watches.keySet().stream().allMatch(this::isConfirmedBy)) {
            partitions.values().stream().filter(each -> !each.isVouchedFor()).forEach(AskedPartition::wake);
        }
    }

    void onAnswered() {
        waitingFetch = null;
        answeredAt = loop.nowMicros();
    }

    /** Returns the present fetch's reply, given the partitions that have news. */
    FetchResponseData replyWith(List<AskedPartition> news) {
        Map<String, FetchableTopicResponse> topics = new LinkedHashMap<>();
        for (AskedPartition each : named == null ? news : named) {
            topics.computeIfAbsent(each.name.topic(), FetchSession::replyFor)
                    .partitions()
                    .add(each.answer());
        }
        return new FetchResponseData().setSessionId(id).setResponses(new ArrayList<>(topics.values()));
    }

    void onQuiet(AskedPartition partition, Collection<ShardWatch> watchedBy) {
        due.remove(partition);
        watchedBy.forEach(watch -> watches.merge(watch, 1, Integer::sum));
    }

    void onWoken(AskedPartition partition, Collection<ShardWatch> watchedBy) {
        due.add(partition);
        watchedBy.forEach(watch -> watches.computeIfPresent(watch, (same, count) -> count == 1 ? null : count - 1));
        if (waitingFetch != null) {
            waitingFetch.accept(partition);
        }
    }

    void close() {
        waitingFetch = null;
        removeAll(List.copyOf(partitions.values()));
    }

    private static boolean isIncremental(FetchRequestData request) {
        return request.sessionEpoch() != FetchMetadata.INITIAL_EPOCH
                && request.sessionEpoch() != FetchMetadata.FINAL_EPOCH;
    }

    private static FetchableTopicResponse replyFor(String topic) {
        Uuid id = TopicIds.idIn(topic);
        return new FetchableTopicResponse().setTopic(topic).setTopicId(id == null ? Uuid.ZERO_UUID : id);
    }

    private Errors follow(FetchRequestData request, boolean hasIds) {
        if (!isIncremental(request)) {
            usesIds = hasIds;
            id = request.sessionEpoch() == FetchMetadata.FINAL_EPOCH
                    ? FetchMetadata.INVALID_SESSION_ID
                    : 1 + loop.random().nextInt(Integer.MAX_VALUE);
        } else if (id == FetchMetadata.INVALID_SESSION_ID || request.sessionId() != id) {
            return Errors.FETCH_SESSION_ID_NOT_FOUND;
        } else if (request.sessionEpoch() != nextEpoch) {
            return Errors.INVALID_FETCH_SESSION_EPOCH;
        } else if (hasIds != usesIds) {
            return Errors.FETCH_SESSION_TOPIC_ID_ERROR;
        }
        nextEpoch = FetchMetadata.nextEpoch(request.sessionEpoch());
        return Errors.NONE;
    }

    /** Returns the partitions that a request names, each once. */
    private List<AskedPartition> add(List<FetchTopic> topics) {
        requests++;
        List<AskedPartition> inRequest = new ArrayList<>();
        for (FetchTopic topic : topics) {
            String name = TopicIds.nameOrAlias(topic.topic(), topic.topicId());
            for (FetchPartition asked : topic.partitions()) {
                AskedPartition partition =
                        partitions.computeIfAbsent(new TopicPartition(name, asked.partition()), this::newPartition);
                partition.onNamed(asked, askedAt);
                if (partition.namedIn != requests) {
                    partition.namedIn = requests;
                    inRequest.add(partition);
                }
            }
        }
        return inRequest;
    }

    private AskedPartition newPartition(TopicPartition name) {
        AskedPartition partition = new AskedPartition(this, name);
        due.add(partition);
        bytes += bytesOf(name);
        return partition;
    }

    private void forget(ForgottenTopic topic) {
        String name = TopicIds.nameOrAlias(topic.topic(), topic.topicId());
        removeAll(topic.partitions().stream()
                .distinct()
                .map(partition -> partitions.get(new TopicPartition(name, partition)))
                .filter(Objects::nonNull)
                .toList());
    }

    private void removeAll(List<AskedPartition> gone) {
        for (AskedPartition partition : gone) {
            partition.wake();
            due.remove(partition);
            partitions.remove(partition.name);
            bytes -= bytesOf(partition.name);
        }
    }

    private static long bytesOf(TopicPartition name) {
        return PARTITION_BYTES + (long) name.topic().length();
    }

    private CompletableFuture<Void> ask(ShardWatch watch) {
        return watch.questions.askSince(askedAt, !watch.questions.covers(resumedAt, true));
    }
}
