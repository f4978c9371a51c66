package braid.topic;

import static java.util.Objects.requireNonNull;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's check of sequence numbers. A register holds a <em>mark</em> for each producer and partition. What a round
 * changes is kept aside until {@link #takeChanges}, to be committed together with the round.
 */
final class Producers {
    private static final String MARKS = "intake/mark/";
    private static final String FORGOTTEN = "intake/forgotten";

    /** As many as a producer may have in flight on one connection. */
    private static final int RECENT_BATCHES = 5;

    private static final int FEW_MARKS = 1024;
    private static final int MAX_MARKS = 16_384;
    private static final long IDLE_STAMPS = Stamps.ofMillis(86_400_000);
    private static final long IDLE_STAMPS_WHEN_CROWDED = Stamps.ofMillis(900_000);
    private static final long SWEEP_STAMPS = Stamps.ofMillis(10_000);

    /** The sequence number expected next, and for each recent batch its first number and its checksum. */
    private record Mark(long producer, int epoch, int next, long[] recent) {}

    /** No producer with a higher id has had a mark removed. */
    private record Forgotten(long producer) {}

    private final Shard shard;
    private final Map<String, Mark> changed = new LinkedHashMap<>();
    private int marks;
    private long sweptAt = Stamps.NONE;

    Producers(Shard shard) {
        this.shard = shard;
        this.marks = shard.registers().under(MARKS).size();
    }

    /** Returns true for a producer's next batch and false for a repeat, and throws for any other. */
    boolean accept(ProducerBatch batch) {
        String key = MARKS + batch.table() + "/" + batch.stream() + "/" + Long.toString(batch.producer(), 36);
        Mark mark = changed.containsKey(key) ? changed.get(key) : read(key, Mark.class);
        long print = (long) batch.sequence() << 32
                | Integer.toUnsignedLong(batch.changes().checksum());
        long[] recent = {};
        if (mark == null) {
            admitNew(batch);
        } else if (batch.epoch() != mark.epoch) {
            requireInTurn(batch.epoch() > mark.epoch && batch.sequence() == 0, batch);
        } else if (batch.sequence() == mark.next) {
            recent = mark.recent;
        } else if (Arrays.stream(mark.recent).anyMatch(earlier -> earlier == print)) {
            return false;
        } else {
            // Sequence numbers have 31 bits, and wrap.
            requireInTurn((batch.sequence() - mark.next) << 1 < 0, batch);
            if ((batch.sequence() - (int) (mark.recent[0] >>> 32)) << 1 < 0) {
                // While one node owes a producer this answer, any number of later batches can pass through another.
                throw new BraidException(
                        ErrorCode.ALREADY_EXISTS,
                        "Sequence number %d was saved before the producer's last %d batches."
                                .formatted(batch.sequence(), mark.recent.length));
            }
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The producer has used sequence number %d before, for other records. Make a new producer."
                            .formatted(batch.sequence()));
        }
        int kept = Math.min(recent.length, RECENT_BATCHES - 1);
        recent = Arrays.copyOfRange(recent, recent.length - kept, recent.length + 1);
        recent[kept] = print;
        int next = (batch.sequence() + batch.count()) & Integer.MAX_VALUE;
        changed.put(key, new Mark(batch.producer(), batch.epoch(), next, recent));
        return true;
    }

    /** Adds the puts that make the accepted batches known, and now and then those that forget idle producers. */
    void takeChanges(List<Put> puts) {
        if (shard.closedStamp() - sweptAt > SWEEP_STAMPS) {
            sweptAt = shard.closedStamp();
            forgetIdle(puts);
        }
        changed.forEach((key, mark) -> puts.add(new Put(key, Put.ANY, Records.encode(Mark.class, mark))));
        changed.clear();
    }

    /** A batch that is not the first has overtaken that one, unless the producer is old enough to be forgotten. */
    private void admitNew(ProducerBatch batch) {
        requireInTurn(batch.sequence() == 0 || batch.producer() <= forgottenThrough(), batch);
        if (marks >= MAX_MARKS) {
            throw new BraidException(
                    ErrorCode.OVERLOADED,
                    "Too many Kafka producers have written in the last 15 minutes. Reuse producers, or wait.");
        }
        marks++;
    }

    private static void requireInTurn(boolean inTurn, ProducerBatch batch) {
        if (!inTurn) {
            throw new BraidException(
                    ErrorCode.OUT_OF_ORDER,
                    "The batch with epoch %d and sequence number %d is not the producer's next."
                            .formatted(batch.epoch(), batch.sequence()));
        }
    }

    private void forgetIdle(List<Put> puts) {
        if (marks <= FEW_MARKS) {
            return;
        }
        List<Register> oldestFirst = new ArrayList<>(shard.registers().under(MARKS));
        oldestFirst.sort(Comparator.comparingLong(Register::stamp));
        long forgotten = forgottenThrough();
        for (Register register : oldestFirst) {
            long idle = shard.closedStamp() - register.stamp();
            if (marks <= FEW_MARKS || idle < (marks > MAX_MARKS / 2 ? IDLE_STAMPS_WHEN_CROWDED : IDLE_STAMPS)) {
                break;
            }
            if (!changed.containsKey(register.key())) {
                forgotten = Math.max(forgotten, Records.decode(Mark.class, requireNonNull(register.value())).producer);
                puts.add(new Put(register.key(), Put.ANY, null));
                marks--;
            }
        }
        puts.add(new Put(FORGOTTEN, Put.ANY, Records.encode(Forgotten.class, new Forgotten(forgotten))));
    }

    private long forgottenThrough() {
        Forgotten forgotten = read(FORGOTTEN, Forgotten.class);
        return forgotten == null ? -1 : forgotten.producer;
    }

    private <T> @Nullable T read(String key, Class<T> type) {
        Register register = shard.registers().get(key);
        return register == null ? null : Records.decode(type, requireNonNull(register.value()));
    }
}
