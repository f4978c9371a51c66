package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Lineage;
import braid.model.Position;
import braid.simulation.ExpectedToFail;
import braid.simulation.Story;
import braid.wire.ByteWriter;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 did not mark the cursors of a first layout's streams. One without a leader epoch looks like one that follows moves. */
final class OldCursorsTest extends Story {
    @Test
    void anOldCursorOfTheFirstLayoutSkipsNothingWithoutTheOption() {
        Cursor old = asStored(cursorAfterAResize(), true);
        save(100, i -> "key" + i);
        assertThat(read(ReadOptions.feed("changes")
                        .firstLayout()
                        .from(Start.after(old))
                        .untilNow()))
                .hasSize(100);

        BraidException refusal = catchThrowableOfType(BraidException.class, () -> readAfter(old));

        assertThat(refusal.code()).isEqualTo(ErrorCode.CURSOR_FOREIGN);
        List<Cursor> advised = Pattern.compile("use (B[-\\w]{63})")
                .matcher(refusal.getMessage())
                .results()
                .map(found -> Cursor.parse(found.group(1)))
                .toList();
        assertThat(readAfter(advised.get(0))).hasSize(100);
        assertThat(readAfter(advised.get(1))).hasSize(changesInStreamZero());
    }

    /** Releases up to 0.3.0 gave no epochs at all, and their other cursors must resume. */
    @ExpectedToFail
    void aShortCursorOfTheFirstLayoutSkipsNothingWithoutTheOption() {
        ByteWriter stored = new ByteWriter();
        stored.writeRaw(asStored(cursorAfterAResize(), true).toBytes(), 0, 32);
        stored.writeFixed(stored.view().checksum(), 4);
        Cursor old = Cursor.fromBytes(stored.toArray());
        save(100, i -> "key" + i);
        assertThat(read(ReadOptions.feed("changes")
                        .firstLayout()
                        .from(Start.after(old))
                        .untilNow()))
                .hasSize(100);

        assertThat(readAfter(old)).as(ExpectedToFail.SYMPTOM).hasSize(100);
    }

    @Test
    void aNewCursorWithoutAnEpochResumesPastAHandOff() {
        Cursor cursor = asStored(cursorAfterAResize(), false);
        save(100, i -> "key" + i);

        assertThat(readAfter(cursor)).hasSize(changesInStreamZero());
    }

    @Test
    void anOldCursorFromBeforeTheFirstHandOffResumes() {
        start(3, 2, 20, 1);
        Position first = save("first").position();
        save(100, i -> "key" + i);
        world.await(cluster.operator.admin().resize("changes", 2));

        Cursor old = asStored(first, true);
        var reader = world.await(
                cluster.operator.openReader(ReadOptions.feed("changes").from(Start.after(old))));

        assertThat(reader.start()).extracting(Cursor::position).containsExactly(first);
        reader.close();
    }

    private Position cursorAfterAResize() {
        start(3, 2, 20, 1);
        world.await(cluster.operator.admin().resize("changes", 2));
        return save(keyIn(0)).position();
    }

    private Cursor asStored(Position position, boolean isOld) {
        return Cursor.parse(new Cursor(changes.identity(), 0, position, Lineage.NONE, false, isOld).toString());
    }

    private List<Change> readAfter(Cursor cursor) {
        return read(ReadOptions.feed("changes").from(Start.after(cursor)).untilNow());
    }

    private int changesInStreamZero() {
        var resized = world.await(cluster.operator.describe("changes"));
        return (int) cluster.history.writes().stream()
                .skip(1)
                .map(write -> write.position())
                .filter(at -> resized.streamOf(at.partition(), at.stamp()) == 0)
                .count();
    }
}
