package braid.client;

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

    private CompletableFuture<GroupStatus> seek(String group, Start to, boolean preview) {
        return show(group)
                .thenCompose(status -> {
                    ReadOptions.require(
                            status.group().kind() != Kind.KAFKA,
                            "'" + group + "' is a Kafka group. Move it with kafka-consumer-groups --reset-offsets.");
                    return client.call(new Describe(status.group().feeds().get(0)));
                })
                .thenCompose(described -> to.locate(
                                described,
                                edge -> client.call(new Locate(described.feed().id(), List.of(), edge)))
                        .thenCompose(at -> client.call(
                                new SeekGroup(group, described.feed().identity(), at, preview))));
    }
}
