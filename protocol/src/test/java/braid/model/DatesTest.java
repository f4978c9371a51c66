package braid.model;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Dates.Shift;
import braid.wire.Records;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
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

    @Test
    void shiftsThatAreHeardInAnyOrderRedateNothingAndEndInTheGreatestLead() {
        Random random = new Random(1);
        for (int run = 0; run < 200; run++) {
            Dates dates = Dates.NONE;
            long dated = 0;
            long greatest = 0;
            for (int i = 0; i < 8; i++) {
                Shift heard = new Shift(random.nextInt(60), random.nextInt(1, 20));
                dated += random.nextInt(8);
                greatest = Math.max(greatest, heard.leadMillis());

                Dates next = dates.following(List.of(heard), dated);

                assertThat(leadsOf(next.shifts(), 0, dated)).isEqualTo(leadsOf(dates.shifts(), 0, dated));
                assertThat(next.leadMillis()).isEqualTo(greatest);
                long after = random.nextInt(60);
                long through = after + random.nextInt(20);
                assertThat(leadsOf(Dates.between(next.shifts(), after, through), after, through))
                        .isEqualTo(leadsOf(next.shifts(), after, through));
                dates = next;
            }
        }
    }

    private static List<Long> leadsOf(List<Shift> shifts, long after, long through) {
        return LongStream.rangeClosed(after + 1, through)
                .mapToObj(stamp -> Dates.leadAt(shifts, stamp))
                .toList();
    }
}
