package braid.recovery;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.catalog.Fact;
import braid.catalog.Schema;
import braid.host.Disk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Run;
import braid.model.Stamps;
import braid.model.Words;
import braid.raft.Eras;
import braid.raft.LogPosition;
import braid.replication.StoredLog;
import braid.shard.StoredShard;
import braid.wire.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * What the folder of a stopped node has, and the cluster lacks since a forced recovery. That is a left-out replica's changes after the
 * point that its {@link Comparison} names, all changes of tables that the catalog has lost, and what only a
 * {@linkplain LeftOutCatalog left-out catalog} records. Reading it changes nothing, and blocks.
 */
public final class LeftOutFolder {
    /** A table whose name the folder does not know is called by this and its id. */
    public static final String UNNAMED = "#";

    /**
     * One replica's missing changes, counted by table.
     *
     * @param era in which its log ends. Each recovery ends one, and loses other changes.
     * @param lastTerm with {@code lastIndex}, where its log ends. Of two replicas of one era, the one that ends later is the better.
     */
    public record MissingChanges(int shard, long era, long lastTerm, long lastIndex, Map<String, Long> tables) {}

    /** A table as one replica means it; {@code kept} if the cluster can read the changes of it that both logs have. */
    private record Named(int id, String name, boolean kept) {}

    /** A lost table and a later one may have the same name, and changes in the same replica. */
    private record Source(StoredShard replica, Named table) {}

    private final Map<String, Fact> facts = new TreeMap<>();
    private final Map<Integer, Feed> presentTables = new HashMap<>();
    private final Map<Integer, Feed> ownTables = new HashMap<>();
    private final List<String> missingRecords = new ArrayList<>();
    private final List<StoredShard> replicas = new ArrayList<>();
    private final Map<Integer, Comparison> comparisons;
    private final boolean catalogWasRecovered;
    private final boolean mayHaveLostTables;
    private final int lastSharedTable;
    private final boolean hadNoNews;

    /** Looks at the catalog and at some shards. */
    public LeftOutFolder(Disk disk, IntPredicate shards) throws IOException {
        List<Fact> copy = CatalogCopy.factsOn(disk);
        if (copy.isEmpty()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "The folder has no sound copy of the catalog. Start its node beside the cluster once, so that it fetches one.");
        }
        copy.stream().filter(fact -> !fact.isRemoved()).forEach(fact -> facts.put(fact.key(), fact));
        LeftOutCatalog.all(facts, Schema.FEED, Stamps.NONE)
                .forEach(each -> presentTables.put(each.feed().id(), each.feed()));
        catalogWasRecovered = Edition.of(copy).epoch() != 0;
        mayHaveLostTables = catalogWasRecovered || Edition.of(copy).branch() != 0;
        comparisons = Comparison.load(disk);
        hadNoNews = NoNews.isMarked(disk);
        List<StoredShard> stored = StoredShard.allOn(disk);
        for (StoredShard replica : stored) {
            int shard = replica.log().shard();
            if (shard == Catalog.SHARD && isLeftOut(replica)) {
                LeftOutCatalog own = new LeftOutCatalog(replica.registers(), copy);
                own.tables().forEach(table -> ownTables.put(table.id(), table));
                missingRecords.addAll(own.onlyHere());
            } else if (shard != Catalog.SHARD && shards.test(shard)) {
                replicas.add(replica);
            }
        }
        lastSharedTable = catalogWasRecovered ? lastSharedTableOf(stored) : Integer.MAX_VALUE;
    }

    /** Returns those of the wanted shards that the folder has a replica of. */
    public List<Integer> shards() {
        return replicas.stream().map(replica -> replica.log().shard()).toList();
    }

    /** Returns the checksum of the last recovery or restore that the node had heard of, or 0. */
    public int lastRecovery() {
        return LeftOutCatalog.all(facts, Schema.RECOVERY, Stamps.NONE)
                .max(Comparator.comparingInt(Schema.Forced::number))
                .map(last -> last.recovery().checksum())
                .orElse(0);
    }

    /** Returns a line for each table, feed, token, revocation and setting that the cluster lacks. */
    public List<String> missingRecords() {
        return List.copyOf(missingRecords);
    }

    /** Returns the left-out shards that the node has not compared with the cluster's. Of those, only lost tables can be read. */
    public List<Integer> uncompared() {
        return replicas.stream()
                .filter(this::isUncompared)
                .map(replica -> replica.log().shard())
                .toList();
    }

    /** Returns whether some log has no term in common with the cluster's, as one of release 0.3.0, so that all of it counts as missing. */
    public boolean mayRepeatKeptChanges() {
        return shards().stream()
                .map(comparisons::get)
                .anyMatch(comparison -> comparison != null && comparison.keptThrough() == Stamps.NONE);
    }

    /** Reads all the missing changes, and counts them. */
    public List<MissingChanges> count() throws IOException {
        List<MissingChanges> all = new ArrayList<>();
        for (StoredShard replica : replicas) {
            Map<String, Long> counts = new TreeMap<>();
            for (Named table : tablesOf(replica)) {
                read(
                        replica,
                        table,
                        lost -> counts.merge(table.name, (long) lost.run().count(), Long::sum));
            }
            LogPosition end = replica.log().end();
            if (!counts.isEmpty()) {
                all.add(new MissingChanges(
                        replica.log().shard(), Eras.of(end.term()), end.term(), end.index(), counts));
            }
        }
        return all;
    }

    /** Hands over a table's missing changes, shard by shard, and so each partition's in the order in which they were saved. */
    public void read(String name, Consumer<Run> use) throws IOException {
        readLost(name, lost -> use.accept(lost.run()));
    }

    /** Does the same, with the stamp through which the cluster is proven to have the table's changes in each one's shard. */
    public void readLost(String name, Consumer<LostRun> use) throws IOException {
        List<Source> sources = sourcesOf(name);
        if (sources.stream().anyMatch(source -> source.table.kept && isUncompared(source.replica))) {
            throw notCompared();
        }
        for (Source source : sources) {
            read(source.replica, source.table, use);
        }
    }

    /** Does the same with all that the folder has of a table, for a node that cannot compare its logs with the cluster's. */
    public void readAll(String name, Consumer<Run> use) throws IOException {
        for (Source source : sourcesOf(name)) {
            source.replica.read(source.table.id, Stamps.NONE, use);
        }
    }

    /** Throws if finding nothing proves nothing, since the node's last start did not get through to the cluster. */
    public void requireNews() {
        if (hadNoNews && comparisons.isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "At its last start the node did not reach the cluster, or was refused, so it is not known what the cluster lacks."
                            + " Keep the folder, and start the node beside the cluster. If that refuses it, '--table TABLE --all'"
                            + " prints all that the folder has. See 'Two histories' in docs/nodes.md.");
        }
    }

    /** Throws if damage to a folder's journal hides records from a salvage. Blocks. */
    public static void requireWholeJournal(Disk disk) throws IOException {
        if (StoredLog.areCutShort(disk)) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The folder's journal is damaged, or a power cut has torn its last write. What follows that place was left out."
                            + " Salvage the same shards from another node's folder, if there is one.");
        }
    }

    private List<Source> sourcesOf(String name) {
        List<Source> sources = replicas.stream()
                .flatMap(replica -> tablesOf(replica).stream()
                        .filter(table -> table.name.equals(name))
                        .map(table -> new Source(replica, table)))
                .toList();
        if (sources.isEmpty()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "The folder has no changes of a table '%s'. Leave out --table to see what it has.".formatted(name));
        }
        return sources;
    }

    /** Returns the refusal to guess what the cluster lacks of the {@link #uncompared} shards. */
    public BraidException notCompared() {
        return new BraidException(
                ErrorCode.CONFLICT,
                ("The node has not compared %s with the cluster, so it is not known what the cluster lacks there. Start the node, with"
                                + " some room on its disk, while those shards have leaders. It stops again if it has anything to salvage.")
                        .formatted(Words.shards(uncompared())));
    }

    private void read(StoredShard replica, Named table, Consumer<LostRun> use) throws IOException {
        Comparison comparison = comparisons.get(replica.log().shard());
        if (!table.kept) {
            replica.read(table.id, Stamps.NONE, run -> use.accept(lost(replica, Stamps.NONE, run)));
        } else if (isLeftOut(replica) && comparison != null && !isUncompared(replica) && comparison.isLacking()) {
            replica.read(
                    table.id,
                    comparison.keptThrough(),
                    run -> use.accept(lost(replica, comparison.keptThrough(), run)));
        }
    }

    private static LostRun lost(StoredShard replica, long keptThrough, Run run) {
        return new LostRun(replica.log().shard(), replica.termIdAt(run.stamp()), keptThrough, run);
    }

    private List<Named> tablesOf(StoredShard replica) {
        // A recovered catalog may have given the id of a table that it had lost to another.
        int lastCertain = catalogWasRecovered && isLeftOut(replica)
                ? Math.min(
                        lastSharedTable,
                        successionOf(replica)
                                .lastTableKnownTo(replica.log().end().term()))
                : Integer.MAX_VALUE;
        return replica.tables().stream()
                .map(id -> name(id, id <= lastCertain, isLeftOut(replica)))
                .toList();
    }

    /**
     * Returns the highest id of a table with a change that both histories have. No catalog gives such an id, or a lower one, to another
     * table. Of a higher one nothing is sure, since this node may have followed a recovery that the cluster never heard of.
     */
    private int lastSharedTableOf(List<StoredShard> stored) throws IOException {
        int last = 0;
        for (StoredShard replica : stored) {
            Comparison comparison = comparisons.get(replica.log().shard());
            long shared = comparison == null || isUncompared(replica) ? Stamps.NONE : comparison.keptThrough();
            List<Integer> tables = replica.tables();
            for (int i = tables.size() - 1; i >= 0 && tables.get(i) > last; i--) {
                // Any other replica may just have been copied from the cluster.
                if (isLeftOut(replica) && replica.hasChangeThrough(tables.get(i), shared)) {
                    last = tables.get(i);
                }
            }
        }
        return last;
    }

    private Named name(int id, boolean idIsCertain, boolean leftOut) {
        Feed present = presentTables.get(id);
        Feed own = ownTables.get(id);
        if (present != null && ((own != null && leftOut) ? own.identity() == present.identity() : idIsCertain)) {
            return new Named(id, present.name(), true);
        }
        if (own != null) {
            return new Named(id, own.name(), false);
        }
        // An id that occurs where the logs agree is never used again. Without a recovery, an unknown id is only newer
        // than the copy.
        return new Named(id, UNNAMED + id, present != null || !mayHaveLostTables);
    }

    /** Besides a replica of an era that has ended, that is one of a higher era for which the node has stopped. */
    private boolean isLeftOut(StoredShard replica) {
        long term = replica.log().term();
        Comparison comparison = comparisons.get(replica.log().shard());
        Succession succession = successionOf(replica);
        boolean stoppedFor = comparison != null
                && Eras.of(comparison.term()) != Eras.of(term)
                && (term < comparison.term() || succession.lacks(term));
        return replica.log().end().index() > 0 && (succession.hasEnded(term) || stoppedFor);
    }

    private boolean isUncompared(StoredShard replica) {
        Comparison comparison = comparisons.get(replica.log().shard());
        return isLeftOut(replica)
                && (comparison == null || successionOf(replica).hasEnded(comparison.term()));
    }

    private Succession successionOf(StoredShard replica) {
        Fact fact = facts.get(Succession.KIND.key(replica.log().shard()));
        return fact == null ? Succession.NONE : Records.decode(Succession.class, fact.value());
    }
}
