package braid.topic.producer;

import braid.link.Futures;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Owners;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.peer.NodeContext;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.shard.ShardProtocol.UpdateRegisters;
import braid.topic.broker.Reservation;
import braid.topic.broker.TopicProtocol.Reserve;
import braid.wire.ByteReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gets each shard's {@link Reservation} for an intake's next round. A shard that does not answer is asked until it does.
 *
 * <p>A shard that is about to end refuses. The plan is then given up, since that shard may be waiting for its other reservations to go.
 */
final class Reserver {
    private static final long PAUSE_MICROS = 20_000;
    private static final int MOST_DOUBLINGS = 4;
    private static final long[] NO_KEYS = {};

    /** A round that is yet to be made. */
    final class Plan {
        final long number;
        final Owners owners;
        final long id = context.loop().random().nextLong();
        private final Set<ProducerBatch> batches = Collections.newSetFromMap(new IdentityHashMap<>());
        private final Map<Integer, LongStream.Builder> keys = new TreeMap<>();
        private final Map<Integer, Reservation> unconfirmed = new TreeMap<>();
        private final Map<Integer, Reservation> confirmed = new TreeMap<>();

        Plan(long number, Owners owners) {
            this.owners = owners;
            this.number = number;
        }

        void add(ProducerBatch batch, Table table) {
            batches.add(batch);
            ChangeFormat change = new ChangeFormat();
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
                change.read(in);
                int partition = table.partitionOf(change);
                LongStream.Builder ofShard =
                        keys.computeIfAbsent(owners.shardOf(table, partition), shard -> LongStream.builder());
                ofShard.add(
                        change.hasKey()
                                ? Reservation.hashOf(PartitionIds.of(table.id(), partition), change)
                                : Reservation.KEYLESS);
            }
        }

        /** Returns those of a batch's shards that have not reserved its keys. */
        BitSet lacking(ProducerBatch batch, BitSet shards) {
            BitSet lacking = (BitSet) shards.clone();
            if (batches.contains(batch)) {
                shards.stream().filter(confirmed::containsKey).forEach(lacking::clear);
            }
            return lacking;
        }

        boolean awaitsOnly(BitSet shards) {
            return unconfirmed.keySet().stream().allMatch(shards::get);
        }
    }

    private final NodeContext context;
    private final int intake;
    private final long patienceMicros;
    private final IntConsumer onAnswer;
    private final Runnable onMove;

    /** Since when each shard has owed an answer. */
    private final Map<Integer, Long> owing = new TreeMap<>();

    /** How often the patience with a shard has been doubled, so that slow disks cannot keep all its batches out. */
    private final Map<Integer, Integer> doublings = new TreeMap<>();

    /** Since when each shard has said that it is ending. */
    private final Map<Integer, Long> ending = new TreeMap<>();

    private @Nullable Plan plan;
    private boolean closed;

    Reserver(NodeContext context, int intake, long patienceMicros, IntConsumer onAnswer, Runnable onMove) {
        this.onMove = onMove;
        this.context = context;
        this.intake = intake;
        this.patienceMicros = patienceMicros;
        this.onAnswer = onAnswer;
    }

    @Nullable
    Plan plan() {
        return plan;
    }

    /** The intake's own shard is always asked, so that a leader which has lost its majority leaves no keys reserved. */
    void begin(Plan next) {
        plan = next;
        ending.keySet().retainAll(next.owners.shards());
        if (!next.keys.isEmpty()) {
            next.keys.putIfAbsent(intake, LongStream.builder());
        }
        next.keys.forEach((shard, keys) -> next.unconfirmed.put(
                shard, new Reservation(intake, next.number, next.id, sortedAndDistinct(keys.build()))));
        for (int shard : next.keys.keySet()) {
            if (!owing.containsKey(shard)) {
                ask(shard);
            }
        }
    }

    /** Ends the plan, and frees the shards for which no part can come. If that fails, they ask. */
    void end(BitSet withParts) {
        if (plan != null) {
            plan.confirmed.forEach((shard, reservation) -> {
                if (!withParts.get(shard)) {
                    release(shard, reservation);
                }
            });
        }
        plan = null;
    }

    /** Returns the shards that have owed an answer for too long. */
    BitSet silent() {
        BitSet shards = new BitSet();
        owing.forEach((shard, since) -> shards.set(shard, context.loop().nowMicros() - since >= patienceWith(shard)));
        return shards;
    }

    void close() {
        closed = true;
    }

    private long patienceWith(int shard) {
        return patienceMicros << doublings.getOrDefault(shard, 0);
    }

    private void ask(int shard) {
        if (closed) {
            return;
        }
        Reservation wanted = plan == null ? null : plan.unconfirmed.get(shard);
        Reservation sent = wanted != null ? wanted : new Reservation(intake, Long.MAX_VALUE, 0, NO_KEYS);
        long since = owing.computeIfAbsent(shard, first -> context.loop().nowMicros());
        Futures.whenDone(
                context.loop(),
                context.leaders().call(new Reserve(shard, sent)),
                stamped -> onReserved(shard, sent, context.loop().nowMicros() - since),
                refusal -> {
                    if (refusal.code() == ErrorCode.MOVED || hasLeft(shard)) {
                        onEnding(shard, sent);
                    } else {
                        context.loop().schedule(PAUSE_MICROS, () -> ask(shard));
                    }
                });
    }

    private boolean hasLeft(int shard) {
        return shard != intake
                && context.catalog().foundingShards() > 0
                && !context.catalog().shardMap().isOpen(shard);
    }

    /** A move that takes long must not hold up the batches for other shards. The plan then goes on, and lacks this shard. */
    private void onEnding(int shard, Reservation sent) {
        owing.remove(shard);
        long since = ending.computeIfAbsent(shard, first -> context.loop().nowMicros());
        if (closed) {
            return;
        }
        if (plan != null && plan.id != sent.id() && plan.unconfirmed.containsKey(shard)) {
            ask(shard);
        } else if (plan != null
                && plan.unconfirmed.remove(shard) != null
                && context.loop().nowMicros() - since < patienceMicros) {
            onMove.run();
        }
        onAnswer.accept(shard);
    }

    private void onReserved(int shard, Reservation sent, long tookMicros) {
        int step = tookMicros >= patienceWith(shard) ? 1 : tookMicros < patienceMicros / 2 ? -MOST_DOUBLINGS : 0;
        doublings.put(shard, Math.max(0, Math.min(MOST_DOUBLINGS, doublings.getOrDefault(shard, 0) + step)));
        owing.remove(shard);
        if (sent.keys().length > 0) {
            ending.remove(shard);
        }
        if (plan != null && plan.id == sent.id()) {
            plan.unconfirmed.remove(shard);
            plan.confirmed.put(shard, sent);
        } else {
            release(shard, sent);
            if (plan != null && plan.unconfirmed.containsKey(shard)) {
                ask(shard);
            }
        }
        if (!closed) {
            onAnswer.accept(shard);
        }
    }

    private void release(int shard, Reservation reservation) {
        if (reservation.keys().length > 0) {
            var unused = context.leaders().call(new UpdateRegisters(shard, List.of(reservation.toRemoval())));
        }
    }

    private static long[] sortedAndDistinct(LongStream hashes) {
        long[] all = hashes.sorted().toArray();
        int count = 0;
        for (long hash : all) {
            if (count == 0 || all[count - 1] != hash) {
                all[count++] = hash;
            }
        }
        return Arrays.copyOf(all, count);
    }
}
