package braid.client;

import static java.util.Objects.requireNonNull;

import braid.model.Cursor;
import braid.model.Stamps;
import braid.protocol.GroupProtocol.DropGroup;
import braid.protocol.GroupProtocol.GroupList;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.ListGroups;
import braid.protocol.GroupProtocol.SeekGroup;
import braid.protocol.GroupProtocol.ShowGroup;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Locate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Looks at groups and manages them. A seek or a drop, and its preview, is refused while the group has workers. */
public final class Groups {
    private final BraidClient client;

    Groups(BraidClient client) {
        this.client = client;
    }

    public CompletableFuture<List<GroupSummary>> list() {
        return client.call(new ListGroups()).thenApply(GroupList::groups);
    }

    /** Returns who holds each stream, what it waits for, and its lag. */
    public CompletableFuture<GroupStatus> show(String group) {
        return client.call(new ShowGroup(group));
    }

    /** Moves all of a group's streams to one point, and returns the group as it is then. */
    public CompletableFuture<GroupStatus> seek(String group, Start to) {
        return seek(group, to.forAllStreams(), false);
    }

    public CompletableFuture<GroupStatus> previewSeek(String group, Start to) {
        return seek(group, to.forAllStreams(), true);
    }

    /** Forgets a group, and returns it as it was. */
    public CompletableFuture<GroupStatus> drop(String group) {
        return client.call(new DropGroup(group, false));
    }

    public CompletableFuture<GroupStatus> previewDrop(String group) {
        return client.call(new DropGroup(group, true));
    }

    /** Reads what a group would get next, with each key in order, and neither joins nor advances it. */
    public CompletableFuture<Source> peek(String group, boolean untilNow) {
        return showNative(group).thenCompose(status -> {
            List<Cursor> checkpoints = status.streams().stream()
                    .map(stream -> requireNonNull(stream.cursor()))
                    .toList();
            return client.describe(status.group().feeds().get(0)).thenCompose(feed -> {
                // The group may not have heard of the streams that a resize has just made.
                ReadOptions options = ReadOptions.feed(feed.name())
                        .streams(IntStream.range(0, Math.max(feed.homes().size(), checkpoints.size()))
                                .toArray())
                        .from(Start.after(checkpoints).orElse(Start.afterStamp(Stamps.NONE)));
                return client.openReader(untilNow ? options.untilNow() : options)
                        .thenApply(reader -> new Peek(reader, untilNow));
            });
        });
    }

    private CompletableFuture<GroupStatus> showNative(String group) {
        return show(group).thenApply(status -> {
            ReadOptions.require(
                    status.group().kind() != Kind.KAFKA,
                    "'" + group + "' is a Kafka group, which has offsets instead of cursors. Use Kafka's tools on it.");
            return status;
        });
    }

    private CompletableFuture<GroupStatus> seek(String group, Start to, boolean preview) {
        return showNative(group)
                .thenCompose(status ->
                        client.call(new Describe(status.group().feeds().get(0))))
                .thenCompose(described -> to.locate(
                                described,
                                edge -> client.call(new Locate(described.feed().id(), List.of(), edge)))
                        .thenCompose(at -> client.call(
                                new SeekGroup(group, described.feed().identity(), at, preview))));
    }
}
