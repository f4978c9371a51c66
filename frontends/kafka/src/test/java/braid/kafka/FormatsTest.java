package braid.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.model.KafkaFormat.Compression;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How records reach a consumer: their compression, and Braid's headers. */
class FormatsTest extends ClusterFixture {
    private static final String JAVA = "apache-kafka-java";

    /** Some values are noise, and longer than a block of LZ4. */
    @ParameterizedTest
    @CsvSource({"AUTO, lz4", "GZIP, gzip", "LZ4, lz4", "ZSTD, zstd"})
    void stockClientsReadWhatIsCompressed(Compression setting, String codec) throws Exception {
        String topic = "packed-" + setting;
        List<String> values = fill(topic, setting);

        assertThat(cluster.readAll(topic)).map(ConsumerRecord::value).isEqualTo(values);
        Finished kcat = Finished.run(Programs.kcat(
                "-b", cluster.servers(), "-C", "-t", topic, "-e", "-q", "-f", "%S\n", "-X", "check.crcs=true"));
        assertThat(kcat.output().lines().map(Integer::valueOf))
                .isEqualTo(values.stream().map(String::length).toList());
        assertThat(codecsOf(topic, JAVA, 12)).contains(codec).isSubsetOf(codec, "none");
    }

    @ParameterizedTest
    @CsvSource({"AUTO, other, 12", "NONE, " + JAVA + ", 12", "ZSTD, " + JAVA + ", 9"})
    void aConsumerThatMayLackTheCodecGetsPlainBatches(Compression setting, String software, int version)
            throws Exception {
        String topic = "plain-" + setting;
        fill(topic, setting);
        assertThat(codecsOf(topic, JAVA, 12)).isNotEmpty();

        assertThat(codecsOf(topic, software, version)).containsExactly("none");
    }

    @Test
    void braidsHeadersReplaceThoseThatWerePassedOnAndAFeedCanGoWithout() throws Exception {
        cluster.createTable("copied", 1);
        var admin = cluster.braid.admin();
        cluster.braid.await(admin.createFeed("bare", List.of("copied"), 1));
        cluster.braid.await(admin.setKafkaFormat("bare", null, false));
        List<Header> passedOn = List.of(
                new RecordHeader("braid.table", "first".getBytes(UTF_8)),
                new RecordHeader("braid.sequence", null),
                new RecordHeader("own", null));
        try (var producer = cluster.producer()) {
            producer.send(new ProducerRecord<>("copied", null, "key", "value", passedOn))
                    .get();
        }

        var withHeaders = cluster.readAll("copied").get(0).headers();
        assertThat(withHeaders)
                .map(Header::key)
                .containsExactly("own", "braid.table", "braid.partition", "braid.sequence");
        assertThat(withHeaders.lastHeader("own").value()).isNull();
        assertThat(withHeaders.lastHeader("braid.table").value())
                .asString(UTF_8)
                .isEqualTo("copied");
        assertThat(cluster.readAll("bare").get(0).headers()).containsExactlyElementsOf(passedOn);
    }

    private List<String> fill(String topic, Compression setting) {
        cluster.createTable(topic, 1);
        cluster.braid.await(cluster.braid.admin().setKafkaFormat(topic, setting, null));
        Random random = new Random(1);
        List<String> values = new ArrayList<>();
        IntStream.range(0, 2_000)
                .forEach(i -> values.add("order " + i + " is paid. ".repeat(i == 1_000 ? 30_000 : 10)));
        StringBuilder noise = new StringBuilder();
        random.ints(70_000, '!', '~').forEach(noise::appendCodePoint);
        values.add(noise + "and then a long silence".repeat(5_000));
        for (String value : values) {
            var unused = cluster.braid.writer().put(topic, "key", value);
        }
        cluster.braid.await(cluster.braid.writer().flush());
        return values;
    }

    /** Returns those of the batches in the first answer that has any. */
    private Set<String> codecsOf(String topic, String software, int version) throws IOException {
        var asked = new FetchTopic()
                .setTopic(topic)
                .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(1 << 20)));
        var fetch =
                new FetchRequestData().setMaxWaitMs(5_000).setMinBytes(200_000).setTopics(List.of(asked));
        Set<String> codecs = new HashSet<>();
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            wire.call(
                    new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1"), 3);
            while (codecs.isEmpty()) {
                var reply = (FetchResponseData) wire.call(fetch, version);
                FetchResponse.recordsOrFail(
                                reply.responses().get(0).partitions().get(0))
                        .batches()
                        .forEach(batch -> codecs.add(batch.compressionType().name));
            }
        }
        return codecs;
    }
}
