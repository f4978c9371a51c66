package braid.kafka;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.ReadProtocol.Describe;
import braid.server.Callers;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One identity's way into the cluster. Whatever a connection asks for, it asks through its caller. */
final class Caller implements Callers.Caller {
    /** A feed may be dropped, and another made with its name. A table is for good. */
    private static final long FEED_MICROS = 1_000_000;

    private record Known(Feed feed, long at) {}

    final BraidClient client;
    final Outbox outbox;
    final String owner;

    private final Loop loop;
    private final Map<String, Known> topics = new HashMap<>();

    /** A token's rights never change, so a right that was granted is kept. */
    private final Map<String, CompletableFuture<?>> rightsToWrite = new HashMap<>();

    Caller(Loop loop, BraidClient client, String owner) {
        this.owner = owner;
        this.loop = loop;
        this.client = client;
        this.outbox = new Outbox(loop, client);
    }

    @Override
    public void close() {
        client.abort();
    }

    /** Finds the feed behind a topic. */
    CompletableFuture<Feed> topic(String name) {
        Known known = topics.get(name);
        if (known != null && (known.feed.isTable() || loop.nowMicros() - known.at < FEED_MICROS)) {
            return CompletableFuture.completedFuture(known.feed);
        }
        topics.remove(name);
        return client.describe(name).thenApply(feed -> {
            if (!Topics.isTopic(feed)) {
                throw new BraidException(
                        ErrorCode.INVALID_ARGUMENT, "'" + name + "' is a prefix feed, which has no Kafka topic.");
            }
            topics.put(name, new Known(feed, loop.nowMicros()));
            return feed;
        });
    }

    /** Finds the feed behind a topic that has this partition. */
    CompletableFuture<Feed> topic(String name, int partition) {
        return topic(name).thenApply(feed -> {
            if (partition < 0 || partition >= Topics.partitionsOf(feed)) {
                throw new BraidException(ErrorCode.NOT_FOUND, "Topic " + name + " has no partition " + partition + ".");
            }
            return feed;
        });
    }

    /** Finds the feed behind a topic that has this partition, or refuses a caller that may not write it. */
    CompletableFuture<Feed> topicToWrite(String name, int partition) {
        CompletableFuture<?> right = rightsToWrite.get(name);
        if (right == null) {
            CompletableFuture<?> asked = client.call(new Describe(name, true, 0));
            rightsToWrite.put(name, asked);
            var unused = asked.exceptionally(refused -> {
                rightsToWrite.remove(name, asked);
                return null;
            });
            right = asked;
        }
        return right.thenCompose(granted -> topic(name, partition));
    }

    CompletableFuture<Offset> offset(Feed feed, int partition, Goal goal, long given) {
        return client.call(new FindOffset(feed.id(), partition, goal, given));
    }
}
