package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.SkipOptions;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A Kafka group has skipped the record at offset 1 of its first partition. No client is told that it resumes there while it does not. */
final class KafkaSkipsTest extends KafkaGroupStory {
    @Test
    void aResetToTheSkippedRecordIsRefusedAndThatOfOtherPartitionsIsStored() {
        begin();
        commit(TOPIC, "", 1, 2);
        skip();

        assertThat(tryCommit(TOPIC, "", 1, 0)).containsExactly(Errors.OFFSET_OUT_OF_RANGE, Errors.NONE);
        assertThat(starts(TOPIC)).containsExactly(2L, 0L);
        commit(TOPIC, "", 0, 0);
        assertThat(starts(TOPIC)).containsExactly(0L, 0L);
    }

    @Test
    void kafkaJsMovesItsGroupBackToTheSkippedRecord() {
        begin();
        assignor = "RoundRobinAssigner";
        join();
        commit(TOPIC, "", 1, 2);
        skip();

        commit(TOPIC, "", 1, 0);

        assertThat(starts(TOPIC)).containsExactly(1L, 0L);
        assertThat(world.await(cluster.operator.groups().show(group)).skips()).isEmpty();
    }

    private void begin() {
        start(3, SHARDS, 20, 2);
        save(6, number -> keyOfStream(number % 2));
        connectAsJava();
    }

    private void skip() {
        world.await(cluster.operator.groups().skip(group, SkipOptions.offset(0, 1)));
        assertThat(starts(TOPIC)).containsExactly(2L, 2L);
        await(() -> !tryCommit(TOPIC, "", 2, 2).contains(Errors.NOT_COORDINATOR)); // It reads the group anew.
    }
}
