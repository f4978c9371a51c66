package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.RangeMove;
import braid.config.NodeConfig.Moves;
import braid.model.Table;
import braid.simulation.ExpectedToFail;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster.Plan;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void aSearchByTimeIsToldOfAnExpiredCompactedRecordWhoseTimestampWasAhead() {
        startCluster();
        create("cleanup.policy=compact,delete", "retention.ms=40000");
        long due = nowMillis() + 600_000;
        writeAt(due, "a=1");
        pass(90);
        assertThat(fetch(0).errorCode()).isNotZero();
        writeAt(due + 1_000, "b=1");

        assertThat(seek(due).errorCode()).isNotZero();
        assertThat(seek(due + 1_000).offset()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, PAST_HISTORY})
    void aSearchByTimeIsToldOfSuchARecordAfterAMove(int secondsBeforeTheMove) {
        start(
                new Plan(
                        3,
                        1,
                        keeping(Duration.ofSeconds(HISTORY_SECONDS)),
                        SMALL.withMoves(new Moves(false, 20_000_000))),
                4,
                1);
        connect();
        create();
        long due = nowMillis() + 600_000;
        writeAt(due, "a=1");
        pass(secondsBeforeTheMove);
        RangeMoves.start(
                cluster, List.of(0), List.of(new RangeMove.Successor(0, Table.SLOTS_PER_SHARD, List.of(0, 1, 2))));
        await(() ->
                leaderOf(Catalog.SHARD).node().context().catalog().shardMap().range(0) == null);
        writeAt(due + 1, "b=1");

        assertThat(seek(due + 1).offset()).isEqualTo(1);
        assertThat(seek(due).errorCode()).isNotZero();
    }

    @ExpectedToFail
    void aSearchByTimeIsToldOfARemovedRecordThatWasOnlyALittleAhead() {
        startCluster(keeping(Duration.ofSeconds(80)));
        create();
        long due = nowMillis() + 1_000;
        writeAt(due, "a=1");
        pass(2);
        List.of(0, 1).forEach(shard -> save(keyIn(shard)));
        pass(160);
        assertThat(fetch(0).errorCode()).isNotZero();
        write("b=1");

        assertThat(seek(due).errorCode()).as(ExpectedToFail.SYMPTOM).isNotZero();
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
