package braid.topic.producer;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.OffsetBases;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.ProducerConnection.Answered;
import braid.protocol.ProducerConnection.Client;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.wire.Bytes;
import braid.wire.Records;
import braid.wire.Since;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's check of sequence numbers. A register holds a <em>mark</em> for each producer and partition. What a round
 * changes is kept aside until {@link #takeChanges}, to be committed together with the round.
 *
 * <p>After a restore or a forced recovery, every batch of a producer from before it is refused for good. So no lost refusal can hide
 * the loss, and nothing that the producer had under way is saved again.
 *
 * <p>Where it otherwise cannot tell whether a batch is saved, it <em>fences</em> the producer's epoch: every batch of it fails for
 * good. A stock client reports that, takes the next epoch, and sends the rest of its unanswered batches with new
 * numbers. It also does that by itself, after a timeout or an error in any partition. So a new epoch is fenced in turn
 * if it begins with records that may be saved, which its {@link RecordFingerprints} tell.
 *
 * <p>Within an epoch, a batch that begins below the expected number is a repeat or is refused. kafkajs never takes a new epoch,
 * and gives a failed batch's number to other records. Those are taken only from a producer that has shown this habit, by
 * using a number again after its final answer. In a fenced epoch they are judged like the beginning of a new one.
 *
 * <p>Times are the intake's uptime, which no clock's step changes.
 */
public final class ProducerSequences {
    static final String MARKS = "mark/";
    static final String LOST_CHANGES = "lost/changes";

    /** Only earlier releases wrote this, with the same meaning for producers. */
    private static final String LOST_MARKS = "lost/marks";

    /** As many as a producer may have in flight on one connection. */
    static final int RECENT_BATCHES = 5;

    private static final int FIRST_SINCE = 9;

    /** A producer that has come so far has no batch left from before its first, and its numbers will wrap. */
    private static final int FAR = 1 << 29;

    private static final long[] NONE = {};
    private static final int FEW_MARKS = 1024;
    private static final int MAX_MARKS = 16_384;
    private static final long IDLE_MICROS = 86_400_000_000L;
    private static final long HURRIED_SWEEP_MICROS = 1_000_000;

    /** How often idle producers are looked for. */
    public static final long SWEEP_MICROS = 10_000_000;

    /** A producer that has been silent for so long most likely has no unanswered batch. */
    static final long RETRY_MICROS = 900_000_000;

    /**
     * What is known of a producer in one partition.
     *
     * @param next the sequence number that is expected
     * @param recent for each of the last batches, its first number and then its checksum; if fenced, for the refused ones
     * @param fences not 0 if this epoch is refused; above 1, how many batches of which there is no trace are yet to be
     *     refused, counting this epoch's
     * @param checksums only from earlier releases: for each of the last batches, a checksum that covers its timestamps too
     * @param reuses for how many more batches the producer may take a number back without being refused for it
     * @param skipped how many numbers from {@code next} on a refused batch has used up, so that the producer may pass them
     * @param precedesLoss whether it was made before the last loss, though it was inherited in one entry with the record of that
     * @param first unless 0, the number with which this epoch came here from a dropped table. Nothing before it is saved here.
     */
    private record Mark(
            long producer,
            int epoch,
            int next,
            long[] recent,
            long usedAt,
            int fences,
            long[] checksums,
            long unusedTimestamp,
            @Nullable RecordFingerprints stored,
            int reuses,
            @Nullable Doubt storedDoubt,
            @Nullable ReusedSequences storedUnanswered,
            int skipped,
            boolean precedesLoss,
            @Since(FIRST_SINCE) int first) {
        Mark(
                long producer,
                int epoch,
                int next,
                long[] recent,
                long usedAt,
                int fences,
                RecordFingerprints traces,
                Doubt doubt) {
            this(producer, epoch, next, recent, usedAt, fences, traces, doubt, 0);
        }

        Mark(
                long producer,
                int epoch,
                int next,
                long[] recent,
                long usedAt,
                int fences,
                RecordFingerprints traces,
                Doubt doubt,
                int first) {
            this(
                    producer,
                    epoch,
                    next,
                    recent,
                    usedAt,
                    fences,
                    NONE,
                    0,
                    traces,
                    0,
                    doubt.batches() > 0 ? doubt : null,
                    null,
                    0,
                    false,
                    first);
        }

        Mark withReuses(int count, ReusedSequences unanswered, int nowSkipped) {
            return new Mark(
                    producer,
                    epoch,
                    next,
                    recent,
                    usedAt,
                    fences,
                    checksums,
                    0,
                    stored,
                    count,
                    storedDoubt,
                    unanswered.isEmpty() ? null : unanswered,
                    nowSkipped,
                    false,
                    first);
        }

        Mark bequeathed(long uptime, boolean isBeforeLoss) {
            return new Mark(
                    producer,
                    epoch,
                    next,
                    recent,
                    usedAt - uptime,
                    fences,
                    checksums,
                    0,
                    stored == null ? null : stored.earlierBy(uptime),
                    reuses,
                    storedDoubt,
                    storedUnanswered == null ? null : storedUnanswered.earlierBy(uptime),
                    skipped,
                    precedesLoss || isBeforeLoss,
                    first);
        }

        ReusedSequences unanswered(long now) {
            return storedUnanswered != null ? storedUnanswered.withoutExpired(now) : ReusedSequences.NONE;
        }

        Doubt doubt() {
            return storedDoubt != null ? storedDoubt : Doubt.NONE;
        }

        RecordFingerprints traces() {
            return stored != null ? stored : RecordFingerprints.ofWholeBatches(checksums);
        }

        /** Release 0.3.0 encoded some records differently, so its checksums prove nothing. */
        boolean hasOtherEncoding() {
            return stored == null && checksums.length == 0;
        }
    }

    /** A producer that began after so many of the catalog's recoveries began after the loss. */
    private record Loss(long at, int recoveries) {}

    private final NodeContext context;
    private final Shard shard;
    private final String prefix;
    private final String lostMarksKey;
    private final String lostChangesKey;
    private final ProducerRoster roster;
    private final EvictedProducers forgotten;
    private final SequenceGaps gaps = new SequenceGaps();
    private final Map<String, Mark> changed = new LinkedHashMap<>();
    private int marks;
    private long sweptAt = -SWEEP_MICROS;

    /** Whether a new producer has found no room since the last sweep. */
    private boolean hasTurnedAway;

    /** Keeps its registers under a prefix. */
    public ProducerSequences(NodeContext context, Shard shard, String prefix, ProducerRoster roster) {
        this.prefix = prefix;
        this.lostMarksKey = prefix + LOST_MARKS;
        this.lostChangesKey = prefix + LOST_CHANGES;
        this.roster = roster;
        this.context = context;
        this.shard = shard;
        this.forgotten = new EvictedProducers(shard, prefix);
        this.marks = shard.registers().under(prefix + MARKS).size();
    }

    /** Sequence numbers have 31 bits, and wrap. */
    static boolean isBefore(int sequence, int other) {
        return (sequence - other) << 1 < 0;
    }

    /** Returns a mark as a successor of its shard keeps it, whose uptime begins at 0 and whose registers are all of one age. */
    static Bytes bequeath(Register mark, long uptime, long lastLoss) {
        return Records.encode(Mark.class, markIn(mark).bequeathed(uptime, mark.stamp() < lastLoss));
    }

    static Bytes lossAfter(int recoveries) {
        return Records.encode(Loss.class, new Loss(0, recoveries));
    }

    static Bytes latestLoss(List<Bytes> losses) {
        return Collections.max(losses, Comparator.comparingInt(loss -> Records.decode(Loss.class, loss).recoveries));
    }

    static Stream<Register> lossesIn(Shard shard, String prefix) {
        return Stream.of(LOST_MARKS, LOST_CHANGES)
                .map(key -> shard.registers().get(prefix + key))
                .filter(Objects::nonNull);
    }

    /** Returns the put that ends every producer with a mark, and every other that began before so many recoveries. */
    Put loss(long now, int recoveries) {
        return new Put(lostChangesKey, Put.ANY, Records.encode(Loss.class, new Loss(now, recoveries)));
    }

    /** Returns true for a producer's next batch and false for a repeat, and throws for any other. */
    boolean accept(ProducerBatch batch, long now) {
        String key = keyOf(batch);
        Mark mark = markOf(key, batch, now);
        if (batch.connection().exclusiveName() != 0) {
            requireNotReplaced(batch, now);
        }
        long print = printOf(batch);
        boolean keepsFencedEpoch = mark.fences > 0 && batch.epoch() <= mark.epoch;
        if (keepsFencedEpoch) {
            if (followsABlindRefusal(batch, mark) && !gaps.isLasting(key, batch, now)) {
                throw outOfTurn(batch);
            }
            requireInPlaceOfRefused(key, batch, print, mark, now);
        }
        boolean sameEpoch = batch.epoch() == mark.epoch && !keepsFencedEpoch;
        boolean reusesNumber = sameEpoch && mark.recent.length > 0 && isBefore(batch.sequence(), mark.next);
        ReusedSequences unanswered = batch.epoch() == mark.epoch ? mark.unanswered(now) : ReusedSequences.NONE;
        if (reusesNumber) {
            gaps.close(key);
            if (isRepeat(print, mark)) {
                return false;
            }
            if (batch.connection().client() != Client.OTHER) {
                // While one node owes a producer this answer, any number of later batches can pass through another.
                boolean wasPassed = !isBefore((int) (mark.recent[0] >>> 32), endOf(batch))
                        && (mark.first == 0 || !isBefore(batch.sequence(), mark.first));
                throw wasPassed ? savedLongAgo(batch) : numberUsed(batch);
            }
        }
        Answered answered = batch.connection().answered();
        boolean mayHideARetry = reusesNumber && !answered.hasFailedBeside(batch.epoch(), batch.sequence());
        boolean isInTurn = sameEpoch
                ? plus(batch.sequence(), -mark.next) - batch.connection().unused() <= mark.skipped
                : batch.epoch() > mark.epoch && batch.sequence() == 0;
        if (mayHideARetry) {
            unanswered = unanswered.with(mark.recent, now);
            if (unanswered.overflows()) {
                throw fence(key, batch, mark.fences, mark.doubt(), now);
            }
            int beyond = isBefore(mark.next, endOf(batch)) ? plus(endOf(batch), -mark.next) : 0;
            put(key, mark.withReuses(mark.reuses, unanswered, Math.max(mark.skipped, beyond)));
            if (mark.reuses == 0 && !answered.hasRefused(batch.epoch(), batch.sequence())) {
                throw numberUsed(batch);
            }
        } else if (!reusesNumber && !keepsFencedEpoch && !isInTurn) {
            if (gaps.isLasting(key, batch, now)) {
                throw batch.epoch() < mark.epoch ? fenced() : fence(key, batch, mark.fences, mark.doubt(), now);
            }
            throw outOfTurn(batch);
        }
        if (unanswered.includes((int) print)) {
            // It may also be a new send of equal records, so to call it saved could lose them.
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The same records are saved under another sequence number, and the producer has reused numbers"
                            + " since. If this is not a retry, send them with a new producer.");
        }
        if (batch.epoch() > mark.epoch) {
            RecordFingerprints open = mark.traces().withoutReported(batch);
            open = mark.fences > 0 ? open : open.withoutAcknowledged(batch, mark.epoch, mark.next);
            put(key, new Mark(batch.producer(), batch.epoch(), 0, NONE, now, mark.fences, open, mark.doubt()));
        }
        if (!sameEpoch) {
            requireUntraced(key, batch, mark, now);
        }
        if (mark.fences > 1) {
            throw fenceBlindly(key, batch, mark.fences - 1, mark.doubt(), now);
        }
        if (mark.doubt().covers(batch, context.loop().wallMicros() / 1000)) {
            throw fenceBlindly(key, batch, 1, mark.doubt().afterARefusal(), now);
        }
        // A client keeps its records in order. So if a new epoch's first is not saved, none that follows it is.
        RecordFingerprints traces = (sameEpoch ? mark.traces() : RecordFingerprints.NONE).with(batch, now);
        long[] recent = append(sameEpoch ? before(batch, mark.recent) : NONE, print);
        int skipped = sameEpoch && isInTurn ? Math.max(0, mark.skipped - plus(endOf(batch), -mark.next)) : 0;
        int reuses = mayHideARetry ? RECENT_BATCHES : sameEpoch ? Math.max(0, mark.reuses - 1) : 0;
        int first = sameEpoch && plus(batch.sequence(), -mark.first) < FAR ? mark.first : 0;
        put(
                key,
                new Mark(batch.producer(), batch.epoch(), endOf(batch), recent, now, 0, traces, Doubt.NONE, first)
                        .withReuses(reuses, unanswered, skipped));
        return true;
    }

    /** Notes a batch that cannot be taken yet, so that the next is not given up for lack of it. */
    void onHeldUp(ProducerBatch batch) {
        gaps.close(keyOf(batch));
    }

    /** Adds the puts that make the accepted batches known, and now and then those that forget idle producers. */
    void takeChanges(List<Put> puts, long now) {
        if (now - sweptAt >= (hasTurnedAway ? HURRIED_SWEEP_MICROS : SWEEP_MICROS)) {
            sweptAt = now;
            gaps.dropAbandoned(now);
            int before = marks;
            forgetIdle(puts, now);
            if (hasTurnedAway && marks == before) {
                context.counters().waitingProducers().add();
            }
            hasTurnedAway = false;
        }
        changed.forEach((key, mark) -> puts.add(new Put(key, Put.ANY, Records.encode(Mark.class, mark))));
        changed.clear();
    }

    /** Returns the key of a batch's mark. */
    String keyOf(ProducerBatch batch) {
        return keyOf(batch.table(), batch.stream(), batch.producer());
    }

    private String keyOf(int table, int stream, long producer) {
        return prefix + MARKS + table + "/" + stream + "/" + Long.toString(producer, 36);
    }

    /** Returns the mark to judge a batch by, or throws if there is none that can be believed. */
    private Mark markOf(String key, ProducerBatch batch, long now) {
        if (changed.containsKey(key)) {
            return changed.get(key);
        }
        Register stored = shard.registers().get(key);
        if (stored != null) {
            Mark mark = markIn(stored);
            if (mark.precedesLoss || stored.stamp() < lastLoss()) {
                throw fromBeforeALoss();
            }
            return mark;
        }
        boolean goesOn = batch.sequence() > 0 && forgotten.expects(key, batch.epoch(), batch.sequence(), lastLoss());
        if (!goesOn && beganBeforeALoss(batch.producer())) {
            throw fromBeforeALoss();
        }
        if (!goesOn && mayBeForgotten(key, batch, now)) {
            throw batch.sequence() == 0 || gaps.isLasting(key, batch, now)
                    ? fenceForgotten(key, batch, now)
                    : outOfTurn(batch);
        }
        if (!goesOn && batch.sequence() > 0 && mayFollowADroppedTable(batch)) {
            if (!gaps.persists(key, batch, now)) {
                throw outOfTurn(batch);
            }
            return new Mark(
                    batch.producer(),
                    batch.epoch(),
                    batch.sequence(),
                    NONE,
                    now,
                    0,
                    RecordFingerprints.NONE,
                    Doubt.NONE,
                    batch.sequence());
        }
        int next = goesOn ? batch.sequence() : 0;
        return new Mark(batch.producer(), batch.epoch(), next, NONE, now, 0, RecordFingerprints.NONE, Doubt.NONE);
    }

    /** A client goes on counting by the topic's name. */
    private boolean mayFollowADroppedTable(ProducerBatch batch) {
        Catalog catalog = context.catalog();
        return shard.registers().version() >= FIRST_SINCE
                && OffsetBases.of(catalog, Splitter.feedOf(batch, catalog), batch.stream())
                                .first()
                        > 0;
    }

    /** A mark under the producers' name, which has no batches, says which of them is the latest to have come to the partition. */
    private void requireNotReplaced(ProducerBatch batch, long now) {
        String key = keyOf(batch.table(), batch.stream(), batch.connection().exclusiveName()) + "-latest";
        Mark latest = find(key);
        if (latest != null && ProducerIds.isLater(latest.producer, batch.producer(), context.catalog())) {
            throw new BraidException(
                    ErrorCode.FENCED,
                    "A later producer with the same exclusive client.id has taken this partition over.");
        }
        if (latest == null || latest.producer != batch.producer() || now - latest.usedAt > SWEEP_MICROS) {
            put(key, new Mark(batch.producer(), 0, 0, NONE, now, 0, RecordFingerprints.NONE, Doubt.NONE));
        }
    }

    /** Fences an epoch that begins with records that may be saved. */
    private void requireUntraced(String key, ProducerBatch batch, Mark mark, long now) {
        RecordFingerprints traces = tracesOf(key);
        RecordFingerprints rest = traces.afterRecognising(batch);
        if (rest == null && traces.mayHaveDropped(batch, now)) {
            rest = traces.afterRefusing(
                    batch, RECENT_BATCHES * context.catalog().nodes());
        }
        if (rest != null) {
            throw fence(key, batch, rest, Math.max(mark.fences, 1), mark.doubt(), now);
        }
    }

    private static int plus(int sequence, int count) {
        return (sequence + count) & Integer.MAX_VALUE;
    }

    private static int endOf(ProducerBatch batch) {
        return plus(batch.sequence(), batch.count());
    }

    /** Java's client sends such a batch again in its next epoch, where its refusal counts among those that are due. */
    private static boolean followsABlindRefusal(ProducerBatch batch, Mark mark) {
        return mark.fences > 1
                && batch.connection().client() == Client.JAVA
                && (batch.epoch() < mark.epoch
                        || (mark.recent.length > 0
                                && Arrays.stream(mark.recent)
                                        .allMatch(refused -> isBefore((int) (refused >>> 32), batch.sequence()))));
    }

    /** Refuses a batch of a fenced epoch, unless it has other records under a number whose refusal the producer has had. */
    private void requireInPlaceOfRefused(String key, ProducerBatch batch, long print, Mark mark, long now) {
        if (batch.epoch() < mark.epoch
                || mark.unanswered(now).overflows()
                || Arrays.stream(mark.recent).anyMatch(refused -> refused == print)) {
            throw fenced();
        }
        if (!batch.connection().answered().hasRefused(batch.epoch(), batch.sequence())
                || Arrays.stream(mark.recent).noneMatch(refused -> refused >>> 32 == print >>> 32)) {
            throw fence(key, batch, mark.fences, mark.doubt(), now);
        }
    }

    private static long printOf(ProducerBatch batch) {
        return ((long) batch.sequence() << 32)
                | Integer.toUnsignedLong(ChangeFormat.checksumWithoutTimestamps(batch.changes()));
    }

    private boolean mayBeForgotten(String key, ProducerBatch batch, long now) {
        return forgotten.includes(key)
                || (!roster.beganWithin(batch.producer(), Math.min(RETRY_MICROS, now - forgotten.lastUseOf(key)))
                        && forgotten.mayHaveIncluded(key, RecordFingerprints.firstTimestampOf(batch)));
    }

    private static boolean isRepeat(long print, Mark mark) {
        int ignoredBits = mark.hasOtherEncoding() ? Integer.SIZE : 0;
        return Arrays.stream(mark.recent).anyMatch(earlier -> (earlier ^ print) >>> ignoredBits == 0);
    }

    /** This compares no records, so it is only for clients that are known to give a number to one record. */
    private static BraidException savedLongAgo(ProducerBatch batch) {
        return new BraidException(
                ErrorCode.ALREADY_EXISTS,
                "Sequence number %d was saved before the producer's last batches.".formatted(batch.sequence()));
    }

    private static BraidException numberUsed(ProducerBatch batch) {
        return new BraidException(
                ErrorCode.CONFLICT,
                ("The producer has used sequence number %d before, in another batch. If this is a retry, some of its"
                                + " records may be saved already.")
                        .formatted(batch.sequence()));
    }

    private static long[] before(ProducerBatch batch, long[] prints) {
        long[] kept = new long[prints.length];
        int count = 0;
        for (long print : prints) {
            if (isBefore((int) (print >>> 32), batch.sequence())) {
                kept[count++] = print;
            }
        }
        return Arrays.copyOf(kept, count);
    }

    private static long[] append(long[] earlier, long last) {
        long[] recent =
                Arrays.copyOfRange(earlier, Math.max(0, earlier.length + 1 - RECENT_BATCHES), earlier.length + 1);
        recent[recent.length - 1] = last;
        return recent;
    }

    private BraidException fence(String key, ProducerBatch batch, int fences, Doubt doubt, long now) {
        RecordFingerprints traces =
                batch.sequence() == 0 ? tracesOf(key) : tracesOf(key).afterRefusingBehindOthers(batch);
        return fence(key, batch, traces, Math.max(fences, 1), doubt, now);
    }

    /** A producer may have had five batches under way at each node. Its own timestamps tell one beyond the fifth from a new one. */
    private BraidException fenceForgotten(String key, ProducerBatch batch, long now) {
        Doubt doubt = batch.connection().spansNodes()
                ? new Doubt(RECENT_BATCHES * (context.catalog().nodes() - 1), forgotten.latestOf(key))
                : Doubt.NONE;
        return fenceBlindly(key, batch, RECENT_BATCHES, doubt, now);
    }

    /** Refuses a batch that may be saved without a trace. It leaves one now, in case the refusal is lost. */
    private BraidException fenceBlindly(String key, ProducerBatch batch, int fences, Doubt doubt, long now) {
        return fence(key, batch, tracesOf(key).withRefused(batch, now), fences, doubt, now);
    }

    private BraidException fence(
            String key, ProducerBatch batch, RecordFingerprints traces, int fences, Doubt doubt, long now) {
        Mark known = find(key);
        int epoch = known == null ? batch.epoch() : Math.max(known.epoch, batch.epoch());
        long[] refused = NONE;
        ReusedSequences unanswered = ReusedSequences.NONE;
        if (known != null && known.epoch == epoch) {
            refused = known.fences > 0 ? known.recent : NONE;
            unanswered = known.unanswered(now).with(known.recent, now);
        }
        refused = batch.epoch() == epoch ? append(refused, printOf(batch)) : refused;
        put(
                key,
                new Mark(batch.producer(), epoch, 0, refused, now, fences, traces, doubt)
                        .withReuses(0, unanswered.with(refused, now), 0));
        return fenced();
    }

    private RecordFingerprints tracesOf(String key) {
        Mark known = find(key);
        return known == null ? RecordFingerprints.NONE : known.traces();
    }

    private static BraidException outOfTurn(ProducerBatch batch) {
        return new BraidException(
                ErrorCode.OUT_OF_ORDER,
                "The batch with epoch %d and sequence number %d is not the producer's next."
                        .formatted(batch.epoch(), batch.sequence()));
    }

    private static BraidException fenced() {
        return new BraidException(
                ErrorCode.WRITER_FORGOTTEN,
                "This batch may be saved already, in whole or in part: the producer has numbered it anew, or the cluster"
                        + " has forgotten the producer. Later ones will be taken.");
    }

    private static BraidException fromBeforeALoss() {
        return new BraidException(
                ErrorCode.FENCED,
                "The cluster was restored or recovered by force since this producer began. Its last acknowledged records"
                        + " may be gone, and its unanswered ones may be saved. Check them, and make a new producer.");
    }

    private void put(String key, Mark mark) {
        if (!changed.containsKey(key) && shard.registers().get(key) == null) {
            hasTurnedAway |= marks >= MAX_MARKS || !shard.hasRoomForProducers();
            if (marks >= MAX_MARKS) {
                throw new BraidException(
                        ErrorCode.OVERLOADED, "Too many Kafka producers are at work. Use fewer, or wait.");
            }
            if (!shard.hasRoomForProducers()) {
                throw new BraidException(
                        ErrorCode.OVERLOADED,
                        "The Kafka producers that node %d remembers take half of its heap. Reuse producers, or give it a larger heap."
                                .formatted(context.self()));
            }
            marks++;
        }
        gaps.close(key);
        changed.put(key, mark);
    }

    /** Producers that have left go first, so that a crowd of brief ones does not push out one that is merely quiet. */
    private void forgetIdle(List<Put> puts, long now) {
        boolean lacksHeap = !shard.hasRoomForProducers();
        int uncrowded = lacksHeap ? 0 : MAX_MARKS / 2;
        if (marks <= Math.min(uncrowded, FEW_MARKS)) {
            return;
        }
        List<Register> oldestFirst = shard.registers().under(prefix + MARKS).stream()
                .filter(register -> !changed.containsKey(register.key()))
                .sorted(Comparator.comparingLong(Register::stamp))
                .toList();
        List<Register> staying = new ArrayList<>();
        for (Register register : oldestFirst) {
            if (marks > uncrowded && roster.hasLeft(markIn(register).traces().connection())) {
                forget(register, puts);
            } else {
                staying.add(register);
            }
        }
        for (Register register : staying) {
            long idle = now - markIn(register).usedAt;
            if (marks > uncrowded ? idle < RETRY_MICROS : marks <= FEW_MARKS || idle < IDLE_MICROS) {
                break;
            }
            forget(register, puts);
        }
        forgotten.takeChanges(puts);
    }

    private void forget(Register register, List<Put> puts) {
        Mark mark = markIn(register);
        forgotten.add(register.key(), mark.traces().latestOr(context.loop().wallMicros() / 1000), mark.usedAt);
        if (mark.fences == 0 && !mark.precedesLoss && register.stamp() >= lastLoss()) {
            forgotten.expect(register.key(), mark.epoch, mark.next, lastLoss());
        }
        puts.add(new Put(register.key(), Put.ANY, null));
        marks--;
    }

    private @Nullable Mark find(String key) {
        Register stored = shard.registers().get(key);
        return changed.getOrDefault(key, stored == null ? null : markIn(stored));
    }

    private boolean beganBeforeALoss(long producer) {
        return losses().anyMatch(
                        loss -> ProducerIds.recoveriesBefore(producer, context.catalog()) < lossIn(loss).recoveries);
    }

    /** Returns the stamp of the entry that recorded the last loss, or 0. */
    private long lastLoss() {
        return Math.max(stampOf(lostMarksKey), stampOf(lostChangesKey));
    }

    private long stampOf(String key) {
        Register stored = shard.registers().get(key);
        return stored == null ? 0 : stored.stamp();
    }

    private Stream<Register> losses() {
        return lossesIn(shard, prefix);
    }

    private static Loss lossIn(Register register) {
        return Records.decode(Loss.class, requireNonNull(register.value()));
    }

    private static Mark markIn(Register register) {
        return Records.decode(Mark.class, requireNonNull(register.value()));
    }
}
