package braid.shard.session;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProducerStatesTest {
    private static final long HOUR = Stamps.ofMillis(3_600_000);

    private ProducerStates sessions = new ProducerStates(ProducerStates.Saved.NONE);

    @Test
    void aRepeatGetsTheFirstAnswerAlsoAfterACheckpoint() {
        offer(batch(1, 0, 1), 10);
        offer(batch(1, 0, 2), 11);
        sessions = new ProducerStates(Records.decode(
                ProducerStates.Saved.class, Records.encode(ProducerStates.Saved.class, sessions.toCheckpoint())));
        Ack again = offer(batch(1, 0, 1), 12);
        assertThat(again.stamp()).isEqualTo(10);
        assertThat(again.sequences()).containsExactly(10);
    }

    @Test
    void aGapIsRefusedAndTheSessionGoesOnOnceItIsFilled() {
        assertThat(offer(batch(1, 0, 2), 9).failure().code()).isEqualTo(ErrorCode.OUT_OF_ORDER);
        offer(batch(1, 0, 1), 10);
        assertThat(offer(batch(1, 0, 3), 11).failure().code()).isEqualTo(ErrorCode.OUT_OF_ORDER);
        assertThat(offer(batch(1, 0, 2), 12).stamp()).isEqualTo(12);
        assertThat(offer(batch(1, 0, 3), 13).stamp()).isEqualTo(13);
    }

    @Test
    void aForgottenWriterGetsAnErrorEvenForItsFirstBatch() {
        offer(batch(1, 0, 1), 10);
        for (int session = 2; session < 300; session++) {
            assertThat(offer(batch(session, 2 * HOUR, 1), 2 * HOUR + session).failure())
                    .isNull();
        }
        assertThat(offer(batch(1, 0, 1), 3 * HOUR).failure().code()).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    @Test
    void theSessionThatWasUsedLeastRecentlyIsForgottenFirst() {
        for (int session = 1; session <= 256; session++) {
            offer(batch(session, 0, 1), session);
        }
        offer(batch(1, 0, 1), 300);
        offer(batch(999, HOUR, 1), 2 * HOUR);
        assertThat(offer(batch(1, 0, 1), 3 * HOUR).stamp()).isEqualTo(1);
        assertThat(offer(batch(2, 0, 1), 3 * HOUR).failure().code()).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
        assertThat(offer(batch(3, 0, 1), 3 * HOUR).stamp()).isEqualTo(3);
    }

    @Test
    void receiptsLastUntilTheWriterHasThemWhateverTheirSizes() {
        Random random = new Random(1);
        Map<Long, long[]> owed = new HashMap<>();
        long acknowledged = 0;
        for (long number = 1; number < 2000; number++) {
            acknowledged = Math.min(number - 1, acknowledged + (random.nextInt(4) == 0 ? random.nextInt(9) : 0));
            long[] sequences = random.longs(1 + random.nextInt(random.nextInt(20) == 0 ? 500 : 3))
                    .toArray();
            save(new Batch(0, 1, 0, number, acknowledged, Bytes.utf8("changes " + number), false), number, sequences);
            owed.put(number, sequences);
            for (long repeat = acknowledged + 1; repeat <= number; repeat++) {
                assertThat(offer(batch(1, 0, repeat), 0).sequences()).isEqualTo(owed.get(repeat));
            }
        }
        assertThat(offer(batch(1, 0, acknowledged), 0).failure().code()).isEqualTo(ErrorCode.OUT_OF_ORDER);
    }

    @Test
    void aSparseSessionMaySkipButNotGoBackOrReuseANumber() {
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
        for (int session = 1; session <= 100; session++) {
            save(batch(session, 0, 1), session, new long[100_000]);
        }
        sessions.limitReceipts();
        assertThat(Records.encode(ProducerStates.Saved.class, sessions.toCheckpoint())
                        .length())
                .isLessThan(2 << 20);
        assertThat(offer(batch(1, 0, 1), 200).failure().code()).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
        assertThat(offer(batch(1, 0, 2), 201).stamp()).isEqualTo(201);
        assertThat(offer(batch(100, 0, 1), 202).stamp()).isEqualTo(100);
    }

    @Test
    void aCheckpointStaysSmallThoughEveryWriterHasManyBatchesUnacknowledged() {
        long stamp = Long.MAX_VALUE / 2;
        for (int session = 1; session <= 10_000; session++) {
            for (int number = 1; number <= 64; number++) {
                save(batch(session, 0, number), ++stamp, new long[] {stamp});
            }
        }
        sessions.limitReceipts();

        assertThat(Records.encode(ProducerStates.Saved.class, sessions.toCheckpoint())
                        .length())
                .isLessThan(8 << 20);
        assertThat(offer(batch(1, 0, 1), ++stamp).failure().code()).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
        assertThat(offer(batch(1, 0, 64), ++stamp).failure().code()).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
        assertThat(offer(batch(1, 0, 65), ++stamp).stamp()).isEqualTo(stamp);
    }

    @Test
    void aSmallReceiptOutlastsLargeOnesOfOtherWriters() {
        save(batch(1, 0, 1), 1, new long[] {7});
        for (int session = 2; session <= 30; session++) {
            save(batch(session, 0, 1), session, new long[100_000]);
        }
        sessions.limitReceipts();

        assertThat(offer(batch(1, 0, 1), 200).sequences()).containsExactly(7);
    }

    @Test
    void smallReceiptsThatAreAlwaysKeptTakeNoRoomFromAWriterAtWork() {
        for (int session = 1; session <= 2000; session++) {
            save(batch(session, 0, 1), session, LongStream.range(0, 80).toArray());
        }
        long[] sequences = LongStream.range(0, 3000).toArray();
        save(batch(5000, 0, 1), 5000, sequences);

        sessions.limitReceiptsTo(100_000);

        assertThat(offer(batch(5000, 0, 1), 5001).sequences()).isEqualTo(sequences);
    }

    @Test
    void receiptsKeepToTheRoomThatTheLogGivesThem() {
        long[] sequences = LongStream.range(0, 3000).map(i -> 100_000 + i).toArray();
        save(batch(1, 0, 1), 1, new long[] {7});
        for (int session = 2; session <= 200; session++) {
            save(batch(session, 0, 1), session, sequences);
        }
        sessions.limitReceiptsTo(500_000);
        ProducerStates.Saved saved = sessions.toCheckpoint();
        save(new Batch(0, 200, 0, 2, 1, Bytes.utf8("after the checkpoint"), false), 201, new long[] {9});
        Bytes checkpoint = Records.encode(ProducerStates.Saved.class, saved);
        sessions = new ProducerStates(Records.decode(ProducerStates.Saved.class, checkpoint));

        assertThat(checkpoint.length()).isBetween(450_000, 500_000);
        assertThat(offer(batch(1, 0, 1), 300).sequences()).containsExactly(7);
        assertThat(offer(batch(2, 0, 1), 301).failure().code()).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
        assertThat(offer(batch(200, 0, 1), 302).sequences()).isEqualTo(sequences);
    }

    private Ack offer(Batch batch, long stamp) {
        sessions.touch(batch.session());
        Ack answer = sessions.answerWithoutSaving(batch);
        if (answer == null) {
            save(batch, stamp, new long[] {stamp});
        }
        return answer != null ? answer : sessions.answerWithoutSaving(batch);
    }

    private void save(Batch batch, long stamp, long[] sequences) {
        sessions.save(
                        batch.session(),
                        batch.number(),
                        batch.acknowledged(),
                        stamp,
                        batch.changes().checksum(),
                        sequences.length)
                .fill(batch.number(), sequences, 0);
    }

    private static Batch batch(long session, long since, long number) {
        return new Batch(0, session, since, number, 0, Bytes.utf8("changes " + number), false);
    }
}
