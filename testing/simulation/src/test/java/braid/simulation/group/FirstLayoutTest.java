package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cursor of a stream of the first layout is never taken for one of the stream that follows moves. */
class FirstLayoutTest {
    private final Rig rig = new Rig(1, 2);
    private List<Change> all;

    @BeforeEach
    void writeAroundAResize() {
        rig.writeRound();
        rig.resize(4);
        rig.writeRound();
        all = read(ReadOptions.feed(Rig.FEED).streams(0).firstLayout());
    }

    @Test
    void itResumesItsOwnStreamWithoutTheOption() {
        for (int place : List.of(0, all.size() - 10)) {
            Cursor kept = Cursor.parse(all.get(place).cursor().toString());

            assertThat(read(ReadOptions.feed(Rig.FEED).from(Start.after(kept))))
                    .isEqualTo(all.subList(place + 1, all.size()));
        }
    }

    @Test
    void oneThatWasStoredWithoutTheMarkResumesWithTheOption() {
        Cursor marked = all.get(all.size() - 10).cursor();
        Cursor stored = new Cursor(marked.feedIdentity(), 0, marked.position(), marked.lineage());

        assertThat(read(ReadOptions.feed(Rig.FEED).firstLayout().from(Start.after(stored))))
                .isEqualTo(all.subList(all.size() - 9, all.size()));
    }

    @Test
    void aGroupAndAReaderThatFollowsMovesRefuseIt() {
        Cursor cursor = all.get(0).cursor();
        List<Cursor> checkpoints =
                rig.world.await(rig.client.groups().checkpoints("search", Rig.FEED, Start.earliest()));

        rig.assertRefused(
                ErrorCode.CURSOR_FOREIGN, "not from", rig.client.groups().commit("search", Rig.FEED, List.of(cursor)));
        rig.assertRefused(
                ErrorCode.CURSOR_FOREIGN, "not from", rig.client.groups().seek("search", Start.after(cursor)));
        rig.assertRefused(
                ErrorCode.CURSOR_FOREIGN,
                "first layout",
                rig.client.openReader(ReadOptions.feed(Rig.FEED).from(Start.after(cursor, checkpoints.get(1)))));
    }

    private List<Change> read(ReadOptions options) {
        List<Change> changes = new ArrayList<>();
        try (Reader reader = rig.world.await(rig.client.openReader(options.untilNow()))) {
            rig.world.runUntil(() -> {
                for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                    assertThat(batch.handOff()).isNull();
                    changes.addAll(batch.changes());
                }
                return reader.isFinished();
            });
        }
        return changes;
    }
}
