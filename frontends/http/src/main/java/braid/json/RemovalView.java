package braid.json;

import braid.client.Admin;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a shorter retention or a drop takes from a table.
 *
 * @param uncountedShards those that did not answer, and whose changes are left out
 * @param groups those that can then read no further
 * @param groupsHidden whether that list leaves out other owners' groups
 */
public record RemovalView(long changes, List<Integer> uncountedShards, List<String> groups, boolean groupsHidden) {
    static CompletableFuture<RemovalView> of(
            Admin admin, long changes, List<Integer> uncountedShards, CompletableFuture<List<String>> groups) {
        return groups.thenCombine(
                admin.areGroupsHidden(), (names, hidden) -> new RemovalView(changes, uncountedShards, names, hidden));
    }
}
