package braid.simulation.kafka.group;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimWriter;
import java.time.Duration;
import java.util.List;

/** Where a Kafka group without a declared start begins at the wrong place. {@link DeclaredStartsTest} has the remedies. */
final class UndeclaredStartsTest extends KafkaGroupStory {
    @ExpectedToFail
    void groupAtTheLatestGetsNoOlderRecordsOfAQuietPartitionAtARebalance() {
        start(3, SHARDS, 20, 2);
        save(2, this::keyOfStream);
        connect();
        join();
        assertThat(starts(TOPIC)).containsExactly(NO_OFFSET, NO_OFFSET);
        save(keyOfStream(0));
        commit(TOPIC, "", 2);

        join();

        assertThat(starts(TOPIC).get(1)).as(SYMPTOM).isIn(NO_OFFSET, 1L);
    }

    @ExpectedToFail
    void topicThatARestoreHasTakenFromAGroupIsNotTakenForNewHoweverLateItComesBack() {
        start(new Plan(3, SHARDS, keeping(Duration.ofMinutes(5)), SMALL), 20, 2);
        world.await(cluster.operator.admin().createFeed(ADDED, List.of("orders"), 2));
        save(2, this::keyOfStream);
        connectAsJava();
        commit(TOPIC, "", 1, 1);
        var copies = backUp();
        connectAsJava();
        commit(ADDED, "", 1, 1);
        restore(copies, Duration.ZERO);
        writer = new SimWriter(cluster);
        world.await(cluster.operator.groups().resume(group));
        world.await(cluster.operator.admin().acceptNewGroups());
        connectAsJava();
        join();
        pass(310);
        save(2, this::keyOfStream);
        commit(TOPIC, "", -1, -1);

        join(TOPIC, ADDED);

        assertThat(starts(ADDED)).as(SYMPTOM).doesNotContain(NO_OFFSET);
    }
}
