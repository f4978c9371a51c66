package braid.catalog;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.model.Table;

/**
 * What the catalog knows of a table's keys, which decides whether its latest values make a snapshot.
 *
 * @param placedAmong of a pinned table: among how many partitions all its keys were placed, or {@link #MOVED}; 0 if it has gained none since the cluster had version 9
 * @param vouchedBy the ticket with which an operator has said that its producers, which choose partitions themselves, keep each key in one; or 0
 * @param allKeyedIn 0 if it may have a record without a key. Otherwise one more than the number of the catalog's recoveries, since the next may lose the news of such a record
 */
public record KeyFacts(int placedAmong, long vouchedBy, int allKeyedIn) {
    public static final KeyFacts UNKNOWN = new KeyFacts(0, 0, 0);

    /** Keys were saved under one partitioner, and then under another. */
    public static final int MOVED = -1;

    public static KeyFacts ofNewTable(Catalog catalog) {
        return new KeyFacts(0, 0, catalog.recoveries().size() + 1);
    }

    public KeyFacts placedAmong(int partitions) {
        return new KeyFacts(partitions, 0, allKeyedIn);
    }

    public KeyFacts vouchedBy(long ticket, Feed own) {
        return new KeyFacts(placedAmong == 0 ? own.kafkaPartitions() : placedAmong, ticket, allKeyedIn);
    }

    /** Returns whether only an operator can say that each key of a table is in one partition, and none has. */
    public boolean needsVouching(Feed own) {
        return own.isPinned()
                && own.kafkaPartitions() > 1
                && (hasGrownUnnoted(own) || (own.partitioner() == Partitioner.ANY && vouchedBy == 0));
    }

    private boolean hasGrownUnnoted(Feed own) {
        return placedAmong == 0 && own.tables().get(0).ranges() != own.kafkaPartitions();
    }

    public KeyFacts withKeyless() {
        return new KeyFacts(placedAmong, vouchedBy, 0);
    }

    /** Returns whether no record without a key had been saved when a copy of the catalog was current. */
    public boolean areAllKeyed(Catalog catalog) {
        return allKeyedIn == catalog.recoveries().size() + 1 && catalog.get(Schema.DOUBT, "") == null;
    }

    /**
     * Throws if a key of a table may have rows in two partitions. Each partition is compacted by itself and gives up its deletes, so
     * nothing would say which row counts. Nobody is asked to vouch before the cluster's version can record it.
     */
    public void requireOnePartitionEach(Feed own, Catalog catalog) {
        Table table = own.tables().get(0);
        if (!table.pinned() || table.partitions() == 1) {
            return;
        }
        String remedy = "read the snapshot of one partition at a time, or write the keys to a new table.";
        if (hasGrownUnnoted(own)) {
            throw refusal(
                    table,
                    ("it gained partitions before the cluster was upgraded. If it had no records then%s, run %s'braid table set %s --keep latest"
                                            + " --complete'. If not, ")
                                    .formatted(
                                            own.partitioner() == Partitioner.ANY
                                                    ? ", and its producers keep each key in one partition"
                                                    : "",
                                            Keeping.hasAllFields(catalog) ? "" : "'braid cluster upgrade' and then ",
                                            table.name())
                            + remedy);
        }
        if (placedAmong != 0 && placedAmong != table.partitions()) {
            throw refusal(
                    table,
                    "it has gained partitions or changed its partitioner, and is not known to have been empty then. Instead, "
                            + remedy);
        }
        if (needsVouching(own) && Keeping.hasAllFields(catalog)) {
            throw refusal(
                    table,
                    "its partitioner is 'any'. If its producers keep each key in one partition, run 'braid table set %s --keep latest --complete'. If not, "
                                    .formatted(table.name())
                            + remedy);
        }
    }

    private static BraidException refusal(Table table, String why) {
        return new BraidException(
                ErrorCode.CONFLICT,
                "A snapshot of table '%s' could have old values and deleted keys, since a key may lie in two partitions: %s"
                        .formatted(table.name(), why));
    }
}
