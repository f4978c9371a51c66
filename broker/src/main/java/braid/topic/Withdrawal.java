package braid.topic;

import braid.protocol.WriteProtocol.Batch;
import braid.shard.Registers.Put;
import braid.shard.ShardProtocol.BarredParts;
import braid.topic.Round.Origin;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Rewrites an intake's rounds once shards have barred its late parts. A batch of which nothing is saved, or can be, is taken out:
 * its producer may have given it up, and others written its keys since. The rest of any other goes into a new round, to be finished.
 */
final class Withdrawal {
    private final Map<Integer, BarredParts> bars;
    private final Set<Origin> withdrawn = Collections.newSetFromMap(new IdentityHashMap<>());
    private final List<Put> puts = new ArrayList<>();
    private long lastNumber;

    /**
     * Works out the new rounds, which it numbers above {@code lastNumber}.
     *
     * @param bars by shard
     * @param forget takes a batch off its producer's mark, or returns false if that cannot be done
     */
    Withdrawal(List<Round> rounds, Map<Integer, BarredParts> bars, long lastNumber, Predicate<Origin> forget) {
        this.bars = bars;
        this.lastNumber = bars.values().stream().mapToLong(BarredParts::through).reduce(lastNumber, Math::max);
        List<Origin> unsaved = new ArrayList<>();
        rounds.forEach(round -> findUnsaved(round, unsaved));
        Collections.reverse(unsaved);
        unsaved.stream().filter(forget).forEachOrdered(withdrawn::add);
        rounds.forEach(this::rewrite);
    }

    List<Put> puts() {
        return puts;
    }

    long lastNumber() {
        return lastNumber;
    }

    /** A shard's parts hold the changes of the round's origins in their order, and are saved in theirs. */
    private void findUnsaved(Round round, List<Origin> into) {
        Int2IntCounterMap savedBytes = new Int2IntCounterMap(0);
        BitSet barred = new BitSet();
        for (Batch part : round.batches()) {
            if (isBarred(part)) {
                barred.set(part.shard());
            } else {
                savedBytes.addAndGet(part.shard(), part.changes().length());
            }
        }
        for (Origin origin : round.origins()) {
            boolean isUnsaved = origin.mayBeWithdrawnFrom(barred);
            for (int shard : origin.shards()) {
                isUnsaved &= savedBytes.getAndAdd(shard, -origin.bytesIn(shard)) <= 0;
            }
            if (isUnsaved) {
                into.add(origin);
            }
        }
    }

    private void rewrite(Round round) {
        BitSet others = round.shards();
        bars.keySet().forEach(others::clear);
        if (others.equals(round.shards())) {
            return;
        }
        puts.add(round.onlyFor(others).toPut());

        long number = ++lastNumber;
        Int2IntCounterMap starts = new Int2IntCounterMap(0);
        List<Batch> rest = new ArrayList<>();
        for (Batch part : round.batches()) {
            int start = starts.getAndAdd(part.shard(), part.changes().length());
            Bytes changes = isBarred(part) ? withoutWithdrawn(round, part, start) : Bytes.EMPTY;
            if (changes.length() > 0) {
                rest.add(new Batch(
                        part.shard(),
                        part.session(),
                        part.since(),
                        ++lastNumber,
                        part.acknowledged(),
                        changes,
                        part.sparse(),
                        part.recoveries()));
            }
        }
        if (!rest.isEmpty()) {
            List<Origin> origins = round.origins().stream()
                    .filter(origin -> !withdrawn.contains(origin))
                    .map(Origin::toBeFinished)
                    .toList();
            puts.add(new Round(number, rest, round.madeAfter(), origins).toPut());
        }
    }

    /** {@code start} is how many bytes the round's earlier parts for the same shard have. */
    private Bytes withoutWithdrawn(Round round, Batch part, int start) {
        ByteReader in = part.changes().reader();
        ByteWriter kept = new ByteWriter();
        int length = part.changes().length();
        int done = 0;
        int end = -start;
        for (Origin origin : round.origins()) {
            end += origin.bytesIn(part.shard());
            int count = Math.max(0, Math.min(end, length) - done);
            if (!withdrawn.contains(origin)) {
                kept.writeRaw(in.array(), in.position() + done, count);
            }
            done += count;
        }
        kept.writeRaw(in.array(), in.position() + done, length - done);
        return kept.view();
    }

    private boolean isBarred(Batch part) {
        BarredParts bar = bars.get(part.shard());
        return bar != null && part.number() > bar.saved();
    }
}
