package braid.topic.producer;

import static braid.topic.producer.ProducerSequences.RECENT_BATCHES;
import static braid.topic.producer.ProducerSequences.RETRY_MICROS;

import braid.model.ChangeFormat;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.ProducerConnection.Answered;
import braid.protocol.ProducerConnection.Client;
import braid.wire.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * What recognises a producer's saved records when they come again with new numbers. Only batches whose answer it has not
 * had can: the last five of each connection. It keeps its records in order, but may cut them into other batches. One that
 * begins in a saved batch then has that batch's last record, lies wholly within it, or leaves it where a later batch has
 * failed first. So a batch's <em>trace</em> is a checksum of its last record, timestamp included, and its {@link Span}.
 *
 * <p>Where a batch has equal records, the last one's checksum does not prove that its end has come, so its pieces are counted. So are
 * those of a client that dates its retries anew, from the piece that has the batch's first record.
 *
 * <p>A trace ends once the producer is known to have a final answer for its records. If they come after that, its program
 * has sent them again.
 *
 * @param own the checksums of the last batches that came by {@code connection}
 * @param earlier those of earlier connections, oldest first
 * @param movedAt when a batch last came by another connection than the one before
 * @param latest a positive timestamp that no record exceeds
 * @param untraced if traces have been dropped for lack of room, a timestamp that none of their records exceeds
 * @param dropped how many of those batches may yet come again
 * @param refused the checksum of the last batch that was taken for one of those, in case its refusal is lost
 * @param spans for {@code earlier} and then {@code own}. Those that an earlier release traced have none.
 */
record RecordFingerprints(
        int connection,
        int[] own,
        int[] earlier,
        long movedAt,
        long latest,
        long untraced,
        int dropped,
        int refused,
        List<Span> spans,
        @Nullable Refusal lastRefusal) {
    private static final long NEVER = 0;
    private static final int MAX_EARLIER = 2 * RECENT_BATCHES;
    private static final int NO_TRACE = -1;
    private static final int[] EMPTY = {};

    static final RecordFingerprints NONE = ofWholeBatches(new long[0]);

    /**
     * How many records a batch has, and the range of their timestamps. That is empty if its client never cuts a batch.
     *
     * @param lostItsEnd whether its last record has been refused for good behind others, which may yet come again
     * @param undatedFirst 0, or if its client may date a retry anew, a checksum of its first record without the timestamp
     * @param isRedated whether such a retry has begun, so that the producer's next records are taken for this batch's
     */
    record Span(
            int records,
            long earliest,
            long millis,
            boolean lostItsEnd,
            boolean hasEqualRecords,
            int undatedFirst,
            boolean isRedated) {
        static Span whole(int records) {
            return new Span(records, 0, -1, false, false, 0, false);
        }

        static Span of(ProducerBatch batch) {
            ChangeFormat record = new ChangeFormat();
            long earliest = Long.MAX_VALUE;
            long latest = Long.MIN_VALUE;
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
                record.read(in);
                earliest = Math.min(earliest, timestampOf(record));
                latest = Math.max(latest, timestampOf(record));
            }
            return new Span(batch.count(), earliest, latest - earliest, false, false, 0, false);
        }

        /** Returns what is to be kept of the span of a batch. */
        Span toTrace(ProducerBatch batch) {
            Client client = batch.connection().client();
            if (client == Client.JAVA) {
                return whole(records);
            }
            boolean hasEqual = records > 1 && checksumsOf(batch).size() < records;
            int first = client == Client.OTHER ? undatedFirstOf(batch) : 0;
            return new Span(records, earliest, millis, false, hasEqual, first, false);
        }

        Span without(int piece) {
            return new Span(records - piece, earliest, millis, lostItsEnd, hasEqualRecords, undatedFirst, isRedated);
        }

        Span withoutItsEnd() {
            return new Span(records, earliest, millis, true, hasEqualRecords, undatedFirst, isRedated);
        }

        Span redated() {
            return new Span(records, earliest, millis, lostItsEnd, hasEqualRecords, undatedFirst, true);
        }

        /** Returns a batch's count of records if it leaves some of this one's to come, or else 0. */
        int pieceOf(ProducerBatch batch) {
            return batch.count() < records ? batch.count() : 0;
        }

        long latest() {
            return earliest + millis;
        }

        boolean mayEnclose(Span piece) {
            return piece.records < records && piece.earliest >= earliest && piece.latest() <= latest();
        }

        boolean mayHaveBeforeItsLast(long timestamp) {
            return lostItsEnd && records > 1 && timestamp >= earliest && timestamp <= latest();
        }
    }

    /**
     * A refusal that may not have reached the producer.
     *
     * @param trace the place of the trace that caused it
     * @param piece the batch's count of records if it lay within that trace, or else 0
     * @param first the checksum of the batch's first record
     */
    record Refusal(int epoch, int sequence, int trace, int piece, int first) {
        Refusal(ProducerBatch batch, int trace, int piece) {
            this(
                    batch.epoch(),
                    batch.sequence(),
                    trace,
                    piece,
                    firstOf(batch).encoded().checksum());
        }
    }

    /** Earlier releases stored checksums of whole batches. */
    static RecordFingerprints ofWholeBatches(long[] checksums) {
        int[] own = Arrays.stream(checksums).mapToInt(each -> (int) each).toArray();
        return new RecordFingerprints(0, own, EMPTY, 0, NEVER, NEVER, 0, 0, List.of(), null);
    }

    RecordFingerprints with(ProducerBatch batch, long now) {
        int via = batch.connection().shortId();
        int[] left = via == connection ? EMPTY : own;
        int[] kept = isRecent(now) ? earlier : EMPTY;
        int excess = Math.max(0, kept.length + left.length - MAX_EARLIER);
        int[] newOwn = lastOf(via == connection ? own : EMPTY, new int[] {lastChecksumOf(batch)}, RECENT_BATCHES);
        int[] newEarlier = lastOf(kept, left, MAX_EARLIER);

        Span span = Span.of(batch);
        List<Span> all = allSpans();
        all.add(span.toTrace(batch));
        int endOfEarlier = earlier.length + left.length;
        List<Span> newSpans = new ArrayList<>(all.subList(endOfEarlier - newEarlier.length, endOfEarlier));
        newSpans.addAll(all.subList(all.size() - newOwn.length, all.size()));
        return new RecordFingerprints(
                via,
                newOwn,
                newEarlier,
                via == connection ? movedAt : now,
                Math.max(Math.max(latest, NEVER + 1), span.latest()),
                excess > 0 ? latest : isRecent(now) ? untraced : NEVER,
                (isRecent(now) ? dropped : 0) + excess,
                refused,
                newSpans,
                null);
    }

    /** Traces a batch that is refused because it may be saved without a trace. */
    RecordFingerprints withRefused(ProducerBatch batch, long now) {
        RecordFingerprints traced = with(batch, now);
        return traced.after(new Refusal(batch, traced.spans.size() - 1, 0), traced.dropped, refused);
    }

    /** Ends the traces of the last batches, up to number {@code next}, that a new epoch's connection has acknowledged. */
    RecordFingerprints withoutAcknowledged(ProducerBatch batch, int epoch, int next) {
        Answered answered = batch.connection().answered();
        if (batch.connection().shortId() != connection || answered.epoch() != epoch || answered.savedTo() != next) {
            return this;
        }
        RecordFingerprints rest = this;
        List<Span> all = allSpans();
        int acknowledged = (next - answered.savedFrom()) & Integer.MAX_VALUE;
        for (int trace = all.size() - 1; trace >= earlier.length; trace--) {
            acknowledged -= all.get(trace).records;
            if (acknowledged < 0 || all.get(trace).records == 0) {
                break;
            }
            rest = rest.without(trace);
        }
        return rest;
    }

    /** Ends the trace of what was last refused, if a new epoch's connection has sent that refusal. */
    RecordFingerprints withoutReported(ProducerBatch batch) {
        Refusal told = lastRefusal;
        if (told == null || !batch.connection().answered().hasRefused(told.epoch, told.sequence)) {
            return this;
        }
        RecordFingerprints rest = after(null, dropped, 0);
        if (told.piece == 0) {
            return told.trace == NO_TRACE ? rest : rest.without(told.trace);
        }
        List<Span> all = allSpans();
        Span cut = all.get(told.trace);
        all.set(told.trace, cut.without(told.piece));
        if (!cut.hasEqualRecords && firstOf(batch).encoded().checksum() == told.first) {
            // What a program sends again queues behind all that its client has yet to retry.
            all.replaceAll(span -> Span.whole(span.records));
        }
        return rest.withTraces(own, earlier, all);
    }

    /** Returns what is to be kept after refusing a batch that may have traced records, or null if it has none. */
    @Nullable
    RecordFingerprints afterRecognising(ProducerBatch batch) {
        IntHashSet checksums = checksumsOf(batch);
        int whole = batch.changes().checksum();
        Span span = Span.of(batch);
        List<Span> all = allSpans();
        int[] ends = lastOf(earlier, own, all.size());
        for (int trace = 0; trace < ends.length; trace++) {
            Span traced = all.get(trace);
            boolean hasEnd = checksums.contains(ends[trace]) || whole == ends[trace];
            if (hasEnd || traced.mayEnclose(span)) {
                int piece = hasEnd && !traced.hasEqualRecords ? 0 : traced.pieceOf(batch);
                return after(new Refusal(batch, trace, piece), dropped, refused);
            }
        }
        long first = firstTimestampOf(batch);
        for (int trace = 0; trace < ends.length; trace++) {
            if (all.get(trace).mayHaveBeforeItsLast(first)) {
                int piece = Math.min(batch.count(), all.get(trace).records - 1);
                return after(new Refusal(batch, trace, piece), dropped, refused);
            }
        }
        int undated = undatedFirstOf(batch);
        for (int trace = 0; trace < ends.length; trace++) {
            if (all.get(trace).isRedated || all.get(trace).undatedFirst == undated) {
                all.subList(trace, all.size()).replaceAll(Span::redated);
                return withTraces(own, earlier, all)
                        .after(new Refusal(batch, trace, all.get(trace).pieceOf(batch)), dropped, refused);
            }
        }
        return checksums.contains(refused) ? after(new Refusal(batch, NO_TRACE, 0), dropped, refused) : null;
    }

    /** Notes the traces whose last record is in a batch that is refused for good, though earlier batches may be retried. */
    RecordFingerprints afterRefusingBehindOthers(ProducerBatch batch) {
        IntHashSet checksums = checksumsOf(batch);
        List<Span> all = allSpans();
        int[] ends = lastOf(earlier, own, all.size());
        for (int trace = 0; trace < ends.length; trace++) {
            if (checksums.contains(ends[trace])) {
                all.set(trace, all.get(trace).withoutItsEnd());
            }
        }
        return new RecordFingerprints(
                connection, own, earlier, movedAt, latest, untraced, dropped, refused, all, lastRefusal);
    }

    RecordFingerprints earlierBy(long micros) {
        return new RecordFingerprints(
                connection, own, earlier, movedAt - micros, latest, untraced, dropped, refused, spans, lastRefusal);
    }

    /** Returns whether a batch may be one whose trace was dropped. */
    boolean mayHaveDropped(ProducerBatch batch, long now) {
        return dropped > 0 && isRecent(now) && firstTimestampOf(batch) <= untraced;
    }

    /** Counts such a batch, of which a producer can have had only so many under way. Its timestamps need not rise. */
    RecordFingerprints afterRefusing(ProducerBatch batch, int most) {
        return after(new Refusal(batch, NO_TRACE, 0), Math.min(dropped, most) - 1, lastChecksumOf(batch));
    }

    /** Earlier releases stored no timestamp. */
    long latestOr(long unknown) {
        return latest == NEVER ? unknown : latest;
    }

    static long firstTimestampOf(ProducerBatch batch) {
        return timestampOf(firstOf(batch));
    }

    private RecordFingerprints after(@Nullable Refusal refusal, int nowDropped, int nowRefused) {
        return new RecordFingerprints(
                connection, own, earlier, movedAt, latest, untraced, nowDropped, nowRefused, spans, refusal);
    }

    private RecordFingerprints withTraces(int[] newOwn, int[] newEarlier, List<Span> newSpans) {
        return new RecordFingerprints(
                connection, newOwn, newEarlier, movedAt, latest, untraced, dropped, refused, newSpans, null);
    }

    private RecordFingerprints without(int trace) {
        List<Span> rest = allSpans();
        rest.remove(trace);
        return withTraces(allBut(own, trace - earlier.length), allBut(earlier, trace), rest);
    }

    private List<Span> allSpans() {
        List<Span> all =
                new ArrayList<>(Collections.nCopies(earlier.length + own.length - spans.size(), Span.whole(0)));
        all.addAll(spans);
        return all;
    }

    private boolean isRecent(long now) {
        return now - movedAt < RETRY_MICROS;
    }

    private static IntHashSet checksumsOf(ProducerBatch batch) {
        IntHashSet checksums = new IntHashSet();
        ChangeFormat record = new ChangeFormat();
        for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
            record.read(in);
            checksums.add(record.encoded().checksum());
        }
        return checksums;
    }

    private static ChangeFormat firstOf(ProducerBatch batch) {
        ChangeFormat record = new ChangeFormat();
        record.read(batch.changes().reader());
        return record;
    }

    private static int undatedFirstOf(ProducerBatch batch) {
        return ChangeFormat.checksumWithoutTimestamps(firstOf(batch).encoded());
    }

    private static int lastChecksumOf(ProducerBatch batch) {
        ChangeFormat record = new ChangeFormat();
        for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
            record.read(in);
        }
        return record.encoded().checksum();
    }

    private static long timestampOf(ChangeFormat record) {
        return record.hasTimestamp() ? record.timestamp() : 0;
    }

    private static int[] allBut(int[] all, int place) {
        return IntStream.range(0, all.length)
                .filter(i -> i != place)
                .map(i -> all[i])
                .toArray();
    }

    private static int[] lastOf(int[] first, int[] second, int most) {
        return IntStream.concat(Arrays.stream(first), Arrays.stream(second))
                .skip(Math.max(0, first.length + second.length - most))
                .toArray();
    }
}
