package braid.simulation.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaClient;
import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;

/** kafka-go sends a program's commit only within a generation, which it begins once it has been told its offsets. */
final class ExpiredKafkaGoTest extends KafkaGroupStory {
    @ExpectedToFail
    void aMemberWhoseOffsetHasExpiredGetsAsFarAsTheCommitThatItsProgramWaitsIn() {
        start(new Plan(3, SHARDS, keeping(Duration.ofSeconds(10)), SMALL), 20, 2);
        connect();
        kafka = new SimKafkaClient(cluster, world.host("shop (github.com/segmentio/kafka-go)"));
        join();
        save(2, this::keyOfStream);
        save(2, this::keyOfStream);
        commit(TOPIC, "", 1, 1);
        pass(60);

        join();

        assertThat(fetch(TOPIC).topics().get(0).partitions())
                .extracting(answer -> Errors.forCode(answer.errorCode()))
                .as(ExpectedToFail.SYMPTOM)
                .containsOnly(Errors.NONE);
    }
}
