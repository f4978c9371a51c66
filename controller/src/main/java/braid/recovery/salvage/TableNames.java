package braid.recovery.salvage;

import braid.catalog.Edition;
import braid.catalog.Fact;
import braid.catalog.Schema;
import braid.model.Feed;
import braid.model.Stamps;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.recovery.Succession;
import braid.recovery.salvage.LostChanges.TablePart;
import braid.shard.Registers.Register;
import braid.shard.loss.StoredShard;
import braid.shard.session.WriterMarks;
import braid.source.Source;
import braid.wire.Records;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells which table a replica means by an id. A recovered catalog may have lost that table, and given its id to another. A name
 * is used only where it is certain.
 */
final class TableNames {
    private final Map<String, Fact> facts = new TreeMap<>();
    private final Map<Integer, Feed> presentTables = new HashMap<>();
    private final Map<Integer, Feed> ownTables = new HashMap<>();
    private final Map<StoredShard, Long> leftOut;
    private final List<SourceSpec> sources;
    private final boolean catalogWasRecovered;
    private final boolean mayHaveLostTables;
    private final int lastSharedTable;

    /**
     * Blocks.
     *
     * @param copy of the present catalog
     * @param own the tables of the node's replica of the catalog, if that is left out
     * @param leftOut the node's left-out replicas, each with the stamp through which the cluster is proven to have it
     */
    TableNames(List<Fact> copy, List<Feed> own, Map<StoredShard, Long> leftOut) throws IOException {
        this.leftOut = leftOut;
        copy.stream().filter(fact -> !fact.isRemoved()).forEach(fact -> facts.put(fact.key(), fact));
        LeftOutCatalog.all(facts, Schema.FEED, Stamps.NONE)
                .forEach(each -> presentTables.put(each.feed().id(), each.feed()));
        own.forEach(table -> ownTables.put(table.id(), table));
        sources = LeftOutCatalog.all(facts, Source.KIND, Stamps.NONE)
                .map(Source::spec)
                .toList();
        catalogWasRecovered = Edition.of(copy).epoch() != 0;
        mayHaveLostTables = catalogWasRecovered || Edition.of(copy).branch() != 0;
        lastSharedTable = catalogWasRecovered ? findLastSharedTable() : Integer.MAX_VALUE;
    }

    /** Returns whether a replica is of an era that has ended, or that the catalog has no record of. */
    boolean isLeftOut(StoredShard replica) {
        long term = replica.log().term();
        Succession succession = successionOf(replica);
        return replica.log().end().index() > 0 && (succession.hasEnded(term) || succession.lacks(term));
    }

    /** Returns the checksum of the catalog's last recovery or restore, or 0. */
    int lastRecovery() {
        return LeftOutCatalog.all(facts, Schema.RECOVERY, Stamps.NONE)
                .max(Comparator.comparingInt(Schema.Forced::number))
                .map(last -> last.recovery().checksum())
                .orElse(0);
    }

    /** Returns each table that a replica has had, with the stamp after which the cluster may lack its changes. Of a lost table, it lacks all. */
    List<TablePart> partsOf(StoredShard replica) {
        return replica.tables().stream().map(id -> partOf(replica, id)).toList();
    }

    private TablePart partOf(StoredShard replica, int id) {
        long keptThrough = leftOut.getOrDefault(replica, Stamps.NONE);
        Feed present = presentTables.get(id);
        Feed own = ownTables.get(id);
        if (present != null && means(replica, present)) {
            return part(replica, id, present.name(), keptThrough);
        }
        if (own != null) {
            return part(replica, id, own.name(), Stamps.NONE);
        }
        // An id that occurs where the logs agree is never used again. Without a recovery, an unknown id is only newer
        // than the copy.
        return part(
                replica,
                id,
                LostChanges.UNNAMED + id,
                present != null || !mayHaveLostTables ? keptThrough : Stamps.NONE);
    }

    private TablePart part(StoredShard replica, int id, String name, long keptThrough) {
        long resentThrough = replica.state().under(WriterMarks.MARKS).stream()
                .filter(mark -> mark.stamp() > keptThrough && mayConcern(mark, name))
                .mapToLong(Register::stamp)
                .reduce(Stamps.NONE, Math::max);
        return new TablePart(id, name, keptThrough, resentThrough);
    }

    /** A named writer's mark does not say which tables it has written. Only those of a source are known, by their names. */
    private boolean mayConcern(Register mark, String table) {
        return table.startsWith(LostChanges.UNNAMED)
                || sources.stream()
                        .filter(source ->
                                mark.key().startsWith(WriterMarks.MARKS + source.tableNamed(source.name()) + "/"))
                        .allMatch(source -> table.startsWith(source.tableNamed("")));
    }

    private boolean means(StoredShard replica, Feed present) {
        if (!leftOut.containsKey(replica)) {
            return true;
        }
        Feed own = ownTables.get(present.id());
        if (own != null) {
            return own.identity() == present.identity();
        }
        int lastKnown =
                successionOf(replica).lastTableKnownTo(replica.log().end().term());
        return !catalogWasRecovered || present.id() <= Math.min(lastSharedTable, lastKnown);
    }

    /**
     * Returns the highest id of a table with a change that both histories have. No catalog gives such an id, or a lower one, to another
     * table. Of a higher one nothing is sure, since this node may have followed a recovery that the cluster never heard of.
     */
    private int findLastSharedTable() throws IOException {
        int last = 0;
        for (Map.Entry<StoredShard, Long> each : leftOut.entrySet()) {
            List<Integer> tables = each.getKey().tables();
            for (int i = tables.size() - 1; i >= 0 && tables.get(i) > last; i--) {
                if (each.getKey().hasChangeThrough(tables.get(i), each.getValue())) {
                    last = tables.get(i);
                }
            }
        }
        return last;
    }

    private Succession successionOf(StoredShard replica) {
        Fact fact = facts.get(Succession.KIND.key(replica.log().shard()));
        return fact == null ? Succession.NONE : Records.decode(Succession.class, fact.value());
    }
}
