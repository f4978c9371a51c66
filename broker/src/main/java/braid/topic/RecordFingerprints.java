package braid.topic;

import static braid.topic.ProducerSequences.RECENT_BATCHES;
import static braid.topic.ProducerSequences.RETRY_MICROS;

import braid.model.ChangeFormat;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.wire.ByteReader;
import java.util.Arrays;

/**
 * What recognises a producer's saved records when they come again with new numbers. Only batches whose answer it has not
 * had can: the last five of each connection. It may drop a batch's first records and add later ones, but the rest still
 * has that batch's last record. So a batch's <em>trace</em> is a checksum of that record, timestamp included.
 *
 * @param own the traces of the last batches that came by {@code connection}
 * @param earlier those of earlier connections, oldest first
 * @param movedAt when a batch last came by another connection than the one before
 * @param latest a positive timestamp that no record exceeds
 * @param untraced if traces have been dropped for lack of room, a timestamp that none of their records exceeds
 * @param dropped how many of those batches may yet come again
 * @param refused the trace of the last batch that was taken for one of those, in case its refusal is lost
 */
record RecordFingerprints(
        int connection, int[] own, int[] earlier, long movedAt, long latest, long untraced, int dropped, int refused) {
    private static final long NEVER = 0;
    private static final int MAX_EARLIER = 2 * RECENT_BATCHES;
    private static final int[] EMPTY = {};

    static final RecordFingerprints NONE = new RecordFingerprints(0, EMPTY, EMPTY, 0, NEVER, NEVER, 0, 0);

    /** Earlier releases stored checksums of whole batches. */
    static RecordFingerprints ofWholeBatches(long[] checksums) {
        return new RecordFingerprints(
                0, Arrays.stream(checksums).mapToInt(each -> (int) each).toArray(), EMPTY, 0, NEVER, NEVER, 0, 0);
    }

    RecordFingerprints with(ProducerBatch batch, long now) {
        ChangeFormat record = new ChangeFormat();
        long newLatest = Math.max(latest, NEVER + 1);
        for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
            record.read(in);
            newLatest = Math.max(newLatest, timestampOf(record));
        }
        int[] trace = {record.encoded().checksum()};
        int via = Long.hashCode(batch.connection());
        int[] kept = isRecent(now) ? earlier : EMPTY;
        long doubted = isRecent(now) ? untraced : NEVER;
        int lacking = isRecent(now) ? dropped : 0;
        if (via == connection) {
            return new RecordFingerprints(
                    via, lastOf(own, trace, RECENT_BATCHES), kept, movedAt, newLatest, doubted, lacking, refused);
        }
        int excess = Math.max(0, kept.length + own.length - MAX_EARLIER);
        return new RecordFingerprints(
                via,
                trace,
                lastOf(kept, own, MAX_EARLIER),
                now,
                newLatest,
                excess > 0 ? latest : doubted,
                lacking + excess,
                refused);
    }

    RecordFingerprints earlierBy(long micros) {
        return new RecordFingerprints(connection, own, earlier, movedAt - micros, latest, untraced, dropped, refused);
    }

    /** Returns whether a batch may be one whose trace was dropped. */
    boolean mayHaveDropped(ProducerBatch batch, long now) {
        return dropped > 0 && isRecent(now) && firstTimestampOf(batch) <= untraced;
    }

    /** Counts such a batch, of which a producer can have had only so many under way. Its timestamps need not rise. */
    RecordFingerprints afterRefusing(ProducerBatch batch, int most) {
        ChangeFormat last = new ChangeFormat();
        for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
            last.read(in);
        }
        return new RecordFingerprints(
                connection,
                own,
                earlier,
                movedAt,
                latest,
                untraced,
                Math.min(dropped, most) - 1,
                last.encoded().checksum());
    }

    /** Returns whether a batch has a record that left a trace. */
    boolean recognise(ProducerBatch batch) {
        ChangeFormat record = new ChangeFormat();
        ByteReader in = batch.changes().reader();
        record.read(in);
        while (!has(record.encoded().checksum())) {
            if (!in.hasRemaining()) {
                return has(batch.changes().checksum());
            }
            record.read(in);
        }
        return true;
    }

    /** Returns the doubt about batches that are older than the traces, in case a client has more than five in flight. */
    Doubt doubt() {
        return own.length < RECENT_BATCHES || latest == NEVER ? Doubt.NONE : new Doubt(RECENT_BATCHES, latest, false);
    }

    /** Earlier releases stored no timestamp. */
    long latestOr(long unknown) {
        return latest == NEVER ? unknown : latest;
    }

    static long firstTimestampOf(ProducerBatch batch) {
        ChangeFormat record = new ChangeFormat();
        record.read(batch.changes().reader());
        return timestampOf(record);
    }

    private boolean isRecent(long now) {
        return now - movedAt < RETRY_MICROS;
    }

    private boolean has(int trace) {
        return trace == refused
                || Arrays.stream(own).anyMatch(each -> each == trace)
                || Arrays.stream(earlier).anyMatch(each -> each == trace);
    }

    private static long timestampOf(ChangeFormat record) {
        return record.hasTimestamp() ? record.timestamp() : 0;
    }

    private static int[] lastOf(int[] first, int[] second, int most) {
        int[] all = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, all, first.length, second.length);
        return Arrays.copyOfRange(all, Math.max(0, all.length - most), all.length);
    }
}
