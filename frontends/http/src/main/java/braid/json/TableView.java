package braid.json;

import braid.client.Admin;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.model.Table;
import braid.model.TableRetention;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A table, the number of streams of its own feed, the partitioner that holds now for its Kafka producers, and what it keeps. */
public record TableView(
        String name,
        int partitions,
        String partitionBy,
        int streams,
        String partitioner,
        boolean kafkaTopic,
        String retention,
        String retentionSize,
        String keep) {
    /** How a table is partitioned unless a prefix is named. */
    public static final String BY_KEY = "key";

    /** Followed by the delimiter that ends the prefix. */
    public static final String BY_PREFIX = "prefix:";

    /** Each change stays in the partition that its producer names. */
    public static final String BY_PRODUCER = "producer";

    /** Creates a table that is partitioned as a value of {@link #partitionBy} says. */
    public static CompletableFuture<Feed> create(
            Admin admin, String name, int partitions, String partitionBy, int streams, Partitioner partitioner) {
        if (!partitionBy.equals(BY_PRODUCER)) {
            return admin.createTable(name, partitions, delimiterOf(partitionBy), streams, partitioner);
        }
        if (streams != Admin.DEFAULT_STREAMS && streams != partitions) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A table that is partitioned by its producers begins with a stream for each partition. Leave out the number of streams.");
        }
        return admin.createPinnedTable(name, partitions, partitioner);
    }

    /** Looks up what the tables among some feeds keep. */
    public static CompletableFuture<List<TableView>> ofTablesAmong(List<Feed> feeds, Admin admin) {
        List<Feed> tables = feeds.stream().filter(Feed::isTable).toList();
        List<String> names = tables.stream().map(Feed::name).toList();
        return admin.retentionsOf(names)
                .thenCombine(
                        admin.tablesKeepingLatest(names).thenApply(Set::copyOf),
                        (retentions, kept) -> IntStream.range(0, tables.size())
                                .mapToObj(at -> of(
                                        tables.get(at),
                                        retentions.get(at),
                                        kept.contains(names.get(at)) ? Keep.LATEST : Keep.CHANGES))
                                .toList());
    }

    public static CompletableFuture<TableView> lookUp(Feed own, Admin admin) {
        return ofTablesAmong(List.of(own), admin).thenApply(one -> one.get(0));
    }

    public static TableView of(Feed own, TableRetention retention, Keep keep) {
        Table table = own.tables().get(0);
        String by = table.delimiter().isEmpty() ? BY_KEY : BY_PREFIX + table.delimiter();
        return new TableView(
                table.name(),
                table.partitions(),
                table.pinned() ? BY_PRODUCER : by,
                own.streams(),
                own.partitioner().word(),
                own.hasTopic(),
                retention.timeInWords(),
                retention.sizeInWords(),
                keep.word());
    }

    /** Returns the delimiter that a value of {@link #partitionBy} stands for. */
    private static String delimiterOf(String partitionBy) {
        if (partitionBy.equals(BY_KEY)) {
            return "";
        }
        if (partitionBy.startsWith(BY_PREFIX) && partitionBy.length() > BY_PREFIX.length()) {
            return partitionBy.substring(BY_PREFIX.length());
        }
        throw new BraidException(
                ErrorCode.INVALID_ARGUMENT,
                "A table is partitioned by 'key', by 'producer', or by 'prefix:' and a delimiter as in 'prefix:/', not by '%s'."
                        .formatted(partitionBy));
    }
}
