package braid.kafka.connection;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.host.Loop;
import braid.kafka.Outages;
import braid.kafka.admin.TopicIds;
import braid.kafka.admin.Topics;
import braid.kafka.group.StoppedReaders;
import braid.kafka.produce.Outbox;
import braid.kafka.produce.ShardSpace;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Right.Level;
import braid.model.ShardMap;
import braid.model.Token;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.FindTopicName;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import braid.server.BatchSender;
import braid.server.Callers;
import braid.server.FrontendContext;
import braid.server.PlainSessions;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;

/** One identity's way into the cluster. Whatever a connection asks for, it asks through its caller. */
public final class Caller implements Callers.Caller {
    /** Longer than a failover, and shorter than a Kafka client waits for an answer. */
    public static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

    private static final int READER_BYTES = 512 << 10;

    /** A feed may be dropped, and another made with its name. A table is trusted until this node hears of a drop or a loss. */
    private static final long FEED_MICROS = 1_000_000;

    /** A longer name is not passed on, since a request can have thousands. */
    static final int MAX_NAME_CHARS = Limits.NAME_CHARS;

    private record Known(Feed feed, long at, long epoch, long drops) {}

    public final BraidClient client;
    public final Outbox outbox;
    public final PlainSessions sessions;
    public final ShardSpace rooms;
    public final Outages outages;
    public final StoppedReaders stoppedReaders;
    public final String owner;
    public final Token identity;

    private final FrontendContext context;
    private final Loop loop;
    private final BatchSender sender;
    private final String nodeAddress;
    private final Map<String, Known> topics = new HashMap<>();

    /** A token's rights never change, so a right that was granted is kept. */
    private final Set<String> writable = new HashSet<>();

    private final Map<Describe, CompletableFuture<Feed>> describing = new HashMap<>();

    public Caller(FrontendContext context, String token, Token identity) {
        this.context = context;
        this.owner = identity.owner();
        this.identity = identity;
        this.loop = context.loop();
        this.nodeAddress = context.nodeAddress();
        this.client = context.client(token).timeout(CALL_TIMEOUT).build();
        this.sender = new BatchSender(context, token);
        this.sessions = new PlainSessions(loop, sender);
        this.outbox = new Outbox(context, client);
        this.rooms = new ShardSpace(loop, client);
        this.stoppedReaders = new StoppedReaders(context, client);
        this.outages = new Outages(loop, this);
    }

    @Override
    public void close() {
        client.abort();
        sender.close();
    }

    /** For what a frontend does to a group that several tokens share. The node checks all else. */
    public boolean mayRead(String topic) {
        return identity.may(Level.READ, topic);
    }

    /** Finds the feed behind a topic's name or {@linkplain TopicIds alias}. */
    public CompletableFuture<Feed> topic(String name) {
        Known known = topics.get(name);
        long epoch = context.catalogEpoch();
        long drops = context.catalogDrops();
        if (known != null
                && known.epoch == epoch
                && known.drops == drops
                && context.current(known.feed).kafkaPartitions() <= known.feed.kafkaPartitions()
                && (known.feed.isTable() || loop.nowMicros() - known.at < FEED_MICROS)) {
            return CompletableFuture.completedFuture(known.feed);
        }
        topics.remove(name);
        return describe(name, false).thenApply(feed -> {
            if (!feed.hasTopic()) {
                throw new BraidException(ErrorCode.INVALID_ARGUMENT, feed.whyNoTopic());
            }
            topics.put(name, new Known(feed, loop.nowMicros(), epoch, drops));
            return feed;
        });
    }

    /** Returns a topic's name for the log, also if it was asked for by its id. */
    public String nameOf(String topic) {
        Known known = topics.get(topic);
        return known != null ? known.feed.name() : TopicIds.printable(topic);
    }

    private CompletableFuture<Feed> describe(Uuid id, boolean toWrite) {
        return client.call(new FindTopicName((int) id.getLeastSignificantBits()))
                .thenCompose(found -> describe(found.name(), toWrite))
                .thenCompose(feed -> TopicIds.of(feed).equals(id)
                        ? CompletableFuture.completedFuture(feed)
                        : Futures.refused(ErrorCode.NOT_FOUND, "No topic has the id " + id + "."));
    }

    public void forgetTopic(String name) {
        topics.remove(name);
    }

    /** Finds the feed behind a topic as the catalog's leader has it. */
    public CompletableFuture<Feed> freshTopic(String name) {
        return context.refreshCatalog().thenCompose(fresh -> {
            forgetTopic(name);
            return topic(name);
        });
    }

    /** Finds the feed behind a topic afresh, for answers that a client keeps. */
    public CompletableFuture<Feed> currentTopic(String name) {
        topics.computeIfPresent(name, (same, known) -> known.feed.isTable() ? known : null);
        return topic(name);
    }

    /** Finds the feed behind a topic that has this partition. */
    public CompletableFuture<Feed> topic(String name, int partition) {
        return topic(name).thenApply(feed -> {
            if (partition < 0 || partition >= Topics.partitionsOf(feed)) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND, "Topic " + feed.name() + " has no partition " + partition + ".");
            }
            return feed;
        });
    }

    /** Finds the feed behind a topic that has this partition, or refuses a caller that may not write it. */
    public CompletableFuture<Feed> topicToWrite(String name, int partition) {
        if (writable.contains(name)) {
            return topic(name, partition);
        }
        return describe(name, true).thenCompose(granted -> {
            writable.add(name);
            return topic(name, partition);
        });
    }

    public CompletableFuture<Offset> offset(Feed feed, int partition, Goal goal, long given) {
        return client.call(new FindOffset(feed.id(), partition, goal, given));
    }

    /** Reads through this node, which sends the pages of all streams together. */
    public CompletableFuture<Reader> read(Feed feed, int partition, long afterStamp) {
        return read(ReadOptions.feed(feed.name()), feed, partition, afterStamp);
    }

    public CompletableFuture<Reader> readUntilNow(Feed feed, int partition, long afterStamp) {
        return read(ReadOptions.feed(feed.name()).untilNow(), feed, partition, afterStamp);
    }

    private CompletableFuture<Reader> read(ReadOptions ofFeed, Feed feed, int partition, long afterStamp) {
        ReadOptions options = (feed.isPinned()
                        ? ofFeed.partition(partition)
                        : ofFeed.streams(partition).firstLayout())
                .from(Start.afterStamp(afterStamp))
                .via(nodeAddress)
                .bufferBytes(READER_BYTES);
        return client.openReader(options).thenApply(reader -> {
            if (reader.feed().identity() != feed.identity()) {
                reader.close();
                throw new BraidException(ErrorCode.CURSOR_FOREIGN, "The feed was dropped, and another has its name.");
            }
            return reader;
        });
    }

    /** All the partitions of a request share one call. */
    private CompletableFuture<Feed> describe(String name, boolean toWrite) {
        Describe request = new Describe(name, toWrite, 0);
        if (request.name().length() > MAX_NAME_CHARS) {
            return Futures.refused(ErrorCode.NOT_FOUND, "No topic has so long a name.");
        }
        CompletableFuture<Feed> answer = describing.get(request);
        if (answer == null) {
            Uuid id = TopicIds.idIn(name);
            answer = (id == null ? client.call(request).thenApply(Described::feed) : describe(id, toWrite))
                    .whenComplete((feed, why) -> describing.remove(request));
            if (!answer.isDone()) {
                describing.put(request, answer);
            }
        }
        return answer;
    }

    /** Returns whether the cluster has ever been restored, or recovered by force. */
    public boolean hasHeardOfALoss() {
        return context.recoveries() > 0;
    }

    public ShardMap shardMap() {
        return context.shardMap();
    }
}
