package braid.http;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import braid.json.ChangeWriter;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.HandOff;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a reader is in one stream.
 *
 * @param waitingFor for a group at a hand-off, the givers that are not known to have arrived. A reader with no group
 *     is given the cursor that leads past the hand-off instead.
 */
record ReadPosition(
        Cursor cursor, @Nullable HandOff handOff, @Nullable List<Integer> waitingFor, boolean endsSnapshot) {
    ReadPosition(Cursor cursor, @Nullable HandOff handOff, @Nullable List<Integer> waitingFor) {
        this(cursor, handOff, waitingFor, false);
    }

    @JsonInclude(NON_NULL)
    record View(
            String cursor,
            String completeThrough,
            boolean finished,
            @Nullable HandOffView handOff,
            @JsonInclude(NON_DEFAULT) boolean snapshot,
            @JsonInclude(NON_DEFAULT) boolean snapshotComplete) {}

    @JsonInclude(NON_NULL)
    record HandOffView(
            long layout,
            List<Integer> givers,
            int streams,
            boolean retired,
            @Nullable List<Integer> waitingFor,
            @Nullable String resume) {}

    static ReadPosition at(Cursor cursor) {
        return new ReadPosition(cursor, null, null);
    }

    View view(boolean finished, Dates dates) {
        String time = ChangeWriter.time(dates.timeOf(cursor.position().completeStamp()));
        return new View(
                cursor.toString(),
                time,
                finished,
                handOff == null ? null : viewOf(handOff),
                cursor.isInSnapshot(),
                endsSnapshot);
    }

    private HandOffView viewOf(HandOff at) {
        String resume = waitingFor == null ? cursor.pastHandOff().toString() : null;
        return new HandOffView(at.layout(), at.givers(), at.streams(), at.retired(), waitingFor, resume);
    }
}
