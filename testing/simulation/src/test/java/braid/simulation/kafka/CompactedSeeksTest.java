package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.ExpectedToFail;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** Finding one's place among a topic's compacted records. */
final class CompactedSeeksTest extends TopicStory {
    @Test
    void aSearchByTimeFindsCompactedRecordsWhoseTimestampsWereAhead() {
        startCluster();
        create("cleanup.policy=compact");
        long due = nowMillis() + 600_000;
        writeAt(due, "a=1");
        writeAt(due + 2, "b=1");
        writeAt(due + 1, "c=1");
        pass(PAST_HISTORY);
        writeAt(due + 2, "d=1");

        assertThat(LongStream.of(due, due + 1, due + 2, due + 3, ListOffsetsRequest.MAX_TIMESTAMP)
                        .map(time -> seek(time).offset()))
                .containsExactly(0L, 1L, 1L, -1L, 1L);
        writeAt(due + 3, "e=1");
        assertThat(LongStream.of(due + 3, ListOffsetsRequest.MAX_TIMESTAMP)
                        .map(time -> seek(time).offset()))
                .containsExactly(4L, 4L);
    }

    @Test
    void aSearchForALaterTimeReadsNoValues() {
        startCluster();
        create("cleanup.policy=compact");
        write("a=1", "b=1");
        pass(PAST_HISTORY);
        long later = nowMillis();
        write("c=1");

        assertThat(seek(later).offset()).isEqualTo(2);
        assertThat(sum(node -> node.counter("snapshot_rows_total"))).isZero();
    }

    @Test
    void onlyAClientThatMovesPastABatchWithoutRecordsIsSentOne() {
        startCluster();
        create("retention.ms=-1");
        write("a=1");
        assertThat(world.await(kafka.produceWithoutKey(TOPIC)).errorCode()).isZero();
        alter("cleanup.policy=compact", "retention.ms");
        pass(PAST_HISTORY);
        assertThat(readFromTheBeginning()).isEqualTo(all(0));

        kafka.introduceAs("");
        kafka.close();
        long asked = world.nowMicros();
        assertThat(FetchResponse.recordsSize(fetch(1))).isZero();

        assertThat(world.nowMicros() - asked).isGreaterThanOrEqualTo(500_000);
    }

    @Test
    void aSearchByTimeIsToldOfACompactedRecordThatHasExpired() {
        startCluster();
        create("cleanup.policy=compact,delete", "retention.ms=40000");
        long before = nowMillis();
        write("a=1");
        pass(60);
        long between = nowMillis();
        write("b=1");
        pass(30);

        assertThat(seek(before).errorCode()).isNotZero();
        assertThat(seek(between).offset()).isEqualTo(1);
    }

    @ExpectedToFail
    void aSearchByTimeIsToldOfARemovedRecordWhoseTimestampWasDaysAhead() {
        assertThat(searchForARemovedRecord(3 * 86_400_000).errorCode())
                .as(ExpectedToFail.SYMPTOM)
                .isNotZero();
    }

    @Test
    void aSearchByTimeIsToldOfARemovedRecordWhoseTimestampWasAhead() {
        assertThat(searchForARemovedRecord(600_000).errorCode()).isNotZero();
    }

    private ListOffsetsPartitionResponse searchForARemovedRecord(long leadMillis) {
        startCluster();
        create();
        long due = nowMillis() + leadMillis;
        writeAt(due, "a=1");
        assertThat(seek(due).offset()).isZero();
        pass(PAST_HISTORY);
        writeAt(due + 1, "b=1");

        assertThat(seek(due + 1).offset()).isEqualTo(1);
        return seek(due);
    }
}
