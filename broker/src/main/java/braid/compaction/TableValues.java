package braid.compaction;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.catalog.LossMargin;
import braid.catalog.Schema;
import braid.compaction.CompactionProtocol.RequireValues;
import braid.host.Loop;
import braid.latest.Horizon;
import braid.latest.ReplacedRows;
import braid.latest.SnapshotPoints;
import braid.latest.ValueFile;
import braid.link.Futures;
import braid.model.CompactionRules;
import braid.model.ErasedKeys;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.Table;
import braid.peer.Peers;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.wire.Bytes;
import braid.wire.Records;
import braid.wire.Since;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a replica's registers say of one table's latest values. It reads them anew for each question. */
public record TableValues(Shard shard, int table) {
    private static final String PREFIX = "latest/";

    /** The kinds of rewrite. One of each can be under way, so that a long merge holds up neither a trim nor a snapshot. */
    enum Lane {
        FLUSH,
        MERGE,

        /** Merges the files that are flushed during a merge, which could otherwise be hundreds. */
        SECOND_MERGE
    }

    /**
     * The files that count.
     *
     * @param files oldest first
     * @param through the stamp up to which they have the table's changes
     * @param discarded the {@link Keeping#discarded} after which they were begun
     * @param gap set if changes were trimmed before they got here
     * @param expired for a pinned table, each partition's last change that is gone though no later one may have replaced it. The stamp is
     *     raised by as much as producers' timestamps may have been ahead
     * @param forgotten for a pinned table, each partition's last delete that is gone. The stamp says when the values that it hid were last readable
     * @param voidThrough the stamp up to which all rows are to go, since changes that may have replaced them are lost
     */
    public record Listing(
            List<ValueFile> files,
            long through,
            long discarded,
            @Nullable Gap gap,
            List<Position> expired,
            @Since(9) List<Position> forgotten,
            @Since(9) long voidThrough) {
        public Listing(List<ValueFile> files, long through, long discarded, @Nullable Gap gap, List<Position> expired) {
            this(files, through, discarded, gap, expired, List.of(), Stamps.NONE);
        }

        /** Returns whether this is what an ended shard lists once its successors have taken over. It never compacts the table again. */
        boolean isReleased() {
            return through == Long.MAX_VALUE;
        }

        Listing with(Gap newer) {
            return new Listing(files, through, discarded, newer, expired, forgotten, voidThrough);
        }

        Listing withFound(Gap found) {
            return with(gap == null ? found : found.union(gap));
        }

        Listing withExpired(List<Position> more) {
            return new Listing(files, through, discarded, gap, lastOfEach(expired, more), forgotten, voidThrough);
        }

        Listing withForgotten(List<Position> more) {
            return new Listing(files, through, discarded, gap, expired, lastOfEach(forgotten, more), voidThrough);
        }

        Listing withVoid(long stamp) {
            return new Listing(files, through, discarded, gap, expired, forgotten, Math.max(voidThrough, stamp));
        }

        /** Returns the sequence number up to which a partition has expired, or 0. */
        long startOf(long partition) {
            Position last = lastIn(expired, partition);
            return last == null ? 0 : last.sequence();
        }

        static @Nullable Position lastIn(List<Position> lasts, long partition) {
            return lasts.stream()
                    .filter(each -> each.partition() == partition)
                    .findAny()
                    .orElse(null);
        }

        private static List<Position> lastOfEach(List<Position> some, List<Position> more) {
            SortedMap<Long, Position> last = new TreeMap<>();
            Stream.concat(some.stream(), more.stream())
                    .forEach(each -> last.merge(
                            each.partition(),
                            each,
                            (one, other) -> new Position(
                                    Math.max(one.stamp(), other.stamp()),
                                    one.partition(),
                                    Math.max(one.sequence(), other.sequence()))));
            return List.copyOf(last.values());
        }

        /** Puts a file, or nothing, in the place of some that follow each other, or after all if those are none. */
        Listing replacing(List<ValueFile> old, @Nullable ValueFile made, long newThrough) {
            List<ValueFile> all = new ArrayList<>(files);
            int place = old.isEmpty() ? all.size() : all.indexOf(old.get(0));
            all.subList(place, place + old.size()).clear();
            if (made != null) {
                all.add(place, made);
            }
            return new Listing(all, Math.max(through, newThrough), discarded, gap, expired, forgotten, voidThrough);
        }
    }

    /**
     * Changes up to a stamp are missing. Snapshots are refused until {@link Keeping#accepted} is above {@code accepted}.
     *
     * @param isKeyless whether the stamp is instead that of the first record without a key. Such a record may concern any keys, as Debezium's TRUNCATE does
     * @param isLoss whether values are missing that had been kept, so that a compacted topic cannot be read either
     */
    public record Gap(long through, long accepted, boolean isKeyless, boolean isLoss) {
        Gap(long through, long accepted) {
            this(through, accepted, false, true);
        }

        /** Returns a gap that refuses every snapshot that either of two does. */
        Gap union(Gap other) {
            if (accepted != other.accepted) {
                return accepted > other.accepted ? this : other; // The other has been accepted.
            }
            if (isKeyless != other.isKeyless) {
                return isKeyless ? other : this;
            }
            return new Gap(
                    isKeyless ? Math.min(through, other.through) : Math.max(through, other.through),
                    accepted,
                    isKeyless,
                    isLoss || other.isLoss);
        }
    }

    /** Returns the files that a replica will list once its whole log is applied. */
    static List<ValueFile> loggedFilesIn(Shard shard) {
        return loggedListingsIn(shard).stream()
                .flatMap(listing -> listing.files.stream())
                .toList();
    }

    static @Nullable Listing listingIn(Registers registers, int table) {
        Registers.Register register = registers.get(PREFIX + table + "/files");
        return register == null ? null : Records.decode(Listing.class, requireNonNull(register.value()));
    }

    static List<Listing> loggedListingsIn(Shard shard) {
        Map<String, Bytes> listings = new TreeMap<>();
        shard.loggedRegisters(PREFIX).stream()
                .filter(register -> register.key().endsWith("/files"))
                .forEach(register -> listings.put(register.key(), requireNonNull(register.value())));
        return listings.values().stream()
                .map(listing -> Records.decode(Listing.class, listing))
                .toList();
    }

    /** Returns the tables of which a shard has any such register. */
    static SortedSet<Integer> tablesIn(Shard shard) {
        return tablesOf(shard.registers().under(PREFIX));
    }

    static SortedSet<Integer> tablesOf(List<Registers.Register> registers) {
        SortedSet<Integer> tables = new TreeSet<>();
        for (Registers.Register register : registers) {
            String key = register.key();
            if (key.startsWith(PREFIX)) {
                tables.add(Integer.parseInt(key, PREFIX.length(), key.lastIndexOf('/'), 10));
            }
        }
        return tables;
    }

    /** Completes if another replica of a shard that this node leads has all its latest values, and so may take a voter's place. */
    public static CompletableFuture<?> requireAllOn(int node, Shard shard, Peers peers) {
        long stamp = lastChangeIn(shard);
        return stamp == Stamps.NONE ? completedFuture(null) : peers.call(node, new RequireValues(shard.id(), stamp));
    }

    private static long lastChangeIn(Shard shard) {
        return shard.registers().under(PREFIX).stream()
                .mapToLong(Registers.Register::stamp)
                .max()
                .orElse(Stamps.NONE);
    }

    /** Returns whether an ended shard has values or snapshots that it has yet to give up. */
    static boolean remainIn(Shard shard) {
        return tablesIn(shard).stream().anyMatch(table -> new TableValues(shard, table).remain());
    }

    boolean remain() {
        return (listing() != null && !isReleased()) || !points().equals(SnapshotPoints.NONE);
    }

    boolean isReleased() {
        Listing listing = listing();
        return listing != null && listing.isReleased();
    }

    /** Returns the stamp up to which the shard's partitions had their changes in other shards, or 0. */
    long inheritedThrough() {
        return shard.span().predecessors().stream().mapToLong(ShardRange::until).reduce(Stamps.NONE, Math::max);
    }

    String nameIn(Catalog catalog) {
        Table known = catalog.table(table);
        return known == null ? "number " + table : known.name();
    }

    PartitionSet partitions() {
        return PartitionSet.ofTables(table);
    }

    @Nullable
    Listing listing() {
        return listingIn(shard.registers(), table);
    }

    /** Returns the stamp of the entry that set the listing, or 0. */
    long listedAt() {
        return versionOf("files");
    }

    List<ValueFile> files() {
        Listing listing = listing();
        return listing == null ? List.of() : listing.files;
    }

    long through() {
        Listing listing = listing();
        return listing == null ? Stamps.NONE : listing.through;
    }

    SnapshotPoints points() {
        return Objects.requireNonNullElse(read("points", SnapshotPoints.class), SnapshotPoints.NONE);
    }

    ValueAges ages() {
        return Objects.requireNonNullElse(read("ages", ValueAges.class), ValueAges.NONE);
    }

    /** Returns the stamp of the entry that set the ages, or 0. */
    long agedAt() {
        return versionOf("ages");
    }

    /** Returns the rules of the table's topic, if that is compacted. */
    @Nullable
    CompactionRules compaction(Catalog catalog) {
        return Keeping.of(catalog, table).rulesIn(catalog);
    }

    boolean isPinned(Catalog catalog) {
        Table known = catalog.table(table);
        return known != null && known.pinned();
    }

    /** Returns whether the values leave the files when they pass their topic's retention. */
    boolean expire(Catalog catalog) {
        CompactionRules rules = compaction(catalog);
        return rules != null
                && rules.valueMillis() != CompactionRules.FOR_EVER
                && !Keeping.of(catalog, table).isHeld();
    }

    /**
     * Returns what is to go for its age. Nothing is while a loss of the catalog's past may have undone a change of the rules. A pinned
     * table keeps the deletes of its history, since its topic may be made a compacted one.
     */
    Horizon horizon(Catalog catalog) {
        CompactionRules rules = compaction(catalog);
        Listing listing = listing();
        long lapsed = listing == null ? Stamps.NONE : listing.voidThrough;
        boolean isInDoubt = catalog.get(Schema.DOUBT, "") != null;
        if (rules == null) {
            long trimmed = isInDoubt ? Stamps.NONE : trimmedThrough();
            return new Horizon(
                    isPinned(catalog) ? trimmed : Horizon.OF_SNAPSHOTS.tombstonesThrough(), lapsed, false, 0);
        }
        Horizon byAge = (isInDoubt ? ValueAges.NONE : ages()).horizon(rules);
        return new Horizon(
                byAge.tombstonesThrough(),
                expire(catalog) ? Math.max(lapsed, byAge.valuesThrough()) : lapsed,
                true,
                isInDoubt ? 0 : Keeping.of(catalog, table).bytesInForce());
    }

    /** Returns what a rewrite that begins at a stamp keeps for the topic's {@link LossMargin}. */
    ReplacedRows replacedRows(Catalog catalog, long now) {
        long margin = Stamps.ofMillis(LossMargin.millisOf(catalog, table));
        return margin == 0
                ? ReplacedRows.NONE
                : new ReplacedRows(trimmedThrough(), now - margin, margin / (LossMargin.PARTS - 1));
    }

    /** Returns the stamp at or below which the log has trimmed the table. */
    long trimmedThrough() {
        return shard.logs().history().latest().trims().of(table);
    }

    /** Returns the stamp of the table's last change that has been trimmed here, or 0. */
    CompletableFuture<Long> lastTrimmed() {
        return shard.logs().earliest(partitions());
    }

    /** Returns where each partition of a pinned table was at a stamp, unless it was empty. */
    CompletableFuture<List<Position>> lastChangesThrough(long stamp, Catalog catalog) {
        Table known = catalog.table(table);
        if (known == null || !known.pinned()) {
            return completedFuture(List.of());
        }
        long first = PartitionIds.of(table, 0);
        return shard.logs()
                .countThrough(
                        partitions(),
                        stamp,
                        LongStream.range(first + 1, first + Limits.STREAMS).toArray())
                .thenApply(counts -> IntStream.range(0, counts.length)
                        .filter(i -> counts[i] > 0)
                        .mapToObj(i -> new Position(stamp, first + i, counts[i]))
                        .toList());
    }

    /**
     * Returns the stamp below which snapshots are given up. One lasts until a later change of its table is trimmed. The trim point
     * alone would not do: a table without history is trimmed along with its neighbours, whatever its own retention.
     */
    CompletableFuture<Long> endOfSnapshots() {
        return points().from(trimmedThrough()).equals(points()) ? completedFuture(Stamps.NONE) : lastTrimmed();
    }

    /** Returns whether the files are known to have all of the table's changes up to a stamp. */
    boolean reach(long stamp) {
        return through() >= Math.min(stamp, shard.logs().lastStampOf(table));
    }

    /** Returns whether the table's changes go into files. They also do if the catalog has forgotten that it asked for that. */
    boolean areKept(Catalog catalog) {
        return Keeping.of(catalog, table).latest() || (listing() != null && !areDiscarded(catalog));
    }

    /** Returns whether an operator has given up the files that are listed, or dropped their table. */
    boolean areDiscarded(Catalog catalog) {
        Listing listing = listing();
        return catalog.droppedTables().contains(table)
                ? !shard.registers().under(keyOf("")).isEmpty()
                : listing != null && Keeping.of(catalog, table).discarded() > listing.discarded;
    }

    @Nullable
    Gap unacceptedGap(Catalog catalog) {
        Listing listing = listing();
        Gap gap = listing == null ? null : listing.gap;
        if (listing != null && gap == null && !listing.expired.isEmpty()) { // Release 0.7.0 noted no gap for those.
            gap = new Gap(Collections.max(listing.expired).stamp(), 0, false, false);
        }
        return gap != null && Keeping.of(catalog, table).accepted() <= gap.accepted ? gap : null;
    }

    @Nullable
    Gap unacceptedLoss(Catalog catalog) {
        Gap gap = unacceptedGap(catalog);
        return gap != null && gap.isLoss ? gap : null;
    }

    /** Returns what makes the snapshot of a stamp incomplete. A later record without a key follows it as an ordinary change. */
    @Nullable
    Gap gapAt(long point, Catalog catalog) {
        Gap gap = unacceptedGap(catalog);
        return gap != null && gap.isKeyless && gap.through > point ? null : gap;
    }

    /** Returns the stamp that names the file which a lane may still list, or 0. */
    long claimOf(Lane lane) {
        return versionOf(nameOf(lane));
    }

    /** Returns whether a file that is listed or being made was begun before a stamp. Only one that was begun after an erasure surely lacks its values. */
    boolean hasFileBegunBefore(long stamp) {
        return files().stream().anyMatch(file -> file.name().claim() < stamp)
                || Arrays.stream(Lane.values())
                        .mapToLong(this::claimOf)
                        .anyMatch(claim -> claim != Stamps.NONE && claim < stamp);
    }

    /** Returns whether the files need an erasure's note no more. */
    public boolean arePast(ErasedKeys.Noted erasure, Catalog catalog) {
        return !hasFileBegunBefore(erasure.stamp())
                && (!areKept(catalog) || reach(erasure.key().through()));
    }

    /** Returns whether a file is sure not to be listed, now or later. */
    boolean isObsolete(ValueFile.Name name) {
        return name.claim() <= shard.closedStamp()
                && Arrays.stream(Lane.values()).noneMatch(lane -> claimOf(lane) == name.claim())
                && files().stream().noneMatch(file -> file.name().equals(name));
    }

    /** Announces a file, calls off the lane's last one, and gives up the snapshots below a stamp. */
    List<Registers.Put> toClaim(Lane lane, long endOfSnapshots) {
        Registers.Put claim = new Registers.Put(keyOf(nameOf(lane)), Registers.Put.ANY, Bytes.utf8("claimed"));
        SnapshotPoints left = points().from(endOfSnapshots);
        return left.equals(points()) ? List.of(claim) : List.of(claim, toSet(left));
    }

    Registers.Put toRelease(Lane lane, long claim) {
        return new Registers.Put(keyOf(nameOf(lane)), claim, null);
    }

    Registers.Put toSet(Listing listing) {
        return new Registers.Put(keyOf("files"), versionOf("files"), Records.encode(Listing.class, listing));
    }

    /** Gives up the files and snapshots of an ended shard. */
    List<Registers.Put> toPassOn(long discarded) {
        return List.of(
                toSet(new Listing(List.of(), Long.MAX_VALUE, discarded, null, List.of())),
                toSet(SnapshotPoints.NONE),
                toRelease(Lane.FLUSH, Registers.Put.ANY),
                toRelease(Lane.MERGE, Registers.Put.ANY),
                toRelease(Lane.SECOND_MERGE, Registers.Put.ANY));
    }

    /** Gives up the rows up to a stamp, and all snapshots. */
    List<Registers.Put> toVoidThrough(long stamp) {
        Listing listing = listing();
        return Stream.concat(
                        Stream.of(toSet(SnapshotPoints.NONE)),
                        Stream.ofNullable(listing).map(known -> toSet(known.withVoid(stamp))))
                .toList();
    }

    Registers.Put toUnlist() {
        return new Registers.Put(keyOf("files"), versionOf("files"), null);
    }

    Registers.Put toSet(SnapshotPoints points) {
        return new Registers.Put(keyOf("points"), versionOf("points"), Records.encode(SnapshotPoints.class, points));
    }

    Registers.Put toSet(ValueAges ages) {
        return new Registers.Put(keyOf("ages"), agedAt(), Records.encode(ValueAges.class, ages));
    }

    List<Registers.Put> toRemoveAll() {
        return shard.registers().under(keyOf("")).stream()
                .map(register -> new Registers.Put(register.key(), register.stamp(), null))
                .toList();
    }

    /** Commits puts that are made from the registers, and makes them anew if those have changed meanwhile. */
    CompletableFuture<Long> update(Supplier<List<Registers.Put>> puts, Loop loop) {
        return completedFuture(puts)
                .thenCompose(anew -> shard.update(anew.get()))
                .exceptionallyComposeAsync(
                        error -> Futures.isRefusal(error, ErrorCode.CONFLICT)
                                ? update(puts, loop)
                                : CompletableFuture.failedFuture(error),
                        loop)
                .thenApplyAsync(stamp -> stamp, loop); // What follows must not run in the midst of applying the entry.
    }

    private <T> @Nullable T read(String name, Class<T> type) {
        Registers.Register register = shard.registers().get(keyOf(name));
        return register == null ? null : Records.decode(type, requireNonNull(register.value()));
    }

    private long versionOf(String name) {
        Registers.Register register = shard.registers().get(keyOf(name));
        return register == null ? Registers.Put.ABSENT : register.stamp();
    }

    private String keyOf(String name) {
        return PREFIX + table + "/" + name;
    }

    static String nameOf(Lane lane) {
        return lane.name().toLowerCase(Locale.ROOT);
    }
}
