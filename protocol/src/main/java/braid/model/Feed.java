package braid.model;

import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some tables, or some key prefixes of them, divided into streams. Every table is also a feed, with its name and id.
 *
 * @param identity 48 random bits that tie cursors to this feed of this cluster
 * @param prefixes if not empty, the feed has only the keys that start with one of these
 * @param homes for every stream that the feed has ever had, the founding shard of its {@link #homeSlot}
 * @param layouts the committed layouts, oldest first: the feed's first, and all from {@code oldestKept} on
 * @param settled the outcome of every proposal up to this number is known here
 * @param oldestKept 0, or once old layouts have been dropped, the version from which none is missing
 * @param horizons of the streams that had a hand-off between the first layout and that one
 * @param earliest what its Kafka consumers are owed when they start at the earliest offset
 * @param keyRule that of a table's Kafka producers. Null in other feeds, in a hashed table whose partitioner is {@code AUTO}, and
 *     in a pinned table of an earlier release until its first key
 * @param isWithheld whether it has no Kafka topic, because a key's partition would differ from that in other topics of its size
 * @param ownFormat null unless its {@link #kafkaFormat} has been set
 */
public record Feed(
        int id,
        long identity,
        String name,
        List<Table> tables,
        List<String> prefixes,
        List<Integer> homes,
        List<Layout> layouts,
        long settled,
        long oldestKept,
        List<Horizon> horizons,
        Earliest earliest,
        @Nullable KeyRule keyRule,
        boolean isWithheld,
        @Nullable KafkaFormat ownFormat) {

    /** What Kafka allows in a topic's name, less what a command line would take for an option. */
    private static final Pattern NAME =
            Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0," + (Limits.NAME_CHARS - 1) + "}");

    /**
     * The layouts that a stream had before this hand-off are gone, and so are their changes.
     *
     * @param idleSince the stream had no change from there to the hand-off. Earlier releases did not say
     * @param earlier its other hand-offs since then, oldest first
     */
    public record Horizon(
            int stream, HandOff handOff, @Nullable Position idleSince, List<HandOff> earlier) {
        /** Returns the first position from which the stream can be read. */
        public Position start() {
            return idleSince == null ? Position.endOf(handOff.stamp()) : idleSince;
        }

        public List<HandOff> handOffs() {
            return Stream.concat(earlier.stream(), Stream.of(handOff)).toList();
        }
    }

    /** Throws unless a table or feed may have this name. */
    public static void checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A name has 1 to " + Limits.NAME_CHARS
                            + " of the letters A to Z, digits, '_', '.' and '-', and starts with neither of the"
                            + " last two. '" + name + "' does not.");
        }
    }

    /**
     * Returns a new feed. Its streams get equal shares of the keys if its tables fit that, and otherwise whole shards.
     * A stream's home is the middlemost of its shards that has a partition of it, or in a pinned table's own feed the only one
     * that has its changes. A stream without partitions takes the nearest shard that the feed has.
     */
    public static Feed create(
            int id, long identity, String name, List<Table> tables, List<String> prefixes, int streams) {
        Table table = tables.get(0);
        int shards = table.shards();
        Layout even = Layout.even(streams, shards);
        Layout layout = tables.stream().allMatch(each -> each.fits(even)) ? even : Layout.first(streams, shards);
        BiPredicate<Long, Long> occupied = occupiedSlots(tables, prefixes);
        List<Integer> all = occupiedShards(0, shards * Table.SLOTS_PER_SHARD, occupied);
        List<Integer> homes = IntStream.range(0, streams)
                .mapToObj(s -> table.pinned() && table.id() == id
                        ? table.foundingShardOf(s)
                        : homeAmong(layout.starts()[s], layout.endOf(s, shards), occupied, all))
                .toList();
        return new Feed(
                id,
                identity & 0xFFFF_FFFF_FFFFL,
                name,
                tables,
                prefixes,
                homes,
                List.of(layout),
                0,
                0,
                List.of(),
                Earliest.YOUNG,
                null,
                false,
                null);
    }

    public Feed withLayouts(List<Layout> others) {
        return new Feed(
                id,
                identity,
                name,
                tables,
                prefixes,
                homes,
                others,
                settled,
                oldestKept,
                horizons,
                earliest,
                keyRule,
                isWithheld,
                ownFormat);
    }

    /** Returns this feed as it is once a proposal has been decided, but for its layouts. */
    public Feed withSettled(long proposal, List<Integer> newHomes) {
        return new Feed(
                id,
                identity,
                name,
                tables,
                prefixes,
                newHomes,
                layouts,
                proposal,
                oldestKept,
                horizons,
                earliest,
                keyRule,
                isWithheld,
                ownFormat);
    }

    public Feed withHorizons(long newOldestKept, List<Horizon> others) {
        return new Feed(
                id,
                identity,
                name,
                tables,
                prefixes,
                homes,
                layouts,
                settled,
                newOldestKept,
                others,
                earliest,
                keyRule,
                isWithheld,
                ownFormat);
    }

    public Feed withEarliest(Earliest other) {
        return new Feed(
                id,
                identity,
                name,
                tables,
                prefixes,
                homes,
                layouts,
                settled,
                oldestKept,
                horizons,
                other,
                keyRule,
                isWithheld,
                ownFormat);
    }

    public KafkaFormat kafkaFormat() {
        return ownFormat == null ? KafkaFormat.DEFAULT : ownFormat;
    }

    public Feed withKafkaFormat(KafkaFormat format) {
        return new Feed(
                id,
                identity,
                name,
                tables,
                prefixes,
                homes,
                layouts,
                settled,
                oldestKept,
                horizons,
                earliest,
                keyRule,
                isWithheld,
                format);
    }

    public Feed withKafkaRules(@Nullable KeyRule rule, boolean withheld) {
        return new Feed(
                id,
                identity,
                name,
                tables,
                prefixes,
                homes,
                layouts,
                settled,
                oldestKept,
                horizons,
                earliest,
                rule,
                withheld,
                ownFormat);
    }

    /** Returns this feed with a newer form of one of its tables. */
    public Feed withTable(Table newer) {
        List<Table> all = tables.stream()
                .map(table -> table.id() == newer.id() ? newer : table)
                .toList();
        return new Feed(
                id,
                identity,
                name,
                all,
                prefixes,
                homes,
                layouts,
                settled,
                oldestKept,
                horizons,
                earliest,
                keyRule,
                isWithheld,
                ownFormat);
    }

    /** Returns whether this is the own feed of a pinned table. */
    public boolean isPinned() {
        return isTable() && tables.get(0).pinned();
    }

    /** Returns the number of its Kafka partitions: the streams of its first layout, or a pinned table's own partitions. */
    public int kafkaPartitions() {
        return isPinned() ? tables.get(0).partitions() : layouts.get(0).streams();
    }

    /** Returns by shard what one of those holds. */
    public SortedMap<Integer, PartitionSet> partitionsOfKafka(int partition, SlotShards owners) {
        return partitionsOf(isPinned() ? View.partition(partition) : partition, layouts.get(0), owners);
    }

    /** Returns the shards that have any of its partitions. */
    public List<Integer> shardsOfTables(SlotShards owners) {
        return List.copyOf(partitionsOf(View.WHOLE_FEED, layout(), owners).keySet());
    }

    /** Returns whether Kafka clients can use this feed. */
    public boolean hasTopic() {
        return prefixes.isEmpty() && !isWithheld;
    }

    public String whyNoTopic() {
        return isWithheld
                ? ("'%s' has no Kafka topic, since a key's partition there would differ from that in other topics of its size, and"
                                + " a join by partition would miss rows. If you make no such join, run 'braid feed set %1$s --unaligned'.")
                        .formatted(name)
                : "'" + name + "' is a prefix feed, which has no Kafka topic.";
    }

    /** Returns the partitioner that holds now for a table's Kafka producers. */
    public Partitioner partitioner() {
        return keyRule == null ? Partitioner.AUTO : keyRule.inForce();
    }

    public boolean isTable() {
        return tables.get(0).id() == id;
    }

    public Layout layout() {
        return layouts.get(layouts.size() - 1);
    }

    public int streams() {
        return layout().streams();
    }

    public int shards() {
        return tables.get(0).shards();
    }

    /**
     * Returns the slot whose shard is a stream's home. It never changes. If it can, it lies amid the stream's first slots, so
     * that the home has some of its changes.
     */
    public long homeSlot(int stream) {
        Table table = tables.get(0);
        Layout first = layouts.get(0);
        long lowest = homes.get(stream) * Table.SLOTS_PER_SHARD;
        if (stream >= first.streams()) {
            return lowest
                    + ((Integer.toUnsignedLong(Integer.reverse(stream)) * Table.SLOTS_PER_SHARD) >>> Integer.SIZE);
        }
        long slot = table.pinned() && isTable()
                ? table.slotOf(stream)
                : (first.starts()[stream] + first.endOf(stream, shards()) - 1) / 2;
        return Math.max(lowest, Math.min(slot, lowest + Table.SLOTS_PER_SHARD - 1));
    }

    /** Returns the layouts that follow each other without a gap, up to the present one. */
    public List<Layout> keptLayouts() {
        return oldestKept == 0 ? layouts : layouts.subList(1, layouts.size());
    }

    /** Returns whether a layout's record is gone. The first's always stays, for the feed's Kafka topic. */
    public boolean hasDropped(long version) {
        return version > 0 && version < oldestKept;
    }

    /** Returns the stamp of a stream's horizon, or {@link Stamps#NONE}. */
    public long horizonOf(int stream) {
        return droppedHandOffs(stream).mapToLong(HandOff::stamp).max().orElse(Stamps.NONE);
    }

    /** Returns whether a reader at this position may have missed a change or a hand-off of a dropped layout. */
    public boolean isTooLate(int stream, Position position) {
        return horizons.stream().anyMatch(horizon -> horizon.stream == stream && position.isBefore(horizon.start()));
    }

    /** Returns the refusal for a cursor that is too late. */
    public BraidException behindHorizon(int stream, Dates dates) {
        return new BraidException(
                ErrorCode.CURSOR_EXPIRED,
                "Cannot read on in stream %d: retention has removed its layouts and changes up to %s. Reload your copy, then read from earliest."
                        .formatted(stream, dates.timeOf(horizonOf(stream))));
    }

    /** Returns the layout that governs a change with this stamp, if retention has kept the change. */
    public Layout layoutAt(long stamp) {
        int at = layouts.size() - 1;
        while (at > 0 && layouts.get(at).since() >= stamp) {
            at--;
        }
        return layouts.get(oldestKept == 0 ? at : Math.max(1, at));
    }

    public Table table(int tableId) {
        for (Table table : tables) {
            if (table.id() == tableId) {
                return table;
            }
        }
        throw new IllegalArgumentException("Feed " + name + " has no table " + tableId);
    }

    /** Returns the stream that carries a change. */
    public int streamOf(long partitionId, long stamp) {
        return layoutAt(stamp)
                .streamOf(table(PartitionIds.table(partitionId)).slotOf(PartitionIds.partition(partitionId)));
    }

    /** Returns the first of a stream's hand-offs that a reader at this position has not passed. */
    public @Nullable HandOff nextHandOff(int stream, Position position) {
        return nextHandOff(stream, position, layout -> true);
    }

    /** Does the same, but looks only at the layouts that may have changed the stream, by their place among the kept. */
    @Nullable
    HandOff nextHandOff(int stream, Position position, IntPredicate mayChange) {
        HandOff next = droppedHandOffs(stream)
                .filter(handOff -> position.isBefore(Position.passed(handOff.stamp())))
                .findFirst()
                .orElse(null);
        List<Layout> kept = keptLayouts();
        for (int i = 1; next == null && i < kept.size(); i++) {
            if (mayChange.test(i)
                    && position.isBefore(Position.passed(kept.get(i).since()))) {
                next = kept.get(i).handOffFrom(kept.get(i - 1), stream);
            }
        }
        return next;
    }

    /** Returns the stamp of a stream's last hand-off below a stamp, or {@link Stamps#NONE}. Dropping layouts keeps it. */
    public long lastHandOffBelow(int stream, long stamp) {
        return lastHandOffBelow(stream, stamp, layout -> true);
    }

    long lastHandOffBelow(int stream, long stamp, IntPredicate mayChange) {
        List<Layout> kept = keptLayouts();
        for (int i = kept.size() - 1; i > 0; i--) {
            if (kept.get(i).since() < stamp
                    && mayChange.test(i)
                    && kept.get(i).handOffFrom(kept.get(i - 1), stream) != null) {
                return kept.get(i).since();
            }
        }
        return horizonOf(stream);
    }

    /** Does the same for all streams, by their numbers, in one pass over each layout. */
    public long[] lastHandOffsBelow(long stamp) {
        long[] last = new long[homes.size()];
        horizons.forEach(horizon -> last[horizon.stream] = horizon.handOff.stamp());
        List<Layout> kept = keptLayouts();
        for (int i = 1; i < kept.size() && kept.get(i).since() < stamp; i++) {
            long since = kept.get(i).since();
            kept.get(i).streamsChangedFrom(kept.get(i - 1)).stream().forEach(stream -> last[stream] = since);
        }
        return last;
    }

    /** Returns all that a reader at this position has not passed, oldest first. */
    public List<HandOff> handOffsAfter(int stream, Position position) {
        return Stream.iterate(
                        nextHandOff(stream, position),
                        Objects::nonNull,
                        last -> nextHandOff(stream, Position.passed(last.stamp())))
                .toList();
    }

    /**
     * Marks the shards in which a layout gives partitions to streams, in one pass however many streams there are.
     *
     * @param shardsOf gives the set in which to mark a stream's shards, or null to leave the stream out
     */
    public void markShards(Layout layout, SlotShards owners, IntFunction<@Nullable BitSet> shardsOf) {
        for (String prefix : prefixes) {
            for (Table table : tables) {
                long slot = table.slotOf(table.partitionOf(Bytes.utf8(prefix)));
                BitSet marked = shardsOf.apply(layout.streamOf(slot));
                if (marked != null) {
                    owners.forEachIn(slot, slot + 1, (shard, from, to) -> marked.set(shard));
                }
            }
        }
        for (int range = 0; prefixes.isEmpty() && range < layout.starts().length; range++) {
            BitSet marked = shardsOf.apply(layout.owners()[range]);
            if (marked != null) {
                owners.forEachIn(layout.starts()[range], layout.endOf(range, shards()), (shard, from, to) -> {
                    if (!marked.get(shard)
                            && tables.stream()
                                    .anyMatch(table ->
                                            !table.partitionsIn(from, to).isEmpty())) {
                        marked.set(shard);
                    }
                });
            }
        }
    }

    /** Returns the streams that have a partition in the present layout. */
    public BitSet streamsWithPartitions() {
        Layout layout = layout();
        BiPredicate<Long, Long> occupied = occupiedSlots(tables, prefixes);
        BitSet streams = new BitSet();
        for (int range = 0; range < layout.starts().length; range++) {
            if (occupied.test(layout.starts()[range], layout.endOf(range, shards()))) {
                streams.set(layout.owners()[range]);
            }
        }
        return streams;
    }

    /** Returns, by shard, the partitions that a layout gives to a stream or another choice of {@link View#stream()}. */
    public SortedMap<Integer, PartitionSet> partitionsOf(int stream, Layout layout, SlotShards owners) {
        SortedMap<Integer, List<PartitionSet>> parts = new TreeMap<>();
        BiConsumer<Integer, PartitionSet> add = (shard, set) -> {
            if (!set.isEmpty()) {
                parts.computeIfAbsent(shard, key -> new ArrayList<>()).add(set);
            }
        };
        SlotShards.Visitor addSlots =
                (shard, from, to) -> tables.forEach(table -> add.accept(shard, table.partitionsIn(from, to)));
        BiConsumer<Table, Integer> addPartition = (table, partition) -> {
            long slot = table.slotOf(partition);
            owners.forEachIn(
                    slot,
                    slot + 1,
                    (shard, from, to) -> add.accept(shard, PartitionSet.of(PartitionIds.of(table.id(), partition))));
        };
        if (stream < View.WHOLE_FEED) {
            addPartition.accept(tables.get(0), View.partitionOf(stream));
        } else if (!prefixes.isEmpty()) {
            for (String prefix : prefixes) {
                Bytes key = Bytes.utf8(prefix);
                for (Table table : tables) {
                    int partition = table.partitionOf(key);
                    if (stream == View.WHOLE_FEED || layout.streamOf(table.slotOf(partition)) == stream) {
                        addPartition.accept(table, partition);
                    }
                }
            }
        } else if (stream == View.WHOLE_FEED) {
            owners.forEachIn(0, shards() * Table.SLOTS_PER_SHARD, addSlots);
        } else {
            for (int range = 0; range < layout.starts().length; range++) {
                if (layout.owners()[range] == stream) {
                    owners.forEachIn(layout.starts()[range], layout.endOf(range, shards()), addSlots);
                }
            }
        }
        SortedMap<Integer, PartitionSet> byShard = new TreeMap<>();
        parts.forEach((shard, sets) -> byShard.put(shard, PartitionSet.union(sets)));
        return byShard;
    }

    private Stream<HandOff> droppedHandOffs(int stream) {
        return horizons.stream()
                .filter(horizon -> horizon.stream == stream)
                .flatMap(horizon -> horizon.handOffs().stream());
    }

    /** Returns a test of whether a feed has a partition from one slot up to another. */
    private static BiPredicate<Long, Long> occupiedSlots(List<Table> tables, List<String> prefixes) {
        if (prefixes.isEmpty()) {
            return (from, to) -> tables.stream().anyMatch(table -> table.countIn(from, to) > 0);
        }
        TreeSet<Long> slots = new TreeSet<>();
        prefixes.forEach(
                prefix -> tables.forEach(table -> slots.add(table.slotOf(table.partitionOf(Bytes.utf8(prefix))))));
        return (from, to) -> !slots.subSet(from, to).isEmpty();
    }

    private static int homeAmong(long start, long end, BiPredicate<Long, Long> occupied, List<Integer> ofFeed) {
        int middle = (int) ((start + end - 1) / 2 / Table.SLOTS_PER_SHARD);
        List<Integer> own = occupiedShards(start, end, occupied);
        return (own.isEmpty() ? ofFeed : own)
                .stream()
                        .min(Comparator.comparingInt(shard -> Math.abs(shard - middle)))
                        .orElse(middle);
    }

    private static List<Integer> occupiedShards(long start, long end, BiPredicate<Long, Long> occupied) {
        List<Integer> shards = new ArrayList<>();
        SlotShards.FOUNDING.forEachIn(start, end, (shard, from, to) -> {
            if (occupied.test(from, to)) {
                shards.add(shard);
            }
        });
        return shards;
    }

    /** Returns all partitions of its tables, also those that its prefixes leave out. */
    public PartitionSet allPartitions() {
        return PartitionSet.ofTables(tables.stream().mapToInt(Table::id).toArray());
    }
}
