package braid.http;

import braid.client.Batch;
import braid.client.Groups;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.HandOff;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a group adds to the read of a consumer that is not one of its workers. Make it before asking for the checkpoint. */
final class GroupReader implements ResponsePump.Group {
    private final Site site;
    private final Groups groups;
    private final String group;
    private final String feed;
    private final int stream;

    /** The group was not stopped after so many recoveries. */
    private int recoveries;

    GroupReader(Site site, Groups groups, String group, String feed, int stream) {
        this.site = site;
        this.groups = groups;
        this.group = group;
        this.feed = feed;
        this.stream = stream;
        this.recoveries = site.context.recoveries();
    }

    @Override
    public CompletableFuture<List<Integer>> waitingFor(HandOff handOff) {
        return ReadRoutes.waitingFor(groups.checkpoints(group, feed, null), handOff);
    }

    /** A recovery that came during the read may have stopped the group. */
    @Override
    public @Nullable CompletableFuture<?> checkBefore(Batch batch) {
        int wanted = batch.page().lineage().recoveries();
        return wanted <= recoveries
                ? null
                : Futures.retrying(site.loop, Site.PATIENCE.toMillis() * 1000, () -> askAfter(wanted));
    }

    private CompletableFuture<Integer> askAfter(int wanted) {
        return site.context.recoveries() < wanted
                ? Futures.refused(ErrorCode.UNAVAILABLE, "This node has not heard of a recovery yet.")
                : groups.checkpoint(group, feed, stream, null).thenApply(goesOn -> recoveries = wanted);
    }
}
