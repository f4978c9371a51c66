package braid.client;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.StreamStatus;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the groups that read a table, through its own feed or another, among those that the client may see. */
final class TableReaders {
    private static final int GROUPS_AT_ONCE = 16;

    private TableReaders() {}

    /** Returns the names of those that have a change to process which is at least so old. */
    static CompletableFuture<List<String>> behindBy(BraidClient client, String table, long millis) {
        return client.admin().list().thenCompose(all -> {
            Set<String> feeds = all.stream()
                    .filter(feed ->
                            feed.tables().stream().anyMatch(each -> each.name().equals(table)))
                    .map(Feed::name)
                    .collect(Collectors.toSet());
            Predicate<StreamStatus> isBehind = stream -> feeds.contains(stream.feed())
                    && stream.lag().changes() > 0
                    && stream.lag().millis() >= millis;
            return of(client, feeds).thenCompose(groups -> select(client, groups, isBehind));
        });
    }

    /** Returns the names of the groups of some feeds. */
    static CompletableFuture<List<String>> of(BraidClient client, Set<String> feeds) {
        return client.groups()
                .list()
                .thenApply(groups -> groups.stream()
                        .filter(group -> group.feeds().stream().anyMatch(feeds::contains))
                        .map(GroupSummary::name)
                        .sorted()
                        .toList());
    }

    /** A group that does not answer is selected, since it may be behind. */
    private static CompletableFuture<List<String>> select(
            BraidClient client, List<String> groups, Predicate<StreamStatus> wanted) {
        if (groups.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        int count = Math.min(GROUPS_AT_ONCE, groups.size());
        return Futures.all(groups.subList(0, count).stream()
                        .map(group -> client.groups()
                                .show(group)
                                .handle((status, error) -> status == null
                                        ? !Futures.isRefusal(error, ErrorCode.NOT_FOUND)
                                        : status.streams().stream().anyMatch(wanted)))
                        .toList())
                .thenCompose(selected -> select(client, groups.subList(count, groups.size()), wanted)
                        .thenApply(later -> Stream.concat(
                                        IntStream.range(0, count)
                                                .filter(selected::get)
                                                .mapToObj(groups::get),
                                        later.stream())
                                .toList()));
    }

    /** Groups cannot be listed while a shard is down, which must not keep an operator from freeing the disks of the others. */
    static CompletableFuture<List<String>> unlessShardsAreDown(
            CompletableFuture<List<String>> groups, List<Integer> down) {
        return down.isEmpty() ? groups : groups.exceptionally(unlisted -> List.of());
    }
}
