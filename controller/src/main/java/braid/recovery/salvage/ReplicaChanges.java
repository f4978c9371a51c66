package braid.recovery.salvage;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Fact;
import braid.host.Disk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.raft.LogPosition;
import braid.replication.StoredLog;
import braid.shard.loss.StoredShard;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The changes that a replica itself has.
 *
 * @param logsKeptThrough by table, how far the cluster has its log, if it has lost latest values up to there all the same
 */
public record ReplicaChanges(
        StoredShard replica, ShardHoldings holdings, Contents contents, Map<Integer, Long> logsKeptThrough)
        implements LostChanges {
    /** No log has a term with this id, so a put does not take such a change for one that the table has had. */
    private static final int NO_TERM = 0;

    /** Returns all that the replicas in a stopped node's folder have, since nothing there shows what the cluster has now. Blocks. */
    public static List<LostChanges> allOn(Disk disk) throws IOException {
        List<Fact> copy = CatalogCopy.factsOn(disk);
        if (copy.isEmpty()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "The folder has no sound copy of the catalog. Start its node beside the cluster once, so that it fetches one.");
        }
        List<StoredShard> replicas = StoredShard.allOn(disk);
        TableNames present = new TableNames(copy, List.of(), Map.of());
        List<Feed> ownTables = List.of();
        List<LostChanges> all = new ArrayList<>();
        for (StoredShard replica : replicas) {
            if (replica.log().shard() == Catalog.SHARD && present.isLeftOut(replica)) {
                LeftOutCatalog own = new LeftOutCatalog(replica.registers(), copy);
                ownTables = own.tables();
                all.add(ofCatalog(replica, present, own.onlyHere()));
            }
        }
        TableNames names = new TableNames(
                copy,
                ownTables,
                replicas.stream()
                        .filter(present::isLeftOut)
                        .collect(Collectors.toMap(replica -> replica, replica -> Stamps.NONE)));
        for (StoredShard replica : replicas) {
            if (replica.log().shard() != Catalog.SHARD) {
                all.add(ofShard(replica, names, TableStamps.NONE));
            }
        }
        return all;
    }

    /** Throws if damage to a folder's journal hides changes from {@link #allOn}. Blocks. */
    public static void requireWholeJournal(Disk disk) throws IOException {
        if (StoredLog.areCutShort(disk)) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The folder's journal is damaged, or a power cut has torn its last write. What follows that place was left out."
                            + " Salvage the same shards from another node's folder, if there is one.");
        }
    }

    static ReplicaChanges ofShard(StoredShard replica, TableNames names, TableStamps lostValues) throws IOException {
        ShardHoldings holdings = new ShardHoldings(replica);
        List<TablePart> tables = new ArrayList<>();
        List<String> caveats = new ArrayList<>();
        Map<Integer, Long> logsKeptThrough = new HashMap<>();
        for (TablePart table : names.partsOf(replica)) {
            long onlyHere = Math.min(table.keptThrough(), holdings.valuesBeyond(table.id(), lostValues));
            if (onlyHere != Stamps.NONE) {
                // The table's changes after the values are newer, so a put must compare from there.
                TablePart fromValues = new TablePart(table.id(), table.name(), onlyHere, table.resentThrough());
                logsKeptThrough.put(table.id(), table.keptThrough());
                tables.add(fromValues);
                holdings.caveatsOf(table, Stamps.NONE).forEach(caveats::add);
            } else if (replica.hasChangeAfter(table.id(), table.keptThrough())) {
                tables.add(table);
                holdings.caveatsOf(table, table.keptThrough()).forEach(caveats::add);
            }
        }
        return new ReplicaChanges(replica, holdings, contentsOf(replica, names, tables, caveats), logsKeptThrough);
    }

    static ReplicaChanges ofCatalog(StoredShard replica, TableNames names, List<String> records) throws IOException {
        return new ReplicaChanges(
                replica, new ShardHoldings(replica), contentsOf(replica, names, List.of(), records), Map.of());
    }

    private static Contents contentsOf(
            StoredShard replica, TableNames names, List<TablePart> tables, List<String> records) {
        LogPosition end = replica.log().end();
        return new Contents(replica.log().shard(), end.term(), end.index(), names.lastRecovery(), tables, records);
    }

    @Override
    public void readPieces(Predicate<TablePart> wanted, BiConsumer<TablePart, TermPiece> use) throws IOException {
        for (TablePart table : contents.tables().stream().filter(wanted).toList()) {
            if (logsKeptThrough.containsKey(table.id())) {
                holdings.readValues(
                        table.id(), table.keptThrough(), piece -> use.accept(table, new TermPiece(NO_TERM, piece)));
            }
            holdings.read(
                    table.id(),
                    logsKeptThrough.getOrDefault(table.id(), table.keptThrough()),
                    piece -> use.accept(table, new TermPiece(replica.termIdAt(piece.stamp()), piece)));
        }
    }
}
