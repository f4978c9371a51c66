/**
 * What a node does so that its Kafka frontend can show feeds as topics. The {@code TopicService} answers the frontend,
 * and knows nothing of Kafka's wire format.
 *
 * <p>May use: protocol, catalog, history, partition, peer, proxy, shard, shard.write, topic.broker, topic.offset,
 * topic.producer.
 */
@NullMarked
package braid.topic;

import org.jspecify.annotations.NullMarked;
