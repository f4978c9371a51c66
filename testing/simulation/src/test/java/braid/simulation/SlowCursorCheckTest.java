package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Position;
import braid.shard.MoveProtocol.ReadCursorEpoch;
import braid.simulation.SimCluster.Plan;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the shards' leaders can check a cursor at a hand-off. Its node reads ahead meanwhile, and may come to trimmed changes. */
final class SlowCursorCheckTest extends Story {
    @Test
    void aReaderIsToldOfAnExpiryThatIsFoundBeforeItsCursorIsChecked() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(10)), SMALL), 40, 4);
        world.await(move(keyOfStream(0), 3)); // With two shards, a leader is on another node.
        Cursor cursor = cursorAtAHandOffTo(3);
        String visitor = keyOfStream(1);
        world.await(move(visitor, 3));
        Write doomed = save(visitor);
        pass(10);
        await(() ->
                readToEnd(reader().afterStamp(doomed.position().stamp() - 1)).failure() != null);
        network.intercept((from, to, envelope, forward) ->
                forward.accept(envelope, envelope.message() instanceof ReadCursorEpoch ? 200_000 : 0));

        SimReader late = reader(3).after(cursor).open();

        cluster.await("the reader to be told", late::isClosed, late::toString);
        assertThat(late.failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    private Cursor cursorAtAHandOffTo(int stream) {
        Cursor start = readToEnd(reader(stream)).lastCursor();
        world.await(move(keyOfStream(2), stream));
        pass(1);
        Position handOff = Position.passed(cluster.feed(changes.id()).layout().since());
        List<Cursor> found = new ArrayList<>();
        try (Reader reader = world.await(cluster.operator.openReader(
                ReadOptions.feed("changes").streams(stream).from(Start.after(start))))) {
            await(() -> {
                for (Batch batch; found.isEmpty() && (batch = reader.poll()) != null; ) {
                    if (batch.handOff() != null) {
                        reader.pass(stream);
                    }
                    if (batch.cursor().position().equals(handOff)) {
                        found.add(batch.cursor());
                    }
                }
                return !found.isEmpty();
            });
        }
        return found.get(0);
    }
}
