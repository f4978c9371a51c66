package braid.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/** The ways in which simulated producers choose a key's partition. */
public enum StockHash {
    JAVA,
    LIBRDKAFKA,
    SARAMA,
    /** A program's own rule. */
    CUSTOM;

    public int partitionOf(String key, int partitions) {
        byte[] bytes = key.getBytes(UTF_8);
        return switch (this) {
            case JAVA -> Utils.toPositive(Utils.murmur2(bytes)) % partitions;
            case LIBRDKAFKA -> {
                CRC32 checksum = new CRC32();
                checksum.update(bytes);
                yield (int) (checksum.getValue() % partitions);
            }
            case SARAMA ->
                Math.abs(key.chars().reduce(0x811c9dc5, (sum, each) -> (sum ^ each) * 16_777_619) % partitions);
            case CUSTOM -> Math.floorMod(key.hashCode() / 7, partitions);
        };
    }
}
