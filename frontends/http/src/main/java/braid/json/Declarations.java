package braid.json;

import static braid.protocol.Arguments.require;

import braid.client.Groups;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Declares a Kafka group's start as users write it. */
public final class Declarations {
    private static final String CLIENT = "client";

    private Declarations() {}

    public static CompletableFuture<GroupView> run(Groups groups, String group, @Nullable String feed, String start) {
        require(
                (feed == null) == start.equals(CLIENT),
                "Name a feed and its start, or give the start 'client' and no feed, since it holds for all.");
        return (feed == null ? groups.declareClientStart(group) : groups.declare(group, feed, Starts.parse(start)))
                .thenApply(GroupView::of);
    }
}
