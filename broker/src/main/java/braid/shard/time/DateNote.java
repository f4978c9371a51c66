package braid.shard.time;

import braid.model.ChangeDates.OfShard;
import braid.model.Dates;
import braid.model.Dates.Shift;
import braid.model.Stamps;
import braid.shard.Registers;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * The register in which releases 0.6.0 and 0.6.1 noted the catalog's shifts. It is only read.
 *
 * @param ceiling the boundary of a shift that the shard has not taken, or {@link Stamps#NONE}
 * @param epoch of the catalog from which the shifts are
 * @param kept the shifts that earlier notes had and a later catalog lacked, oldest first. They end by the note's own stamp
 */
public record DateNote(List<Shift> shifts, long ceiling, long epoch, List<OfShard> kept) {
    public static final String KEY = "dates";

    /** Returns the dates that those releases, and the ones before, gave to a shard's changes. */
    public static Dates datesIn(Registers registers, Dates decided, long catalogEpoch) {
        Registers.Register register = registers.get(KEY);
        if (register == null || register.value() == null) {
            return decided;
        }
        DateNote note = Records.decode(DateNote.class, register.value());
        List<Shift> all = new ArrayList<>();
        long after = Stamps.NONE;
        for (OfShard part : note.kept) {
            long through = Math.min(part.through(), register.stamp());
            append(all, part.shifts(), after, through);
            after = through;
        }
        boolean agrees = catalogEpoch >= note.epoch && decided.shifts().containsAll(note.shifts);
        append(all, agrees ? decided.shifts() : note.shifts, after, Long.MAX_VALUE);
        all.removeIf(shift -> note.ceiling != Stamps.NONE && shift.after() >= note.ceiling);
        return new Dates(List.copyOf(all), decided.gaps());
    }

    private static void append(List<Shift> all, List<Shift> shifts, long after, long through) {
        long lead = Dates.leadAt(shifts, after + 1);
        if (lead != Dates.leadAt(all, Long.MAX_VALUE)) {
            all.add(new Shift(after, lead));
        }
        shifts.stream()
                .filter(shift -> after < shift.after() && shift.after() < through)
                .forEach(all::add);
    }
}
