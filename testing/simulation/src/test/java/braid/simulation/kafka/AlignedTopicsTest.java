package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.model.Feed;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimKafkaClient;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A Kafka join by partition needs a key in the same partition of both topics. */
final class AlignedTopicsTest extends Story {
    private static final int SIZE = 7;

    private Admin admin;
    private SimKafkaClient client;

    @BeforeEach
    void startWithATableOfThatSize() {
        start(3, 12, 30_000, 1);
        admin = cluster.operator.admin();
        client = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        world.await(admin.createTable("payments", 100, "", SIZE));
    }

    @Test
    void aKeyHasTheSamePartitionInAllTopicsOfOneSize() {
        world.await(admin.createFeed("of-whole-shards", List.of("orders"), SIZE));
        world.await(admin.createTable("by-prefix", 100, "/", SIZE));
        world.await(admin.createTable("narrow", 3, "", SIZE));
        world.await(admin.createTable("wide", 50_000, "", SIZE));
        world.await(admin.createFeed("both", List.of("payments", "wide"), SIZE));

        List<Feed> topics = topicsOfThatSize();

        assertThat(topics).map(Feed::name).containsExactlyInAnyOrder("payments", "wide", "both");
        assertThat(placeKeysAlike(topics)).isTrue();
        assertThat(produceTo("by-prefix")).isEqualTo(Errors.INVALID_RECORD);
    }

    @ExpectedToFail
    void aKeyHasTheSamePartitionInAllTopicsOfOneSizeThoughAnUnusualOneCameFirst() {
        world.await(admin.createTable("by-prefix", 100, "/", 5));
        world.await(admin.createTable("usual", 100, "", 5));

        assertThat(placeKeysAlike(topicsOf(5))).as(ExpectedToFail.SYMPTOM).isTrue();
    }

    @Test
    void anUnalignedTopicIsOfferedOnceItIsAskedFor() {
        world.await(admin.unaligned().createFeed("at-once", List.of("orders"), SIZE));
        world.await(admin.createTable("later", 100, "/", SIZE));
        assertThat(topicsOfThatSize()).map(Feed::name).containsExactlyInAnyOrder("payments", "at-once");

        world.await(admin.allowUnaligned("later"));

        assertThat(topicsOfThatSize()).map(Feed::name).contains("later");
        assertThat(produceTo("later")).isEqualTo(Errors.NONE);
    }

    @Test
    void pinnedTablesAndTopicsOfAnotherSizeNeedNoAsking() {
        world.await(admin.createPinnedTable("pinned", SIZE));
        world.await(admin.createPinnedTable("pinned-five", 5));

        assertThat(topicsOfThatSize()).map(Feed::name).contains("pinned");
        assertThat(world.await(admin.createTable("five", 100, "/", 5)).hasTopic())
                .isTrue();
    }

    private static boolean placeKeysAlike(List<Feed> topics) {
        return IntStream.range(0, 200)
                .mapToObj(i -> Bytes.utf8("key/" + i))
                .allMatch(key -> topics.stream()
                                .map(topic -> partitionOf(key, topic))
                                .distinct()
                                .count()
                        == 1);
    }

    private List<Feed> topicsOfThatSize() {
        return topicsOf(SIZE);
    }

    private List<Feed> topicsOf(int size) {
        var request = new MetadataRequestData().setTopics(null);
        return world.await(client.call(client.anyNode(), request, 9, MetadataResponseData.class)).topics().stream()
                .filter(topic -> topic.partitions().size() == size)
                .map(topic -> world.await(cluster.operator.describe(topic.name())))
                .toList();
    }

    private Errors produceTo(String topic) {
        return Errors.forCode(
                world.await(client.producePlainly(topic, List.of("key"))).errorCode());
    }

    private static int partitionOf(Bytes key, Feed feed) {
        Table table = feed.tables().get(0);
        return feed.streamOf(PartitionIds.of(table.id(), table.partitionOf(key)), 0);
    }
}
