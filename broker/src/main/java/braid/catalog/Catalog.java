package braid.catalog;

import static braid.protocol.KafkaProtocol.JUMP_LIMIT;
import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static braid.protocol.KafkaProtocol.SHIFT_STEP;

import braid.catalog.Schema.Member;
import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ClusterSettings;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.KafkaFormat;
import braid.model.PartitionSet;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.wire.Records;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This node's copy of the catalog. It may be behind, and goes back only if its {@link #history} was lost. */
public interface Catalog {
    /** The catalog is kept in the registers of a shard of its own, which has no partitions. */
    int SHARD = -1;

    /**
     * An operator forced a shard back to life, and what readers had of it above {@code stamp} may be gone.
     *
     * @param restored if the cluster was restored instead, that stamp for every shard, or {@link #SPARED}
     * @param recordedAt with that, a stamp that each shard closed just before the restore was recorded. If instead one shard
     *     {@linkplain EmptyStart began empty}, the complement of such a stamp of the catalog, which no release takes for a restore
     * @param noticedIn with that, the id of the term in which each shard found that it was on copies, or 0
     * @param shift the negative of its {@link #jump}. Releases up to 0.5.0 stored 0 or more, which {@link OffsetBases} reads
     *     as they did.
     * @param millis when it was recorded, or 0 if that is not known
     */
    record Recovery(
            int shard,
            long stamp,
            List<Long> restored,
            List<Long> recordedAt,
            List<Integer> noticedIn,
            long shift,
            long millis) {
        /** A shard has kept everything. */
        public static final long SPARED = Long.MAX_VALUE;

        public Recovery(int shard, long stamp) {
            this(shard, stamp, List.of(), List.of(), List.of(), 0, 0);
        }

        public static Recovery ofAll(List<Long> stamps, List<Long> recordedAt, List<Integer> noticedIn, long shift) {
            return new Recovery(SHARD, Collections.min(stamps), stamps, recordedAt, noticedIn, shift, 0);
        }

        /** Returns a shard's recovery as a catalog records it now. */
        public static Recovery of(int shard, long stamp, long shift, Loop loop) {
            return new Recovery(shard, stamp, List.of(), List.of(), List.of(), shift, loop.wallMicros() / 1000);
        }

        /** Returns a shift for all recoveries of one command. It is random, since a lost history may have had others. */
        public static long newShift(Catalog catalog, Loop loop) {
            long shift = -SHIFT_STEP * loop.random().nextLong(LEAST_JUMP / SHIFT_STEP, JUMP_LIMIT / SHIFT_STEP);
            return catalog.recoveries().stream().anyMatch(other -> other.shift == shift)
                    ? newShift(catalog, loop)
                    : shift;
        }

        /** Returns by how much Kafka offsets jump, once for all recoveries that share it, or 0 for an earlier release's. */
        public long jump() {
            return Math.max(0, -shift);
        }

        public Recovery at(long wallMillis) {
            return new Recovery(shard, stamp, restored, recordedAt, noticedIn, shift, wallMillis);
        }

        /** Returns those that concern any of some shards, each of which begins an era of their Kafka offsets. */
        public static List<Recovery> concerning(Collection<Integer> shards, List<Recovery> all) {
            return all.stream()
                    .filter(recovery -> shards.stream().anyMatch(recovery::concerns))
                    .toList();
        }

        public int checksum() {
            return Records.encode(Recovery.class, this).checksum();
        }

        /**
         * Returns this recovery without what can have cost no change: the stamps before a shard began, and a shard that takes no
         * changes or has kept all up to its end.
         */
        Recovery ofChanges(ShardMap map, IntPredicate hasNotBegun) {
            IntToLongFunction kept = each -> {
                ShardRange range = map.range(each);
                if (range == null) {
                    return hasNotBegun.test(each) ? SPARED : keptIn(each);
                }
                return keptIn(each) >= range.until() ? SPARED : Math.max(keptIn(each), range.since());
            };
            if (isRestore()) {
                return ofAll(
                                IntStream.range(0, restored.size())
                                        .mapToLong(kept)
                                        .boxed()
                                        .toList(),
                                recordedAt,
                                noticedIn,
                                shift)
                        .at(millis);
            }
            long own = kept.applyAsLong(shard);
            return own == SPARED
                    ? ofAll(List.of(SPARED), List.of(), List.of(), shift).at(millis)
                    : new Recovery(shard, own, restored, recordedAt, noticedIn, shift, millis);
        }

        public Recovery beganEmptyAt(long catalogStamp) {
            return new Recovery(shard, stamp, restored, List.of(~catalogStamp), noticedIn, shift, millis);
        }

        boolean beganEmpty() {
            return !isRestore() && !recordedAt.isEmpty();
        }

        public boolean isRestore() {
            return !restored.isEmpty();
        }

        /** The catalog keeps no groups, and those of earlier releases' recoveries, which have no time, have long gone on. */
        public boolean putsGroupsInDoubt() {
            return millis > 0 && (shard != SHARD || isRestore());
        }

        public boolean concerns(int other) {
            return other == shard || (other >= 0 && other < restored.size() && restored.get(other) != SPARED);
        }

        /** Returns false for a recovery of the catalog alone. */
        public boolean concernsAnyShard() {
            return shard != SHARD || restored.stream().anyMatch(kept -> kept != SPARED);
        }

        /** Returns the stamp up to which a shard is sure to be as it was. */
        public long keptIn(int other) {
            if (isRestore()) {
                return other < restored.size() ? restored.get(other) : SPARED;
            }
            return other == shard ? stamp : SPARED;
        }
    }

    /** Returns the cluster's random id, or 0 while it is not known. */
    long cluster();

    /**
     * Returns the number of shards with which the cluster formed, or 0 until then. It fixes the slots. These shards keep the groups
     * and intakes, also after their slots have moved.
     */
    int foundingShards();

    /** Returns which shards have the changes. It is the same object until that changes. Any thread may ask. */
    ShardMap shardMap();

    /** Returns every shard but the catalog's, by number: the founding ones, and those of the {@link #shardMap}. */
    default List<Integer> shardIds() {
        return IntStream.concat(
                        IntStream.range(0, foundingShards()),
                        shardMap().ranges().stream().mapToInt(ShardRange::shard))
                .distinct()
                .boxed()
                .toList();
    }

    int nodes();

    /** Returns the nodes that hold a shard, the preferred leader first and slow nodes last; empty if unknown. Also for {@link #SHARD}. */
    List<Integer> replicasOf(int shard);

    /** Returns the same as it is without {@link Loan}s. Those come and go with the load, and should not move every role. */
    List<Integer> placeOf(int shard);

    List<Loan> loans();

    @Nullable
    String addressOf(int node);

    @Nullable
    Feed feed(int id);

    @Nullable
    Feed feed(String name);

    /** Returns a feed's record, without decoding it. */
    Schema.@Nullable Definition definition(int feed);

    /** Returns every table and feed, by name. */
    List<Feed> feeds();

    /** Returns every table's own feed by its id, as of now. The map never changes, so any thread may read it. */
    Map<Integer, Feed> tables();

    /** Returns the size of the keys and values of all records. */
    long bytes();

    /** Returns all partition ids of those tables. */
    PartitionSet tableIds();

    /** Returns by id the formats of the feeds that have their own. The map never changes. */
    Map<Integer, KafkaFormat> kafkaFormats();

    /** Returns how many partitions the tables have, with those of dropped tables. */
    long partitions();

    /** Returns a count that rises whenever this copy learns that a feed may have been dropped. Any thread may ask. */
    long drops();

    /** Returns a number that changes when the catalog is forced back to life, and may have lost tables. Any thread may ask. */
    long epoch();

    /** Returns a number that changes with the {@link #epoch}, and also when the catalog is restored. Any thread may ask. */
    default long history() {
        return epoch();
    }

    /** Returns false from when this copy hears of a restore's record until that is on this node's disk. */
    default boolean isHistorySaved() {
        return true;
    }

    /** Returns every forced recovery, oldest first. */
    List<Recovery> recoveries();

    /** Returns the same, each {@linkplain Recovery#ofChanges as it bears on changes}. */
    default List<Recovery> recoveriesOfChanges() {
        return recoveries().isEmpty()
                ? List.of()
                : all(Schema.RECOVERY, "").stream()
                        .sorted(Comparator.comparingInt(Schema.Forced::number))
                        .map(each -> Objects.requireNonNullElse(each.ofChanges(), each.recovery()))
                        .toList();
    }

    /** Returns the restores and recoveries that may have lost committed changes, but for earlier releases', from which groups have long gone on. */
    default Set<Recovery> losses() {
        return all(Schema.RECOVERY, "").stream()
                .filter(forced -> !forced.keepsAll())
                .map(Schema.Forced::recovery)
                .filter(recovery -> recovery.jump() != 0 && recovery.putsGroupsInDoubt())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the nodes that have joined and were not removed, by id. */
    Collection<Member> members();

    /** Decodes the record of a kind that has this name or number. */
    <T> @Nullable T get(Kind<T> kind, Object name);

    /** Decodes the records of a kind whose names start so, in the order of their names as text. */
    <T> List<T> all(Kind<T> kind, String namePrefix);

    /** Calls back after each change of this copy. */
    void onChange(Runnable listener);

    /** Calls back with the name of each record of a kind that may have been set or removed. */
    void onChange(Kind<?> kind, Consumer<String> listener);

    /** Calls back with the id of each table or feed that has been made, changed or dropped. */
    default void onFeedChange(IntConsumer listener) {
        onChange(Schema.FEED, id -> listener.accept(Integer.parseInt(id)));
    }

    /** Calls back after each change of the {@link #shardMap}. */
    default void onShardsMoved(Runnable listener) {
        ShardMap[] known = {shardMap()};
        onChange(() -> {
            if (!known[0].equals(shardMap())) {
                known[0] = shardMap();
                listener.run();
            }
        });
    }

    /** Completes once this copy has all that was committed before the call, or soon fails with a retry hint. */
    CompletableFuture<Void> refresh();

    /** Returns whether this copy has been the present one at some moment since the node started. */
    boolean hasBeenCurrent();

    /** Returns whether the node has started on a copy of its folder, and this copy has not been the present one since. */
    default boolean mayBeBackup() {
        return false;
    }
    /** Returns whether a shard has been recovered after the cluster's first so many recoveries. */
    default boolean wasRecoveredSince(int known, int shard) {
        List<Recovery> all = recoveries();
        for (int i = Math.max(0, known); i < all.size(); i++) {
            if (all.get(i).concerns(shard)) {
                return true;
            }
        }
        return false;
    }

    /** Returns a checksum of the last of so many recoveries, since a history that the catalog has lost may have had as many. */
    default int checksumOfRecovery(int count) {
        return count == 0 ? 0 : recoveries().get(count - 1).checksum();
    }

    /** Returns how many recoveries there are up to the one with a checksum, or -1 if this copy lacks it. */
    default int recoveriesThrough(int checksum) {
        int count = recoveries().size();
        while (count >= 0 && checksumOfRecovery(count) != checksum) {
            count--;
        }
        return count;
    }

    /** Returns how many recoveries there are up to the last after which an operator has accepted new groups. */
    default int recoveriesAccepted() {
        Schema.GroupsAccepted accepted = get(Schema.GROUPS_ACCEPTED, "");
        return accepted == null ? 0 : recoveries().lastIndexOf(accepted.through()) + 1;
    }

    /** Returns the recoveries after which a group that its shard does not know may be a lost one. */
    default List<Recovery> recoveriesWithGroupsInDoubt() {
        return recoveries().stream()
                .skip(recoveriesAccepted())
                .filter(Recovery::putsGroupsInDoubt)
                .filter(recovery -> recovery.shard() < foundingShards()) // No other shard keeps groups.
                .toList();
    }

    /** Returns whether a restore was recorded after a shard had closed a stamp. Unlike a count, that cannot be of a lost history. */
    default boolean wasRestoredAfter(long stamp, int shard) {
        for (Recovery recovery : recoveries()) {
            if (shard >= 0 && shard < recovery.recordedAt.size() && stamp < recovery.recordedAt.get(shard)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the restore that a shard noticed in the term with an id has been recorded. */
    default boolean hasRecorded(int shard, int termId) {
        return recoveries().stream()
                .anyMatch(recovery -> shard < recovery.noticedIn.size() && recovery.noticedIn.get(shard) == termId);
    }

    /** Returns whether a node is so slow that any other should do its work. {@link #onChange} tells of changes. */
    boolean isAvoided(int node);

    /** Returns "" for a node that has no zone, or is not known. */
    String zoneOf(int node);

    default @Nullable Table table(int id) {
        Feed feed = feed(id);
        return feed != null && feed.isTable() ? feed.tables().get(0) : null;
    }

    /** Returns what all nodes follow, or null until the cluster has adopted that. Nothing may be trimmed before. */
    default @Nullable ClusterSettings settings() {
        Schema.Adopted adopted = get(Schema.SETTINGS, "");
        return adopted == null ? null : adopted.settings();
    }

    /**
     * Returns the shifts that this node has heard of. They give the lead of new stamps, and date what belongs to no one
     * shard, such as a cursor. Only its own shard dates a change.
     */
    Dates dates();

    /** Returns the dates that releases up to 0.6.1 have decided for all shards. */
    Dates inheritedDates();

    /** Returns whether this node has heard of a shift that the catalog has yet to tell the others. */
    default boolean hasUnspreadShifts() {
        Dates spread = get(Schema.DATES, Schema.HEARD);
        return dates().leadMillis() > (spread == null ? inheritedDates() : spread).leadMillis();
    }

    /** Takes shifts of which this copy may not know. */
    void hearOf(List<Dates.Shift> shifts);

    /** Returns the retention by time, which is endless while the cluster has no {@link #settings()}. */
    default long retentionMillis() {
        ClusterSettings settings = settings();
        return settings == null ? Long.MAX_VALUE : settings.retentionMillis();
    }

    /** Returns the {@link #settings()} with each table's own, or null while there are none. */
    @Nullable
    RetentionRules rules();

    /** Returns the shortest time for which any table is kept. */
    default long shortestRetentionMillis() {
        RetentionRules rules = rules();
        return rules == null ? Long.MAX_VALUE : rules.shortestMillis();
    }

    default long longestRetentionMillis() {
        RetentionRules rules = rules();
        return rules == null ? Long.MAX_VALUE : rules.longestMillis();
    }

    /** Returns the tables that were dropped. */
    DroppedTables droppedTables();

    Edition edition();

    /** Finds a feed, and says {@code NOT_FOUND} only after making sure that this copy is not merely behind. */
    default CompletableFuture<Feed> require(Function<Catalog, @Nullable Feed> lookUp, String description) {
        Feed known = lookUp.apply(this);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        return refresh().thenApply(done -> {
            Feed feed = lookUp.apply(this);
            if (feed == null) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND,
                        "There is no " + description + ". See 'braid table list' and 'braid feed list'.");
            }
            return feed;
        });
    }

    default CompletableFuture<Feed> requireFeed(int id) {
        return require(catalog -> catalog.feed(id), "feed with id " + id + "; it may have been dropped");
    }

    default CompletableFuture<Feed> requireFeed(String name) {
        return require(catalog -> catalog.feed(name), "table or feed named '" + name + "'");
    }
}
