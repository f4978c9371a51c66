package braid.shard.time;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ChangeDates.OfShard;
import braid.model.Dates;
import braid.model.Dates.Shift;
import braid.model.Stamps;
import braid.shard.Registers;
import braid.wire.Records;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The shifts that earlier releases stored give the times that those releases showed. */
final class DateNoteTest {
    private static final Shift FIRST = new Shift(100, 20_000, 0, 0, 1);
    private static final Shift SECOND = new Shift(200, 50_000, 0, 0, 1);
    private static final long NOTED_AT = 300;

    @Test
    void aShardWithoutANoteGoesByTheCatalog() {
        Dates decided = new Dates(List.of(FIRST, SECOND), List.of(new Dates.Span(10, 100)));

        assertThat(DateNote.datesIn(new Registers(List.of()), decided, 1)).isEqualTo(decided);
    }

    @Test
    void aNoteThatLacksAShiftOfTheCatalogGoesByTheCatalog() {
        DateNote note = new DateNote(List.of(FIRST), Stamps.NONE, 1, List.of());

        assertThat(datesOf(note, 1, FIRST, SECOND).shifts()).containsExactly(FIRST, SECOND);
    }

    @Test
    void aNoteKeepsAShiftThatTheCatalogLacks() {
        DateNote note = new DateNote(List.of(FIRST, SECOND), Stamps.NONE, 1, List.of());

        assertThat(datesOf(note, 2, FIRST).shifts()).containsExactly(FIRST, SECOND);
    }

    @Test
    void aCatalogFromBeforeARecoveryAddsNothingToANoteFromAfterIt() {
        DateNote note = new DateNote(List.of(FIRST), Stamps.NONE, 2, List.of());

        assertThat(datesOf(note, 1, FIRST, SECOND).shifts()).containsExactly(FIRST);
    }

    /** The shard may pass the ceiling before its node has the outcome, and must not be dated anew when that comes. */
    @Test
    void aShiftThatWasUnderWayDatesNothingUntilTheShardLogsIt() {
        DateNote note = new DateNote(List.of(FIRST), SECOND.after(), 1, List.of());

        assertThat(datesOf(note, 1, FIRST, SECOND).shifts()).containsExactly(FIRST);
    }

    @Test
    void shiftsThatARecoveryLostDateTheStampsUpToTheNoteThatGaveThemUp() {
        Shift later = new Shift(250, 30_000, 0, 0, 2);
        OfShard lost = new OfShard(0, Long.MAX_VALUE, List.of(FIRST, SECOND));
        Dates dates = datesOf(new DateNote(List.of(FIRST, later), Stamps.NONE, 2, List.of(lost)), 2, FIRST, later);

        assertThat(LongStream.of(100, 101, 200, 201, 251, NOTED_AT, NOTED_AT + 1)
                        .map(dates::leadAt))
                .containsExactly(0L, 20_000L, 20_000L, 50_000L, 50_000L, 50_000L, 30_000L);
    }

    private static Dates datesOf(DateNote note, long catalogEpoch, Shift... decided) {
        var register = new Registers.Register(DateNote.KEY, NOTED_AT, Records.encode(DateNote.class, note));
        return DateNote.datesIn(new Registers(List.of(register)), new Dates(List.of(decided)), catalogEpoch);
    }
}
