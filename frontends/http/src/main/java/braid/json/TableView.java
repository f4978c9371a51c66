package braid.json;

import static braid.protocol.Arguments.require;

import braid.client.Admin;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.model.TableRetention;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A table, and the number of streams of its own feed. */
public record TableView(
        String name,
        int partitions,
        String partitionBy,
        int streams,
        String keep,
        String retention,
        String retentionSize) {
    /** The table has only the changes within retention. */
    public static final String KEEP_CHANGES = "changes";

    /** It also has each key's latest value, however old. */
    public static final String KEEP_LATEST = "latest";

    /** How a table is partitioned unless a prefix is named. */
    public static final String BY_KEY = "key";

    /** Followed by the delimiter that ends the prefix. */
    public static final String BY_PREFIX = "prefix:";

    /** Each change stays in the partition that its producer names. */
    public static final String BY_PRODUCER = "producer";

    /** Creates a table that is partitioned as a value of {@link #partitionBy} says. */
    public static CompletableFuture<TableView> create(
            Admin admin,
            String name,
            int partitions,
            String partitionBy,
            int streams,
            String keep,
            TableRetention retention) {
        boolean latest = isLatest(keep);
        return createTable(admin, name, partitions, partitionBy, streams, retention)
                .thenCompose(own -> (latest ? admin.keepLatest(name) : CompletableFuture.completedFuture(null))
                        .thenApply(done -> of(own, latest, retention)));
    }

    /** Has a table keep what a value of {@link #keep} says. */
    public static CompletableFuture<Void> setKeep(
            Admin admin, String name, String keep, boolean complete, boolean force) {
        if (isLatest(keep)) {
            return complete ? admin.declareComplete(name) : admin.keepLatest(name);
        }
        require(!complete, "Only a table that keeps its latest values can be declared complete.");
        require(
                force,
                "That would delete for good all values of table '%s' that are past retention. Force it if you are sure.",
                name);
        return admin.discardLatest(name);
    }

    public static CompletableFuture<TableView> of(Admin admin, Feed own) {
        return of(admin, List.of(own)).thenApply(views -> views.get(0));
    }

    public static CompletableFuture<List<TableView>> list(Admin admin) {
        return admin.list()
                .thenCompose(
                        feeds -> of(admin, feeds.stream().filter(Feed::isTable).toList()));
    }

    private static CompletableFuture<List<TableView>> of(Admin admin, List<Feed> tables) {
        List<String> names = tables.stream().map(Feed::name).toList();
        return admin.retentionsOf(names)
                .thenCombine(
                        admin.tablesKeepingLatest(names).thenApply(Set::copyOf),
                        (retentions, kept) -> IntStream.range(0, tables.size())
                                .mapToObj(i -> of(tables.get(i), kept.contains(names.get(i)), retentions.get(i)))
                                .toList());
    }

    private static boolean isLatest(String keep) {
        require(
                keep.equals(KEEP_LATEST) || keep.equals(KEEP_CHANGES),
                "A table keeps 'changes' or 'latest', not '%s'.",
                keep);
        return keep.equals(KEEP_LATEST);
    }

    private static CompletableFuture<Feed> createTable(
            Admin admin, String name, int partitions, String partitionBy, int streams, TableRetention retention) {
        if (!partitionBy.equals(BY_PRODUCER)) {
            return admin.createTable(name, partitions, delimiterOf(partitionBy), streams, retention);
        }
        if (streams != Admin.DEFAULT_STREAMS && streams != partitions) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A table that is partitioned by its producers begins with a stream for each partition. Leave out the number of streams.");
        }
        return admin.createPinnedTable(name, partitions, retention);
    }

    private static TableView of(Feed own, boolean keepsLatest, TableRetention retention) {
        Table table = own.tables().get(0);
        String by = table.delimiter().isEmpty() ? BY_KEY : BY_PREFIX + table.delimiter();
        return new TableView(
                table.name(),
                table.partitions(),
                table.pinned() ? BY_PRODUCER : by,
                own.streams(),
                keepsLatest ? KEEP_LATEST : KEEP_CHANGES,
                retention.timeInWords(),
                retention.sizeInWords());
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
