package braid.simulation.loss;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Begins a story: a reader has seen a change that one replica of shard 1 lacks, and its stream now uses only shard 2. */
public final class LostRead {
    /** Has that replica. */
    final SimNode survivor;

    private final Story story;
    private final List<String> seen = new ArrayList<>();
    private CompletableFuture<Reader> reader;
    private @Nullable Cursor cursor;

    public LostRead(Story story) {
        this.story = story;
        story.start(9, 3, 30, 3);
        String lost = story.keyIn(1);
        story.world.await(story.move(lost, 2));
        BraidClient client = story.cluster.client(story.cluster.newHost("application"));
        reader = open(client, Start.latest());
        story.world.await(reader);
        survivor = story.followerOf(1);
        story.network.isolate(survivor.name());
        story.world.await(client.writer().put("orders", lost, "lost"));
        story.world.await(story.move(lost, 1));
        story.world.await(client.writer().put("orders", story.keyIn(2), "after the move"));
        story.await(() -> poll().contains("after the move"));
        assertThat(seen).contains("lost");
    }

    /** Loses the other replicas of shard 1, and with them all that the survivor has missed. Ends all cuts. */
    public void loseTheChange() {
        story.cluster.replicasOf(1).stream().filter(node -> node != survivor).forEach(node -> node.host.crash());
        story.network.blackHoleConnections(survivor.name());
        story.network.heal();
    }

    /** The operator does not reach the nodes of shard 2, and so cannot tell that one is only cut off. */
    public void recover() {
        story.pass(3);
        SimHost desk = story.cluster.newHost("desk");
        story.cluster.replicasOf(2).forEach(node -> story.network.cut(desk.name(), node.name()));
        story.world.await(ForcedRecovery.ofShard(story.cluster.client(desk).admin(), 1));
        story.pass(1);
    }

    public void writeNewer() {
        story.world.await(story.cluster.operator.writer().put("orders", story.keyIn(2), "newer"));
    }

    void stop() {
        reader.join().close();
    }

    void resumeWith(BraidClient client) {
        reader = open(client, Start.after(requireNonNull(cursor)));
    }

    /** Returns the values that the reader gets until it is told of the loss. */
    public List<String> readUntilTold() {
        story.await(() -> poll().contains(ErrorCode.CURSOR_UNSAFE.name()));
        return seen;
    }

    /** Returns the values that have come so far, and the code of a failure. */
    List<String> poll() {
        if (reader.isDone()) {
            try {
                Reader open = story.world.await(reader);
                for (Batch batch = open.poll(); batch != null; batch = open.poll()) {
                    batch.forEach(change -> seen.add(change.valueText()));
                    cursor = batch.cursor();
                    if (batch.handOff() != null) {
                        open.pass(batch.stream());
                    }
                }
            } catch (BraidException failure) {
                seen.add(failure.code().name());
            }
        }
        return seen;
    }

    private static CompletableFuture<Reader> open(BraidClient client, Start start) {
        return client.openReader(ReadOptions.feed("changes").streams(2).from(start));
    }
}
