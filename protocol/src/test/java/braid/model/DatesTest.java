package braid.model;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Dates.Shift;
import braid.wire.Records;
import org.junit.jupiter.api.Test;

class DatesTest {
    record ShortShift(long after, long leadMillis, long takenFromMillis) {}

    /** The clocks went back from 900,000 to 100,000, and changes have times from 110,000 to 120,000. */
    @Test
    void aShiftThatDoesNotSayWhereItsChangesEndPassesOverNone() {
        long after = Stamps.ofMillis(900_000);
        Dates knowing = Dates.NONE.with(new Shift(after, 800_000, 110_000, 780_000, 0));
        Dates unknowing = Dates.NONE.with(
                Records.decode(Shift.class, Records.encode(ShortShift.class, new ShortShift(after, 800_000, 110_000))));

        assertThat(knowing.firstStampAt(120_000, 130_000)).isEqualTo(Stamps.ofMillis(120_000));
        assertThat(knowing.firstStampAt(120_001, 130_000)).isEqualTo(Stamps.ofMillis(920_001));
        assertThat(unknowing.firstStampAt(120_001, 130_000)).isEqualTo(Stamps.ofMillis(120_001));
    }
}
