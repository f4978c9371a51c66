package braid.shard;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;
import org.junit.jupiter.api.Test;

class LanesTest {
    private static final long HOUR = Stamps.ofMillis(3_600_000);

    private Lanes lanes = new Lanes(new Lanes.Saved(0, List.of()));

    @Test
    void aRepeatGetsTheFirstAnswerAlsoAfterACheckpoint() {
        offer(batch(1, 0, 1), 10);
        offer(batch(1, 0, 2), 11);
        lanes = new Lanes(Records.decode(Lanes.Saved.class, Records.encode(Lanes.Saved.class, lanes.save())));
        Ack again = offer(batch(1, 0, 1), 12);
        assertThat(again.stamp()).isEqualTo(10);
        assertThat(again.sequences()).containsExactly(10);
    }

    @Test
    void aGapIsRefusedAndTheLaneGoesOnOnceItIsFilled() {
        assertThat(offer(batch(1, 0, 2), 9).failure().code()).isEqualTo(ErrorCode.OUT_OF_ORDER);
        offer(batch(1, 0, 1), 10);
        assertThat(offer(batch(1, 0, 3), 11).failure().code()).isEqualTo(ErrorCode.OUT_OF_ORDER);
        assertThat(offer(batch(1, 0, 2), 12).stamp()).isEqualTo(12);
        assertThat(offer(batch(1, 0, 3), 13).stamp()).isEqualTo(13);
    }

    @Test
    void aForgottenWriterGetsAnErrorEvenForItsFirstBatch() {
        offer(batch(1, 0, 1), 10);
        for (int lane = 2; lane < 300; lane++) {
            assertThat(offer(batch(lane, 2 * HOUR, 1), 2 * HOUR + lane).failure())
                    .isNull();
        }
        assertThat(offer(batch(1, 0, 1), 3 * HOUR).failure().code()).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    @Test
    void aSparseLaneMaySkipButNotGoBackOrReuseANumber() {
        assertThat(offer(new Batch(0, 1, 0, 5, 0, Bytes.utf8("a"), true), 10).failure())
                .isNull();
        assertThat(offer(new Batch(0, 1, 0, 3, 0, Bytes.utf8("a"), true), 11)
                        .failure()
                        .code())
                .isEqualTo(ErrorCode.CONFLICT);
        assertThat(offer(new Batch(0, 1, 0, 5, 0, Bytes.utf8("b"), true), 12)
                        .failure()
                        .code())
                .isEqualTo(ErrorCode.CONFLICT);
    }

    @Test
    void aCheckpointStaysSmallAndNothingIsSavedTwiceForIt() {
        for (int lane = 1; lane <= 100; lane++) {
            lanes.save(batch(lane, 0, 1), lane, new long[100_000]);
        }
        assertThat(Records.encode(Lanes.Saved.class, lanes.save()).length()).isLessThan(2 << 20);
        assertThat(offer(batch(1, 0, 1), 200).failure().code()).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
        assertThat(offer(batch(1, 0, 2), 201).stamp()).isEqualTo(201);
        assertThat(offer(batch(100, 0, 1), 202).stamp()).isEqualTo(100);
    }

    private Ack offer(Batch batch, long stamp) {
        Ack answer = lanes.answerWithoutSaving(batch);
        return answer != null ? answer : lanes.save(batch, stamp, new long[] {stamp});
    }

    private static Batch batch(long lane, long since, long number) {
        return new Batch(0, lane, since, number, 0, Bytes.utf8("changes " + number));
    }
}
