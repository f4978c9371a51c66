package braid.simulation.kafka.produce;

import static org.apache.kafka.common.protocol.Errors.INVALID_PRODUCER_EPOCH;
import static org.apache.kafka.common.protocol.Errors.INVALID_RECORD;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.UNKNOWN_SERVER_ERROR;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.simulation.HandProducer;
import braid.simulation.SimKafkaProducer.Library;
import braid.simulation.Story;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Idempotent Kafka producers whose records come again in other batches. Each letter is a record, and gives its timestamp. */
final class RecutBatchesTest extends Story {
    private HandProducer producer;
    private String topic;
    private boolean timestampsRise = true;
    private long laterByMillis;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSavedBatchThatIsCutShortInANewEpochIsNotSavedAgain(boolean pinned) {
        start(Library.LIBRDKAFKA, pinned);
        assertThat(send(0, 0, "abcde")).isEqualTo(NONE);
        producer.reconnect(1);

        assertThat(send(1, 0, "b")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(2, 0, "cd")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(3, 0, "ef")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(4, 0, "g")).isEqualTo(NONE);

        assertThat(saved()).isEqualTo("abcdeg");
    }

    /** The batch with "cd" got an error that is retried, and the one behind it a final one. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSavedBatchIsNotSavedAgainIfItsLastRecordHasFailedBeforeTheOthers(boolean pinned) {
        start(Library.LIBRDKAFKA, pinned);
        assertThat(send(0, 0, "abcde")).isEqualTo(NONE);
        producer.reconnect(1);
        assertThat(send(1, 0, "b")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(1, 3, "ef")).isEqualTo(INVALID_PRODUCER_EPOCH);

        assertThat(send(2, 0, "cdg")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(3, 0, "h")).isEqualTo(NONE);

        assertThat(saved()).isEqualTo("abcdeh");
    }

    @ParameterizedTest
    @CsvSource({"aaaa, aa aa", "aba, a ba", "aabc, a a bc", "abab, a b a b", "aaa, a aad"})
    void aSavedBatchWithEqualRecordsIsNotSavedAgainHoweverItIsCut(String batch, String pieces) {
        start(Library.LIBRDKAFKA, true);
        assertThat(send(0, 0, batch)).isEqualTo(NONE);
        producer.reconnect(1);

        int epoch = 1;
        for (String piece : pieces.split(" ", -1)) {
            assertThat(send(epoch++, 0, piece)).isEqualTo(INVALID_PRODUCER_EPOCH);
        }
        assertThat(send(epoch, 0, "a")).isEqualTo(NONE);

        assertThat(saved()).isEqualTo(batch + "a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"abcd", "abcde", "a bc d", "ab cde"})
    void aRetryThatIsDatedAnewInANewEpochIsNotSavedAgain(String pieces) {
        start(Library.SARAMA, true);
        assertThat(send(0, 0, "abcd")).isEqualTo(NONE);
        producer.reconnect(1);

        int epoch = 1;
        for (String piece : pieces.split(" ", -1)) {
            laterByMillis += 1000;
            assertThat(send(epoch++, 0, piece)).isEqualTo(UNKNOWN_SERVER_ERROR);
        }
        assertThat(send(epoch, 0, "f")).isEqualTo(NONE);

        assertThat(saved()).isEqualTo("abcdf");
    }

    @Test
    void newRecordsFromTheMillisecondOfSuchABatchAreNotRefusedForEver() {
        start(Library.LIBRDKAFKA, true);
        timestampsRise = false;
        assertThat(send(0, 0, "abc")).isEqualTo(NONE);
        producer.reconnect(1);

        assertThat(send(1, 0, "a")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(1, 1, "bc")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(2, 0, "def")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(3, 0, "ghi")).isEqualTo(NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsThatKeepTheirNumbersInOtherBatchesAreNotSavedAgainAndLaterOnesAre(boolean pinned) {
        start(Library.SARAMA, pinned);
        assertThat(send(0, 0, "abc")).isEqualTo(NONE);
        producer.reconnect(1);

        assertThat(send(0, 0, "a")).isEqualTo(INVALID_RECORD);
        assertThat(send(0, 1, "bcd")).isEqualTo(INVALID_RECORD);
        assertThat(send(0, 4, "e")).isEqualTo(NONE);

        assertThat(saved()).isEqualTo("abce");
    }

    @Test
    void aLongerCopyThatComesLateDoesNotPutItsProducerOutOfTurn() {
        start(Library.SARAMA, true);
        assertThat(send(0, 0, "a")).isEqualTo(NONE);
        producer.reconnect(1);
        assertThat(send(0, 0, "abcde")).isEqualTo(INVALID_RECORD);
        producer.reconnect(2);

        assertThat(send(0, 0, "abc")).isEqualTo(INVALID_RECORD);
        assertThat(send(0, 3, "d")).isEqualTo(NONE);
    }

    @ParameterizedTest
    @EnumSource
    void newRecordsUnderAnOldNumberAreNotCalledSaved(Library library) {
        start(library, true);
        for (int sequence = 0; sequence < 7; sequence++) {
            assertThat(send(0, sequence, "a")).isEqualTo(NONE);
        }

        assertThat(send(0, 0, "bcdefghij")).isEqualTo(INVALID_RECORD);
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA", "LIBRDKAFKA"})
    void aProgramsResendGetsThroughOnceItsRefusalHasArrived(Library library) {
        start(library, true);
        assertThat(send(0, 0, "a")).isEqualTo(NONE);
        for (int epoch = 1; epoch < 20; epoch++) {
            producer.reconnect(epoch % 3);
            assertThat(send(epoch, 0, "abc")).isEqualTo(INVALID_PRODUCER_EPOCH);
        }

        assertThat(send(20, 0, "abc")).isEqualTo(NONE);
        assertThat(saved()).isEqualTo("aabc");
    }

    @Test
    void aProgramsResendOfOneRecordFromTheMiddleOfABatchGetsThrough() {
        start(Library.LIBRDKAFKA, true);
        assertThat(send(0, 0, "abcdefgh")).isEqualTo(NONE);
        producer.reconnect(1);

        assertThat(send(1, 0, "b")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(2, 0, "b")).isEqualTo(NONE);
    }

    /** An error in one partition begins an epoch in all, so needless ones would go round for ever. */
    @Test
    void recordsLikeAcknowledgedOnesBeginANewEpochWithoutAnError() {
        start(Library.LIBRDKAFKA, true);
        timestampsRise = false;

        assertThat(send(0, 0, "abc")).isEqualTo(NONE);
        assertThat(send(0, 3, "abc")).isEqualTo(NONE);
        assertThat(send(1, 0, "d")).isEqualTo(NONE);
        assertThat(send(2, 0, "d")).isEqualTo(NONE);
    }

    @Test
    void eachOfTwoEqualUnansweredBatchesIsRefused() {
        start(Library.JAVA, true);
        assertThat(send(0, 0, "aa")).isEqualTo(NONE);
        assertThat(send(0, 2, "aa")).isEqualTo(NONE);
        producer.reconnect(1);

        assertThat(send(1, 0, "aa")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(2, 0, "aa")).isEqualTo(INVALID_PRODUCER_EPOCH);
        assertThat(send(3, 0, "aa")).isEqualTo(NONE);
    }

    @Test
    void batchesThatManyHavePassedThroughAnotherNodeStillGetTheirOffsets() {
        start(Library.JAVA, true);
        assertThat(send(0, 0, "x")).isEqualTo(NONE);
        for (int batch = 0; batch < 40; batch++) {
            if (batch == 8 || batch == 20) {
                producer.reconnect(batch / 8);
            }
            assertThat(send(1, 2 * batch, "ab")).isEqualTo(NONE);
        }

        for (int batch = 3; batch < 8; batch++) {
            assertThat(answerTo(1, 2 * batch, "ab").baseOffset()).isEqualTo(1 + 2L * batch);
        }
    }

    private void start(Library library, boolean pinned) {
        start(3, 2, 20, 1);
        topic = pinned ? "events" : "orders";
        world.await(cluster.operator.admin().createPinnedTable("events", 1));
        producer = new HandProducer(cluster, library.software, 0);
    }

    private Errors send(int epoch, int sequence, String letters) {
        return Errors.forCode(answerTo(epoch, sequence, letters).errorCode());
    }

    private PartitionProduceResponse answerTo(int epoch, int sequence, String letters) {
        SimpleRecord[] records = letters.chars()
                .mapToObj(letter -> HandProducer.record(
                        laterByMillis + (timestampsRise ? letter : 1), "key", Character.toString(letter)))
                .toArray(SimpleRecord[]::new);
        return world.await(producer.send(HandProducer.to(topic, 0, producer.numbered(epoch, sequence, records))));
    }

    private String saved() {
        return read(ReadOptions.feed(topic).untilNow()).stream()
                .map(Change::valueText)
                .collect(Collectors.joining());
    }
}
