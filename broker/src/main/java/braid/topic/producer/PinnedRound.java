package braid.topic.producer;

import braid.catalog.Catalog;
import braid.catalog.OffsetBases;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionIds;
import braid.model.ShardRange;
import braid.model.Table;
import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.shard.DropNotes;
import braid.shard.Registers.Put;
import braid.shard.Shard;
import braid.shard.session.ProducerMarks;
import braid.shard.session.ProducerMarks.BatchOffset;
import braid.shard.session.ProducerMarks.BatchStart;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Gathers what one entry of a {@link PinnedIntake} commits, and afterwards knows each batch's offset. */
final class PinnedRound {
    /** Put before the key of a producer's mark, this gives that of its last batches' offsets. */
    static final String OFFSETS = "offsets/";

    private final Catalog catalog;
    private final Shard shard;
    private final ProducerSequences producers;
    private final long uptime;
    private final ChangeFormat change = new ChangeFormat();
    private final ByteWriter changes;
    private final List<BatchStart> starts = new ArrayList<>();

    /** By the key of their offsets, the producers' numbers of the batches that this round saves. */
    private final Map<String, List<Integer>> added = new HashMap<>();

    private int count;

    PinnedRound(Catalog catalog, Shard shard, ProducerSequences producers, long uptime, int expectedBytes) {
        this.catalog = catalog;
        this.shard = shard;
        this.producers = producers;
        this.uptime = uptime;
        this.changes = new ByteWriter(expectedBytes);
    }

    /** Takes a batch if it is its producer's next. Ask for its outcome once the round is committed, and before the next is. */
    Supplier<Outcome> admit(ProducerBatch batch) {
        String key = OFFSETS + producers.keyOf(batch);
        try {
            long base = OffsetBases.of(catalog, checkedTableOf(batch), batch.stream())
                    .last();
            if (producers.accept(batch, uptime)) {
                add(batch, key, base);
            }
            return outcomeOfSaved(key, batch);
        } catch (BraidException refusal) {
            long offset =
                    refusal.code() == ErrorCode.ALREADY_EXISTS ? storedOffsetOf(key, batch, false) : Outcome.NO_OFFSET;
            return () -> new Outcome(offset == Outcome.NO_OFFSET ? Failure.of(refusal) : null, offset);
        }
    }

    /** Returns the offset of an earlier round's batch, if that is still known. */
    private long storedOffsetOf(String key, ProducerBatch batch, boolean isRecent) {
        return ProducerMarks.offsetsIn(shard.registers(), key).stream()
                .filter(earlier -> earlier.number() == batch.sequence())
                .filter(earlier -> isRecent || earlier.generation() == batch.epoch() + 1)
                .mapToLong(BatchOffset::offset)
                .max()
                .orElse(Outcome.NO_OFFSET);
    }

    Bytes changes() {
        return changes.view();
    }

    /** Ends the round. A producer that is forgotten loses its offsets too. */
    ProducerMarks finish(List<Put> puts) {
        List<Put> all = new ArrayList<>(puts);
        producers.takeChanges(all, uptime);
        all.addAll(all.stream()
                .filter(put -> put.value() == null)
                .map(put -> new Put(OFFSETS + put.key(), Put.ANY, null))
                .toList());
        return new ProducerMarks(all, starts);
    }

    private Feed checkedTableOf(ProducerBatch batch) {
        DropNotes.requireCurrent(batch.table(), shard, catalog);
        Feed feed = Splitter.feedOf(batch, catalog);
        Table table = feed.tables().get(0);
        Splitter.check(batch, table, partition -> {
            if (!table.pinned() || partition != batch.stream()) {
                throw misplaced();
            }
        });
        ShardRange slots = catalog.shardMap().range(shard.id());
        if (slots == null) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE, "This node has not heard that shard " + shard.id() + " has begun.");
        }
        if (!slots.contains(table.slotOf(batch.stream()))) {
            throw misplaced();
        }
        return feed;
    }

    private BraidException misplaced() {
        return new BraidException(
                ErrorCode.INVALID_ARGUMENT,
                "The batch is not for one partition of a pinned table in shard " + shard.id() + ".");
    }

    private void add(ProducerBatch batch, String key, long base) {
        starts.add(new BatchStart(
                key,
                batch.sequence(),
                count,
                base,
                batch.epoch() + 1,
                batch.connection().shortId()));
        added.computeIfAbsent(key, absent -> new ArrayList<>()).add(batch.sequence());
        count += batch.count();
        long partition = PartitionIds.of(batch.table(), batch.stream());
        for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
            int start = in.position();
            change.read(in);
            changes.writeVarint(partition);
            changes.writeRaw(in.array(), start, in.position() - start);
        }
    }

    /** The offset of an earlier round's batch is read at once, since this round's may displace it. */
    private Supplier<Outcome> outcomeOfSaved(String key, ProducerBatch batch) {
        List<Integer> numbers = added.getOrDefault(key, List.of());
        int place = numbers.lastIndexOf(batch.sequence());
        if (place >= 0) {
            return () -> {
                List<BatchOffset> offsets = ProducerMarks.offsetsIn(shard.registers(), key);
                return new Outcome(
                        null,
                        offsets.get(offsets.size() - numbers.size() + place).offset());
            };
        }
        long offset = storedOffsetOf(key, batch, true);
        return () -> new Outcome(null, offset);
    }
}
