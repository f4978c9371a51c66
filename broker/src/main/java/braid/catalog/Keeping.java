package braid.catalog;

import braid.model.BraidException;
import braid.model.CompactionRules;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.wire.Since;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Whether a table keeps each key's latest value beyond retention. Its three numbers are the tickets of operators' requests, or 0.
 *
 * @param changed of the last request
 * @param discarded of the last that gave the values up. Only that deletes them: a catalog that has lost this record does not
 * @param accepted of the last that took the values for the whole table, though changes had been trimmed before they were kept
 * @param compaction set if its Kafka topic is compacted, or was and still has compacted records
 * @param isHeld whether an operator has asked for the values of that topic too, so that no setting of the topic removes any
 * @param compactedThrough 0 unless the topic's compaction has ended. Then the stamp up to which its records may be compacted, or {@link #UNSETTLED}
 * @param bytesEach the most that each partition of the topic keeps among the values, or 0
 */
public record Keeping(
        int table,
        boolean latest,
        long changed,
        long discarded,
        long accepted,
        @Nullable CompactionRules compaction,
        @Since(9) boolean isHeld,
        @Since(9) long compactedThrough,
        @Since(9) @Nullable KeyFacts keys,
        @Since(9) long bytesEach) {
    /** The shards have yet to say up to where they may have compacted. */
    public static final long UNSETTLED = Long.MAX_VALUE;

    /** By table id. A table that has never kept its latest values has none, unless its keys have been placed anew. */
    public static final Kind<Keeping> KIND = new Kind<>("keep/", Keeping.class);

    public static Keeping of(Catalog catalog, int table) {
        Keeping recorded = catalog.get(KIND, table);
        return recorded == null ? none(table) : recorded;
    }

    /** Returns whether the cluster has the version of this record's later fields, and of the requests that go with them. */
    public static boolean hasAllFields(Catalog catalog) {
        return AdoptedVersion.in(catalog) >= 9;
    }

    public static Keeping none(int table) {
        return new Keeping(table, false, 0, 0, 0, null, false, Stamps.NONE, null, 0);
    }

    /** Returns whether the values are there for snapshots, and not only for a compacted topic. */
    public boolean isForSnapshots() {
        return latest && (compaction == null || isHeld);
    }

    /** Returns whether the topic is no longer compacted, and keeps the records that were until they pass its retention. */
    public boolean hasEnded() {
        return compactedThrough != Stamps.NONE;
    }

    /** Returns the rules that the topic's settings ask for. */
    public @Nullable CompactionRules policy() {
        return hasEnded() ? null : compaction;
    }

    /** Returns the rules by which Kafka's consumers get the values now. */
    public @Nullable CompactionRules rulesIn(Catalog catalog) {
        CompactionRules rules = hasEnded()
                ? new CompactionRules(
                        CompactionRules.FOR_EVER,
                        RetentionRules.of(catalog, table).millis())
                : compaction;
        return rules == null ? null : rules.under(catalog.retentionMillis());
    }

    /** Returns whether a partition whose history is gone up to a stamp goes on in the values. Once a record from after the end is gone, so are all before it. */
    public boolean standsInFor(long trimmedThrough) {
        return compaction != null && (!hasEnded() || trimmedThrough <= compactedThrough);
    }

    /** Returns whether a new record may be compacted. */
    public boolean needsKeys() {
        return standsInFor(UNSETTLED);
    }

    /** Returns the limit on each partition's values that rewrites go by, or 0. */
    public long bytesInForce() {
        return isForSnapshots() ? 0 : bytesEach;
    }

    public Keeping limitedTo(long bytes) {
        return new Keeping(
                table, latest, changed, discarded, accepted, compaction, isHeld, compactedThrough, keys, bytes);
    }

    public KeyFacts keyFacts() {
        return Objects.requireNonNullElse(keys, KeyFacts.UNKNOWN);
    }

    public Keeping with(KeyFacts facts) {
        return new Keeping(
                table,
                latest,
                changed,
                discarded,
                accepted,
                compaction,
                isHeld,
                compactedThrough,
                facts.equals(KeyFacts.UNKNOWN) ? null : facts,
                bytesEach);
    }

    /** Returns the record of a table that keeps its values, under some rules or with null only for snapshots. */
    public Keeping keptUnder(@Nullable CompactionRules rules, boolean forSnapshots, long ticket) {
        return new Keeping(
                table,
                true,
                ticket,
                discarded,
                accepted,
                rules,
                forSnapshots && rules != null,
                Stamps.NONE,
                keys,
                bytesEach);
    }

    public Keeping endedAt(long stamp) {
        return new Keeping(table, latest, changed, discarded, accepted, compaction, isHeld, stamp, keys, bytesEach);
    }

    public Keeping acceptedBy(long ticket) {
        return new Keeping(
                table, latest, changed, discarded, ticket, compaction, isHeld, compactedThrough, keys, bytesEach);
    }

    public Keeping discardedBy(long ticket) {
        return new Keeping(table, false, ticket, ticket, 0, null, false, Stamps.NONE, null, 0)
                .with(keyFacts().withKeyless());
    }

    /** Returns the ids of the tables that keep their latest values. */
    public static List<Integer> tablesIn(Catalog catalog) {
        return catalog.all(KIND, "").stream()
                .filter(Keeping::latest)
                .map(Keeping::table)
                .toList();
    }

    /** Returns whether Kafka's consumers of a feed read latest values where its history is gone. */
    public static boolean isCompacted(Catalog catalog, Feed feed) {
        return feed.isTable() && of(catalog, feed.id()).compaction != null;
    }

    /** Returns by id the records of the tables that pass a test. The map follows the catalog, and any thread may read it. */
    public static Map<Integer, Keeping> follow(Catalog catalog, Predicate<Keeping> isWanted) {
        Map<Integer, Keeping> tables = new ConcurrentHashMap<>();
        Consumer<Keeping> note = now -> tables.compute(now.table, (table, before) -> isWanted.test(now) ? now : null);
        catalog.all(KIND, "").forEach(note);
        catalog.onChange(KIND, table -> note.accept(of(catalog, Integer.parseInt(table))));
        return Collections.unmodifiableMap(tables);
    }

    /** Makes a snapshot the remedy for an expired cursor, if the feed has one. */
    public static BraidException withRemedy(BraidException reason, Catalog catalog, Feed feed) {
        return reason.code() != ErrorCode.CURSOR_EXPIRED
                        || !feed.tables().stream().allMatch(table -> of(catalog, table.id()).latest)
                ? reason
                : new BraidException(
                        reason.code(),
                        reason.getMessage().replace(" Reload your copy, then read from earliest.", "")
                                + " Empty your copy, then read from snapshot, or move the group there with 'braid group seek --to snapshot'.");
    }
}
