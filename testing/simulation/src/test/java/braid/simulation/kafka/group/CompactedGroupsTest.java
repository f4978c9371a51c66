package braid.simulation.kafka.group;

import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import braid.simulation.SimNode;
import braid.client.Skipped;
import braid.client.SkipOptions;
import braid.model.ErrorCode;
import org.jspecify.annotations.Nullable;
import java.util.List;
import java.time.Duration;
import braid.model.Partitioner;
import braid.model.Feed;
import braid.model.TopicPolicy;
import braid.model.TableRetention;
import braid.model.CompactionRules;
import static braid.model.CompactionRules.FOR_EVER;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.assertThat;
/** Groups that stand among the compacted records of a topic. */
final class CompactedGroupsTest extends KafkaGroupStory {
    private static final String PRICES = "prices";
    private static final TableRetention HISTORY = TableRetention.of(Duration.ofSeconds(4));
    private static final int PAST_HISTORY = 15;

    private Feed topic;

    @Test
    void aCompactedRecordCanBeSkippedAlsoFromTheGapBeforeIt() {
        startWith(new CompactionRules(FOR_EVER, FOR_EVER));
        write("a=1", "b=1", "bad=1", "b=2");
        pass(PAST_HISTORY);
        commit(PRICES, "", 1, 0);

        assertThatThrownBy(() -> world.await(cluster.operator.groups().skip(group, SkipOptions.offset(0, 1))))
                .hasMessageContaining("compacted away");
        assertRefused(ErrorCode.CONFLICT, () -> world.await(cluster.operator.groups().skip(group, SkipOptions.offset(0, 3))));
        Skipped skipped = world.await(cluster.operator.groups().skip(group, SkipOptions.offset(0, 2)));

        assertThat(skipped.change().keyText()).isEqualTo("bad");
        assertThat(starts(PRICES)).containsExactly(3L, 0L);
    }

    private void startWith(@Nullable CompactionRules rules) {
        start(3, SHARDS, 4, 1);
        topic = world.await(cluster.operator
                .admin()
                .keeping(new TopicPolicy(HISTORY, rules, List.of()))
                .createPinnedTable(PRICES, 2, Partitioner.ANY));
        connectAsJava();
    }

    /** Takes {@code key=value}, or a key alone for its tombstone. */
    private void write(String... records) {
        for (String record : records) {
            String[] parts = record.split("=", -1);
            var sent = new SimpleRecord(0, Utils.utf8(parts[0]), parts.length == 1 ? null : Utils.utf8(parts[1]));
            assertThat(world.await(kafka.producePlainly(SimNode.kafkaAddressOf(0), topic.name(), 0, sent)).errorCode()).isZero();
        }
    }
}
