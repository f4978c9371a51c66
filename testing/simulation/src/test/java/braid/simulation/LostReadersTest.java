package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Readers that have seen changes which a forced recovery then gives up. */
final class LostReadersTest extends Story {
    /** The stream has given the shard away, and its nodes get none of the catalog's usual news. */
    @Test
    void aReaderOfLostChangesGetsNoNewerOnes() {
        start(9, 3, 30, 3);
        String lost = keyIn(1);
        String sound = keyIn(2);
        world.await(move(lost, 2));
        BraidClient client = cluster.client(cluster.newHost("application"));
        Reader reader = world.await(
                client.openReader(ReadOptions.feed("changes").streams(2).from(Start.latest())));
        List<String> seen = new ArrayList<>();
        SimNode survivor = followerOf(1);
        network.isolate(survivor.name());
        world.await(client.writer().put("orders", lost, "lost"));
        world.await(move(lost, 1));
        world.await(client.writer().put("orders", sound, "after the move"));
        await(() -> poll(reader, seen).contains("after the move"));
        assertThat(seen).contains("lost");

        List<String> late = cluster.replicasOf(2).stream().map(SimNode::name).toList();
        network.intercept((from, to, envelope, forward) -> {
            if (!(late.contains(to) && isNewsOfTheCatalog(envelope.message()))) {
                forward.accept(envelope, 0);
            }
        });
        recoverFrom(survivor);
        world.await(cluster.operator.writer().put("orders", sound, "newer"));
        pass(1);
        network.intercept(null);
        await(() -> poll(reader, seen).contains(ErrorCode.CURSOR_UNSAFE.name()));

        assertThat(seen).doesNotContain("newer");
    }

    /** Loses the other replicas of shard 1, and with them all that the survivor has missed. */
    private void recoverFrom(SimNode survivor) {
        cluster.replicasOf(1).stream().filter(node -> node != survivor).forEach(node -> node.host.crash());
        network.blackHoleConnections(survivor.name());
        network.heal();
        pass(3);
        world.await(cluster.operator.admin().recover(1));
        pass(1);
    }

    private static boolean isNewsOfTheCatalog(Object message) {
        return message.getClass().getSimpleName().equals("Delta"); // The class is not public.
    }

    /** Adds the values that have come, and the code of a failure. */
    private static List<String> poll(Reader reader, List<String> seen) {
        try {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                batch.forEach(change -> seen.add(change.valueText()));
                if (batch.handOff() != null) {
                    reader.pass(batch.stream());
                }
            }
        } catch (BraidException failure) {
            seen.add(failure.code().name());
        }
        return seen;
    }
}
