package braid.topic.producer;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.model.Stamps;
import braid.model.Table;
import braid.shard.Registers;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.loss.LossJudge;
import braid.shard.move.Inheritance;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Has what a {@link PinnedIntake} knows of its producers follow their partitions to another shard. */
public final class PinnedInheritance implements Inheritance.Part {
    private static final String MARKS = PinnedIntake.PREFIX + ProducerSequences.MARKS;
    private static final String LOSS = PinnedIntake.PREFIX + ProducerSequences.LOST_CHANGES;
    private static final String EVICTED = PinnedIntake.PREFIX + EvictedProducers.BUCKETS;

    private final Catalog catalog;

    public PinnedInheritance(Catalog catalog) {
        this.catalog = catalog;
    }

    @Override
    public List<Register> bequest(Shard ended, long from, long to) {
        Registers registers = ended.registers();
        Register stored = registers.get(PinnedIntake.HEAD);
        if (stored == null) {
            return List.of();
        }
        PinnedIntake.Head head = headIn(requireNonNull(stored.value()));
        List<Register> all = new ArrayList<>();
        registers
                .under(EVICTED)
                .forEach(bucket ->
                        all.add(left(bucket.key(), EvictedProducers.bequeath(requireNonNull(bucket.value())))));

        // A loss that this shard has yet to deal with must not end the producers that another predecessor has met
        // since.
        int throughLoss = LossJudge.recoveriesThroughLastLoss(catalog.recoveries());
        boolean owesLoss = throughLoss > head.recoveries();
        List<Register> losses =
                ProducerSequences.lossesIn(ended, PinnedIntake.PREFIX).toList();
        long lastLoss = owesLoss
                ? Long.MAX_VALUE
                : losses.stream().mapToLong(Register::stamp).max().orElse(0);
        if (owesLoss) {
            all.add(left(LOSS, ProducerSequences.lossAfter(throughLoss)));
        } else if (!losses.isEmpty()) {
            all.add(left(
                    LOSS,
                    ProducerSequences.latestLoss(losses.stream()
                            .map(loss -> requireNonNull(loss.value()))
                            .toList())));
        }
        var next = new PinnedIntake.Head(0, Math.max(head.recoveries(), throughLoss));
        all.add(left(PinnedIntake.HEAD, Records.encode(PinnedIntake.Head.class, next)));

        for (Register mark : registers.under(MARKS)) {
            String[] tableAndPartition = mark.key().substring(MARKS.length()).split("/", 3);
            Table table = catalog.table(Integer.parseInt(tableAndPartition[0]));
            long slot = table == null ? -1 : table.slotOf(Integer.parseInt(tableAndPartition[1]));
            if (slot >= from && slot < to) {
                all.add(left(mark.key(), ProducerSequences.bequeath(mark, head.uptime(), lastLoss)));
                Optional.ofNullable(registers.get(PinnedRound.OFFSETS + mark.key()))
                        .ifPresent(all::add);
            }
        }
        return all;
    }

    @Override
    public boolean joins(String key) {
        return key.startsWith(PinnedIntake.PREFIX);
    }

    @Override
    public Bytes join(String key, List<Bytes> values) {
        if (key.equals(PinnedIntake.HEAD)) { // A loss that any of them has yet to deal with counts for all.
            return Collections.min(
                    values, Comparator.comparingInt(head -> headIn(head).recoveries()));
        }
        return key.equals(LOSS) ? ProducerSequences.latestLoss(values) : EvictedProducers.join(values);
    }

    private static Register left(String key, Bytes value) {
        return new Register(key, Stamps.NONE, value);
    }

    private static PinnedIntake.Head headIn(Bytes value) {
        return Records.decode(PinnedIntake.Head.class, value);
    }
}
