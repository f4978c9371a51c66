package braid.simulation;

import braid.model.Feed;
import braid.simulation.check.KafkaGroupLog;
import braid.simulation.check.TeamLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the {@linkplain SimKafkaMember members} of a Kafka group share.
 *
 * @param whole is there if the run keeps every change, so that the group must see them all
 * @param committed for each partition, the highest offset whose commit was acknowledged
 */
record KafkaTeam(
        String name, Feed feed, KafkaGroupLog log, @Nullable TeamLog whole, long[] committed, Client client) {
    /** Whose habits the members have. */
    enum Client {
        LIBRDKAFKA,
        /** Moves its offset between a partition's ends, and hides the errors of fetches. */
        SARAMA,
        /** Moves its offset too, and reports only the third refused join in a row. */
        KAFKA_GO,
        /** librdkafka with {@code group.protocol=consumer}. */
        CONSUMER_PROTOCOL
    }

    static KafkaTeam of(SimCluster cluster, Feed feed, boolean seesAll) {
        return new KafkaTeam(
                "kafka-team",
                feed,
                new KafkaGroupLog(cluster.history),
                seesAll ? cluster.history.team("kafka", feed.id()) : null,
                new long[feed.layouts().get(0).streams()],
                cluster.pick(List.of(Client.values())));
    }
}
