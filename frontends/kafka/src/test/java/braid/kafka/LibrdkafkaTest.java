package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LibrdkafkaTest {
    @ParameterizedTest
    @CsvSource({
        "librdkafka, 2.0.2, true",
        "confluent-kafka-go, 2.3.0, true",
        "ClickHouse, v25.3.1.1-stable, true",
        "karafka, 2.0.2, true",
        "zigrdkafka, 1, true",
        "org.muhkuh.lua-kafka, 1.0-librdkafka-2.3.0, true",
        "sarama, v1.45.0, false",
        "apache-kafka-java, 4.4.0, false",
        "'', '', false"
    })
    void isKnownByItsNameOrItsVersion(String software, String version, boolean isLibrdkafka) {
        assertThat(Librdkafka.isNamedBy(software, version)).isEqualTo(isLibrdkafka);
    }
}
